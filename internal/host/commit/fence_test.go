package commit

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// rack is a cluster of sites with four relays and an idle third host, as one host sees it.
type rack struct{ inTouch int }

func (*rack) Hosts() []int           { return []int{3, 3} }
func (r *rack) Attached() (int, int) { return r.inTouch, 4 }
func (*rack) Reaches(mesh.Site) bool { return true }

func (c *club) moveToRack(e *Elastic, inTouch int) {
	send := e.cfg.Send
	e.cfg.Cluster, e.post.cfg.Send = &rack{inTouch}, func(to mesh.Host, msg []byte) {
		if c.hosts[to] != nil {
			send(to, msg)
		}
	}
}

// These two rules leave no split of a site's network in which a host and its spare both act.

func TestAHostWithUnderHalfOfItsRelaysDoesNotDecideAlone(t *testing.T) {
	for inTouch, members := range map[int]mesh.SiteSet{1: pair, 2: mesh.SetOf(0)} {
		c := newClub(t, 2)
		c.moveToRack(c.at(0, 0), inTouch)
		c.run(2 * fenceTime)
		c.start(1)
		c.run(10 * time.Second)
		c.wantMembers(members)
	}
}

func TestOnlyASpareWithMostOfItsRelaysIsASuccessor(t *testing.T) {
	for inTouch, members := range map[int]mesh.SiteSet{2: pair, 3: mesh.SetOf(0)} {
		c := newClub(t, 2)
		c.cut[c.roster[1][0]] = true
		c.roster = [][]mesh.Host{c.roster[0], {{Site: 1, ID: 2}, c.roster[1][1]}}
		c.start(1)
		c.moveToRack(c.at(1, 0), inTouch)
		c.run(2 * fenceTime)
		c.wantMembers(members)
	}
}

func TestAHostThatJoinedWithUnderHalfOfItsRelaysHasBeenAway(t *testing.T) {
	var p presence
	now := time.Unix(1, 0)
	for range 100 {
		now = now.Add(idleRepeat)
		p.note(now, 1, 3)
	}
	p.note(now, 3, 3)
	if !p.away() {
		t.Error("it has forgotten")
	}
}
