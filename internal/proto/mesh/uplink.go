package mesh

import (
	"slices"
	"time"
)

// Uplink is a limit on all of a site's links together, in each direction; 0 where none is known.
// The capacities of its links may then add up to several times as much.
type Uplink struct {
	Out, In float64
}

// ChunkShare is the part of a 1,500-byte packet that the table counts. Providers, scenarios and the cluster file count headers too.
const ChunkShare = 0.95

// Times returns the uplink with both rates multiplied.
func (u Uplink) Times(factor float64) Uplink { return Uplink{u.Out * factor, u.In * factor} }

// Within returns the lesser of two uplinks, in each direction.
func (u Uplink) Within(other Uplink) Uplink {
	return Uplink{Lesser(u.Out, other.Out), Lesser(u.In, other.In)}
}

// Load is what a site's links in one direction are doing together.
type Load struct {
	Rate, Capacity float64 // their sums
	// Queue is what nearly all of them meet. Each keeps its own short, so a long one is the uplink's.
	// It is 0 unless there are two Witnesses: links that no tenants fill.
	Queue     time.Duration
	Witnesses int
	// Met is what most of those that are sending meet. That is fresher news, once an uplink is known to be there.
	Met time.Duration
}

// Outbound returns the load on the links from a site.
func (t Table) Outbound(site Site) Load {
	return t.load(func(far Site) (Site, Site) { return site, far })
}

// Inbound returns the load on the links to a site, as their senders last saw it.
func (t Table) Inbound(site Site) Load {
	return t.load(func(far Site) (Site, Site) { return far, site })
}

func (t Table) load(ends func(far Site) (from, to Site)) (load Load) {
	const lateOneIn = 8 // of many links, a few have no fresh news
	const quietOneIn = 4
	queues, met := make([]time.Duration, 0, MaxSites), make([]time.Duration, 0, MaxSites)
	firsts := make([]Pair, 0, MaxSites)
	ties := slices.ContainsFunc(t, func(r Row) bool { return len(r.Ties) > 0 })
	for far := range Site(len(t)) {
		if from, to := ends(far); t.Up(from, to) {
			l := &t[from].Links[to]
			load.Rate += l.Rate
			if ties { // the links of one haul count as one
				first := t.FirstOf(Pair{from, to})
				if slices.Contains(firsts, first) {
					continue
				}
				firsts = append(firsts, first)
			}
			load.Capacity += l.Capacity
			if !l.Shared() {
				queues = append(queues, time.Duration(l.QueueMs)*time.Millisecond)
			}
			if !l.Shared() && (l.Rate > 0 || l.Wait > 0) {
				met = append(met, queues[len(queues)-1])
			}
		}
	}
	load.Witnesses = len(queues)
	if load.Witnesses >= 2 {
		slices.Sort(queues)
		load.Queue = queues[len(queues)/lateOneIn]
	}
	load.Met = load.Queue
	if len(met) >= quietOneIn {
		slices.Sort(met)
		load.Met = met[len(met)/quietOneIn]
	}
	return load
}

// Draining returns the seconds that the site's uplink needs for all that it has yet to send; 0 if it has none.
func (r *Row) Draining() (seconds float64) {
	if r.Uplink.Out == 0 {
		return 0
	}
	for _, b := range r.Work.To {
		seconds += float64(b.Total()) / r.Uplink.Out
	}
	return seconds
}
