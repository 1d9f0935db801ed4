package fixed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

var layouts = [][]int{{1}, {3}, {1, 1}, {2, 3}, {2, 1, 3}, {2, 2, 2, 2}, {2, 1, 1, 3, 1, 2}}

func eachLayout(t *testing.T, leastSites int, test func(*testing.T, *world)) {
	for _, shape := range layouts {
		if len(shape) >= leastSites {
			t.Run(fmt.Sprint(shape), func(t *testing.T) { test(t, joined(t, shape...)) })
		}
	}
}

func (w *world) last() int { return len(w.hosts) - 1 }

func (w *world) voteExcept(skip *node) {
	w.each(func(n *node) {
		if n != skip {
			w.vote(n)
		}
	})
}

func TestCommitTakesTwoWideDelays(t *testing.T) {
	eachLayout(t, 1, func(t *testing.T, w *world) {
		for step := range uint64(3) {
			w.openAll()
			w.each(w.vote)
			w.expect(step, 2*wan+4*lan, 0, 0) // two of those are to the relays and back
		}
		w.await("all to settle", wan+lan, (*node).Settled)
	})
}

func TestAStepWhoseHostsBeginAndVoteAtOnceTakesThreeWideDelays(t *testing.T) {
	eachLayout(t, 1, func(t *testing.T, w *world) {
		for step := range uint64(3) {
			w.each(w.vote)
			w.expect(step, 3*wan+4*lan, 0, 0)
		}
	})
}

func TestNoViewUntilAllJoin(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 2)
	for _, n := range w.nodes[:5] {
		w.start(n)
	}
	w.pass(3 * patience)
	for _, n := range w.nodes[:5] {
		if f := n.Suspect(w.now); inView(n) || f.Site != siteAt(2) {
			t.Fatalf("%v: in view %v, suspects %+v", n.host, inView(n), f)
		}
	}
	w.start(w.nodes[5])
	w.commitOne()
}

func TestRequestedAbortThenRetry(t *testing.T) {
	eachLayout(t, 1, func(t *testing.T, w *world) {
		n := w.nodes[len(w.nodes)-1]
		w.run(n, func() {
			n.Abort(w.now, 0, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: strings.Repeat("€", 100)})
		})
		w.each(w.vote)
		w.expect(0, 6*wan, commit.Requested, w.last())
		if o, _ := w.nodes[0].Outcome(0); o.Fault.Detail != strings.Repeat("€", commit.MaxDetail/3) {
			t.Errorf("detail is %q", o.Fault.Detail)
		}
		w.commitOne()
	})
}

func TestAllAbortAtOnceWithoutDuelling(t *testing.T) {
	eachLayout(t, 1, func(t *testing.T, w *world) {
		w.each(func(n *node) {
			w.run(n, func() { n.Abort(w.now, 0, commit.Fault{Site: n.host.Site, Cause: commit.Mismatch}) })
		})
		w.expect(0, 5*wan, commit.Mismatch, 0)
	})
}

func TestDivergedSiteIsNamed(t *testing.T) {
	eachLayout(t, 3, func(t *testing.T, w *world) {
		odd := w.at(0, 1)
		w.run(odd, func() { w.cast(odd, 1) })
		w.voteExcept(odd)
		w.expect(0, time.Second, commit.Diverged, 0)
	})
}

func TestExpireBlamesWhoeverIsFurthestBehind(t *testing.T) {
	w := joined(t, 2, 2, 2, 2)
	waiter, unvoted, unopened, dead := w.at(3, 1), w.at(0, 1), w.at(1, 1), w.at(2, 1)
	for step, want := range []struct {
		cause    commit.Cause
		position int
	}{{commit.Late, 0}, {commit.Late, 1}, {commit.Silent, 2}} {
		if step == 2 {
			w.kill(dead)
		}
		w.open(unvoted)
		w.each(func(n *node) {
			if n != unvoted && (n != unopened || step == 0) {
				w.vote(n)
			}
		})
		w.pass(patience * 3 / 4)
		if f := waiter.Suspect(w.now); f.Site != siteAt(want.position) {
			t.Errorf("step %d: suspect is %+v", step, f)
		}
		w.run(waiter, func() { waiter.Expire(w.now, uint64(step)) })
		w.expect(uint64(step), 6*wan, want.cause, want.position)
	}
}

