package panel

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func samples() (Question, Answer, Pull) {
	ticket := Ticket{name, run(1), Accept, 2, 3}
	r := Record{run(1), name, true, Open, view(1, 0, 1), Ballot{3, 4}, Ballot{2, 4}, view(2, 0), []Process{here}}
	w := Warrants{Warrant{7}, Warrant{8}}
	return Question{ticket, []uint8{0, 2}, true, r.View, r.Promised, r.Successor, r.Gone, Stamp{1, 2, 3}, run(2), true, WillRange{1, 2, 3}, Note{1, 2, true, [16]byte{4}}, w, []byte{9}},
		Answer{ticket, Voter{1, 2, 3, 4}, Superseded, Open, Stamp{1, 1, 0}, []Record{r}, true, false, true, false, 6, 9, []Address{{1, 2}}, Edition{3, 4},
			[]Address{{0, 1}}, []uint64{5}, true, []mesh.Will{{Seal: 6}}, Note{1, 3, true, [16]byte{5}}, r.Gone, w.Standing, []Warrants{w}, Certificates{{9}}},
		Pull{Address{1, 2}, Address{0, 3}, 4, run(1), 7, true, run(5), []Finished{{run(2), true, false}}, []Record{r}, true, 6, []uint64{5},
			[]Warrants{w}, []Warrant{w.Standing}, Certificates{{9}}, []byte{10}, []byte{11}}
}

func checkFrozen[T any](t *testing.T, name string, f *wire.Frame) {
	frozen.Check(t, name, f.B, func(b []byte) error {
		f := &wire.Frame{B: b}
		if err := f.Validate(); err != nil {
			return err
		}
		_, err := wire.Unseal[T](f)
		return err
	})
}

func TestFrozenFrames(t *testing.T) {
	q, a, p := samples()
	h := wire.Header{Route: []mesh.Site{1, 0}}
	checkFrozen[Question](t, "question", wire.Sealed(wire.Header{Kind: wire.KindQuestion, Route: h.Route}, q))
	checkFrozen[Answer](t, "answer", wire.Sealed(wire.Header{Kind: wire.KindAnswer, Route: h.Route}, a))
	checkFrozen[Pull](t, "pull", p.Frame(h.Route))
}

// Whatever decodes is acted on. Nothing may spoil the store, or give an answer that its reader would refuse.
func FuzzMessages(f *testing.F) {
	q, a, p := samples()
	for q.Verb = Check; q.Verb <= End; q.Verb++ {
		f.Add(wire.Append(nil, q))
	}
	f.Add(wire.Append(nil, a))
	f.Add(wire.Append(nil, p))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = wire.Decode[Answer](b)
		a := start(new(Memory))
		a.examiner.notary = badge.OfRelay(0, 0, 0)
		life := a.Answer(ask(Store, 1, view(1, 0))).Voter.Life
		if q, err := wire.Decode[Question](b); err == nil {
			if _, err := wire.Unseal[Answer](wire.Sealed(wire.Header{}, a.Answer(q))); err != nil {
				t.Errorf("the answer to %+v: %v", q, err)
			}
		}
		var page Pull
		a.update(func(x index) {
			if p, err := wire.Decode[Pull](b); err == nil && a.self.Life == life {
				a.merge(x, p)
			}
			page = pageOf(x, Pull{})
		})
		if _, err := wire.Unseal[Pull](page.Frame(nil)); err != nil || a.self.Life != life {
			t.Errorf("its store is spoilt: %v", err)
		}
	})
}
