package commit

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestSitesThatEachFindTheOtherLateDoNotBothLeave(t *testing.T) {
	c := newClub(t, 4)
	c.vote(mesh.Below(4))
	c.run(time.Second)
	c.each(mesh.SetOf(0, 1), func(e *Elastic) {
		e.cfg.Grace, e.cfg.MinSites = time.Minute, 1
		e.Await(c.now, e.Next())
	})
	c.run(time.Second)
	d := c.at(0, 0).delegate
	d.grace.enoughAt = c.now.Add(-time.Hour)
	other := d.host.post.remote(c.roster[2][0]).latest // it has sealed on old news of the first two
	other.sealed, other.unwanted = true, mesh.SetOf(0, 1)
	if g := d.agenda(d.assembly()); g.leave != mesh.SetOf(2, 3) {
		t.Errorf("it would leave out %v", g.leave.Sites())
	}
}