func TestASiteThatOthersHearIsNotBlamedForOnesDeafness(t *testing.T) {
	for deaf := range 4 {
		w := joined(t, 1, 1, 1, 1)
		w.commitOne()
		unheard := (deaf + 2) % 4
		w.route = func(from, to *node) []time.Duration {
			if from == w.at(unheard, 0) && to == w.at(deaf, 0) {
				return nil
			}
			return steady(from, to)
		}
		step := w.at(deaf, 0).Next()
		w.each(func(n *node) {
			if n != w.at(deaf, 0) { // which lacks the other's data
				w.vote(n)
			}
		})
		w.pass(patience * 3 / 4)
		w.run(w.at(deaf, 0), func() { w.at(deaf, 0).Expire(w.now, step) })
		w.expect(step, patience, commit.Silent, deaf)
	}
}

func TestPatienceCountsFromOpening(t *testing.T) {
	w := joined(t, 2, 2, 2)
	w.route = isolating(0)
	w.pass(10 * patience)
	w.open(w.at(1, 1))
	w.pass(patience - time.Millisecond)
	if len(w.verdicts) > 0 {
		t.Fatal("aborted early")
	}
	w.pass(time.Second)
	if o, _ := w.at(2, 1).Outcome(0); o.Fault.Site != siteAt(0) || o.Fault.Cause != commit.Silent {
		t.Fatalf("outcome is %+v", o)
	}
}

func TestMinorityDoubtsThenLearnsEveryOutcome(t *testing.T) {
	w := joined(t, 2, 1, 1, 3, 1, 2)
	w.route = isolating(0)
	const missed = 3 * commit.MaxRuns
	for step := range uint64(missed) {
		w.each(w.vote)
		n := w.at(3, 2)
		w.run(n, func() {
			n.Abort(w.now, step, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: fmt.Sprint(step)})
		})
		w.await("the majority", patience, func(n *node) bool { return n.site == 0 || knows(step)(n) })
	}
	if w.at(0, 0).Next() != 0 {
		t.Fatal("a minority decided")
	}
	w.route = steady
	for step := range uint64(missed) {
		w.expect(step, time.Second, commit.Requested, 3)
	}
	w.commitOne()
}

func TestAHostThatMissedManyAbortsIsToldTheReasonForEach(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.route = isolating(0)
	const missed = 2 * commit.MaxRuns
	for step := range uint64(missed) {
		n := w.at(1+int(step%2), 0)
		w.run(n, func() { n.Abort(w.now, step, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: ""}) })
		w.await("the majority", patience, func(n *node) bool { return n.site == 0 || knows(step)(n) })
	}
	w.route = steady
	w.await("the news", time.Second, func(n *node) bool { return knows(missed-1)(n) && !n.history.HasGaps() })
	for step := range uint64(missed) {
		if o, _ := w.at(0, 0).Outcome(step); o.Fault.Cause != commit.Requested {
			t.Errorf("step %d ended as %v", step, o.Fault)
		}
	}
}

// A wish to abort makes one of two sites give the other up long before its Patience is over.
func TestASiteThatAbortsAloneOnRequestNamesItself(t *testing.T) {
	for host := range 2 {
		w := joined(t, 2, 2)
		w.route = isolating(0)
		w.each(w.open)
		n := w.at(1, host)
		w.run(n, func() { n.Abort(w.now, 0, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: ""}) })
		w.await("its site", patience, func(n *node) bool { return n.site == 0 || knows(0)(n) })
		w.route = steady
		w.expect(0, time.Second, commit.Requested, 1)
		w.commitOne()
	}
}

func TestALateSiteDoesNotBlameOneWhoseVoteItMissed(t *testing.T) {
	expectLateLeaderBlamed(joined(t, 1, 1, 1, 1, 1), 2)
}

// The late site hears only one other, so each has one accuser.
func TestOfThreeSitesALateOneDoesNotBlameOneWhoseVoteItMissed(t *testing.T) {
	expectLateLeaderBlamed(joined(t, 1, 1, 1), 1)
}

// expectLateLeaderBlamed has the first site lead the ballot, having neither voted
// nor heard the vote from one position, which the others did hear.
func expectLateLeaderBlamed(w *world, missed int) {
	w.each(w.open)
	w.pass(100 * time.Millisecond)
	late, unheard := w.at(0, 0), w.at(missed, 0)
	w.route = dropping(func(from, to *node) bool { return from == unheard && to == late })
	w.each(func(n *node) {
		if n != late {
			w.vote(n)
		}
	})
	w.pass(100 * time.Millisecond)
	w.each(func(n *node) { w.run(n, func() { n.Expire(w.now, 0) }) })
	w.expect(0, time.Second, commit.Late, 0)
}

