package commit

import (
	"fmt"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// The code of commit bfd7c2bb gave these, and relays store them.
func TestSignaturesAreThoseOfTheLastRelease(t *testing.T) {
	secret, run, ballot := Secret{1, 2}, panel.RunID{3}, panel.Ballot{Round: 9, Proposer: 10}
	view := panel.View{Number: 2, Firsts: []mesh.Host{{Site: 1}}, Seats: []panel.Seat{{Roster: 4}}, State: []byte("state"), Revision: 8, Noted: true,
		Panels: []panel.Panel{{Move: 5, Voters: []panel.Voter{{Site: 1, Copy: 6, Life: 7}}}}}
	q := secret.signViews(panel.Question{Ticket: panel.Ticket{Run: run, Verb: panel.Accept}, View: view, Successor: view, Ballot: ballot})
	views := Views{ViewNews: ViewNews{Run: run, Secret: secret}, notes: notes{view: 2}}
	will := secret.Will(12, Ledger{Next: 3, Commits: 2, Since: 3}.Aborted(Fault{1, Late, "why"}, true))
	for want, got := range map[string]any{
		"7374617465000000086c83c7bafa3af31f6b52a210ac464c48": q.View.State,
		"737461746500000008d37ed151f962780221cda3e789464edf": q.Successor.State,
		"8364e98b0ec3c2706948b58fe6267c8a":                   views.signedNote(11).Signature,
		"3694c213d06ed161":                                   will.Seal,
	} {
		if fmt.Sprintf("%x", got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	if !secret.verify(occasion{purpose: forChosen, run: run}, &q.View) || !secret.verify(occasion{forProposed, run, 2, ballot}, &q.Successor) {
		t.Error("a view does not verify")
	}
}
