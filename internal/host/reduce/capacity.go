package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that has met its limit (meter.go) tells the members of its groups; the table would bring that later.
// Those that have met none answer with a little more than they have carried, so that their shares grow until they do.
// In a large step each tells its leaders at least that it has kept up with the first chunks: see slowStart.

const (
	// retell is the change in a capacity that is worth a message.
	retell = 1.04
	// It takes two samples to see a queue, so a host says nothing of a step until trialTime after its first chunk.
	trialTime = 3 * meterEvery / 2
	// Nor does it of a step that takes the links less than trialWork. A leader waits only in one of twice that, since they reckon it apart.
	trialWork = 100 * time.Millisecond
	// capacityLife is how long one is believed. A host says it again in each step.
	capacityLife = time.Minute
	// Where one host is a group's limit, the others are given only headroom of their capacities. A first measure may be that far out.
	headroom = 0.75
	// A connection to a full relay backs up by about queuesAhead times that relay's own queue.
	queuesAhead = 6
)

// capacity is what a host has last said of its own.
type capacity struct {
	rate               float64
	limited            bool // or else it can carry at least that
	tried              bool // it has kept up with the beginning of that step
	view, step, serial uint64
	heard              time.Time
}

// telling is what an attempt has said of its host's capacity, and to whom.
type telling struct {
	capacity
	hosts map[mesh.Host]bool
	ops   int // so many have had their members told
}

// behind reports whether chunks are waiting for this host: for its workers, at its ports, or at its relays.
// Relays that are full make the last two wait as well. That is for the plan to mend, and only a far longer wait than theirs counts.
func (h *Host) behind(now time.Time, ports access.Sample, missing int) (behind, byRelays bool) {
	if ports.Reading > 0 || (h.tasks.arrived.Len() > 0 && now.Sub((*h.tasks.arrived.At(0)).made) >= access.NotableWait) {
		return true, false
	}
	self, notable := h.sender.Self(), access.NotableWait
	for _, relay := range h.access.Table[self.Site].Loads {
		notable = max(notable, queuesAhead*relay.Queue)
	}
	wait := ports.Sending
	if float64(missing) >= h.meter.capacity*meterSpan.Seconds()/2 { // or the table may still show a wait when the last chunks have passed
		wait = max(wait, h.access.Table.Lag(self).Wait)
	}
	return wait >= notable, wait > 0 && wait < notable
}

func (h *Host) hasLag(site mesh.Site) bool {
	row := &h.access.Table[site]
	return row.Age < mesh.RowLife && len(row.Work.Lags) > 0
}

// followCapacity measures this host, and tells the others.
func (a *Attempt) followCapacity(now time.Time) {
	j, m := a.job, &a.job.host.meter
	if (len(j.sites) <= 2 && j.cfg.Dealt == 0) || a.pending == 0 { // two members can take nothing off each other
		return
	}
	if now.Sub(m.sampled) >= meterEvery {
		ports := j.host.access.Sample(now)
		behind, byRelays := j.host.behind(now, ports, j.travelling(a.missing))
		if byRelays { // which shows in the table only after the wait does
			m.doubt()
		}
		m.alone = j.fewLimited(now)
		m.sample(now, ports.Carried, behind)
		a.strain.note(m)
		a.tried = a.tried || a.keepsUp(now, ports)
		if slices.ContainsFunc(j.sites, j.host.hasLag) {
			a.lagged, j.calmSteps = true, 0
		}
	}
	switch {
	case len(j.sites) <= 2:
	case m.capacity > 0:
		j.limitSeen = now
		a.tell(now, capacity{rate: m.capacity, limited: true})
	case now.Sub(j.limitSeen) < capacityLife:
		a.tell(now, capacity{rate: m.peak * jump, tried: a.tried})
	case a.tried:
		a.tell(now, capacity{tried: true})
	}
}

// fewLimited reports whether under a third of the other members of this host's groups have met their limits.
func (j *Job) fewLimited(now time.Time) bool {
	limited := 0
	for h, known := range j.capacities {
		if known.limited && now.Sub(known.heard) < capacityLife && h != j.host.sender.Self() {
			limited++
		}
	}
	return 3*limited < max(len(j.capacities), len(j.sites))-1
}

// keepsUp reports whether this host has been sending the first chunks of a large step, and has no more waiting than it has just carried.
func (a *Attempt) keepsUp(now time.Time, ports access.Sample) bool {
	return !a.firstSent.IsZero() && now.Sub(a.firstSent) >= trialTime && ports.Waiting <= ports.Carried+wire.ChunkSize && !a.endsWithin(trialWork)
}