// The leader has finished, and has heard neither the charge nor the vote that would put it right.
func TestALeaderDoesNotBlameAFinishedSiteOnOldNews(t *testing.T) {
	w := joined(t, 1, 1, 1, 1, 1)
	w.each(w.open)
	w.pass(100 * time.Millisecond)
	leader, unheard, late := w.at(0, 0), w.at(1, 0), w.at(3, 0)
	w.route = dropping(func(from, to *node) bool { return from == unheard && to == leader })
	w.voteExcept(late)
	w.pass(time.Second)
	w.run(leader, func() { leader.Expire(w.now, 0) })
	w.expect(0, time.Second, commit.Late, 3)
}

// The two sites that lack its vote would be a majority against it.
func TestAFinishedSiteIsNotOutvotedByOldNews(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.each(w.open)
	w.pass(100 * time.Millisecond)
	finished, late := w.at(0, 0), w.at(2, 0)
	w.route = dropping(func(from, _ *node) bool { return from == finished })
	w.voteExcept(late)
	w.pass(time.Second)
	w.each(func(n *node) {
		if n != finished {
			w.run(n, func() { n.Expire(w.now, 0) })
		}
	})
	w.route = steady
	w.expect(0, time.Second, commit.Late, 2)
}

// The near sites make a majority first, and are unfinished only for want of its data.
func TestAFarSiteIsHeardOutBeforeANearOneIsBlamed(t *testing.T) {
	w := joined(t, 1, 1, 1)
	leader, far := w.at(0, 0), w.at(2, 0)
	w.route = func(from, to *node) []time.Duration {
		if from == far || to == far {
			return []time.Duration{4 * wan}
		}
		return steady(from, to)
	}
	w.open(w.at(1, 0))
	w.run(leader, func() { leader.Expire(w.now, 0) })
	w.expect(0, time.Second, commit.Late, 2)
}

// Nobody can tell whether it has finished, so it must not be called late.
func TestASiteCutOffJustBeforeItsVoteIsCalledSilent(t *testing.T) {
	for cut := range 3 {
		w := joined(t, 1, 1, 1)
		w.each(w.open)
		w.pass(100 * time.Millisecond)
		w.route = isolating(cut)
		w.each(w.vote)
		waiter := w.at((cut+1)%3, 0)
		w.run(waiter, func() { waiter.Expire(w.now, 0) })
		w.await("the majority", 2*time.Second, func(n *node) bool { return n.site == cut || knows(0)(n) })
		w.route = steady
		w.expect(0, time.Second, commit.Silent, cut)
	}
}

// Every vote has reached some site, but no site has them all.
func TestAStepEndsThoughNoSiteIsLate(t *testing.T) {
	w := joined(t, 1, 1, 1, 1)
	w.openAll()
	w.route = dropping(func(from, to *node) bool { return from.site == (to.site+1)%4 })
	w.each(w.vote)
	w.pass(100 * time.Millisecond)
	w.each(func(n *node) { w.run(n, func() { n.Expire(w.now, 0) }) })
	w.expect(0, 2*time.Second, commit.Silent, 0)
}

func TestAHostFarBehindIsToldNoOtherStepsFault(t *testing.T) {
	w := joined(t, 2, 1, 1, 1, 1)
	w.route = isolating(0)
	const missed = 3 * commit.MaxRuns
	asker := func(step uint64) *node { return w.at(1+int(step%4), 0) }
	for step := range uint64(missed) {
		w.each(w.vote)
		n := asker(step)
		w.run(n, func() { n.Abort(w.now, step, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: ""}) })
		w.await("the majority", patience, func(n *node) bool { return n.site == 0 || knows(step)(n) })
	}
	w.route = steady
	w.await("everyone", time.Second, knows(missed-1))
	for step := range uint64(missed) {
		o, _ := w.at(0, 1).Outcome(step)
		told := o.Fault == commit.Fault{Site: asker(step).host.Site, Cause: commit.Requested, Detail: ""}
		forgotten := o.Fault.Site == siteAt(0) && o.Fault.Cause == commit.Forgotten && 0 < step && step < missed-(commit.MaxRuns-2)
		if !told && !forgotten {
			t.Errorf("step %d: site %d: %v", step, o.Fault.Site, o.Fault)
		}
	}
	w.commitOne()
}

