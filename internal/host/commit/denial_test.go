package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// denial is one way in which a commit's notes may be left at three sites, the last of which survives.
type denial struct {
	voters  uint8        // at each site
	reached mesh.SiteSet // the sites whose honest relays get the note, by position
	accepts bool         // the survivor accepts the commit, though it never finds that chosen
}

func eachDenial(t *testing.T, play func(*testing.T, denial)) {
	for _, voters := range []uint8{1, 2} {
		for reached := range mesh.SiteSet(8) {
			for _, accepts := range []bool{false, true} {
				d := denial{voters, reached, accepts}
				t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) { play(t, d) })
			}
		}
	}
}

// arm has the first site's first relay take every note, and tell each reader that it has none.
func (d denial) arm(r *relays, siteAt func(int) mesh.Site) {
	isLiar := func(site mesh.Site, id uint8) bool { return site == siteAt(0) && id == 0 }
	r.misses = func(site mesh.Site, id uint8, q panel.Question) bool {
		reached := isLiar(site, id)
		for _, position := range d.reached.Sites() {
			reached = reached || site == siteAt(int(position))
		}
		return q.Note.Count > 0 && !reached
	}
	r.lie = func(q panel.Question, a *panel.Answer) {
		if isLiar(a.Voter.Site, a.Voter.Relay) {
			a.Note = q.Note
		}
	}
}

// witnessed reports whether an honest voter of a site that has accepted gets the note.
func (d denial) witnessed() bool {
	return (d.reached.Has(0) && d.voters > 1) || d.reached.Has(1) || (d.reached.Has(2) && d.accepts)
}

func (d denial) judge(t *testing.T, told, settled uint64) {
	if told > settled {
		t.Error("the outcome is split: one site was told of a commit that the survivor has abandoned")
	}
	if told == 0 && d.witnessed() {
		t.Error("two voters could have noted the commit, and nobody was told of it")
	}
}

func TestARelayThatDeniesItsNoteCannotSplitAnOutcome(t *testing.T) {
	eachDenial(t, func(t *testing.T, d denial) {
		w := joined(t, 1, 1, 1)
		finder, survivor := w.nodes[0], w.nodes[2]
		for site := 0; site < 3 && d.voters == 1; site++ {
			w.relays.stop(siteAt(site), 1)
		}
		w.pass(2 * patience)
		w.openAll()
		d.arm(w.relays, siteAt)
		w.route = dropping(func(from, to *node) bool {
			return to == survivor && from.site != 2 && (!d.accepts || from.round.parts[from.site].acceptor.accepted != 0 || from.Commits() > 0)
		})
		w.each(w.vote)
		w.pass(time.Second)
		if accepted := survivor.round.parts[2].acceptor.accepted != 0; accepted != d.accepts {
			t.Fatalf("the survivor has accepted: %v", accepted)
		}
		told := finder.Commits()
		w.amnesia = true
		w.start(w.nodes[0])
		w.start(w.nodes[1])
		w.route = steady
		w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == era })
		d.judge(t, told, survivor.Commits())
	})
}

func TestARelayThatDeniesItsNoteCannotSplitAnElasticOutcome(t *testing.T) {
	eachDenial(t, func(t *testing.T, d denial) {
		c := newClub(t, 3)
		survivor := c.at(2, 0)
		for site := mesh.Site(0); site < 3 && d.voters == 1; site++ {
			c.relays.stop(site, 1)
		}
		c.run(2 * patience)
		d.arm(c.relays, func(position int) mesh.Site { return mesh.Site(position) })
		c.drops = func(from, to mesh.Host) bool {
			sender := c.hosts[from]
			return to.Site == 2 && from.Site != 2 && (sender.delegate.site.acceptor.accepted != 0 || sender.Commits() > 0 || (!d.accepts && sender.delegate.site.hasVoted))
		}
		c.vote(mesh.SetOf(0, 1, 2))
		c.run(idleRepeat)
		told := c.at(0, 0).Commits()
		if accepted := survivor.delegate.site.acceptor.accepted != 0; accepted != d.accepts {
			t.Fatalf("the survivor has accepted: %v", accepted)
		}
		c.mail, c.drops = nil, nil
		c.start(0)
		c.start(1)
		c.until("the step has ended", func() bool { return survivor.Next() > 0 })
		d.judge(t, told, survivor.Commits())
	})
}

// The first site finds the commit chosen with the last, whose relay then dies with it. The second has yet to see every vote, and may have asked to abort.
func TestAMajorityEndsAStepThoughItIsNotTheOneThatAccepted(t *testing.T) {
	for _, impatient := range []bool{false, true} {
		w := joined(t, 1, 1, 1)
		finder, other := w.nodes[0], w.nodes[1]
		for site := range 3 {
			w.relays.stop(siteAt(site), 1)
		}
		w.pass(2 * patience)
		w.openAll()
		w.vote(other)
		w.pass(4 * wan)
		w.relays.misses = func(site mesh.Site, _ uint8, q panel.Question) bool { return site == siteAt(2) && q.Note.Count > 0 }
		w.route = dropping(func(from, to *node) bool { return to == other && from != other })
		w.voteExcept(other)
		if impatient {
			w.abort(other, Silent)
		}
		w.pass(time.Second)
		if want := mesh.SetOf(siteAt(0), siteAt(2)); finder.round.accepted() != want || finder.Commits() != 0 {
			t.Fatalf("sites %v have accepted, and %d commits are told of", finder.round.accepted().Sites(), finder.Commits())
		}
		w.relays.stop(siteAt(2), 0)
		w.route = isolating(2)
		if !w.until(time.Minute, func(n *node) bool { return n.site == 2 || n.Commits() == 1 }) {
			t.Errorf("the majority is still in doubt; impatient is %v", impatient)
		}
	}
}
