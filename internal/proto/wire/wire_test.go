package wire

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const testSites = 3

func sampleRow() mesh.Row {
	row := mesh.NewRow(testSites)
	row.Age, row.Relays = time.Second, []uint8{0, 7}
	row.Links[1] = mesh.Link{Up: true, Full: true, Width: 2, RTT: 96 * time.Millisecond, Wait: time.Millisecond, Loss: 0.125, Capacity: 1 << 27, Rate: 1 << 20}
	row.Hosts.Add(9)
	row.Work.To[2] = mesh.Backlog{Stream: 1, Routed: 2, Tree: 1 << 32}
	row.Work.AddJob(mesh.JobWork{Sites: 0b101, Unassigned: 5, Outstanding: 6})
	row.Work.Revision = 7
	row.Work.Builds = []mesh.Build{{Release: "v0.1.0", Protocol: 1, Relays: mesh.HostSet{0x81}, Hosts: mesh.HostSet{0, 2}, Controller: true}}
	row.Work.Diagnoses = []mesh.Diagnosis{{Code: "code", Subject: mesh.RelaySubject(1, 7), Detail: "is ill", Sites: 0b101}}
	return row
}

func samplePlan() *mesh.Plan {
	return &mesh.Plan{Controller: 1, Version: 2,
		Routes: []mesh.Route{{From: 0, To: 2, Paths: []mesh.Path{{Rate: 8}, {Via: []mesh.Site{1}, Rate: 4}}}},
		Packings: []mesh.Packing{{Sites: 0b111, Ring: []mesh.Site{0, 2, 1}, Rate: 16, Latency: time.Second,
			Trees: []mesh.Tree{{Root: 1, Reduce: []mesh.Site{1, 1, 0}, Spread: []mesh.Site{1, 1, 1}, Weight: 0.5}}}}}
}

// fuzzCodec checks that sample survives encoding, that no truncation of it
// decodes, and that whatever does decode is a value that survives encoding.
func fuzzCodec[T any](f *testing.F, sample T, encode func(T) []byte, decodeSealed func(body []byte, sites int) (T, error)) {
	decode := func(body []byte, sites int) (T, error) {
		value, err := decodeSealed(body, sites)
		if err == nil {
			forgetEncoding(&value)
		}
		return value, err
	}
	whole := encode(sample)
	if got, err := decode(whole, testSites); err != nil || !reflect.DeepEqual(got, sample) {
		f.Fatalf("%+v came back as %+v, %v", sample, got, err)
	}
	for n := range len(whole) {
		if _, err := decode(whole[:n], testSites); err == nil {
			f.Fatalf("the first %d bytes of %d decode", n, len(whole))
		}
	}
	f.Add(whole, uint8(testSites-1))
	f.Fuzz(func(t *testing.T, body []byte, n uint8) {
		sites := int(n)%mesh.MaxSites + 1
		if _, isStatus := any(sample).(Status); !isStatus {
			body = bytes.Clone(body)
			reseal(body)
		}
		value, err := decode(body, sites)
		if err != nil {
			return
		}
		once := encode(value)
		if again, err := decode(once, sites); err != nil || !bytes.Equal(encode(again), once) {
			t.Fatalf("%+v came back as %+v, %v", value, again, err)
		}
	})
}

// forgetEncoding makes a decoded value be encoded from its fields.
func forgetEncoding(value any) {
	switch v := value.(type) {
	case *mesh.Row:
		v.Sealed = nil
	case **mesh.Plan:
		(*v).Sealed = nil
	case *Report:
		forgetEncoding(&v.Row)
	case *Bulletin:
		forgetEncoding(&v.Table)
	case *mesh.Table:
		for i := range *v {
			forgetEncoding(&(*v)[i])
		}
	}
}

func appending[T any](to func([]byte, T) []byte) func(T) []byte {
	return func(v T) []byte { return to(nil, v) }
}

func encodeWork(w mesh.Work) []byte { return AppendWork(nil, w) }

func sampleTable() mesh.Table { return mesh.Table{sampleRow(), mesh.NewRow(testSites), sampleRow()} }

