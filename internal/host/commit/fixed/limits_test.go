package fixed

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAHostThatHasClosedStillTellsOneThatWasCutOff(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.route = isolating(2)
	w.each(func(n *node) { n.Open(w.now, 0) })
	a, b, c := w.at(0, 0), w.at(1, 0), w.at(2, 0)
	w.await("the abort", 2*patience, func(n *node) bool { return n == c || knows(0)(n) })
	closed := a.Member
	w.kill(a)
	w.kill(b)
	w.route = steady
	c.cfg.Send = func(to mesh.Host, msg []byte) {
		if to == a.host {
			closed.Recall(w.now, c.host, msg)
		}
	}
	w.await("the news", time.Second, func(n *node) bool { return n != c || knows(0)(n) })
}

func TestAFixedJobsCountersCrossTheirLimits(t *testing.T) {
	for _, limit := range committest.Limits {
		w, first := joined(t, 2, 1, 1), limit-2
		w.earlier = first
		w.each(func(n *node) {
			n.ledger, n.sequence, n.judged = commit.Ledger{Next: first, Commits: first, Since: first}, first, first
			n.history = commit.Chronicle{}
		})
		for step := first; step < limit+3; step++ {
			aborts := step == limit
			w.each(func(n *node) {
				if n.Skip(step) != step {
					t.Fatalf("step %d is skipped", step)
				}
				if aborts {
					for i := range n.round.parts {
						n.round.parts[i].acceptor.Promised = commit.Ballot(limit - 1) // so that the ballots cross it too
					}
					w.run(n, func() { n.Abort(w.now, step, commit.Fault{}) })
				} else {
					w.vote(n)
				}
			})
			w.await("the outcome", time.Minute, knows(step))
			if o, _ := w.at(0, 1).Outcome(step); o.Committed == aborts {
				t.Fatalf("step %d ended as %+v", step, o)
			}
		}
	}
}
