package elastic

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestARelayThatDeniesItsNoteCannotSplitAnElasticOutcome(t *testing.T) {
	committest.EachDenial(t, func(t *testing.T, d committest.Denial) {
		c := newClub(t, 3)
		survivor := c.at(2, 0)
		for site := mesh.Site(0); site < 3 && d.Voters == 1; site++ {
			c.relays.Stop(site, 1)
		}
		c.run(8 * time.Second)
		d.Arm(c.relays, func(position int) mesh.Site { return mesh.Site(position) })
		c.drops = func(from, to mesh.Host) bool {
			sender := c.hosts[from]
			return to.Site == 2 && from.Site != 2 && (sender.delegate.site.acceptor.Accepted != 0 || sender.Commits() > 0 || (!d.Accepts && sender.delegate.site.hasVoted))
		}
		c.vote(mesh.SetOf(0, 1, 2))
		c.run(commit.IdleRepeat)
		told := c.at(0, 0).Commits()
		if accepted := survivor.delegate.site.acceptor.Accepted != 0; accepted != d.Accepts {
			t.Fatalf("the survivor has accepted: %v", accepted)
		}
		c.mail, c.drops = nil, nil
		c.start(0)
		c.start(1)
		c.until("the step has ended", func() bool { return survivor.Next() > 0 })
		d.Judge(t, told, survivor.Commits())
	})
}
