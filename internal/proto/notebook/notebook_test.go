package notebook

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestWhichNoteIsKept(t *testing.T) {
	first := wire.Note{Round: 2, Process: 1}
	for name, c := range map[string]struct {
		second    wire.Note
		displaces bool
	}{
		"a question":                 {wire.Note{}, false},
		"another of its round":       {wire.Note{Round: 2, Process: 2}, false},
		"another of a higher round":  {wire.Note{Round: 3, Process: 2}, true},
		"a meek one of a higher":     {wire.Note{Round: 3, Process: 2, Meek: true}, false},
		"another's end, of a higher": {wire.Note{Round: 3, Process: 2, Over: true}, false},
		"its own, revised":           {wire.Note{Round: 2, Process: 1, Sites: 3}, true},
		"its own end":                {wire.Note{Round: 2, Process: 1, Over: true}, true},
	} {
		var b Book
		b.Answer(time.Unix(1, 0), 0, wire.Inquiry{Notes: []wire.Note{first}})
		kept := b.Answer(time.Unix(2, 0), 0, wire.Inquiry{Notes: []wire.Note{c.second}}).Notes[0]
		if (kept != first) != c.displaces {
			t.Errorf("after %s, it keeps %+v", name, kept)
		}
	}
}

func TestABookThatForgetsHasANewLife(t *testing.T) {
	var b Book
	life := b.Answer(time.Unix(1, 0), 0, wire.Inquiry{}).Life
	for job := range uint64(maxNotes) {
		if b.Answer(time.Unix(2, 0), 0, wire.Inquiry{Job: job, Notes: []wire.Note{{Round: 1}}}).Life != life {
			t.Fatalf("its life has changed with %d notes", job)
		}
	}
	if b.Answer(time.Unix(3, 0), 0, wire.Inquiry{}).Life == life || len(b.notes) != 0 {
		t.Error("a full book has kept its life, or its notes")
	}
}
