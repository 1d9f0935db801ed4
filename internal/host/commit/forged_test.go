package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// secretOf stands for the one that a process draws. One of protocol 2 has none.
func secretOf(h mesh.Host, life uint64, older []mesh.Host) Secret {
	if slices.Contains(older, h) {
		return Secret{}
	}
	return Secret(wire.AppendU64s(nil, uint64(h.Site)<<16|uint64(h.ID), life))
}

// asCarried returns a copy of a message, with no secret if either end speaks protocol 2.
func asCarried(b []byte, from, to mesh.Host, older []mesh.Host) []byte {
	if slices.Contains(older, from) || slices.Contains(older, to) {
		if m, err := decode(b); err == nil {
			m.postscript = postscript{}
			return encode(m)
		}
		if n, err := decodeNotice(b); err == nil {
			n.postscript = postscript{}
			return n.encode()
		}
	}
	return slices.Clone(b)
}

// forgedWills returns what a relay could make: it knows the heir from the run's record, and guesses at the secret.
func forgedWills(heir uint64, l ledger) []mesh.Will {
	return (&views{signing: Secret{1}}).willsOf(heir, l)
}

// doubting has the last site vote and be cut off, and the others abort.
func doubting(w *world) (other, heir *node) {
	other, heir = w.nodes[0], w.nodes[2]
	w.route = isolating(2)
	w.vote(heir)
	w.abort(other, Requested)
	w.await("the abort", time.Second, func(n *node) bool { return n == heir || knows(0)(n) })
	return other, heir
}

func TestARelayThatForgesAWillCannotSplitAnOutcome(t *testing.T) {
	w := joined(t, 1, 1, 1)
	other, heir := doubting(w)
	for _, will := range forgedWills(other.view.id, ledger{next: 1, commits: 1, since: 1}) {
		heir.Inherit(w.now, will)
	}
	if outcome, _ := heir.Outcome(0); outcome.Committed {
		t.Error("the outcome is split: one site commits a step that the others have aborted")
	}
}

func TestARelayThatForgesAWillCannotSplitAnElasticOutcome(t *testing.T) {
	c := newClub(t, 3)
	c.each(third, func(e *Elastic) { c.cut[e.cfg.Self] = true })
	c.vote(third)
	heir := c.at(2, 0)
	for f := range fates {
		for _, will := range forgedWills(heirOf(heir.record.job, heir.standing.seat, f), heir.record.steps.committed()) {
			heir.Inherit(c.now, will)
		}
	}
	if _, decided := heir.Outcome(0); decided || heir.Err() != nil {
		t.Errorf("it has believed a forged will: decided %v, error %v", decided, heir.Err())
	}
}

func TestAWillIsReadWhicheverHostsSpeakProtocol2(t *testing.T) {
	for older := range mesh.SiteSet(8) {
		w := newWorld(t, 1, 1, 1, 1)
		for _, position := range older.Sites() {
			w.older = append(w.older, w.hosts[position][0])
		}
		w.each(w.start)
		w.await("the first view", time.Second, inView)
		other, heir := doubting(w)
		for _, will := range other.Wills() {
			heir.Inherit(w.now, will)
		}
		if !knows(0)(heir) {
			t.Errorf("with older hosts at %v, it is still in doubt", older.Sites())
		}
	}
}

func TestAnElasticRunTakesWhatIsUnsignedOnlyOnceAnOlderHostComes(t *testing.T) {
	c := newClub(t, 3)
	secret := c.at(0, 0).views.secret
	for _, told := range []Secret{secret, {}} {
		c.start(2)
		c.run(time.Second)
		c.each(pair|third, func(e *Elastic) {
			if e.views.secret != told || secret == (Secret{}) {
				t.Errorf("with older hosts %v, %v tells %x and not %x", c.older, e.cfg.Self, e.views.secret, told)
			}
		})
		c.older = c.roster[2][1:]
	}
}

// forger is every relay of a storm. It has all that hosts have ever sent to one.
type forger struct {
	*storm
	proposals []panel.Question
}

// madeUp returns a successor of a view, in which a node's open step has committed.
func (f *forger) madeUp(v panel.View) panel.View {
	s, _ := wire.Decode[stored](v.State)
	trailer := v.State[min(len(wire.Append(nil, wire.Oldest, s)), len(v.State)):]
	if n := f.nodes[f.rand.IntN(len(f.nodes))]; n.Member != nil && n.hasJoined {
		v, s = n.views.present, stored{n.view, n.ledger.committed()}
	}
	v.Number, v.State = v.Number+1, append(wire.Append(nil, wire.Oldest, s), trailer...)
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
			for _, will := range forgedWills(n.view.id, n.ledger.committed()) {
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
			f.relays.lie = f.lie
			f.showWills()
			f.blow()
			f.each(func(n *node) {
				if n.Err() == nil && (n.views.secret != f.nodes[0].views.secret || n.views.secret == Secret{}) {
					t.Errorf("%v has the secret %x, and the first host %x", n.host, n.views.secret, f.nodes[0].views.secret)
				}
			})
		})
	}
}
