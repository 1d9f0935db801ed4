package elastic

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func TestNoMemberVotesOnceItKnowsThatMostHaveGone(t *testing.T) {
	c := newClub(t, 3)
	c.relays.Ignored = panel.Prepare
	c.start(1)
	c.start(2)
	c.run(askTime + time.Second)
	c.vote(mesh.SetOf(0))
	c.relays.Ignored = 0
	c.run(3 * time.Second)
	c.wantMembers(mesh.SetOf(0))
}

func TestAChangeOfSeatsThatCannotBeMadeStopsNoStep(t *testing.T) {
	c, state := returning(t, func(*club) {})
	c.relays.Ignored = panel.Prepare
	c.hold(state + 1)
	c.relays.Wipe(0, 0) // so that a ballot which was prepared early is void
	c.run(time.Second)
	c.hold(state + 2)
	before := c.at(0, 0).Commits()
	c.vote(pair)
	c.run(pausePatience)
	c.wantMembers(pair)
	if c.at(0, 0).Commits() != before+1 {
		t.Fatal("the members still pause")
	}
	c.relays.Ignored = 0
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
	c.each(second, func(e *Member) { e.Learn(c.now, 0) })
	c.run(20 * clubTick)
	c.vote(first)
	c.vote(first)
	c.each(second, func(e *Member) { e.Hold(c.now, 1); e.Ready(c.now) })
	c.run(20 * clubTick)
	c.relays.Stop(0, 1)
	c.each(second, func(e *Member) { e.Hold(c.now, 2) })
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
	c.each(mesh.SetOf(3), func(e *Member) { c.cut[e.cfg.Self] = true })
	c.each(rest, func(e *Member) { e.Open(c.now, 0) })
	c.run(5 * time.Second)
	c.wantMembers(rest)
	if view := proposer.views.Stamp.View; view != 2 {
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
	c.each(pair, func(e *Member) { e.Open(c.now, 0) })
	c.run(10 * time.Second)
	c.wantMembers(mesh.SetOf(0, 1, 2, 3))
	if view := c.at(0, 0).views.Stamp.View; view != 2 {
		t.Errorf("that took until view %d", view)
	}
}

func TestAnAbortSaysWhyASilentSiteIsNotLeftOut(t *testing.T) {
	c := newClub(t, 3)
	c.each(third, func(e *Member) { c.cut[e.cfg.Self] = true })
	c.relays.Stop(1, 1)
	c.relays.Stop(2, 0)
	c.relays.Stop(2, 1)
	c.each(pair, func(e *Member) { e.Open(c.now, 0) })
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
	c.each(third, func(e *Member) { c.cut[e.cfg.Self] = true })
	c.each(pair, func(e *Member) { e.Open(c.now, 0) })
	for c.at(1, 0).delegate.site.unheard == 0 {
		c.run(clubTick)
	}
	if !c.at(1, 0).views.Sealed {
		t.Error("it waits to be asked")
	}
	c.run(5 * clubTick)
	c.wantMembers(pair)
}

func TestAnElasticSiteVotesOnlyOnceItsCheckHasPassed(t *testing.T) {
	c := newClub(t, 2)
	c.relays.Misses = committest.MissesChecks
	if c.vote(pair) != 0 {
		t.Fatal("the step committed with no check")
	}
	c.relays.Misses = nil
	c.until("it commits", func() bool { return c.at(0, 0).Commits() == 1 })
}
