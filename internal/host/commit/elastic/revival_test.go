package elastic

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// orphan leaves all but the first site out, cuts the third off, and has the second draw level once the first has restarted.
func orphan(t *testing.T, meanwhile func(*club)) *club {
	c := newClub(t, 3)
	c.relays.HostCounts = []int{2, 2, 2}
	c.each(mesh.SetOf(1, 2), func(e *Member) { e.Resign(c.now) })
	c.run(time.Second)
	c.wantMembers(mesh.SetOf(0))
	c.cut[c.roster[2][0]] = true
	meanwhile(c)
	c.start(0)
	c.run(time.Second)
	c.drawLevel(mesh.SetOf(1))
	c.run(5 * time.Second)
	return c
}

func (c *club) drawLevel(sites mesh.SiteSet) {
	c.each(sites, func(e *Member) { e.Hold(c.now, 0) })
	c.run(20 * clubTick)
	c.each(sites, func(e *Member) { e.Ready(c.now) })
}

// rivalHeirs orphans a job of four sites, whose hosts then hear no other site's. All still reach the relays.
func rivalHeirs(t *testing.T) *club {
	c := newClub(t, 4)
	c.relays.HostCounts = []int{2, 2, 2, 2}
	c.each(mesh.SetOf(1, 2, 3), func(e *Member) { e.Resign(c.now) })
	c.run(time.Second)
	c.start(0)
	c.run(time.Second)
	c.drops = func(from, to mesh.Host) bool { return from.Site != to.Site }
	c.run(2 * time.Second)
	return c
}

func TestOnlyOneOfTwoHeirsEverCommits(t *testing.T) {
	heirs := mesh.SetOf(2, 3)
	for both := range mesh.Site(16) {
		c, missed := rivalHeirs(t), map[mesh.Site]mesh.Site{2: both / 4, 3: both % 4}
		c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool {
			return q.Verb == panel.Claim && site == missed[q.View.Seats[0].Delegate.Host.Site]
		}
		c.drawLevel(heirs)
		c.run(5 * time.Second)
		c.vote(heirs)
		if c.at(2, 0).Commits() > 0 && c.at(3, 0).Commits() > 0 {
			t.Errorf("both have committed, if their claims miss the sites %v", missed)
		}
	}
}

func TestAJobThatWasRevivedAndClosedIsNotRevivedAgain(t *testing.T) {
	c := rivalHeirs(t)
	first, second, old := mesh.SetOf(2), mesh.SetOf(3), c.at(3, 0).views.Run
	c.relays.Ignored, c.cut[c.roster[3][0]] = panel.End, true
	c.drawLevel(first)
	c.run(3 * time.Second)
	c.relays.Ignored = 0
	c.run(time.Second)
	c.vote(first)
	c.each(first, func(e *Member) { e.Leave(c.now) })
	c.until("its run is closed", c.at(2, 0).views.Keeper.Closed)
	clear(c.cut)
	c.relays.Misses = func(_ mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.Check && q.Run == old }
	c.drawLevel(second)
	c.run(5 * time.Second)
	c.vote(second)
	if a, b := c.at(2, 0).Commits(), c.at(3, 0).Commits(); a != 1 || b != 0 {
		t.Errorf("the first heir has committed %d steps, and the second %d", a, b)
	}
}

func TestAHostThatMissedARevivalStopsAlone(t *testing.T) {
	c := orphan(t, func(*club) {})
	c.at(2, 0).failure = commit.Second // as it is once it has long known of the fence
	clear(c.cut)
	c.run(time.Second)
	if _, seated := c.at(1, 0).View(); !seated {
		t.Errorf("the heir has no seat: %v", c.at(1, 0).Err())
	}
}

func TestAJobIsNotRevivedFromBeforeACommitThatNoSurvivorHeardOf(t *testing.T) {
	c := orphan(t, func(c *club) {
		c.cut[c.roster[1][0]] = true
		if c.vote(mesh.SetOf(0)) != 1 {
			t.Fatal("the sole member did not commit")
		}
		c.mail, c.cut[c.roster[1][0]] = nil, false
	})
	c.run(keepTime)
	if err := c.at(1, 0).Err(); err != commit.ErrLost || c.at(1, 0).Commits() != 0 {
		t.Errorf("the site that was left out knows of %d commits, and is told %v", c.at(1, 0).Commits(), err)
	}
}

func TestALastDelegateThatHasNotVotedCountsOnItsHostsThatHave(t *testing.T) {
	c := newClub(t, 2)
	c.at(1, 1).Resign(c.now)
	c.run(time.Second)
	c.at(1, 1).DropReserve()
	c.run(keepTime)
	voter := c.at(0, 1)
	voter.Vote(c.now, voter.Next(), commit.Digest{1, 2}, commit.Labels{})
	c.run(time.Second)
	c.at(0, 0).Resign(c.now)
	c.run(time.Second)
	if voter.Err() != nil || !voter.InReserve() {
		t.Errorf("the only holder of a part keeps no reserve, or is told %v", voter.Err())
	}
}

