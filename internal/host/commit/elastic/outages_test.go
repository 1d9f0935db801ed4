package elastic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// needingTwo founds a job with a MinSites of two.
func needingTwo(t *testing.T, sites mesh.Site) *club {
	c := newTunedClub(t, sites, func(cfg *Config) { cfg.MinSites = 2 })
	c.relays.HostCounts = []int{3, 3, 3}[:sites]
	return c
}

// lastOfTwo has the second of two sites left out. Its other host has restarted, and so has no reserve.
func lastOfTwo(t *testing.T) *club {
	c := needingTwo(t, 2)
	c.restartOther(1)
	c.run(time.Second)
	c.wantMembers(mesh.SetOf(0))
	return c
}

func (c *club) restartOther(site mesh.Site) {
	survivor := c.at(site, 0)
	c.start(site)
	c.hosts[c.roster[site][0]] = survivor
}

// isolate cuts some sites' hosts off from all others.
func (c *club) isolate(sites mesh.SiteSet) {
	c.drops = func(from, to mesh.Host) bool { return sites.Has(from.Site) != sites.Has(to.Site) }
}

func (c *club) wantWell(sites mesh.SiteSet) {
	c.t.Helper()
	c.each(sites, func(e *Member) {
		c.t.Helper()
		if e.Err() != nil {
			c.t.Fatalf("the healthy host %v is told: %v", e.cfg.Self, e.Err())
		}
	})
}

// stallHeir has the first site revive the job until the relays get a question, which they then ignore. Only its own ignore an end.
func (c *club) stallHeir(at panel.Verb) {
	c.run(2 * askTime)
	asked, old := false, c.at(1, 0).views.Run
	c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool {
		stalls := q.Verb == at && (at == panel.Fence || (at == panel.End && site == 0) || (at == panel.Store && q.Run != old))
		asked = asked || stalls
		return stalls
	}
	c.drawLevel(pair)
	c.until("the heir has got so far", func() bool { return asked })
	c.run(time.Second)
}

func TestRestartedFirstHostsWaitForASilentMember(t *testing.T) {
	for name, silence := range map[string]func(*club){
		"its site is cut off":       func(c *club) { c.isolate(third) },
		"its first host is cut off": func(c *club) { c.cut[c.roster[2][0]] = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := needingTwo(t, 3)
			silence(c)
			c.restartFirst(0)
			c.restartFirst(1)
			c.run(3 * keepTime)
			if wait := c.at(0, 0).Suspect(c.now); wait.Site != 2 || wait.Cause != commit.Silent {
				t.Errorf("it waits for %v", wait)
			}
			c.drops = nil
			clear(c.cut)
			c.run(5 * time.Second)
			c.wantWell(pair | third)
			c.wantMembers(third)
		})
	}
}

func TestASiteThatHasCaughtUpTakesNoLossFromOneThatCouldNotHearIt(t *testing.T) {
	for name, wholeSite := range map[string]bool{"its site is cut off": true, "its first host is": false} {
		t.Run(name, func(t *testing.T) {
			c := lastOfTwo(t)
			c.restartFirst(0)
			c.run(2 * askTime)
			c.at(0, 1).DropReserve()
			c.drawLevel(mesh.SetOf(1))
			c.run(10 * clubTick)
			c.cut[c.roster[1][0]] = true
			if wholeSite {
				c.cut[c.roster[1][1]] = true
			}
			c.run(2 * keepTime)
			clear(c.cut)
			c.run(5 * time.Second)
			c.wantWell(mesh.SetOf(1))
			c.drawLevel(mesh.SetOf(1))
			c.until("the job is revived", func() bool { return c.seated(1) })
		})
	}
}

func TestAnHeirThatLosesAHostBeforeEndingTheRunGivesWay(t *testing.T) {
	c := lastOfTwo(t)
	c.restartFirst(0)
	c.stallHeir(panel.Fence)
	c.restartOther(0)
	c.run(time.Second)
	c.relays.Misses = nil
	c.until("the other site revives the job", func() bool { return c.seated(1) })
	c.run(2 * askTime)
	c.wantWell(pair)
}

func TestAnHeirThatLosesAHostAfterEndingTheRunGivesWayToASiteThatHasCaughtUp(t *testing.T) {
	c := lastOfTwo(t)
	c.restartFirst(0)
	c.stallHeir(panel.End)
	c.restartOther(0)
	c.relays.Misses = nil
	c.until("the other site revives the job", func() bool { return c.seated(1) })
	c.run(2 * keepTime)
	if n := c.at(1, 1).Exclusions(); n != 0 {
		t.Errorf("the only holder of a part is excluded %d times", n)
	}
	c.drawLevel(mesh.SetOf(0))
	c.until("the first heir has a seat too", func() bool { return c.seated(0) })
	c.wantWell(pair)
}

