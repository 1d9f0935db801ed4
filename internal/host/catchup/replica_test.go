package catchup

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// books is a ledger that says what a test has set.
type books struct {
	Ledger
	founding, commits, kept, owed uint64
	keeps, owes, reserve          bool
}

func (b *books) Founding() uint64     { return b.founding }
func (b *books) Commits() uint64      { return b.commits }
func (b *books) Kept() (uint64, bool) { return b.kept, b.keeps }
func (b *books) Owed() (uint64, bool) { return b.owed, b.owes }
func (b *books) InReserve() bool      { return b.reserve }
func (b *books) DropReserve()         { b.reserve = false }

type seated struct{ Job }

func (seated) Member() bool { return true }

func founder(b *books) *Replica {
	r := New(1, seated{}, b, nil, nil, nil)
	r.Begin(true)
	r.FollowLedger()
	return r
}

// commitStep commits one operation of group 0.
func commitStep(r *Replica, result []byte, least int) {
	head := Head{Number: r.applied}
	c := NewCopy(head, []Result{{Asked: 7, Bytes: result}})
	for i := range c.Pieces() {
		c.Fill(i)
	}
	r.Committed(head, nil, map[uint32]*transfer.Copy{0: c}, least)
}

func TestAStateIsServedOnlyWithinItsFounding(t *testing.T) {
	older, newer := founder(&books{founding: 1, keeps: true}), founder(&books{founding: 2, keeps: true})
	newer.ShareState(0, 0, transfer.NewBlob([]byte("state")))
	if own, _ := newer.Find(newer.blobName(blobState, 0)); own == nil {
		t.Fatal("it does not serve its own sites")
	}
	if blob, coming := newer.Find(older.blobName(blobState, 0)); blob != nil || coming {
		t.Error("it serves a site of another founding")
	}
}

func TestAnArchiveThatOutgrowsItsBoundSaysSo(t *testing.T) {
	r := founder(&books{keeps: true})
	commitStep(r, make([]byte, 6e3), 10e3)
	first := r.blobName(blobResults, 0)
	if blob, _ := r.Find(first); blob == nil || blob.Size() < 6e3 {
		t.Fatal("it has not kept the first results")
	}
	commitStep(r, make([]byte, 6e3), 10e3)
	if blob, _ := r.Find(first); blob != overrunResults || r.WantsResults() {
		t.Error("it keeps results beyond its bound")
	}
}

func TestResultsAreOwedUntilTheLateSiteHasThem(t *testing.T) {
	b := &books{owes: true}
	r := founder(b)
	for range 3 {
		commitStep(r, []byte("result"), LeastResults)
	}
	b.owed = 2
	r.FollowLedger()
	for commits, kept := range []bool{false, false, false, true, false} {
		if blob, coming := r.Find(r.nameAfter(uint64(commits), blobResults, 0)); (blob != nil) != kept || coming != (commits > 3) {
			t.Errorf("the results of commit %d: kept %v, coming %v", commits, blob != nil, coming)
		}
	}
}

func TestAReserveOutlastsTheCallersStateOnlyIfItIsWhole(t *testing.T) {
	for _, shared := range []uint32{1, 2} {
		r := founder(&books{reserve: true})
		r.BeginReserve(true)
		r.Drop()
		for group := range shared {
			r.ShareState(group, 0, transfer.NewBlob([]byte("state")))
		}
		r.CloseReserve([]uint32{0, 1})
		if blob, _ := r.Find(r.blobName(blobState, 0)); (blob != nil) != (shared == 2) {
			t.Errorf("with %d of two groups shared, it is served: %v", shared, blob != nil)
		}
	}
}

func TestAReplayGivesOnlyWhatTheMembersAskedFor(t *testing.T) {
	head := Head{Number: 5, Members: mesh.SetOf(0, 2), Labels: commit.Labels{Text: "epoch 1"}}
	var p Replay
	if _, err := p.add(0, append(head.encode(), "\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00\x03sum"...)); err != nil || p.Head != head {
		t.Fatalf("it reads %v, %v", p.Head, err)
	}
	for _, other := range []struct {
		group uint32
		asked uint64
		size  int
	}{{1, 7, 3}, {0, 8, 3}, {0, 7, 2}} {
		if _, same := p.Next(other.group, other.asked, make([]byte, other.size)); same || p.Exhausted() {
			t.Errorf("%+v has a result", other)
		}
	}
	dst := make([]byte, 3)
	if _, same := p.Next(0, 7, dst); !same || !bytes.Equal(dst, []byte("sum")) || !p.Exhausted() {
		t.Errorf("the result is %q", dst)
	}
	if _, err := p.add(1, nil); err == nil {
		t.Error("it takes the mark of an overrun for results")
	}
}