// sweep runs a step once for each message in it, striking as that one is sent.
func sweep(t *testing.T, shape []int, begin func(*world), strike func(*world), check func(*world)) {
	for at := 0; ; at++ {
		w := joined(t, shape...)
		start, struck := w.sent, false
		w.route = func(from, to *node) []time.Duration {
			if struck || w.sent-start <= at {
				return steady(from, to)
			}
			struck = true
			strike(w)
			return w.route(from, to)
		}
		begin(w)
		w.until(time.Second, func(n *node) bool { return struck || (knows(0)(n) && n.Settled()) })
		if !struck {
			return
		}
		check(w)
	}
}

func voteInTurn(w *world) {
	for i, n := range w.nodes {
		w.after(time.Duration(i)*wan/4, func() { w.vote(n) })
	}
}

func voteThenAbort(w *world) {
	voteInTurn(w)
	n := w.nodes[0]
	w.after(lan, func() { w.run(n, func() { n.Abort(w.now, 0, commit.Fault{}) }) })
}

func TestPartitionAtEveryMessage(t *testing.T) {
	for _, c := range []struct{ shape, minority []int }{
		{[]int{2, 1}, []int{0}},
		{[]int{2, 1, 2}, []int{0}},
		{[]int{2, 1, 2}, []int{2}},
		{[]int{1, 1, 1, 1}, []int{0, 3}},
		{[]int{2, 1, 1, 1, 1, 2}, []int{0, 1}},
		{[]int{2, 1, 1, 1, 1, 2}, []int{5}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cut := isolating(c.minority...)
			for _, begin := range []func(*world){voteInTurn, voteThenAbort} {
				sweep(t, c.shape, begin, func(w *world) { w.route = cut }, func(w *world) {
					if 2*len(c.minority) < len(c.shape) {
						w.await("the majority", 2*patience, func(n *node) bool {
							return knows(0)(n) || cut(n, w.at(c.minority[0], 0)) != nil
						})
					}
					w.pass(2 * patience)
					w.route = steady
					w.await("those in doubt", 2*patience, knows(0))
					w.commitOne()
				})
			}
		})
	}
}

func TestKillAtEveryMessage(t *testing.T) {
	for _, shape := range [][]int{{2, 2}, {2, 1, 2}, {2, 1, 1, 1, 1, 1}} {
		for victim := range 3 {
			t.Run(fmt.Sprint(shape, victim), func(t *testing.T) {
				t.Parallel()
				sweep(t, shape, voteInTurn, func(w *world) {
					w.after(0, func() { w.kill(w.nodes[victim]) })
				}, func(w *world) {
					w.pass(wan)
					if len(shape) > 2 {
						w.await("the survivors", 2*patience, knows(0))
					}
					w.start(w.nodes[victim])
					w.commitOne()
				})
			})
		}
	}
}

// eachVictim tries the first site's delegate and its first plain host.
func eachVictim(t *testing.T, test func(*testing.T, *world, *node)) {
	for _, shape := range [][]int{{2, 3}, {2, 1, 3}, {2, 2, 2, 2}, {2, 1, 1, 3, 1, 2}} {
		for id := range 2 {
			t.Run(fmt.Sprint(shape, id), func(t *testing.T) {
				w := joined(t, shape...)
				test(t, w, w.at(0, id))
			})
		}
	}
}

func TestKilledBeforeVoting(t *testing.T) {
	eachVictim(t, func(t *testing.T, w *world, victim *node) {
		w.kill(victim)
		w.each(w.open)
		w.expect(0, patience+time.Second, commit.Silent, 0)
		w.start(victim)
		w.commitOne()
	})
}

func TestQuickRestartAbortsOneStep(t *testing.T) {
	eachVictim(t, func(t *testing.T, w *world, victim *node) {
		w.commitOne()
		w.rejoin(victim)
		w.commitOne()
		if o, _ := w.at(1, 0).Outcome(1); o.Fault.Cause != commit.Restarted || o.Fault.Site != siteAt(0) {
			t.Errorf("step 1: %+v", o)
		}
		if _, ok := victim.Outcome(1); ok || victim.Next() != 3 || victim.Commits() != 2 {
			t.Errorf("the restarted host has ledger %+v, history %+v", victim.ledger, victim.history)
		}
	})
}