func TestAnHeirAsksASiteThatMissedTheLastCommitAndHasCaughtUp(t *testing.T) {
	c := needingTwo(t, 3)
	c.restartOther(2)
	c.run(time.Second)
	if c.vote(pair) != 1 {
		t.Fatal("the members did not commit")
	}
	c.restartOther(1)
	c.run(time.Second)
	c.restartFirst(0)
	c.run(2 * askTime)
	c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.End && site != 2 }
	c.each(mesh.SetOf(0, 2), func(e *Member) { e.Hold(c.now, 1) })
	c.run(20 * clubTick)
	c.each(mesh.SetOf(0, 2), func(e *Member) { e.Ready(c.now) })
	c.until("the heir has ended the run", c.at(2, 0).views.Keeper.Ended)
	c.restartOther(0)
	c.restartFirst(2) // or its site would revive the job itself
	c.run(time.Second)
	c.relays.Misses = nil
	c.until("the only holder of a part is asked for it", c.at(2, 1).InReserve)
	c.run(2 * askTime)
	c.wantWell(pair | third)
	if !slices.ContainsFunc(c.at(0, 1).Sources(), func(hosts []mesh.Host) bool { return hosts[0].Site == 2 }) {
		t.Error("the heir's new host would not ask the only site that has its part")
	}
}

func TestAReplacedFirstHostThatWakesDoesNotStopARevival(t *testing.T) {
	wakeAmidARevival(t, panel.Store)
	wakeAmidARevival(t, panel.End)
}

func wakeAmidARevival(t *testing.T, at panel.Verb) {
	for _, stall := range []time.Duration{0, 3 * askTime} {
		for _, hears := range []mesh.SiteSet{mesh.SetOf(0), mesh.SetOf(1), pair} {
			t.Run(fmt.Sprint(at, stall, hears.Sites()), func(t *testing.T) {
				c := lastOfTwo(t)
				old, listed := c.at(0, 0), c.roster
				c.cut[old.cfg.Self] = true
				c.roster = slices.Clone(listed)
				c.roster[0] = []mesh.Host{{ID: 2}, listed[0][1]}
				c.tune = func(cfg *Config) {
					cfg.MinSites, cfg.Replaces, cfg.Firsts = 2, listed[0][:1], []mesh.Host{listed[0][0], listed[1][0]}
				}
				c.restartFirst(0)
				c.run(2 * askTime)
				c.stallHeir(at)

				round := old.record.round
				old.Abort(c.now, old.Next(), commit.Fault{Site: 0, Cause: commit.TooFew, Detail: ""})
				if old.record.round == round {
					t.Fatal("it has not ended the step by itself")
				}
				clear(c.cut)
				c.drops = func(from, to mesh.Host) bool { return from == old.cfg.Self && !hears.Has(to.Site) }
				for end := c.now.Add(stall + time.Second); c.now.Before(end); c.run(clubTick) {
					old.Tick(c.now)
				}
				c.relays.Misses = nil
				c.run(keepTime)
				c.wantWell(pair)
				if !c.seated(0) || old.Err() == nil {
					t.Errorf("it is %v that the spare has a seat, and the host that it replaced is told %v", c.seated(0), old.Err())
				}
			})
		}
	}
}

func TestASiteWaitsForASilentHeirThatHasEndedTheRun(t *testing.T) {
	c := lastOfTwo(t)
	c.restartFirst(0)
	c.stallHeir(panel.End)
	c.cut[c.roster[0][0]], c.relays.Misses = true, nil
	c.run(3 * keepTime)
	c.wantWell(pair)
	if wait := c.at(1, 0).Suspect(c.now); wait.Site != 0 || wait.Cause != commit.Silent {
		t.Errorf("it waits for %v", wait)
	}
	clear(c.cut)
	c.run(2 * askTime)
	c.drawLevel(mesh.SetOf(0))
	c.until("the job is revived", func() bool { return c.seated(0) })
	c.run(2 * askTime)
	c.wantWell(pair)
}

// endings are the ways for a silent first host of a site to be known to have gone.
var endings = map[string]func(c *club, site mesh.Site){
	"a relay sees it end": func(c *club, site mesh.Site) {
		c.relays.At[site][0].HostEnded(panel.Process{Host: c.roster[site][0], ID: c.at(site, 0).cfg.Process})
	},
	"it leaves the cluster file": func(c *club, site mesh.Site) { c.relays.HostCounts[site] = 0 },
}

func TestALossIsToldOnceASilentMemberIsKnownToHaveGone(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c := needingTwo(t, 3)
			c.isolate(third)
			c.restartFirst(0)
			c.restartFirst(1)
			c.run(2 * keepTime)
			c.wantWell(pair)
			end(c, 2)
			c.until("the loss is told", func() bool { return c.at(0, 1).Err() == commit.ErrLost && c.at(1, 1).Err() == commit.ErrLost })
		})
	}
}

func TestASiteStopsWaitingForAnHeirThatIsKnownToHaveGone(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c := lastOfTwo(t)
			c.restartFirst(0)
			c.stallHeir(panel.End)
			c.cut[c.roster[0][0]], c.relays.Misses = true, nil
			c.run(2 * keepTime)
			c.wantWell(pair)
			end(c, 0)
			c.until("it revives the job itself", func() bool { return c.seated(1) })
		})
	}
}
