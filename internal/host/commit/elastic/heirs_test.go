package elastic

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// lastProposal leaves the last site out, restarts the first host of all the rest but one, and returns that one's site as it asks
// the panel to accept a view. Only the relays of some sites get that question.
func lastProposal(t *testing.T, sites mesh.Site, accepting mesh.SiteSet) (c *club, last, heir mesh.Site) {
	c, last, heir = newClub(t, sites), sites-2, sites-1
	c.relays.HostCounts = []int{2, 2, 2, 2}[:sites]
	c.at(heir, 1).Resign(c.now)
	c.run(time.Second)
	asked := false
	c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool {
		asked = asked || q.Verb == panel.Accept
		return q.Verb == panel.Accept && !accepting.Has(site)
	}
	for site := range last {
		c.restartFirst(site)
	}
	c.until("a view is proposed", func() bool { return asked })
	return c, last, heir
}

func (c *club) seated(site mesh.Site) bool {
	_, seated := c.at(site, 0).View()
	return seated
}

func TestAJobOutlivesALastFirstHostThatDiesAsItsNextViewIsAccepted(t *testing.T) {
	for _, sites := range []mesh.Site{3, 4} { // with four, that view passes over an era
		for accepting := range mesh.SiteSet(1) << (sites - 1) {
			t.Run(fmt.Sprint(sites, accepting.Sites()), func(t *testing.T) {
				c, last, heir := lastProposal(t, sites, accepting)
				proposed := c.at(last, 0).Next()
				if sites == 4 {
					proposed = commit.NextEra(proposed)
				}
				c.restartFirst(last)
				c.run(time.Second)
				c.drawLevel(mesh.SetOf(heir))
				c.until("the job is revived", func() bool { return c.seated(heir) })
				c.run(time.Second)
				if next := c.at(heir, 0).Next(); accepting&(1<<last-1) != 0 && !commit.Jumps(proposed, next) {
					t.Errorf("it goes on at step %d, and the view that was accepted at %d", next, proposed)
				}
				c.vote(mesh.SetOf(heir))
				for h, e := range c.hosts {
					if e.Err() != nil || e.Commits() != 1 {
						t.Errorf("%v knows of %d commits, and is told %v", h, e.Commits(), e.Err())
					}
				}
			})
		}
	}
}

func TestAJobOutlivesALastFirstHostAndAVoterOfTheViewThatWasAccepted(t *testing.T) {
	known.Issue(t, "heir-finds-an-accepted-view", "the heir is told job is lost")
	c, last, heir := lastProposal(t, 3, mesh.SetOf(0))
	c.restartFirst(last)
	c.run(time.Second)
	c.relays.Start(last, 0)
	c.drawLevel(mesh.SetOf(heir))
	c.until("the job is revived or lost", func() bool { return c.seated(heir) || c.at(heir, 0).Err() != nil })
	if err := c.at(heir, 0).Err(); err != nil {
		t.Errorf("nothing has committed, and the heir is told %v", err)
	}
}

// The last member commits in its next view, and no host that lives has heard of either. Only its own relays have stored that view.
func TestAJobIsNotRevivedFromBeforeACommitInAViewThatSeemsOnlyAccepted(t *testing.T) {
	for name, hide := range map[string]func(c *club, last mesh.Site){
		"they answer only the fence": func(*club, mesh.Site) {},
		"their disks are put back": func(c *club, last mesh.Site) {
			c.relays.Wipe(last, 0)
			c.relays.Wipe(last, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, last, heir := lastProposal(t, 3, pair)
			c.drops = func(from, to mesh.Host) bool { return from.Site == last && to.Site != last }
			c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool { return q.Verb == panel.Store && site != last }
			c.run(20 * clubTick)
			c.vote(mesh.SetOf(last))
			if c.at(last, 0).Commits() != 1 {
				t.Fatal("the last member did not commit")
			}
			view := c.at(heir, 0).views.Stamp
			c.relays.Lie = func(q panel.Question, a *panel.Answer) {
				if a.Voter.Site == last && q.Verb != panel.Fence && a.Stamp.After(view) {
					a.Records, a.Stamp, a.Note = nil, view, panel.Note{View: view.View, Sealed: true}
				}
			}
			c.start(last)
			c.drops, c.relays.Misses = nil, nil
			c.run(time.Second)
			hide(c, last)
			c.drawLevel(mesh.SetOf(heir))
			c.run(keepTime)
			if err := c.at(heir, 0).Err(); c.seated(heir) || err == nil {
				t.Errorf("the site that missed the commit is told %v", err)
			}
		})
	}
}