func TestKilledAfterVotingLearnsTheCommit(t *testing.T) {
	eachVictim(t, func(t *testing.T, w *world, victim *node) {
		slow := w.at(1, 0)
		w.openAll()
		w.voteExcept(slow)
		w.pass(2 * wan)
		w.start(victim)
		w.pass(reprieve / 2)
		w.vote(slow)
		w.await("the new view", time.Second, func(n *node) bool { return inView(n) && n.Next() == 2 })
		if step, ok := victim.LastCommit(); !ok || step != 0 {
			t.Fatalf("last commit is %d, %v", step, ok)
		}
		w.commitOne()
	})
}

func TestHostsLearnWithoutTheirDelegate(t *testing.T) {
	w := joined(t, 3, 1, 1)
	w.openAll()
	w.each(w.vote)
	w.pass(wan / 2)
	w.kill(w.at(0, 0))
	w.expect(0, commit.QuietAfter+time.Second, 0, 0)
}

func TestMajorityRestartsBetweenSteps(t *testing.T) {
	for _, shape := range [][]int{{2}, {2, 1}, {1, 1, 2}} {
		w := joined(t, shape...)
		w.amnesia = true
		w.commitOne()
		for site := range shape {
			w.start(w.at(site, 0))
		}
		w.commitOne()
		if got := w.at(0, 0).Commits(); got != 2 {
			t.Errorf("%v: %d commits", shape, got)
		}
	}
}

func TestMajorityAndItsRelaysForgetAVotedStep(t *testing.T) {
	w := joined(t, 2, 2, 2)
	w.openAll()
	w.amnesia, w.route = true, isolating(2)
	w.each(w.vote)
	w.pass(wan)
	w.start(w.at(0, 0))
	w.start(w.at(1, 0))
	w.eachRelay(w.relays.Start)
	w.route = steady
	w.await("the loss", patience, func(n *node) bool { return n.Err() == commit.ErrLost && n.Settled() })
	w.start(w.at(0, 1))
	w.await("the newcomer to hear of it", time.Second, func(n *node) bool { return n.Err() == commit.ErrLost })
}

func TestClosingLeavesNobodyInDoubt(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(t, seed, layouts[seed%uint64(len(layouts))]...)
		w.each(w.start)
		w.await("the view", time.Second, inView)
		w.route = func(from, to *node) []time.Duration { return steady(from, to)[:w.rand.IntN(2)] }
		w.react = func(n *node) {
			if knows(0)(n) && n.Settled() {
				w.kill(n)
			}
		}
		w.each(w.vote)
		w.expect(0, patience, 0, 0)
	}
}

func TestJobStartedAgainHasNoPast(t *testing.T) {
	w := joined(t, 2, 2, 2)
	w.amnesia = true
	w.commitOne()
	w.each(func(n *node) { n.Leave(w.now) })
	w.each(func(n *node) {
		w.rejoin(n)
		w.pass(time.Second)
	})
	w.commitOne()
	if n := w.nodes[0]; n.Next() != 1 || n.Commits() != 1 {
		t.Fatalf("ledger is %+v", n.ledger)
	}
}

func TestDifferentSettings(t *testing.T) {
	for odd := range 6 {
		w := newWorld(t, 1, 2, 2, 2)
		w.nodes[odd].settings = 1
		w.each(w.start)
		w.await("the error", time.Second, func(n *node) bool { return n.Err() == commit.ErrSettings && n.Settled() })
	}
}

func TestMisconfiguredRestartSparesTheJob(t *testing.T) {
	eachVictim(t, func(t *testing.T, w *world, victim *node) {
		victim.settings = 1
		w.start(victim)
		w.await("the error", 2*patience, func(n *node) bool { return (n.Err() == commit.ErrSettings) == (n == victim) })
		victim.settings = 0
		w.start(victim)
		w.commitOne()
	})
}

func TestMessagesGrowWithHostsNotTheirSquare(t *testing.T) {
	w := joined(t, 64, 64, 64, 64, 64, 64)
	before := w.sent
	w.each(w.open)
	w.commitOne()
	if sent := w.sent - before; sent > 8*len(w.nodes) {
		t.Errorf("%d messages for %d hosts", sent, len(w.nodes))
	} else {
		t.Logf("%d messages for %d hosts", sent, len(w.nodes))
	}
}
