package access

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// In a large site a host attaches to only some relays, its circle, so that connections
// grow as hosts + relays. The circle has one relay from each block of the site's list, and
// hosts of the same number have the same circle in every site. Lanes join relays of the
// same place, so a shard's chunks arrive at a relay that has their host. Any other
// frame is passed once over the LAN.
//
// The circle only saves work. A host adds relays wherever it would otherwise do worse,
// and attaches to all of them while it has any doubt of its own bulletin.

const (
	// A site has circles only if they leave each relay leastHosts, whose bursts
	// even out, and each host leastRelays, of which several may fail.
	leastHosts  = 16
	leastRelays = 8
	// choices is how many lanes of each trunk, and how many sound relays, a host must have.
	// With one lane each, the hosts of the slowest would finish a step long after the rest.
	choices = 2
	// dialTime is how long a relay that has just been wanted is expected to answer in.
	dialTime = 250 * time.Millisecond
	// doubtTime lets a host that has just started hear its first bulletin.
	doubtTime = time.Second
	// homeSilence is three missed bulletins at rest.
	homeSilence = 3 * IdlePeriod
	// lingerTime keeps a trunk whose width wavers from costing a handshake each time.
	lingerTime = 10 * time.Second
	// reviewEvery is how often the circle is looked at again, if no relay has come or gone.
	reviewEvery = 100 * time.Millisecond
)

// Block returns the number of relays from which each of a site's hosts takes one.
func Block(hosts, relays int) int { return max(min(hosts/leastHosts, relays/leastRelays), 1) }

// circle is a Client's choice of relays.
type circle struct {
	host     int
	block    int // see Block; 0 for a client that is not a host
	want     func(relay uint8, wanted bool)
	sure     time.Time // when the host last had a good bulletin, or started
	reviewed time.Time
	changes  uint64 // as of then
}

// Choose makes this the access of a host. It calls want, which must not block or call
// back, when it comes to want a connection to a relay or ceases to. At first it wants all.
func (c *Client) Choose(now time.Time, host uint16, want func(relay uint8, wanted bool)) {
	c.circle.host, c.circle.want, c.circle.sure = int(host), want, now
	c.reviewCircle(now)
}

// Doubt attaches the host to every relay for a while, since those of its circle reach some peer by no way.
func (c *Client) Doubt(now time.Time) {
	for _, r := range c.relays {
		c.need(now, r)
	}
}

// SetBlock takes the result of Block.
func (c *Client) SetBlock(block int) { c.circle.block = block }

// SetRelays is Set.SetRelays. A relay that was spared when it left the list is wanted again if it returns.
func (c *Client) SetRelays(ids []uint8) {
	for _, r := range c.relays {
		if r.spared && !slices.Contains(ids, r.ID) {
			c.circle.want(r.ID, true)
		}
	}
	c.Set.SetRelays(ids)
}

// includes reports whether the relay at a place in the list is always in the circle. Hosts that
// share one relay mostly differ in the next, so a slow lane's load can spread to all the others.
func (c *circle) includes(place int) bool {
	if c.block <= 1 {
		return true
	}
	return (c.host+int(mix(uint32(c.host/c.block+1), uint32(place/c.block+1))>>16))%c.block == place%c.block
}

// Tick is Set.Tick, and keeps a host's circle up to date.
func (c *Client) Tick(now time.Time) {
	c.Set.Tick(now)
	due := c.changes != c.circle.changes || now.Sub(c.circle.reviewed) >= reviewEvery
	if c.circle.want != nil && due {
		c.reviewCircle(now)
	}
}

func (c *Client) reviewCircle(now time.Time) {
	row := c.Table[c.site]
	informed := row.Age < mesh.RowLife && now.Sub(c.TableAt) < homeSilence
	sound := 0
	for place, r := range c.relays {
		if c.circle.includes(place) && r.alive && !r.sick {
			sound++
		}
	}
	if informed && sound >= choices {
		c.circle.sure = now
	}
	doubting := now.Sub(c.circle.sure) >= doubtTime
	var reported []uint8
	if c.circle.block > 1 {
		reported = row.Sick
	}
	c.setReportedSick(reported)
	for place, r := range c.relays {
		// One that the lead does not hear may be dead, or may be cut off from it and hold the only lane.
		listed := slices.Contains(row.Relays, r.ID)
		if c.circle.includes(place) || doubting || (informed && !listed) {
			c.need(now, r)
		}
		dialling := !c.circle.includes(place) && now.Sub(r.wantedSince) < dialTime
		r.presumed = listed && !r.alive && (r.spared || dialling)
	}
	if c.circle.block > 1 {
		for to, l := range row.Links {
			if l.Up {
				c.needLanes(now, mesh.Site(to))
			}
		}
	}
	c.spareUnneeded(now)
	c.circle.reviewed, c.circle.changes = now, c.changes
}

// needLanes sees that the host has its choices among the lanes that carry a trunk.
func (c *Client) needLanes(now time.Time, to mesh.Site) {
	var others []*Relay
	have := 0
	for n, r := range c.Trunk(to, func(r *Relay) bool { return r.presumed || r.carries(to) }) {
		if c.circle.includes(slices.Index(c.relays, r)) {
			have++
		} else {
			others = append(others, r)
		}
		if n+1 >= c.widths[to] {
			break
		}
	}
	slices.SortFunc(others, func(a, b *Relay) int { return cmp.Compare(c.tieBreak(a), c.tieBreak(b)) })
	for _, r := range others[:min(max(choices-have, 0), len(others))] {
		c.need(now, r)
	}
	// A lane that is known to be bad must stay known, or it would be presumed good again.
	for _, r := range c.relays {
		if !r.spared && !r.presumed && (!r.carries(to) || r.Lane(to).Ailing) {
			c.need(now, r)
		}
	}
}

func (c *Client) need(now time.Time, r *Relay) {
	r.neededAt = now
	if r.spared {
		r.spared, r.wantedSince = false, now
		c.circle.want(r.ID, true)
	}
}

// spareUnneeded waits for a lull, since frames on their way through a connection end with it.
func (c *Client) spareUnneeded(now time.Time) {
	if c.Table.Busy() {
		return
	}
	for _, r := range c.relays {
		if !r.spared && now.Sub(r.neededAt) > lingerTime {
			r.spared = true
			c.circle.want(r.ID, false)
		}
	}
}