// A sole member's only voter falls silent as another relay starts. That one is lost with the member's hosts, and the voter is heard again.
func TestAJobIsNotRevivedFromBeforeACommitOnAPanelThatNoOtherRelayKnows(t *testing.T) {
	for name, told := range map[string]bool{"no other site is told": false, "they are": true} {
		t.Run(name, func(t *testing.T) {
			c := newClub(t, 3)
			c.relays.HostCounts = []int{2, 2, 2}
			c.relays.Stop(0, 1)
			c.run(10 * time.Second)
			c.each(mesh.SetOf(1, 2), func(e *Member) { e.Resign(c.now) })
			c.run(5 * time.Second)
			c.drops = func(from, to mesh.Host) bool { return from.Site == 0 && to.Site != 0 }
			c.relays.Misses = func(site mesh.Site, relay uint8, q panel.Question) bool {
				return (site == 0 && relay == 0) || (site != 0 && q.Verb == panel.Store && !told)
			}
			c.relays.Start(0, 1)
			c.run(10 * time.Second)
			commits := c.vote(mesh.SetOf(0))
			if wait := c.at(0, 0).Suspect(c.now); commits == 0 && (told || !strings.Contains(wait.Detail, "relay 0 of site0")) {
				t.Errorf("the member waits for %v", wait)
			}
			c.relays.Stop(0, 1)
			c.relays.At[0][0].HostEnded(panel.Process{Host: c.roster[0][0], ID: c.at(0, 0).cfg.Process})
			c.start(0)
			c.mail, c.drops, c.relays.Misses = nil, nil, nil
			c.run(time.Second)
			c.drawLevel(mesh.SetOf(1))
			c.run(keepTime)
			if c.seated(1) != (commits == 0) {
				t.Errorf("the member has committed %d steps, and it is %v that a site which knows of none has a seat", commits, c.seated(1))
			}
		})
	}
}

func TestOneOfTwoHeirsThatCannotHearEachOtherRevivesTheJob(t *testing.T) {
	// With misses, each one's claim takes so long that both find the other's.
	for _, misses := range []bool{false, true} {
		for lead := range time.Duration(8) {
			for _, order := range [][]mesh.Site{{2, 3}, {3, 2}} {
				t.Run(fmt.Sprint(misses, order, 3*lead*clubTick), func(t *testing.T) {
					c := rivalHeirs(t)
					c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool {
						return misses && q.Verb == panel.Claim && site < 2
					}
					c.each(mesh.SetOf(order...), func(e *Member) { e.Hold(c.now, 0) })
					c.run(20 * clubTick)
					for _, site := range order {
						c.each(mesh.SetOf(site), func(e *Member) { e.Ready(c.now) })
						c.run(3 * lead * clubTick)
					}
					c.run(2 * time.Second)
					c.relays.Misses = nil
					c.wantOneHeir()
				})
			}
		}
	}
}

func (c *club) wantOneHeir() {
	c.t.Helper()
	c.until("the job is revived", func() bool { return c.seated(2) || c.seated(3) })
	c.run(keepTime)
	c.vote(mesh.SetOf(2, 3))
	if a, b := c.at(2, 0), c.at(3, 0); a.Commits()+b.Commits() != 1 {
		c.t.Errorf("the heirs have committed %d and %d steps, and are told %v and %v", a.Commits(), b.Commits(), a.Err(), b.Err())
	}
}

// stallAnHeir has the last site's first host cut off once it has claimed the name, and then the third site draw level.
func stallAnHeir(t *testing.T) *club {
	c := rivalHeirs(t)
	c.drawLevel(mesh.SetOf(3))
	c.relays.Ignored = panel.Fence
	c.until("it has claimed the name", func() bool { return c.at(3, 0).delegate.site.word.Stage != 0 })
	c.relays.Ignored, c.cut[c.roster[3][0]] = 0, true
	c.drawLevel(third)
	return c
}

func TestAnHeirGoesOnWithoutARivalThatStaysAway(t *testing.T) { stallAnHeir(t).wantOneHeir() }

func TestAnHeirThatWakesAsItsRivalEndsItsClaimDoesNotLoseTheJob(t *testing.T) {
	c := stallAnHeir(t)
	c.until("its rival has given up on it", func() bool { return c.at(2, 0).delegate.site.word.Stage != 0 })
	c.cut = map[mesh.Host]bool{c.roster[2][0]: true}
	c.run(time.Second)
	clear(c.cut)
	c.wantOneHeir()
}

// It hears its own hosts throughout, and so does not withdraw.
func TestAnHeirWhoseFenceGetsThroughAsItsRivalEndsItsClaimDoesNotLoseTheJob(t *testing.T) {
	c, stalled := rivalHeirs(t), mesh.Site(3)
	c.relays.Misses = func(_ mesh.Site, _ uint8, q panel.Question) bool {
		return q.Verb == panel.Fence && q.Gone[0].Host.Site == stalled
	}
	c.drawLevel(mesh.SetOf(3))
	c.until("it has claimed the name", func() bool { return c.at(3, 0).delegate.site.word.Stage != 0 })
	c.drawLevel(third)
	c.until("its rival has given up on it", func() bool { return c.at(2, 0).delegate.site.word.Stage != 0 })
	c.cut[c.roster[2][0]], stalled = true, 2
	c.run(time.Second)
	clear(c.cut)
	c.relays.Misses = nil
	c.wantOneHeir()
}
