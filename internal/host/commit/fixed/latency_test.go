package fixed

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

// roundTrips is in milliseconds, between Oregon, Virginia, Dublin, Frankfurt,
// Tokyo and Seoul.
var roundTrips = [6][6]time.Duration{
	{0, 64, 124, 142, 96, 122},
	{64, 0, 68, 90, 146, 172},
	{124, 68, 0, 30, 178, 180},
	{142, 90, 30, 0, 176, 180},
	{96, 146, 178, 176, 0, 32},
	{122, 172, 180, 180, 32, 0},
}

func worldwide(from, to *node) []time.Duration {
	return []time.Duration{max(roundTrips[from.site][to.site]*time.Millisecond/2, lan)}
}

// timeCommit has the sites that match vote now, and returns how long it takes
// until every host knows of the commit.
func (w *world) timeCommit(match func(site int) bool) time.Duration {
	w.t.Helper()
	step, began := w.nodes[0].Next(), w.now
	w.each(func(n *node) {
		if match(n.site) {
			w.vote(n)
		}
	})
	w.expect(step, time.Second, 0, 0)
	return w.now.Sub(began)
}

// No protocol that survives the restart of any three of these sites can do
// better: Seoul must hear that three others hold its vote, and the third nearest
// is Virginia.
func TestCommitTakesOneRoundTripToAMajority(t *testing.T) {
	limit := roundTrips[5][1]*time.Millisecond + 4*lan
	w := joined(t, 2, 2, 2, 2, 2, 2)
	w.route = worldwide
	check := func(last any, took time.Duration) {
		t.Logf("last to vote: %v, %v", last, took)
		if took > limit {
			t.Errorf("that is over %v", limit)
		}
	}
	w.openAll()
	check("all", w.timeCommit(func(int) bool { return true }))
	for last := range w.hosts {
		w.openAll()
		w.each(func(n *node) {
			if n.site != last {
				w.vote(n)
			}
		})
		w.pass(time.Second)
		check(last, w.timeCommit(func(site int) bool { return site == last }))
	}
	for _, spread := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		const steps = 200
		var total time.Duration
		for range steps {
			w.openAll()
			step, lastVote := w.nodes[0].Next(), w.now
			for site := range w.hosts {
				wait := time.Duration(w.rand.Int64N(int64(spread)))
				lastVote = commit.Later(lastVote, w.now.Add(wait))
				w.after(wait, func() { w.vote(w.at(site, 0)); w.vote(w.at(site, 1)) })
			}
			w.expect(step, time.Second, 0, 0)
			total += w.now.Sub(lastVote)
		}
		check(fmt.Sprint("any within ", spread), total/steps)
	}
}

func TestMessagesOfTheLargestJob(t *testing.T) {
	w := joined(t, 64, 64, 64, 64, 64, 64, 64, 64, 64, 64, 64, 64)
	before, wide := w.sent, 0
	w.route = func(from, to *node) []time.Duration {
		if from.site != to.site {
			wide++
		}
		return steady(from, to)
	}
	w.each(w.open)
	w.commitOne()
	sent := w.sent - before
	t.Logf("%d messages, %d of them between sites", sent, wide)
	if sent > 8*len(w.nodes) {
		t.Errorf("too many for %d hosts", len(w.nodes))
	}
}

// The site that has one voter left hears of each commit from the others.
func TestNoCommitWaitsForATimerAfterAnOutageOrARelaysDeath(t *testing.T) {
	w := joined(t, 2, 2, 2)
	expectPace := func(limit time.Duration) {
		t.Helper()
		w.pass(10 * time.Second)
		for range 100 {
			w.openAll()
			if took := w.timeCommit(func(int) bool { return true }); took > limit {
				t.Fatalf("a commit took %v, which is over %v", took, limit)
			}
		}
	}
	w.route = isolating(2)
	w.pass(5 * time.Second)
	w.route = steady
	expectPace(2*wan + 4*lan)
	w.relays.Stop(siteAt(1), 0)
	expectPace(3*wan + 4*lan)
}

// A run that has been replaced may commit only a step that every host had begun when its relays were asked.
func TestTheCheckAwaitsEveryHostsStartButNotItsVote(t *testing.T) {
	w := joined(t, 3, 3, 3)
	first, last := w.at(0, 0), w.at(0, 2)
	w.each(func(n *node) {
		if n != last {
			w.vote(n)
		}
	})
	w.pass(time.Second)
	if first.round.checking {
		t.Fatal("the relays were asked before a host of this site had begun")
	}
	w.open(last)
	w.pass(time.Second)
	w.vote(last)
	w.pass(lan)
	if !first.round.parts[0].Voted {
		t.Error("the site's vote waits for more than its last host's")
	}
	w.expect(0, time.Second, 0, 0)
}

func TestAFirstHostWorksOnlyAtNewsForItsSite(t *testing.T) {
	const hosts = 400
	w := joined(t, hosts, 1)
	w.pass(time.Second)
	first, ticks := w.at(0, 0), 0
	first.cfg.Cluster = countingCluster{w.relays, &ticks}
	for _, n := range w.nodes {
		w.open(n)
		w.pass(lan)
	}
	w.commitOne()
	if ticks > hosts/2 {
		t.Errorf("it wrote its report %d times in one step", ticks)
	}
}

// countingCluster counts the times that a member writes a report.
type countingCluster struct {
	commit.Cluster
	count *int
}

func (c countingCluster) Revisions() (own, newest uint32) {
	*c.count++
	return c.Cluster.Revisions()
}
