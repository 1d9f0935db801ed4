package commit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func (w *world) eachRelay(do func(site mesh.Site, id uint8)) {
	for position := range w.hosts {
		do(siteAt(position), 0)
		do(siteAt(position), 1)
	}
}

func TestWhatSealsSettle(t *testing.T) {
	blank, commit, abort := &acceptor[string]{}, &acceptor[string]{fast, fast, "commit"}, &acceptor[string]{40, 40, "abort"}
	for _, c := range []struct {
		delegates int
		sealed    []*acceptor[string] // nil for a host that is no delegate
		voted     bool
		want      settlement
		value     string
	}{
		{2, []*acceptor[string]{blank}, true, undecided, ""},
		{4, []*acceptor[string]{commit, blank}, true, decided, "commit"},
		{4, []*acceptor[string]{abort, commit}, true, decided, "abort"},
		{3, []*acceptor[string]{commit, nil, nil}, true, unknown, "commit"},
		{3, []*acceptor[string]{blank}, false, abandoned, ""},
		{1, []*acceptor[string]{nil}, false, abandoned, ""},
		{1, nil, false, unknown, ""},
	} {
		var s seals[string]
		for site, a := range c.sealed {
			s.add(mesh.Site(site), a, c.voted)
		}
		if got := s.settle(c.delegates, func() testimony { return unreadable }); got != c.want || s.latest.value != c.value {
			t.Errorf("%+v: got %d, %q", c, got, s.latest.value)
		}
	}
}

func TestStepsSyncNothing(t *testing.T) {
	w := joined(t, 2, 1, 1)
	syncs := func() (sum int) {
		w.pass(10 * time.Second)
		w.eachRelay(func(site mesh.Site, id uint8) { sum += w.relays.at[site][id].disk.Syncs })
		return sum
	}
	before := syncs()
	w.commitOne()
	w.abort(w.nodes[1], Requested)
	w.expect(1, time.Second, Requested, 0)
	w.commitOne()
	if after := syncs(); after != before || before == 0 {
		t.Errorf("%d syncs became %d", before, after)
	}
}

