package fixed

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func TestARelayThatDeniesItsNoteCannotSplitAnOutcome(t *testing.T) {
	committest.EachDenial(t, func(t *testing.T, d committest.Denial) {
		w := joined(t, 1, 1, 1)
		finder, survivor := w.nodes[0], w.nodes[2]
		for site := 0; site < 3 && d.Voters == 1; site++ {
			w.relays.Stop(siteAt(site), 1)
		}
		w.pass(2 * patience)
		w.openAll()
		d.Arm(w.relays, siteAt)
		w.route = dropping(func(from, to *node) bool {
			return to == survivor && from.site != 2 && (!d.Accepts || from.round.parts[from.site].acceptor.Accepted != 0 || from.Commits() > 0)
		})
		w.each(w.vote)
		w.pass(time.Second)
		if accepted := survivor.round.parts[2].acceptor.Accepted != 0; accepted != d.Accepts {
			t.Fatalf("the survivor has accepted: %v", accepted)
		}
		told := finder.Commits()
		w.amnesia = true
		w.start(w.nodes[0])
		w.start(w.nodes[1])
		w.route = steady
		w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == commit.Era })
		d.Judge(t, told, survivor.Commits())
	})
}

// The first site finds the commit chosen with the last, whose relay then dies with it. The second has yet to see every vote, and may have asked to abort.
func TestAMajorityEndsAStepThoughItIsNotTheOneThatAccepted(t *testing.T) {
	for _, impatient := range []bool{false, true} {
		w := joined(t, 1, 1, 1)
		finder, other := w.nodes[0], w.nodes[1]
		for site := range 3 {
			w.relays.Stop(siteAt(site), 1)
		}
		w.pass(2 * patience)
		w.openAll()
		w.vote(other)
		w.pass(4 * wan)
		w.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool { return site == siteAt(2) && q.Note.Count > 0 }
		w.route = dropping(func(from, to *node) bool { return to == other && from != other })
		w.voteExcept(other)
		if impatient {
			w.abort(other, commit.Silent)
		}
		w.pass(time.Second)
		if want := mesh.SetOf(siteAt(0), siteAt(2)); finder.round.accepted() != want || finder.Commits() != 0 {
			t.Fatalf("sites %v have accepted, and %d commits are told of", finder.round.accepted().Sites(), finder.Commits())
		}
		w.relays.Stop(siteAt(2), 0)
		w.route = isolating(2)
		if !w.until(time.Minute, func(n *node) bool { return n.site == 2 || n.Commits() == 1 }) {
			t.Errorf("the majority is still in doubt; impatient is %v", impatient)
		}
	}
}
