package fixed

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/lab/plant"
)

// These orderings are too rare for the random runs to reach reliably. Each test
// fails if the rule it names is taken out.

// dropping loses the messages that match.
func dropping(match func(from, to *node) bool) func(from, to *node) []time.Duration {
	return func(from, to *node) []time.Duration {
		if match(from, to) {
			return nil
		}
		return steady(from, to)
	}
}

func (w *world) abort(n *node, cause commit.Cause) {
	w.run(n, func() { n.Abort(w.now, n.Next(), commit.Fault{Site: n.host.Site, Cause: cause}) })
}

func TestLaterLeaderKeepsTheChosenValue(t *testing.T) {
	w := joined(t, 1, 1, 1)
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	// Only b learns that a's ballot won, and c starts one of its own.
	w.route = dropping(func(from, to *node) bool { return from == c || (from == a && to == c) || from.Next() > 0 })
	w.pass(commit.QuietAfter)
	w.abort(a, commit.Requested)
	w.abort(c, commit.Mismatch)
	w.await("c's ballot", 2*commit.Stagger, func(*node) bool { return c.round.parts[2].acceptor.Promised.Leader() == 2 })
	if b.Next() != 1 || a.Next() != 0 {
		t.Fatalf("the script went astray:\n%s", w)
	}
	w.kill(b)
	w.route = steady
	w.expect(0, time.Second, commit.Requested, 0)
}

func TestLoneSiteDoesNotEndTheViewBehindItsPeer(t *testing.T) {
	w := joined(t, 1, 1)
	a, b := w.nodes[0], w.nodes[1]
	// Only b learns of the abort. It then aborts the next step alone, and dies.
	w.route = dropping(func(from, _ *node) bool { return from.Next() > 0 || b.Next() > 0 })
	w.abort(a, commit.Requested)
	w.pass(time.Second)
	w.open(b)
	w.pass(2 * patience)
	if b.Next() != 2 {
		t.Fatalf("the script went astray:\n%s", w)
	}
	w.route = steady
	w.start(b)
	w.commitOne()
}

func TestLoneSiteDoesNotAbortInAViewOnlyItKnows(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	a, b := w.nodes[0], w.nodes[1]
	// b hears a's answer to its greeting, but never its proposal.
	w.route = dropping(func(from, _ *node) bool { return inView(a) || (from == a && a.remotes[1].Incarnation == 0) })
	w.start(a)
	w.pass(2 * wan)
	w.start(b)
	w.await("a's view", time.Second, func(*node) bool { return inView(a) })
	w.open(a)
	w.pass(2 * patience)
	if inView(b) || a.Next() != 0 {
		t.Fatalf("b would use step 0 again, were a to restart:\n%s", w)
	}
	w.route = steady
	w.commitOne()
}

func TestLedgerOfADeadMajorityIsIgnored(t *testing.T) {
	w := joined(t, 1, 1, 2)
	w.amnesia, w.route = true, isolating(2)
	a, host := w.at(0, 0), w.at(2, 1)
	for range 5 {
		w.abort(a, commit.Requested)
		w.pass(time.Second)
	}
	ahead := a.memory() // as if it had run on even past the numbers that are skipped
	ahead.ledger.Next += commit.Era
	stale := encode(&message{envelope{kind: commit.KindMessage, settings: a.Member.settings, incarnation: 1, answer: true}, report{memory: ahead}})
	w.start(a)
	w.start(w.at(1, 0))
	w.route = steady
	w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == commit.Era })
	w.run(host, func() {
		if err := host.Receive(w.now, a.host, stale); err != nil || host.Next() != commit.Era {
			t.Fatalf("at step %d, %v", host.Next(), err)
		}
	})
	w.commitOne()
}

func TestAHostThatAbortsAloneBeginsNoStepUntilThatIsDecided(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := joined(t, 2)
		w.amnesia = restarts
		delegate, host := w.nodes[0], w.nodes[1]
		w.route = dropping(func(_, _ *node) bool { return true })
		w.pass(lan) // the last word arrives before the step opens
		w.each(w.open)
		w.expect(0, patience, commit.Silent, 0)
		w.each(w.vote)
		w.pass(2 * patience) // the delegate aborts step 1 too
		if inView(host) || host.Next() != 1 || delegate.Next() != 2 {
			t.Fatalf("the host has gone on alone:\n%s", w)
		}
		w.route = steady
		if restarts {
			w.start(delegate)
		}
		w.commitOne()
		if step, _ := host.LastCommit(); (step == commit.Era) != restarts || (step == 2) == restarts {
			t.Errorf("restarts %v: step %d committed", restarts, step)
		}
	}
}

func TestPlantedCommitWithoutQuorumIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the package again")
	}
	overlay, err := plant.Overlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "go", "test", overlay, "-count", "1", "-run", "TestPartitionAtEveryMessage", ".")
	cmd.Env = append(os.Environ(), "BRAID_PLANT=no-quorum")
	out, err := cmd.CombinedOutput()
	if err == nil || (!strings.Contains(string(out), "is split") && !strings.Contains(string(out), "committed with")) {
		t.Fatalf("the sweep missed the bug: %v\n%s", err, out)
	}
}

// restartedAndCutOff restarts the second of three sites, and cuts off the first.
func restartedAndCutOff(w *world) {
	w.route = isolating(0)
	w.start(w.at(1, 0))
}

func TestMajorityWithARestartedSiteAbortsAnUnvotedStep(t *testing.T) {
	w := joined(t, 1, 2, 1)
	w.commitOne()
	restartedAndCutOff(w)
	w.open(w.at(2, 0))
	w.await("the abort", 2*patience, func(n *node) bool { return n == w.at(0, 0) || n == w.at(1, 0) || knows(1)(n) })
	w.route = steady
	w.commitOne()
}

func TestCutOffSiteSeesEveryAbortBeforeASkip(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.commitOne()
	a, c := w.at(0, 0), w.at(2, 0)
	w.route = isolating(0)
	for range 3 {
		w.abort(c, commit.Requested)
		w.pass(3 * time.Second)
	}
	restartedAndCutOff(w)
	w.await("the skip", 2*patience, func(n *node) bool { return n != c || n.Next() == commit.Era })
	w.route = steady
	w.commitOne()
	var seen []uint64
	for _, step := range []uint64{1, 2, 3, 4} {
		if slices.ContainsFunc(w.verdicts[step], func(v verdict) bool { return v.node == a }) {
			seen = append(seen, step)
		}
	}
	if len(seen) != 4 || len(w.verdicts[5]) != 0 {
		t.Fatalf("of steps 1 to 4, the site that was cut off saw %v", seen)
	}
}

func TestMajorityWithARestartedSiteWaitsOnAVotedStep(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.commitOne()
	c := w.at(2, 0)
	w.openAll()
	w.route = dropping(func(from, to *node) bool { return to == c && from.site != c.site })
	w.each(w.vote)
	w.await("a commit", time.Second, func(n *node) bool { return n == c || knows(1)(n) })
	restartedAndCutOff(w)
	w.pass(2 * patience)
	if knows(1)(c) {
		t.Fatalf("c cannot know the outcome:\n%s", w)
	}
	w.route = steady
	w.await("the commit", patience, func(n *node) bool { return n.Commits() == 2 })
}

func TestMajorityAbortsInAViewThatTheSurvivorNeverEntered(t *testing.T) {
	w := joined(t, 2, 1, 1)
	w.amnesia = true
	w.commitOne()
	a, b, c := w.at(0, 0), w.at(1, 0), w.at(2, 0)
	// c proposes the next view, but never hears that the others have.
	old := c.view.id
	w.route = dropping(func(from, to *node) bool {
		return (to == c && c.gathering.proposal.id != 0) || (from == c && c.gathering.proposal.id == 0)
	})
	w.start(w.at(0, 1))
	w.await("the next view", 2*patience, func(n *node) bool { return n == c || (inView(n) && n.view.id != old) })
	if c.view.id != old {
		t.Fatalf("the script went astray:\n%s", w)
	}
	step := a.Next()
	w.abort(a, commit.Requested)
	w.await("the abort", patience, func(n *node) bool { return n == c || knows(step)(n) })
	w.pass(time.Second)
	w.start(a)
	w.start(w.at(0, 1))
	w.start(b)
	w.route = steady
	w.commitOne()
}