func TestAnHeirThatLosesAHostAfterEndingTheRunTriesAgain(t *testing.T) {
	c := orphan(t, func(c *club) { c.relays.Misses = heirStages["after ending it at home"] })
	if !c.at(1, 0).views.Keeper.Ended() {
		t.Fatal("it has not ended the run")
	}
	c.at(1, 1).Resign(c.now)
	c.run(2 * askTime)
	c.relays.Misses = nil
	c.drawLevel(mesh.SetOf(1))
	c.until("it has a seat", func() bool { _, seated := c.at(1, 0).View(); return seated })
}

// The third site hears no host meanwhile, so only relays can tell it of the heir.
func TestAnotherSiteTakesOverFromAnHeirThatDies(t *testing.T) {
	for name, misses := range heirStages {
		t.Run(name, func(t *testing.T) {
			c := orphan(t, func(c *club) { c.relays.Misses = misses })
			if ended := c.at(1, 0).views.Keeper.Ended() || c.seated(1); ended != strings.HasPrefix(name, "after") {
				t.Fatalf("it is %v that it has ended the run", ended)
			}
			c.start(1)
			c.mail, c.relays.Misses = nil, nil
			clear(c.cut)
			c.drawLevel(third)
			c.until("it has a seat", func() bool { return c.seated(2) })
			c.run(time.Second)
			c.vote(third)
			if c.at(2, 0).Commits() != 1 {
				t.Error("it does not commit")
			}
		})
	}
}

var heirStages = map[string]func(mesh.Site, uint8, panel.Question) bool{
	"before it stores its view": func(_ mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.Store },
	"as it stores its view":     func(site mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.Store && site != 1 },
	"before it ends the run":    func(_ mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.End },
	"after ending it at home":   func(site mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.End && site != 1 },
	"after it has begun":        nil,
}

func TestNoSiteTakesOverFromAnHeirThatHasCommittedUnheard(t *testing.T) {
	c := orphan(t, func(*club) {})
	c.drops = func(from, to mesh.Host) bool { return from.Site != to.Site }
	c.vote(mesh.SetOf(1))
	if c.at(1, 0).Commits() != 1 {
		t.Fatal("the heir did not commit")
	}
	c.start(0)
	c.start(1)
	c.mail, c.drops = nil, nil
	clear(c.cut)
	c.drawLevel(third)
	c.run(2 * keepTime)
	if err := c.at(2, 0).Err(); c.seated(2) || err == nil {
		t.Errorf("the site that missed the commit is told %v", err)
	}
}

func TestAHostWhoseNewDelegateIsInNoJobMayJoinTheNextRun(t *testing.T) {
	c := newClub(t, 2)
	survivor := c.at(1, 1)
	c.drops = func(from, to mesh.Host) bool { return from.Site != to.Site }
	c.cut[c.roster[1][0]] = true
	c.run(2 * time.Second)
	clear(c.cut)
	c.start(1)
	c.hosts[c.roster[1][1]] = survivor
	c.run(time.Second)
	survivor.views.Fenced = true // as a host of another site may tell it
	c.until("it stops", func() bool { return survivor.Err() != nil })
	if err := survivor.Err(); err != commit.ErrSecond {
		t.Errorf("it has no successor, and is told %v", err)
	}
}

// restartFirst gives a site a new first host, beside the other that it had.
func (c *club) restartFirst(site mesh.Site) {
	survivor := c.at(site, 1)
	c.start(site)
	c.hosts[c.roster[site][1]] = survivor
}

// The third site has the first part in reserve. The second part is only at a host of the first site, which has voted.
func TestTheLastWholeMemberLeavesAJobWhoseStateLivesElsewhere(t *testing.T) {
	for name, voters := range map[string]mesh.SiteSet{"before it votes": 0, "after it votes": mesh.SetOf(1)} {
		for delay := range time.Duration(12) {
			t.Run(fmt.Sprint(name, delay*clubTick), func(t *testing.T) {
				c := newClub(t, 3)
				c.relays.HostCounts = []int{2, 2, 2}
				c.at(2, 1).Resign(c.now)
				c.run(time.Second)
				c.at(2, 1).DropReserve()
				vote := func(e *Member) { e.Vote(c.now, e.Next(), commit.Digest{1, 2}, commit.Labels{}) }
				holder := c.at(0, 1)
				c.at(0, 0).Await(c.now, holder.Next())
				vote(holder)
				c.each(voters, vote)
				c.run(time.Second)
				c.restartFirst(0)
				c.run(delay * clubTick)
				c.each(mesh.SetOf(1), func(e *Member) { e.Leave(c.now) })
				c.run(5 * time.Second)
				if holder.Err() != nil || !holder.InReserve() {
					t.Fatalf("the only holder of a part keeps no reserve, or is told %v", holder.Err())
				}
				c.drawLevel(third)
				c.until("the job is revived", func() bool { _, seated := c.at(2, 0).View(); return seated })
			})
		}
	}
}