func TestEveryRelayMayLoseItsDiskWhileTheHostsRun(t *testing.T) {
	eachLayout(t, 2, func(t *testing.T, w *world) {
		w.eachRelay(func(site mesh.Site, id uint8) {
			w.relays.stop(site, id)
			w.commitOne()
			w.pass(3 * time.Second)
			w.relays.wipe(site, id)
			w.commitOne()
		})
		w.eachRelay(w.relays.wipe)
		w.commitOne()
		if n := w.nodes[0]; n.Next() != n.Commits() || n.views.stamp.View != 1 {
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
		w.relays.stop(siteAt(0), 1)
		w.relays.stop(siteAt(1), 0)
		w.start(w.at(0, victim))
		w.await("the abort", patience, func(n *node) bool { return n == w.at(0, victim) || n.site == 0 || knows(1)(n) })
		w.pass(time.Minute)
		w.each(func(n *node) {
			if f := n.Suspect(w.now); (n.site == 1 || victim == 1) && (inView(n) || !strings.HasSuffix(f.Detail, "relay 1 of site1, relay 0 of site3")) {
				t.Errorf("%v: in view %v, waiting for %v", n.host, inView(n), f)
			}
		})
		w.relays.wipe(siteAt(1), 0)
		w.commitOne()
	}
}

func TestAWaitNamesAFailedDisk(t *testing.T) {
	w := joined(t, 1, 1)
	w.commitOne()
	full := &w.relays.at[siteAt(0)][0].disk
	full.Fault = errors.New("full")
	w.relays.wipe(siteAt(1), 0)
	w.relays.wipe(siteAt(1), 1)
	w.start(w.nodes[1])
	w.pass(time.Minute)
	if f := w.nodes[0].Suspect(w.now); !strings.HasSuffix(f.Detail, ": relay 0 of site1 (its disk has failed)") {
		t.Errorf("it waits for %v", f)
	}
	full.Fault = nil
	w.relays.start(siteAt(0), 0)
	w.commitOne()
}

func TestAJobIsLostIfMostCopiesGoWhileAHostIsDown(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.amnesia = true
	w.commitOne()
	w.kill(w.nodes[2])
	w.eachRelay(w.relays.wipe)
	w.start(w.nodes[2])
	w.await("the loss", patience, func(n *node) bool { return n.Err() == ErrLost })
}

// Its vote could commit nothing, and would lose the job.
func TestNoSiteVotesOnceItKnowsThatMostDelegatesHaveGone(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.relays.ignored = panel.Prepare
	w.start(w.nodes[0])
	w.start(w.nodes[1])
	w.pass(time.Second)
	w.vote(w.nodes[2])
	w.pass(wan)
	w.relays.ignored = 0
	w.commitOne()
}

func TestNoMemberVotesOnceItKnowsThatMostHaveGone(t *testing.T) {
	c := newClub(t, 3)
	c.relays.ignored = panel.Prepare
	c.start(1)
	c.start(2)
	c.run(askTime + time.Second)
	c.vote(mesh.SetOf(0))
	c.relays.ignored = 0
	c.run(3 * time.Second)
	c.wantMembers(mesh.SetOf(0))
}

// A settlement may already rest on its word that it has not.
func TestASealedHostNeverVotes(t *testing.T) {
	w := joined(t, 2)
	host := w.nodes[1]
	w.eachRelay(w.relays.stop)
	w.start(w.nodes[0])
	w.await("the seal", time.Second, func(*node) bool { return host.views.sealed })
	w.vote(host)
	if host.round.own.voted {
		t.Error("it has voted")
	}
}

func TestAChangeOfSeatsThatCannotBeMadeStopsNoStep(t *testing.T) {
	c, state := returning(t, func(*club) {})
	c.relays.ignored = panel.Prepare
	c.hold(state + 1)
	c.relays.wipe(0, 0) // so that a ballot which was prepared early is void
	c.run(time.Second)
	c.hold(state + 2)
	before := c.at(0, 0).Commits()
	c.vote(pair)
	c.run(pausePatience)
	c.wantMembers(pair)
	if c.at(0, 0).Commits() != before+1 {
		t.Fatal("the members still pause")
	}
	c.relays.ignored = 0
	c.hold(state + 3)
	c.run(3 * time.Second)
	c.wantMembers(pair | third)
}

// Had it sealed on the strength of old promises, it would wait for the dead relay for ever.
func TestASoleMemberAdmitsASiteJustAfterOneOfItsTwoRelaysDies(t *testing.T) {
	c, first, second := newClub(t, 2), mesh.SetOf(0), mesh.SetOf(1)
	c.start(1)
	c.run(time.Second)
	c.wantMembers(first)
	c.each(second, func(e *Elastic) { e.Learn(c.now, 0) })
	c.run(20 * clubTick)
	c.vote(first)
	c.vote(first)
	c.each(second, func(e *Elastic) { e.Hold(c.now, 1); e.Ready(c.now) })
	c.run(20 * clubTick)
	c.relays.stop(0, 1)
	c.each(second, func(e *Elastic) { e.Hold(c.now, 2) })
	c.run(4 * time.Second)
	c.wantMembers(pair)
}

// The proposer has half of the seals long before it has heard enough accusers. It used to choose the same seats without end.
func TestASiteIsLeftOutThoughOneAccuserIsFarFromTheProposer(t *testing.T) {
	c, rest := newClub(t, 4), pair|third
	far, proposer := c.at(1, 0), c.at(0, 0)
	send := far.post.cfg.Send
	var hold func(ticks int, msg []byte)
	hold = func(ticks int, msg []byte) {
		if ticks == 0 {
			send(proposer.cfg.Self, msg)
		} else {
			c.mail = append(c.mail, func() { hold(ticks-1, msg) })
		}
	}
	far.post.cfg.Send = func(to mesh.Host, msg []byte) {
		if to == proposer.cfg.Self {
			hold(100, slices.Clone(msg))
		} else {
			send(to, msg)
		}
	}
	c.run(3 * time.Second)
	c.each(mesh.SetOf(3), func(e *Elastic) { c.cut[e.cfg.Self] = true })
	c.each(rest, func(e *Elastic) { e.Open(c.now, 0) })
	c.run(5 * time.Second)
	c.wantMembers(rest)
	if view := proposer.views.stamp.View; view != 2 {
		t.Errorf("that took until view %d", view)
	}
}

func TestASiteIsLeftOutThoughTheProposerNeverHearsOneAccuser(t *testing.T) {
	c := newClub(t, 5)
	for from, deaf := range map[mesh.Site]mesh.SiteSet{1: mesh.SetOf(0), 4: pair | third} {
		cfg := &c.at(from, 0).post.cfg
		send := cfg.Send
		cfg.Send = func(to mesh.Host, msg []byte) {
			if !deaf.Has(to.Site) {
				send(to, msg)
			}
		}
	}
	c.each(pair, func(e *Elastic) { e.Open(c.now, 0) })
	c.run(10 * time.Second)
	c.wantMembers(mesh.SetOf(0, 1, 2, 3))
	if view := c.at(0, 0).views.stamp.View; view != 2 {
		t.Errorf("that took until view %d", view)
	}
}

func TestAnAbortSaysWhyASilentSiteIsNotLeftOut(t *testing.T) {
	c := newClub(t, 3)
	c.each(third, func(e *Elastic) { c.cut[e.cfg.Self] = true })
	c.relays.stop(1, 1)
	c.relays.stop(2, 0)
	c.relays.stop(2, 1)
	c.each(pair, func(e *Elastic) { e.Open(c.now, 0) })
	c.run(5 * time.Second)
	c.at(1, 1).Expire(c.now, 0)
	c.run(2 * time.Second)
	if o, _ := c.at(1, 1).Outcome(0); o.Fault.Site != 2 || !strings.HasSuffix(o.Fault.Detail, "relay 1 of site1, relay 0 of site2, relay 1 of site2") {
		t.Errorf("the step ended as %+v", o)
	}
}

// Otherwise leaving a site out takes a round trip more.
func TestADelegateSealsAsItAccuses(t *testing.T) {
	c := newClub(t, 3)
	c.each(third, func(e *Elastic) { c.cut[e.cfg.Self] = true })
	c.each(pair, func(e *Elastic) { e.Open(c.now, 0) })
	for c.at(1, 0).delegate.site.unheard == 0 {
		c.run(clubTick)
	}
	if !c.at(1, 0).views.sealed {
		t.Error("it waits to be asked")
	}
	c.run(5 * clubTick)
	c.wantMembers(pair)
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
				s.relays.stop(site, id)
				if r := &s.relays.at[site][id]; site == siteAt(1) && id == 0 {
					disks = append(disks, r.disk)
					r.disk = disks[draw.IntN(len(disks))]
				}
				s.after(s.span(2*patience), func() { s.relays.start(site, id) })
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
	w.relays.stop(siteAt(1), 0)
	w.relays.stop(siteAt(1), 1)
	w.each(w.vote)
	w.pass(5 * time.Second)
	w.each(func(n *node) {
		if f := n.Suspect(w.now); !strings.HasSuffix(f.Detail, "relay 0 of site3, relay 1 of site3") {
			t.Errorf("%v waits for %v", n.host, f)
		}
	})
}

// A note would hold up the commit too, so these let notes through.
func missesChecks(_ mesh.Site, _ uint8, q panel.Question) bool {
	return q.Verb == panel.Check && q.Note.View == 0
}

func TestASiteVotesOnlyOnceItsCheckHasPassed(t *testing.T) {
	w := joined(t, 1, 1)
	w.pass(time.Second)
	w.relays.misses = missesChecks
	w.each(w.vote)
	if w.until(time.Second, knows(0)) {
		t.Fatal("the step ended with no check")
	}
	w.relays.misses = nil
	w.expect(0, time.Second, 0, 0)
}

func TestAnElasticSiteVotesOnlyOnceItsCheckHasPassed(t *testing.T) {
	c := newClub(t, 2)
	c.relays.misses = missesChecks
	if c.vote(pair) != 0 {
		t.Fatal("the step committed with no check")
	}
	c.relays.misses = nil
	c.until("it commits", func() bool { return c.at(0, 0).Commits() == 1 })
}
