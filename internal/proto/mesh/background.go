package mesh

import (
	"math"
	"slices"
	"time"
)

const (
	// BackgroundShare is the part of a link or an uplink that background traffic may take while other work waits for it.
	BackgroundShare = 1.0 / 20
	// Work that takes less than trivialWait is no reason to give way. Relays' queues put it first.
	trivialWait = 10 * time.Millisecond
)

// BackgroundTo returns the background bytes for a site.
func (w *Work) BackgroundTo(to Site) uint64 {
	if int(to) >= len(w.Background) {
		return 0
	}
	return w.Background[to]
}

// AddBackground adds to them.
func (w *Work) AddBackground(to Site, bytes uint64) {
	if bytes > 0 {
		w.Background = Pad(w.Background, int(to)+1)
		w.Background[to] += bytes
	}
}

// Foreground reports whether any site that can be heard has work other than background traffic.
func (t Table) Foreground() bool {
	return slices.ContainsFunc(t, func(r Row) bool { return r.Age < RowLife && r.Work.Foreground() })
}

// OnlyBackground reports whether there is work, and all of it is background traffic.
func (t Table) OnlyBackground() bool { return t.Busy() && !t.Foreground() }

// bottleneck is a link, or one direction of an uplink.
type bottleneck struct{ capacity, foreground, background float64 }

func (n *bottleneck) add(row *Row, to Site) {
	if row.Age < RowLife && int(to) < len(row.Work.To) {
		n.foreground += float64(row.Work.To[to].Total())
		n.background += float64(row.Work.BackgroundTo(to))
	}
}

// allows divides the share among senders by their backlogs.
func (n *bottleneck) allows(backlog float64) float64 {
	if n.capacity == 0 || n.foreground < n.capacity*trivialWait.Seconds() {
		return math.Inf(1)
	}
	return BackgroundShare * n.capacity * backlog / max(n.background, backlog, 1)
}

// BackgroundRate returns the bytes a second at which one host may send its backlog of background
// traffic along a path. That is infinite unless other work waits for one of its links or uplinks.
func (t Table) BackgroundRate(path []Site, backlog float64) float64 {
	rate := math.Inf(1)
	for i := 1; i < len(path); i++ {
		from, to := path[i-1], path[i]
		link, out, in := bottleneck{capacity: t[from].Links[to].CapacityOrAssumed()}, bottleneck{capacity: t[from].Uplink.Out}, bottleneck{capacity: t[to].Uplink.In}
		link.add(&t[from], to)
		for other := range Site(len(t)) {
			out.add(&t[from], other)
			in.add(&t[other], to)
		}
		rate = min(rate, link.allows(backlog), out.allows(backlog), in.allows(backlog))
	}
	return rate
}

// RateBesideSteps returns the background's share of a path while a job at both its ends is in a step, whose next trees may take it. Otherwise it is infinite.
func (t Table) RateBesideSteps(path []Site) float64 {
	var outstanding uint64
	for i := range t {
		for _, job := range t[i].Work.Jobs {
			if t[i].Age < RowLife && job.Sites.Has(path[0]) && job.Sites.Has(path[len(path)-1]) {
				outstanding += job.Outstanding
			}
		}
	}
	rate := math.Inf(1)
	for i := 1; i < len(path); i++ {
		link := bottleneck{capacity: t[path[i-1]].Links[path[i]].CapacityOrAssumed(), foreground: float64(outstanding)}
		rate = min(rate, link.allows(1))
	}
	return rate
}
