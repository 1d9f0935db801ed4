package commit

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// rack is a cluster whose sites have an idle third host, as one host sees it that hears so many relays.
type rack struct{ relays int }

func (*rack) Hosts() []int           { return []int{3, 3} }
func (r *rack) Attached() int        { return r.relays }
func (*rack) Reaches(mesh.Site) bool { return true }

func TestAHostThatLostMostOfItsRelaysDoesNotDecideAlone(t *testing.T) {
	for kept, members := range map[int]mesh.SiteSet{1: pair, 2: mesh.SetOf(0)} {
		c, view := newClub(t, 2), &rack{4}
		e := c.at(0, 0)
		send := e.cfg.Send
		e.cfg.Cluster, e.post.cfg.Send = view, func(to mesh.Host, msg []byte) {
			if c.hosts[to] != nil {
				send(to, msg)
			}
		}
		c.run(time.Second)
		view.relays, c.cut[c.roster[1][0]] = kept, true
		c.run(fenceTime)
		c.start(1)
		clear(c.cut)
		c.run(10 * time.Second)
		c.wantMembers(members)
	}
}