// tell sends this host's capacity to the members of the attempt's groups, unless they have much the same from it.
func (a *Attempt) tell(now time.Time, own capacity) {
	j, t, self := a.job, &a.told, a.job.host.sender.Self()
	if t.hosts == nil || own.limited != t.limited || own.tried != t.tried || own.rate > t.rate*retell || own.rate < t.rate/retell {
		own.view, own.step, own.serial, own.heard = a.view, a.step, j.capacities[self].serial+1, now
		j.capacities[self], *t = own, telling{capacity: own, hosts: map[mesh.Host]bool{}}
	}
	for ; t.ops < len(a.ops); t.ops++ {
		o := a.ops[t.ops]
		if o.slices == nil || o.direct {
			continue
		}
		for rank := range j.sites {
			if h := j.placement.Host(o.name.Group, rank); rank != j.rank && (rank == 0 || t.rate > 0) && !t.hosts[h] {
				t.hosts[h] = true
				m := o.message(kindCapacity, 0)
				m.Body = wire.AppendBool(wire.AppendBool(wire.AppendNumbers(nil, t.serial, uint64(t.rate)), t.limited), t.tried)
				a.send(now, rank, m, transport.Message{Class: wire.Control})
			}
		}
	}
}

// hearCapacity reports whether a message is sound. It takes it whether or not its operation has begun here.
func (j *Job) hearCapacity(now time.Time, from mesh.Host, m *Message) bool {
	r := wire.NewReader(m.Body)
	said := capacity{view: m.View, step: m.Step, serial: r.Number(math.MaxInt64), rate: float64(r.Number(math.MaxInt64)), limited: r.Bool(), tried: r.Bool(), heard: now}
	if r.Err() != nil {
		return false
	}
	if known := j.capacities[from]; said.view != known.view || said.serial > known.serial {
		j.capacities[from] = said
	}
	if said.limited {
		j.limitSeen = now
	}
	return true
}

// allTried reports whether every host of a group has said how it is doing in this attempt, or is known to have met its limit.
func (a *Attempt) allTried(group uint32) bool {
	j := a.job
	for rank := range j.sites {
		known := j.capacities[j.placement.Host(group, rank)]
		if tried := known.tried && known.view == a.view && known.step == a.step; !tried && !known.limited {
			return false
		}
	}
	return true
}

// column is what the hosts of one group can carry. Rates are bytes a second, of this host's work.
type column struct {
	limited mesh.SiteSet // the ranks that have met their limits
	slowest float64

	// These are known only if some rank is limited.
	rates     [mesh.MaxSites]float64 // by rank; a guess for those that are not
	share     float64                // of the links
	linkPace  float64                // at which the hosts could all-reduce on that, if they had no limits
	pace      float64                // and with theirs
	straggles bool                   // the slowest sets the pace, and the rest have time to spare
	leafBound bool                   // it would straggle if no sibling lent anything, so that adders cannot speed it
}

func (a *Attempt) column(now time.Time, group uint32) column {
	j, n := a.job, len(a.job.sites)
	c, fastest := column{slowest: math.Inf(1)}, 0.0
	for rank := range n {
		known := j.capacities[j.placement.Host(group, rank)]
		if known.rate == 0 || now.Sub(known.heard) >= capacityLife {
			continue
		}
		c.rates[rank] = known.rate * j.scale(group, rank)
		if known.limited {
			c.limited = c.limited.With(mesh.Site(rank))
			c.slowest, fastest = min(c.slowest, c.rates[rank]), max(fastest, c.rates[rank])
		}
	}
	if c.limited == 0 {
		return c
	}
	var all float64
	for rank := range n {
		// The more hosts have met their limits, the likelier that the rest are much the same, and have only had less to do.
		if !c.limited.Has(mesh.Site(rank)) {
			c.rates[rank] = max(c.rates[rank], fastest*float64(n)/float64(c.limited.Len()))
		}
		all += c.rates[rank]
	}
	rate, _ := j.scheduler.Pace(now)
	c.share = a.partOfSite(now)
	c.linkPace = max(c.share*rate, 1)
	all += j.lendRoom(now, group, &c, all)
	// Each host passes every slice once each way, and all together 2(n-1) times.
	together := all / float64(2*(n-1))
	c.pace = min(c.linkPace, c.slowest, together)
	c.straggles = c.slowest < min(c.linkPace, together)
	for rank := range n {
		if c.straggles && c.limited.Has(mesh.Site(rank)) {
			c.rates[rank] = max(c.rates[rank]*headroom, c.slowest)
		}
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
