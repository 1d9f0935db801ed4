package reduce

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func (p *party) notices() (count int) {
	for _, l := range p.letters {
		if l.Class == wire.Control {
			count++
		}
	}
	return count
}

// submit has each member add a group's sum, as a caller does.
func (p *party) submit(group uint32) (dsts [][]byte) {
	for rank, m := range p.members {
		src := slices.Repeat(binary.LittleEndian.AppendUint32(nil, 1<<(4*rank)), 500)
		dsts = append(dsts, make([]byte, len(src)))
		m.attempt.Add(Request{Group: group, Spec: Spec{Kind: AllReduce, Type: tensor.I32, Size: len(src)}, Dst: dsts[rank], Src: NewInput(src), Done: func(time.Time) {}}).Start(p.now)
		m.attempt.Advance(p.now)
	}
	return dsts
}

func openParty(sites int) *party {
	p := newParty(sites, Config{}, 1)
	for _, m := range p.members {
		m.attempt = m.job.Begin(p.now, 1, 0, m)
	}
	return p
}

func TestGroupsThatShareHostsShareMessages(t *testing.T) {
	const groups = 500
	p := openParty(3)
	var results [][][]byte
	for group := range uint32(groups) {
		results = append(results, p.submit(group))
	}
	for _, m := range p.members {
		m.attempt.Seal()
		m.attempt.Advance(p.now)
	}
	if sent := p.notices(); sent > groups/4 { // and not six for each
		t.Errorf("%d control messages for %d groups", sent, groups)
	}
	p.run(1e6)
	for _, dsts := range results {
		p.demandSums(t, dsts)
	}
}

// A caller may wait for a result before it adds more, or seals.
func TestANoticeWaitsOnlyAMomentForOthers(t *testing.T) {
	p := openParty(2)
	p.submit(0)
	first := p.notices()
	p.submit(1)
	if first != 2 || p.notices() != first {
		t.Fatalf("%d were sent at once, and %d after the next operation", first, p.notices())
	}
	p.now = p.now.Add(batchGap)
	for _, m := range p.members {
		if m.Deadline().After(p.now) {
			t.Error("no tick is due")
		}
		m.attempt.Advance(p.now)
	}
	if p.notices() != 2*first {
		t.Errorf("%d have been sent in all", p.notices())
	}
}

func sampleBatch() (Message, []Message) {
	whole := Message{Kind: KindBatch, Job: 1, Name: Name{2, 3, 4, 0}, overloaded: true}
	notices := []Message{whole, whole}
	notices[0].Kind, notices[0].Body = kindBegun, []byte{}
	n := &notices[1]
	n.Kind, n.Group, n.Index, n.past, n.slice, n.Body = kindAssign, 1000, 5, 1<<31, 6, []byte{7, 8}
	n.spec = Spec{Kind: AllReduce, Type: tensor.BF16, Average: true, Root: 9, Size: 1 << 40}
	for i := range notices {
		whole.Body, notices[i].batched = notices[i].appendBatched(whole.Body), true
	}
	return whole, notices
}

func TestFrozenBatch(t *testing.T) {
	whole, want := sampleBatch()
	if got, err := whole.Unpack(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	frozen.Check(t, "batch", append(whole.AppendHead(nil), whole.Body...), func(b []byte) error {
		m, err := Decode(b)
		if err == nil {
			_, err = m.Unpack()
		}
		return err
	})
}

// A chunk may keep its frame, which in a batch it would not own.
func FuzzABatchHoldsOnlyNotices(f *testing.F) {
	whole, _ := sampleBatch()
	f.Add(whole.Body)
	f.Add(whole.Body[:len(whole.Body)-1])
	f.Add((&Message{Kind: kindPartial}).appendBatched(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		notices, err := (&Message{Kind: KindBatch, Body: body}).Unpack()
		for _, n := range notices {
			if err == nil && (n.Kind == kindPartial || n.Kind == kindResult || n.Kind == KindBatch || !slices.Equal(n.Keep().Body, n.Body)) {
				t.Fatalf("it holds %+v", n)
			}
		}
	})
}