func FuzzWork(f *testing.F)  { fuzzCodec(f, sampleRow().Work, encodeWork, DecodeWork) }
func FuzzRow(f *testing.F)   { fuzzCodec(f, sampleRow(), appending(AppendRow), decodeRow) }
func FuzzTable(f *testing.F) { fuzzCodec(f, sampleTable(), appending(AppendTable), DecodeTable) }

func FuzzBulletin(f *testing.F) {
	fuzzCodec(f, Bulletin{Paces: []mesh.Pace{{Rate: 1}, {Shared: true}, {Probe: mesh.Probe{Slot: 3}}}, Table: sampleTable()}, appending(AppendBulletin), DecodeBulletin)
}

func FuzzPlan(f *testing.F) {
	fuzzCodec(f, samplePlan(), func(p *mesh.Plan) []byte { return AppendPlan(nil, p, 0) }, decodePlanAlone)
}

func FuzzCheckup(f *testing.F) {
	sample := Checkup{Round: 7, Last: true, Answer: true, Vitals: Vitals{Stall: time.Millisecond, Loss: 0.5, Rate: 1 << 20}}
	fuzzCodec(f, sample, func(c Checkup) []byte { return c.Frame(0).Body() },
		func(body []byte, _ int) (Checkup, error) { return Decode[Checkup](body) })
}

func FuzzStatus(f *testing.F) {
	sample := Status{{}, {Up: true, Senders: 3, Rate: 1 << 20, Wait: time.Millisecond, Released: [Classes]uint32{Collective: 4, Bulk: 5}}, {}}
	fuzzCodec(f, sample, func(s Status) []byte { return s.Frame().Body() },
		func(body []byte, sites int) (Status, error) {
			return Decode[Status](body)
		})
}

func sampleKey() Key {
	block, _ := aes.NewCipher([]byte("sixteen byte key"))
	aead, _ := cipher.NewGCM(block)
	return Key{aead, [NonceSize]byte{7: 9}}
}

// openSample is Open for what sampleKey has sealed.
func openSample(f *Frame) (Packet, error) {
	if p, ok := f.Peek(); ok && p.Sealed {
		f.Decrypt(sampleKey().Cipher)
	}
	return Open(f)
}

func sampleClear() *Frame {
	return Clear(Header{Source: 3, Dest: 4, Route: []mesh.Site{2, 0, 1}}, Packet{From: 5, To: 6, Number: 7, Type: 8, Payload: []byte("head and tail")})
}

func samplePacket() *Frame {
	return Seal(Header{Class: Bulk, Source: 3, Dest: 4, Route: []mesh.Site{2, 0, 1}},
		Packet{From: 5, To: 6, Number: 7, Type: 8, Payload: []byte("head")}, []byte(" and tail"), sampleKey())
}

// FuzzFrame uses every accessor on a frame that validates.
func FuzzFrame(f *testing.F) {
	f.Add(samplePacket().B)
	f.Add(sampleClear().B)
	f.Fuzz(func(t *testing.T, b []byte) {
		frame := &Frame{B: bytes.Clone(b)}
		_, _ = openSample(frame)
		if frame.Validate() != nil || frame.Sites() == 0 {
			return
		}
		frame.AddWait(time.Hour)
		if !frame.Arrived() {
			frame.Advance()
		}
		if frame.Validate() != nil {
			t.Fatal("a frame was spoilt on its way")
		}
		if b := frame.Bounce(); b != nil && (b.Validate() != nil || b.Dest() != frame.Source()) {
			t.Fatalf("a bad bounce: %x", b.B)
		}
	})
}

func TestALentFrameIsWhatASealedOneWouldHaveBeen(t *testing.T) {
	h, p := Header{Class: Bulk, Source: 3, Dest: 4, Route: []mesh.Site{2, 1}}, Packet{From: 5, Number: 7, Payload: []byte("head")}
	for _, recalled := range []bool{false, true} {
		var loan Loan
		tail := bytes.Repeat([]byte("tail"), 5000)
		want, f := Seal(h, p, tail, sampleKey()).B, Lend(h, p, tail, sampleKey(), &loan)
		if recalled {
			loan.Recall()
			clear(tail)
		}
		if f.Size() != len(want) || !bytes.Equal(f.Bytes(nil), want) {
			t.Errorf("recalled: %v; it has %d bytes, or others, for %d", recalled, f.Size(), len(want))
		}
	}
}

