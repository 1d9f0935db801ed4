package fixed

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// doubting has the last site vote and be cut off, and the others abort.
func doubting(w *world) (other, heir *node) {
	other, heir = w.nodes[0], w.nodes[2]
	w.route = isolating(2)
	w.vote(heir)
	w.abort(other, commit.Requested)
	w.await("the abort", time.Second, func(n *node) bool { return n == heir || knows(0)(n) })
	return other, heir
}

func TestARelayThatForgesAWillCannotSplitAnOutcome(t *testing.T) {
	w := joined(t, 1, 1, 1)
	other, heir := doubting(w)
	for _, will := range committest.ForgedWills(other.view.id, commit.Ledger{Next: 1, Commits: 1, Since: 1}) {
		heir.Inherit(w.now, will)
	}
	if outcome, _ := heir.Outcome(0); outcome.Committed {
		t.Error("the outcome is split: one site commits a step that the others have aborted")
	}
}

// forger is every relay of a storm. It has all that hosts have ever sent to one.
type forger struct {
	*storm
	proposals []panel.Question
}

// madeUp returns a successor of a view, in which a node's open step has committed.
func (f *forger) madeUp(v panel.View) panel.View {
	s, _ := wire.DecodeStored[stored](v.State)
	trailer := v.State[min(len(wire.AppendStored(nil, wire.Format2, s)), len(v.State)):]
	if n := f.nodes[f.rand.IntN(len(f.nodes))]; n.Member != nil && n.hasJoined {
		v, s = n.views.Present, stored{n.view, n.ledger.Committed()}
	}
	v.Number, v.State = v.Number+1, append(wire.AppendStored(nil, wire.Format2, s), trailer...)
	return v
}

func (f *forger) lie(q panel.Question, a *panel.Answer) {
	if q.Verb == panel.Accept {
		f.proposals = append(f.proposals, q)
	}
	if f.calm || (q.Verb != panel.Check && q.Verb != panel.Prepare) || f.rand.IntN(4) != 0 {
		return
	}
	next := f.madeUp(q.View)
	if len(f.proposals) > 0 && f.rand.IntN(2) == 0 { // signed, but perhaps never chosen
		next = f.proposals[f.rand.IntN(len(f.proposals))].Successor
	}
	a.Records = []panel.Record{{Run: q.Run, View: next}}
	if q.Verb == panel.Prepare {
		a.Records = []panel.Record{{Run: q.Run, View: q.View, Successor: next, Accepted: panel.Ballot{Round: q.Ballot.Round}}}
	}
}

func (f *forger) showWills() {
	f.each(func(n *node) {
		f.run(n, func() {
			for _, will := range committest.ForgedWills(n.view.id, n.ledger.Committed()) {
				n.Inherit(f.now, will)
			}
		})
	})
	f.after(f.span(2*time.Second), f.showWills)
}

// Amid the faults of TestRandomFaults, relays make up wills and views, and show proposals as chosen or as accepted in later ballots.
func TestRandomFaultsAmidForgeries(t *testing.T) {
	count := *seeds / 10
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := &forger{storm: newStorm(t, uint64(seed))}
			f.relays.Lie = f.lie
			f.showWills()
			f.blow()
			f.each(func(n *node) {
				if n.Err() == nil && (n.views.Secret != f.nodes[0].views.Secret || n.views.Secret == commit.Secret{}) {
					t.Errorf("%v has the secret %x, and the first host %x", n.host, n.views.Secret, f.nodes[0].views.Secret)
				}
			})
		})
	}
}

func TestATrueWillEndsTheDoubtThatAForgedOneLeaves(t *testing.T) {
	w := joined(t, 1, 1, 1)
	other, heir := doubting(w)
	for _, will := range other.Wills() {
		heir.Inherit(w.now, will)
	}
	if !knows(0)(heir) {
		t.Error("it is still in doubt")
	}
}
