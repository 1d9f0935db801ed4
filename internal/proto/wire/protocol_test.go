package wire

import (
	"reflect"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAReaderSkipsWhatFollowsItsFields(t *testing.T) {
	b, outer := Begin(nil)
	b, inner := Begin(append(b, 1))
	b = append(inner.End(append(b, 2, 0xee)), 3, 0xee, 0xee)
	r := NewReader(append(outer.End(b), 4))

	outside := r.Enter()
	got := [4]uint8{r.U8()}
	between := r.Enter()
	got[1] = r.U8()
	r.Leave(between)
	got[2] = r.U8()
	r.Leave(outside)
	got[3] = r.U8()
	if got != [4]uint8{1, 2, 3, 4} || r.Err() != nil {
		t.Errorf("read %v: %v", got, r.Err())
	}
}

func TestAFieldIsNeverReadFromBeyondItsMessage(t *testing.T) {
	b, draft := Begin(nil)
	r := NewReader(append(draft.End(append(b, 1)), 2, 3, 4))
	outside := r.Enter()
	r.U16()
	r.Leave(outside)
	if r.Err() == nil || r.Len() != 0 {
		t.Error("it was")
	}
}

func TestAMessageOfAnotherProtocolIsMalformed(t *testing.T) {
	b := Append(nil, true)
	for _, b[sizeBytes] = range []byte{Protocol - 1, Protocol, Protocol + 1} {
		if _, err := Decode[bool](b); (err == nil) != (b[sizeBytes] == Protocol) {
			t.Errorf("protocol %d: %v", b[sizeBytes], err)
		}
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestFrozenFrames(t *testing.T) {
	row := sampleRow()
	row.Loads = []mesh.RelayLoad{{ID: 3, Rate: 1 << 20, Capacity: 1 << 21, Queue: time.Second, Spared: 0.5}}
	row.Sick, row.Work.Lags = []uint8{7}, []mesh.Lag{{Host: 9, Wait: time.Second, Choked: true}}
	row.Links[1].Lag, row.Links[1].Whole, row.Links[1].Inbound = 3*time.Millisecond, 1<<28, mesh.Reordered
	table, route := mesh.Table{row, mesh.NewRow(testSites)}, []mesh.Site{2, 0}
	status := Status{{Up: true, Senders: 3, Rate: 1 << 20, Wait: time.Millisecond, Carrying: true, RTT: time.Second, Loss: 0.5, Released: [Classes]uint32{0, 4, 5}}}
	for name, c := range map[string]struct {
		frame  *Frame
		decode func(*Frame) error
	}{
		"packet": {samplePacket(), func(f *Frame) error { return errorOf(openSample(f)) }},
		"clear":  {sampleClear(), func(f *Frame) error { return errorOf(Open(f)) }},
		"bounce": {samplePacket().Bounce(), func(f *Frame) error { return errorOf(Decode[uint64](f.Body())) }},
		"gossip": {With(Header{Kind: KindGossip, Route: route}, AppendTable(nil, table)), func(f *Frame) error { return errorOf(DecodeTable(f.Body(), 1)) }},
		"echo":   {Echo{true, 6}.Frame(route), func(f *Frame) error { return errorOf(Decode[Echo](f.Body())) }},
		"plan":   {With(Header{Kind: KindPlan}, AppendPlan(nil, samplePlan(), time.Second)), func(f *Frame) error { return errorOf(decodePlanAlone(f.Body(), 1)) }},
		"status": {status.Frame(), func(f *Frame) error { return errorOf(Decode[Status](f.Body())) }},
		"work":   {With(Header{Kind: KindWork}, encodeWork(row.Work)), func(f *Frame) error { return errorOf(DecodeWork(f.Body(), 1)) }},
		"report": {With(Header{Kind: KindReport}, AppendReport(nil, Report{row, sampleFeedback(), []uint32{300}, row.Loads[0]})), func(f *Frame) error { return errorOf(DecodeReport(f.Body(), 1)) }},
		"bulletin": {With(Header{Kind: KindBulletin}, AppendBulletin(nil, Bulletin{Paces: []mesh.Pace{{Rate: 1e6, Capacity: 9e5, Batch: 9000, Pulsing: true}, {Probe: mesh.Probe{Slot: 7, Length: time.Millisecond, Rate: 3e6}}}, Clock: time.Hour, Table: table})),
			func(f *Frame) error { return errorOf(DecodeBulletin(f.Body(), 1)) }},
		"checkup": {Checkup{Round: 7, Last: true, Vitals: Vitals{time.Millisecond, 0.5, 1 << 20, 1 << 21}}.Frame(2),
			func(f *Frame) error { return errorOf(Decode[Checkup](f.Body())) }},
		"accused": {Telling(KindAccused, []uint8{4, 7}), func(f *Frame) error { return errorOf(Decode[[]uint8](f.Body())) }},
	} {
		frozen.Check(t, name, c.frame.B, func(b []byte) error {
			f := &Frame{B: b}
			if err := f.Validate(); err != nil {
				return err
			}
			return c.decode(f)
		})
	}
}

func TestAFieldIsStoredOnlyInTheFormatsThatHaveIt(t *testing.T) {
	type older struct{ a uint16 }
	type newer struct {
		a uint16
		b []string `format:"3"`
	}
	sent := newer{300, []string{"new"}}
	for p, want := range map[Format]newer{2: {a: 300}, 3: sent} {
		b := AppendStored(nil, p, sent)
		if got, err := DecodeStored[newer](b); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("format %d gave %+v, %v", p, got, err)
		}
		if got, err := DecodeStored[older](b); err != nil || got.a != sent.a {
			t.Errorf("format %d gave an older reader %+v, %v", p, got, err)
		}
	}
}

func TestValuesOutOfRangeAreMalformed(t *testing.T) {
	for name, err := range map[string]error{
		"a number too wide":      errorOf(Decode[uint16](Append(nil, 1<<16))),
		"a negative int":         errorOf(Decode[int](Append(nil, -1))),
		"a false length":         errorOf(Decode[[]mesh.Link](Append(nil, 1<<40))),
		"a site, deep in a list": errorOf(Decode[[]mesh.Path](Append(nil, []mesh.Path{{Via: []mesh.Site{mesh.MaxSites}}}))),
		"too many lags":          errorOf(Decode[mesh.Work](Append(nil, mesh.Work{Lags: make([]mesh.Lag, mesh.MaxLags+1)}))),
	} {
		if err == nil {
			t.Errorf("%s decodes", name)
		}
	}
}
