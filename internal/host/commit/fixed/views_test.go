package fixed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func (w *world) eachRelay(do func(site mesh.Site, id uint8)) {
	for position := range w.hosts {
		do(siteAt(position), 0)
		do(siteAt(position), 1)
	}
}

func TestStepsSyncNothing(t *testing.T) {
	w := joined(t, 2, 1, 1)
	syncs := func() (sum int) {
		w.pass(10 * time.Second)
		w.eachRelay(func(site mesh.Site, id uint8) { sum += w.relays.At[site][id].Disk.Syncs })
		return sum
	}
	before := syncs()
	w.commitOne()
	w.abort(w.nodes[1], commit.Requested)
	w.expect(1, time.Second, commit.Requested, 0)
	w.commitOne()
	if after := syncs(); after != before || before == 0 {
		t.Errorf("%d syncs became %d", before, after)
	}
}

func TestEveryRelayMayLoseItsDiskWhileTheHostsRun(t *testing.T) {
	eachLayout(t, 2, func(t *testing.T, w *world) {
		w.eachRelay(func(site mesh.Site, id uint8) {
			w.relays.Stop(site, id)
			w.commitOne()
			w.pass(3 * time.Second)
			w.relays.Wipe(site, id)
			w.commitOne()
		})
		w.eachRelay(w.relays.Wipe)
		w.commitOne()
		if n := w.nodes[0]; n.Next() != n.Commits() || n.views.Stamp.View != 1 {
			t.Fatalf("that disturbed the steps:\n%s", w)
		}
		w.pass(time.Second)
		w.start(w.nodes[0])
		w.commitOne()
	})
}

func TestAChangeOfViewWaitsForHalfOfItsVotersAndNamesThem(t *testing.T) {
	for _, victim := range []int{0, 1} {
		w := joined(t, 2, 2)
		w.commitOne()
		w.relays.Stop(siteAt(0), 1)
		w.relays.Stop(siteAt(1), 0)
		w.start(w.at(0, victim))
		w.await("the abort", patience, func(n *node) bool { return n == w.at(0, victim) || n.site == 0 || knows(1)(n) })
		w.pass(time.Minute)
		w.each(func(n *node) {
			if f := n.Suspect(w.now); (n.site == 1 || victim == 1) && (inView(n) || !strings.HasSuffix(f.Detail, "relay 1 of site1, relay 0 of site3")) {
				t.Errorf("%v: in view %v, waiting for %v", n.host, inView(n), f)
			}
		})
		w.relays.Wipe(siteAt(1), 0)
		w.commitOne()
	}
}

func TestAWaitNamesAFailedDisk(t *testing.T) {
	w := joined(t, 1, 1)
	w.commitOne()
	full := &w.relays.At[siteAt(0)][0].Disk
	full.Fault = errors.New("full")
	w.relays.Wipe(siteAt(1), 0)
	w.relays.Wipe(siteAt(1), 1)
	w.start(w.nodes[1])
	w.pass(time.Minute)
	if f := w.nodes[0].Suspect(w.now); !strings.HasSuffix(f.Detail, ": relay 0 of site1 (its disk has failed)") {
		t.Errorf("it waits for %v", f)
	}
	full.Fault = nil
	w.relays.Start(siteAt(0), 0)
	w.commitOne()
}

func TestAJobIsLostIfMostCopiesGoWhileAHostIsDown(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.amnesia = true
	w.commitOne()
	w.kill(w.nodes[2])
	w.eachRelay(w.relays.Wipe)
	w.start(w.nodes[2])
	w.await("the loss", patience, func(n *node) bool { return n.Err() == commit.ErrLost })
}

// Its vote could commit nothing, and would lose the job.
func TestNoSiteVotesOnceItKnowsThatMostDelegatesHaveGone(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.relays.Ignored = panel.Prepare
	w.start(w.nodes[0])
	w.start(w.nodes[1])
	w.pass(time.Second)
	w.vote(w.nodes[2])
	w.pass(wan)
	w.relays.Ignored = 0
	w.commitOne()
}

// A settlement may already rest on its word that it has not.
func TestASealedHostNeverVotes(t *testing.T) {
	w := joined(t, 2)
	host := w.nodes[1]
	w.eachRelay(w.relays.Stop)
	w.start(w.nodes[0])
	w.await("the seal", time.Second, func(*node) bool { return host.views.Sealed })
	w.vote(host)
	if host.round.own.Voted {
		t.Error("it has voted")
	}
}

// As TestRandomFaults, while relays stop and restart, and one comes back with old disks or none.
func TestRandomFaultsOfRelaysToo(t *testing.T) {
	for seed := range uint64(*seeds / 10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, draw := newStorm(t, 1<<32+seed), rand.New(rand.NewPCG(seed, 3))
			disks := []panel.Memory{{}}
			var strike func()
			strike = func() {
				site, id := siteAt(draw.IntN(len(s.hosts))), uint8(draw.IntN(2))
				s.relays.Stop(site, id)
				if r := &s.relays.At[site][id]; site == siteAt(1) && id == 0 {
					disks = append(disks, r.Disk)
					r.Disk = disks[draw.IntN(len(disks))]
				}
				s.after(s.span(2*patience), func() { s.relays.Start(site, id) })
				if !s.calm {
					s.after(s.span(2*patience), strike)
				}
			}
			s.after(time.Second, strike)
			s.blow()
		})
	}
}

func TestEverySiteNamesTheRelaysThatOneWaitsFor(t *testing.T) {
	w := joined(t, 1, 1)
	w.commitOne()
	w.relays.Stop(siteAt(1), 0)
	w.relays.Stop(siteAt(1), 1)
	w.each(w.vote)
	w.pass(5 * time.Second)
	w.each(func(n *node) {
		if f := n.Suspect(w.now); !strings.HasSuffix(f.Detail, "relay 0 of site3, relay 1 of site3") {
			t.Errorf("%v waits for %v", n.host, f)
		}
	})
}

func TestASiteVotesOnlyOnceItsCheckHasPassed(t *testing.T) {
	w := joined(t, 1, 1)
	w.pass(time.Second)
	w.relays.Misses = committest.MissesChecks
	w.each(w.vote)
	if w.until(time.Second, knows(0)) {
		t.Fatal("the step ended with no check")
	}
	w.relays.Misses = nil
	w.expect(0, time.Second, 0, 0)
}