func TestALentFrameIsNotSealedTwice(t *testing.T) {
	f := Lend(Header{Route: []mesh.Site{2, 1}}, Packet{}, []byte("tail"), sampleKey(), new(Loan))
	f.Bytes(nil)
	defer func() {
		if recover() == nil {
			t.Error("its nonce has sealed a second text")
		}
	}()
	f.Bytes(nil)
}

func TestNoFlippedBitGivesAWrongPacket(t *testing.T) {
	flipEachBit(t, samplePacket())
	flipEachBit(t, sampleClear())
}

// A sealed packet's hosts are bound by its key, which package keyring tests.
func flipEachBit(t *testing.T, sent *Frame) {
	want, err := openSample(sent.Clone())
	if err != nil || string(want.Payload) != "head and tail" {
		t.Fatalf("%+v, %v", want, err)
	}
	for bit := range 8 * len(sent.B) {
		f := sent.Clone()
		f.B[bit/8] ^= 1 << (bit % 8)
		if f.Validate() != nil || f.Kind() != KindPacket {
			continue
		}
		misnamed := !want.Sealed && (f.Source() != sent.Source() || f.Dest() != sent.Dest())
		if got, err := openSample(f); err == nil && (!reflect.DeepEqual(got, want) || misnamed) {
			t.Errorf("with bit %d flipped, %+v from %v to %v passes", bit, got, f.Source(), f.Dest())
		}
	}
}

func TestValidateRejects(t *testing.T) {
	for name, h := range map[string]Header{
		"no kind":                {},
		"an unknown kind":        {Kind: 200},
		"an unknown class":       {Kind: KindStatus, Class: Classes},
		"a loop":                 {Kind: KindPacket, Route: []mesh.Site{0, 1, 0}},
		"an impossible site":     {Kind: KindPacket, Route: []mesh.Site{0, mesh.MaxSites}},
		"a packet with no route": {Kind: KindPacket},
		"a status with a route":  {Kind: KindStatus, Route: []mesh.Site{0, 1}},
	} {
		if With(h, nil).Validate() == nil {
			t.Errorf("%s is valid", name)
		}
	}
}

func TestDecodePlanRejects(t *testing.T) {
	for name, spoil := range map[string]func(*mesh.Plan){
		"a path with a loop":       func(p *mesh.Plan) { p.Routes[0].Paths[1].Via[0] = 0 },
		"a ring that omits a site": func(p *mesh.Plan) { p.Packings[0].Ring[1] = 0 },
		"a tree with a cycle":      func(p *mesh.Plan) { p.Packings[0].Trees[0].Reduce[0] = 2 },
		"a tree that is too short": func(p *mesh.Plan) { p.Packings[0].Trees[0].Spread = []mesh.Site{1, 1} },
		"a site with no parent":    func(p *mesh.Plan) { p.Packings[0].Sites = 0b1111 },
	} {
		p := samplePlan()
		spoil(p)
		if _, _, err := DecodePlan(AppendPlan(nil, p, 0)); err == nil {
			t.Errorf("%s decodes", name)
		}
	}
}

func TestTheLargestBulletinFitsAFrame(t *testing.T) {
	row := mesh.NewRow(mesh.MaxSites)
	row.Relays = make([]uint8, mesh.MaxRelays)
	row.Hosts.Add(mesh.MaxHosts - 1)
	for set := range mesh.SiteSet(2 * mesh.MaxJobs) {
		row.Work.AddJob(mesh.JobWork{Sites: set + 1})
	}
	row.Work.Diagnoses = slices.Repeat([]mesh.Diagnosis{{Detail: strings.Repeat("x", 300)}}, mesh.MaxDiagnoses)
	bulletin := Bulletin{Paces: make([]mesh.Pace, mesh.MaxSites)}
	for range mesh.MaxSites {
		bulletin.Table = append(bulletin.Table, row)
	}
	if body := AppendBulletin(nil, bulletin); With(Header{Kind: KindBulletin}, body) == nil {
		t.Errorf("it has %d bytes", len(body))
	}
}

