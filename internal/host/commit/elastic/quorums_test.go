package elastic

import (
	"testing"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Of five sites with one relay each, these two majorities share only the middle one.
var firstThree, lastThree = mesh.SetOf(0, 1, 2), mesh.SetOf(2, 3, 4)

func newClubOfFiveRelays(t *testing.T) *club {
	c := newClub(t, 5)
	for site := range mesh.Site(5) {
		c.relays.Stop(site, 1)
	}
	c.until("the panel has moved", func() bool { p := c.at(4, 0).views.Present.Panels; return len(p) == 1 && len(p[0].Voters) == 5 })
	return c
}

// hearOnly cuts off the hosts and relays of all other sites. The middle one's own ballots are lost.
func (c *club) hearOnly(sites mesh.SiteSet) {
	c.mail = nil
	c.each(firstThree|lastThree, func(e *Member) { c.cut[e.cfg.Self] = !sites.Has(e.cfg.Self.Site) })
	middle := c.at(2, 0).cfg.Naming(commit.AsProposer).Asker
	c.relays.Misses = func(site mesh.Site, _ uint8, q panel.Question) bool { return !sites.Has(site) || q.Asker == middle }
}

// goOnAtTheLastThree returns the view that they come to.
func (c *club) goOnAtTheLastThree(restart bool) panel.View {
	c.hearOnly(lastThree)
	if restart {
		c.start(2)
	}
	v := &c.at(4, 0).views
	c.until("the last sites have gone on", func() bool { return v.Stamp.View > 1 })
	return v.Present
}

// So quorums cannot be made to overlap in two voters.
func TestAnElasticJobGoesOnWithABareMajorityOfItsRelays(t *testing.T) {
	for _, restart := range []bool{false, true} {
		if sites := newClubOfFiveRelays(t).goOnAtTheLastThree(restart).Sites(); sites&^lastThree != 0 {
			t.Errorf("its members are %v", sites.Sites())
		}
	}
}

// The middle site's hosts have not restarted, so they could have remembered which successor they sealed for.
func TestAVoterThatDeniesItsVoteCannotGiveAnElasticJobTwoHistories(t *testing.T) {
	known.Issue(t, "relay-denies-its-vote", "were both chosen")
	c := newClubOfFiveRelays(t)
	liar, v := &c.relays.At[2][0], &c.at(0, 0).views
	before := liar.Disk
	c.hearOnly(firstThree)
	c.until("the first sites have gone on", func() bool { return v.Stamp.View > 1 })
	liar.Disk = before
	if second := c.goOnAtTheLastThree(false); second.Number == v.Present.Number && second.Sites() != v.Present.Sites() {
		t.Errorf("%v and %v were both chosen", v.Present.Sites().Sites(), second.Sites().Sites())
	}
}
