package reduce

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that has met its limit (meter.go) tells the members of its groups. The table would bring that later.

const (
	// retell is the change in a capacity that is worth a message.
	retell = 1.04
	// capacityLife is how long one is believed. A host says it again in each step.
	capacityLife = time.Minute
	// While some host of a group has no limit, the others are given only headroom of theirs. A first measure may be that far out.
	headroom = 0.75
)

// capacity is what a host has last said of its own.
type capacity struct {
	rate         float64 // 0 for no limit
	view, serial uint64
	heard        time.Time
}

// telling is what an attempt has said of its host's capacity, and to whom.
type telling struct {
	rate  float64
	hosts map[mesh.Host]bool
	ops   int // so many have had their members told
}

// behind reports whether chunks are waiting for this host: at its ports, at its relays, or for its workers.
func (h *Host) behind(now time.Time) bool {
	self := h.sender.Self()
	return h.access.Backlogged() || h.access.Table.Lag(self).Wait >= access.NotableWait ||
		(h.tasks.arrived.Len() > 0 && now.Sub((*h.tasks.arrived.At(0)).made) >= access.NotableWait)
}

// followCapacity measures this host, and tells the others.
func (a *Attempt) followCapacity(now time.Time) {
	j, m := a.job, &a.job.host.meter
	if len(j.sites) <= 2 || a.pending == 0 { // two members can take nothing off each other
		return
	}
	if now.Sub(m.sampled) >= meterEvery {
		m.sample(now, j.host.access.TakeCarried(), j.host.behind(now))
	}
	a.tellCapacity(now, m.capacity)
}

func (a *Attempt) tellCapacity(now time.Time, rate float64) {
	j, t := a.job, &a.told
	self := j.host.sender.Self()
	if own := j.capacities[self]; rate > t.rate*retell || rate < t.rate/retell || (t.hosts == nil && own.rate > 0) {
		*t = telling{rate: rate, hosts: map[mesh.Host]bool{}}
		j.capacities[self] = capacity{rate: rate, serial: own.serial + 1, heard: now}
	}
	for ; t.hosts != nil && t.ops < len(a.ops); t.ops++ {
		o := a.ops[t.ops]
		if o.slices == nil || o.direct {
			continue
		}
		for rank := range j.sites {
			if h := j.placement.Host(o.name.Group, rank); rank != j.rank && !t.hosts[h] {
				t.hosts[h] = true
				m := o.message(kindCapacity, 0)
				m.Body = wire.AppendNumbers(nil, j.capacities[self].serial, uint64(t.rate))
				a.send(now, rank, m, transport.Message{Class: wire.Control})
			}
		}
	}
}

// hearCapacity reports whether a message is sound. It takes it whether or not its operation has begun here.
func (j *Job) hearCapacity(now time.Time, from mesh.Host, m *Message) bool {
	r := wire.NewReader(m.Body)
	said := capacity{view: m.View, serial: r.Number(math.MaxInt64), rate: float64(r.Number(math.MaxInt64)), heard: now}
	if known := j.capacities[from]; r.Err() == nil && (said.view != known.view || said.serial > known.serial) {
		j.capacities[from] = said
	}
	return r.Err() == nil
}

// column is what the hosts of one group can carry. Rates are bytes a second, of this host's work.
type column struct {
	limited mesh.SiteSet           // the ranks that have met their limits
	rates   [mesh.MaxSites]float64 // by rank; infinite for the others
	slowest float64

	// These are known only if some rank is limited.
	share    float64 // of the links
	linkPace float64 // at which the hosts could all-reduce on that, if they had no limits
	pace     float64 // and with theirs
}

func (a *Attempt) column(now time.Time, group uint32) column {
	j, n := a.job, len(a.job.sites)
	c, all := column{slowest: math.Inf(1)}, 0.0
	for rank := range n {
		c.rates[rank] = math.Inf(1)
		if known := j.capacities[j.placement.Host(group, rank)]; known.rate > 0 && now.Sub(known.heard) < capacityLife {
			c.limited = c.limited.With(mesh.Site(rank))
			c.rates[rank] = known.rate * float64(len(j.placement.Dealt[rank])) / float64(len(j.placement.Dealt[j.rank]))
		}
		c.slowest, all = min(c.slowest, c.rates[rank]), all+c.rates[rank]
	}
	if c.limited == 0 {
		return c
	}
	rate, _ := j.scheduler.Pace(now)
	c.share = a.partOfSite(now)
	c.linkPace = c.share * rate
	// Each host passes every slice once each way, and all together 2(n-1) times.
	c.pace = max(min(c.linkPace, c.slowest, all/float64(2*(n-1))), 1)
	for rank := 0; rank < n && c.limited.Len() < n; rank++ {
		c.rates[rank] = max(c.rates[rank]*headroom, c.slowest)
	}
	return c
}

// full returns the ranks that could not pass each slice so many times, at the column's pace.
func (c *column) full(times float64) (ranks mesh.SiteSet) {
	for _, rank := range c.limited.Sites() {
		if c.rates[rank] < times*c.pace {
			ranks = ranks.With(rank)
		}
	}
	return ranks
}
