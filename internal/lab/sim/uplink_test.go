package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// cloud is four sites whose links are each as wide as the uplink that a test may give them.
type cloud struct {
	*script
	job     *bulkJob
	out, in [4]*link
}

const cloudRate = 5e6

func beginCloud(t *testing.T, out, in bool) *cloud { return beginCloudFrom(t, scriptSeed(), out, in) }

func beginCloudFrom(t *testing.T, seed uint64, out, in bool) *cloud {
	t.Parallel()
	cfg := cluster(4, 2, 1)
	cfg.link = func(from, to int) linkSpec {
		return linkSpec{capacity: cloudRate, delay: time.Duration(10+5*(from+to)) * time.Millisecond, queue: 50 * time.Millisecond}
	}
	c := &cloud{script: &script{newWorld(seed, cfg), t}}
	spec := linkSpec{capacity: cloudRate, queue: 50 * time.Millisecond}
	// Only one site is narrow in one direction alone, or that would look like the other direction of the rest.
	for site := range c.out {
		if out && (in || site == 0) {
			c.out[site] = &link{linkSpec: spec}
		}
		if in && (out || site == 0) {
			c.in[site] = &link{linkSpec: spec}
		}
	}
	for from := range c.links {
		for to, l := range c.links[from] {
			l.uplink, l.downlink = c.out[from], c.in[to]
		}
	}
	c.bootUntilReady()
	c.job = c.joinBulk()
	c.wait(3 * time.Second)
	return c
}

// step returns the bytes a second that were all-reduced, over cloudRate.
func (c *cloud) step(size int) float64 {
	took := c.job.step(size, 4, 0)
	c.wait(2 * time.Second)
	return float64(size) / took.Seconds() / cloudRate
}

// expectUplink takes shares of cloudRate, and 0 for no limit. Links must not have taken each other for tenants.
func (c *cloud) expectUplink(when string, site int, out, in float64) {
	c.t.Helper()
	var lead *process
	for _, m := range c.relayAt[1] {
		if m.running() {
			lead = m.process
		}
	}
	table := lead.relay.core.Table(lead.now())
	got := table[site].Uplink.Times(1 / mesh.ChunkShare / cloudRate)
	near := func(got, want float64) bool { return math.Abs(got-want) <= 0.25*want }
	c.expect(near(got.Out, out) && near(got.In, in), "%s, site %d has the uplink %.2f, and not {%v %v}", when, site, got, out, in)
	for from, row := range table {
		for to, l := range row.Links {
			c.expect(!l.Shared(), "%s, the link %d>%d is thought to have tenants", when, from, to)
		}
	}
}

func TestUplinksAreFoundBeforeTheFirstStepAndNotFlooded(t *testing.T) {
	c := beginCloud(t, true, true)
	for site := range c.out {
		c.expectUplink("before any work", site, 1, 1)
	}
	// Each site must send one and a half times the gradient.
	pace := c.step(8 << 20)
	c.expect(pace > 0.5, "the first step went at %.2f of an uplink", pace)
	var sent mesh.Sent
	for _, p := range c.live(relayRole) {
		sent.Add(p.relay.core.Stats().Link)
	}
	c.expect(sent[mesh.Repair]+sent[mesh.Resent] < sent[mesh.First]/30, "the uplinks overflowed: %v", sent.ByName())

	c.kill(c.relayAt[0][0])
	c.wait(3 * time.Second)
	c.expectUplink("under a new lead", 0, 1, 1)
}

func TestAnUplinkThatIsNarrowOnlyInboundIsFoundByWork(t *testing.T) {
	c := beginCloud(t, false, true)
	c.step(12 << 20)
	c.wait(4 * time.Second) // in which the links are probed again
	c.expectUplink("before the second step", 0, 0, 1)
}

func TestAnUplinkThatIsNarrowOnlyOutboundDoesNotCapWhatArrives(t *testing.T) {
	c := beginCloud(t, true, false)
	began, size := c.now, 12<<20
	var flows []*flow
	for from := 1; from < len(c.out); from++ {
		flows = append(flows, c.addFlow(c.hostAt[from][0], c.hostAt[0][0], 0, behaviour{size: size, piece: 64 << 10}, behaviour{size: 1, piece: 1}, false))
	}
	for _, f := range flows {
		c.delivered(f)
	}
	pace := float64(size) / (c.now - began).Seconds() / cloudRate
	c.expect(pace > 0.5, "each link into the site carried %.2f of its capacity; under a cap it would be a third", pace)
	c.wait(6 * time.Second)
	c.expectUplink("after streams into it", 0, 1, 0)
}

func TestAnUplinkIsFollowedAsItChanges(t *testing.T) {
	c := beginCloud(t, true, true)
	resize := func(share float64) {
		for site := range c.out {
			c.out[site].capacity, c.in[site].capacity = share*cloudRate, share*cloudRate
		}
	}
	resize(0.6)
	c.step(6 << 20)
	c.step(6 << 20)
	c.expectUplink("after it has shrunk", 0, 0.6, 0.6)
	resize(10)
	c.step(12 << 20)
	c.step(12 << 20)
	pace := c.step(16 << 20)
	c.expect(pace > 1.2, "the third step after it has gone went at %.2f of one link", pace)
}

// A lone stream never sends more than the limit, since the idle links keep a part of it.
func TestALimitThatAFaultLeftDoesNotHoldALoneStream(t *testing.T) {
	c := beginCloud(t, true, true)
	c.out[0].capacity = cloudRate / 10
	c.step(2 << 20)
	c.out[0].capacity = cloudRate
	began, size := c.now, 40<<20
	c.delivered(c.addFlow(c.hostAt[0][0], c.hostAt[1][0], 0, behaviour{size: size, piece: 64 << 10}, behaviour{size: 1, piece: 1}, false))
	pace := float64(size) / (c.now - began).Seconds() / cloudRate
	t.Log(pace)
	c.expect(pace > 0.5, "the stream went at %.2f of an uplink that had recovered", pace)
}

func TestLinksThatAreAllFullAreNoUplink(t *testing.T) {
	c := beginCloud(t, false, false)
	c.step(20 << 20)
	for site := range c.out {
		c.expectUplink("after a step", site, 0, 0)
	}
}

func TestTenantsOnAllOfASitesLinksAreNoUplink(t *testing.T) {
	c := beginCloud(t, false, false)
	for to := 1; to < len(c.out); to++ {
		c.addTenant(0, to, "cubic", 4, c.rand)
	}
	lead := c.relayAt[0][0].process
	for range 50 {
		c.wait(100 * time.Millisecond)
		uplink := lead.relay.core.Table(lead.now())[0].Uplink
		c.expect(uplink == mesh.Uplink{}, "the idle site is held to %.0f", uplink)
	}
}

func TestAnInboundUplinkIsFoundInEveryWorld(t *testing.T) {
	heavy(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			c := beginCloudFrom(t, seed+1, false, true)
			c.step(12 << 20)
			c.wait(4 * time.Second)
			c.expectUplink("before the second step", 0, 0, 1)
		})
	}
}