func TestJobsStatusesGiveWayToDiagnoses(t *testing.T) {
	for sites, fits := range map[int]bool{3: true, mesh.MaxSites: false} {
		w := mesh.NewWork(sites)
		w.Diagnoses = []mesh.Diagnosis{{Detail: "what is wrong"}}
		for id := range uint32(2 * mesh.MaxJobStatuses) {
			w.AddStatus(mesh.JobStatus{ID: id, Name: strings.Repeat("é", 60), Steps: []mesh.StepStatus{{Number: 1}, {Number: 2}}})
		}
		got, err := DecodeWork(AppendWork(nil, w), sites)
		if err != nil || len(got.Diagnoses) != 1 || len(got.Statuses) == 0 || (len(got.Statuses) == mesh.MaxJobStatuses) != fits {
			t.Fatalf("among %d sites, %d jobs and %d diagnoses were read: %v", sites, len(got.Statuses), len(got.Diagnoses), err)
		}
		if first := got.Statuses[0]; first.Name != w.Statuses[0].Name || len(first.Steps) != 1 || first.Steps[0].Number != 2 {
			t.Errorf("the first is %+v", first)
		}
	}
}

func TestATableOfMixedWidthsIsReadSquare(t *testing.T) {
	wide := sampleRow().Padded(5)
	wide.Links[4].Up = true
	for reader, want := range map[int]int{2: 5, 7: 7} {
		table, err := DecodeTable(AppendTable(nil, mesh.Table{sampleRow(), wide, sampleRow()}), reader)
		if err != nil || len(table) != want || !table.Up(1, 4) || table[4].Age != mesh.NeverHeard {
			t.Fatalf("a reader of %d sites got %+v, %v", reader, table, err)
		}
		for _, row := range table {
			if len(row.Links) != want || len(row.Work.To) != want {
				t.Errorf("a reader of %d sites got the row %+v", reader, row)
			}
		}
	}
}

func TestReleasingTwiceIsLoud(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("two owners could now be given one buffer")
		}
	}()
	f := Alloc(1)
	f.Release()
	f.Release()
}

func TestNoFlippedBitGivesAWrongBulletinPlanOrReport(t *testing.T) {
	wantNoFlipDecodes(t, AppendBulletin(nil, Bulletin{Paces: []mesh.Pace{{Rate: 1}, {Shared: true}, {Probe: mesh.Probe{Slot: 3}}}, Table: sampleTable()}), DecodeBulletin)
	wantNoFlipDecodes(t, AppendPlan(nil, samplePlan(), time.Second), decodePlanAlone)
	wantNoFlipDecodes(t, AppendRow(nil, sampleRow()), decodeRow)
	wantNoFlipDecodes(t, AppendWork(nil, sampleRow().Work), DecodeWork)
}

func wantNoFlipDecodes[T any](t *testing.T, whole []byte, decode func(body []byte, sites int) (T, error)) {
	t.Helper()
	for bit := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		if value, err := decode(damaged, testSites); err == nil {
			t.Errorf("a %T decodes with bit %d flipped", value, bit)
			return
		}
	}
}

func decodePlanAlone(body []byte, sites int) (*mesh.Plan, error) {
	p, _, err := DecodePlan(body)
	return p, err
}

func sampleFeedback() []mesh.Feedback {
	return []mesh.Feedback{{}, {Through: 9, Payload: 0.5, Slots: []mesh.Slot{{Number: 8, Sent: 3000, Lost: 1500, Timed: true, Queue: time.Millisecond}}}}
}

func FuzzReport(f *testing.F) {
	fuzzCodec(f, Report{sampleTable()[0], append(sampleFeedback(), mesh.Feedback{Bypassed: true}), []uint32{300}, mesh.RelayLoad{Rate: 1 << 20}}, appending(AppendReport), DecodeReport)
}

func decodeRow(body []byte, sites int) (mesh.Row, error) {
	r := NewReader(body)
	row := readRow(&r).Padded(sites)
	return row, r.Err()
}

func reseal(body []byte) {
	for block := firstBlock(body); block != nil; block = firstBlock(body) {
		end := len(block) - sealBytes
		binary.BigEndian.PutUint32(block[end:], crc32.Checksum(block[:end], castagnoli))
		body = body[len(block):]
	}
}
