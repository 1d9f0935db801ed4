package node

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/lane/udp"
	"github.com/braid-net/braid/internal/sys/contact"
)

// confirmChecks is how many checks in a row must find a lane making do. After an
// outage TCP may come up just before UDP does, and large packets be lost by chance.
const confirmChecks = 3

// mtuMemory bridges the seconds in which the kernel has forgotten a path's MTU, as it does every ten minutes, and has yet to be told again.
const mtuMemory = 15 * time.Second

// followFallbacks tells operators, until stop is called, while a lane works
// only by falling back to TCP or to small packets.
func (c *call) followFallbacks(fallback *lane.Fallback, preferred *udp.Lane) (stop func()) {
	r := c.relay
	checks, mtu, learnt := 0, c.conn.PathMTU(), time.Time{}
	return drive.Every(contact.Period, func() {
		d := mesh.Diagnosis{Subject: mesh.Subject{Role: mesh.LinksRole, Site: r.site}, Sites: mesh.SetOf(c.to)}
		example := fmt.Sprintf("(as from %v to %v at %s)", r.node.Identity, c.conn.Peer, c.conn.Socket().RemoteAddr())
		if known := preferred.PathMTU(); known > 0 && (known <= mtu || time.Since(learnt) > mtuMemory) {
			mtu, learnt = known, time.Now()
		}
		switch size := preferred.Shrunk(mtu); {
		case !c.LaneUp():
		case fallback.StandingIn() && mtu > 0 && mtu < udp.LeastMTU:
			d.Code, d.Detail = diagnosis.SmallMTU, fmt.Sprintf("to %s have an MTU of %d bytes, too small for UDP lanes, which have fallen back to TCP %s", mesh.SitesMark, mtu, example)
		case size > 0:
			d.Code, d.Detail = diagnosis.BlackHole, fmt.Sprintf("to %s silently drop large packets, so lanes send at most %d bytes %s", mesh.SitesMark, size, example)
		case fallback.StandingIn():
			d.Code, d.Detail = diagnosis.UDPBlocked, "to "+mesh.SitesMark+" block UDP, so lanes have fallen back to TCP "+example
		}
		checks++
		if d.Code == "" {
			checks = 0
		}
		if checks >= confirmChecks {
			r.driver.Do(func(now time.Time) { r.core.Findings.Raise(now, d) })
		}
	})
}

// followDefects tells the relay, each second until stop is called, what the
// link from a site is doing to one lane's packets.
func (r *Relay) followDefects(from mesh.Site, lane uint32) (stop func()) {
	var watch udp.Watch
	return drive.Every(time.Second, func() {
		defects := watch.Defects(r.packets.Tally(lane))
		if defects != 0 {
			r.driver.Do(func(now time.Time) { r.core.Noticed(now, from, defects) })
		}
	})
}
