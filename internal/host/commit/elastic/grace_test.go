package elastic

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestSitesThatEachFindTheOtherLateDoNotBothLeave(t *testing.T) {
	c := newClub(t, 4)
	c.vote(mesh.Below(4))
	c.run(time.Second)
	c.each(mesh.SetOf(0, 1), func(e *Member) {
		e.cfg.Grace, e.cfg.MinSites = time.Minute, 1
		e.Await(c.now, e.Next())
	})
	c.run(time.Second)
	d := c.at(0, 0).delegate
	d.grace.enoughAt = c.now.Add(-time.Hour)
	other := d.host.post.remote(c.roster[2][0]).latest // it has sealed on old news of the first two
	other.Sealed, other.unwanted = true, mesh.SetOf(0, 1)
	if g := d.agenda(d.assembly()); g.leave != mesh.SetOf(2, 3) {
		t.Errorf("it would leave out %v", g.leave.Sites())
	}
}

func TestARetryDoesNotWaitForARootThatWaitsForItsEnd(t *testing.T) {
	c := newClub(t, 3)
	c.each(mesh.Below(3), func(e *Member) { e.cfg.Grace = time.Minute })
	c.cut[c.roster[2][0]] = true
	c.each(pair, func(e *Member) { e.Open(c.now, e.Next()) })
	c.run(3 * time.Second)
	c.wantMembers(pair)
	first := c.at(0, 0)
	first.Abort(c.now, first.Next(), commit.Fault{Site: 2, Cause: commit.Regrouped})
	c.run(time.Second)

	// It has closed the job unheard, and joins again.
	c.start(2)
	c.each(third, func(e *Member) { e.cfg.Previous.Founding, e.cfg.Previous.Next = first.Founding(), first.Next() })
	clear(c.cut)
	retry := first.Next()
	c.each(pair, func(e *Member) {
		e.Insist(c.now, retry, 2)
		e.Open(c.now, retry)
	})
	c.run(5 * time.Second)
	if first.Next() == retry || !c.at(2, 0).Knows() {
		t.Error("the step and its root wait for each other")
	}
}

func TestADelegatesOwnPauseUsesUpNoGrace(t *testing.T) {
	c := newClub(t, 3)
	c.vote(mesh.Below(3))
	c.each(pair, func(e *Member) {
		e.cfg.Grace = 5 * time.Second
		e.Await(c.now, e.Next())
	})
	c.run(time.Second)
	c.now = c.now.Add(time.Minute)
	c.run(2 * time.Second)
	c.wantMembers(mesh.Below(3))
	c.run(4 * time.Second)
	c.wantMembers(pair)
}
