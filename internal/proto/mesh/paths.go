package mesh

import (
	"cmp"
	"slices"
	"time"
)

// RowLife is the age at which a row stops being believed: its site is cut off.
const RowLife = 3 * time.Second

// NewTable returns the table of a network that no one has heard from.
func NewTable(sites int) Table {
	t := make(Table, sites)
	for i := range t {
		t[i] = NewRow(sites)
		t[i].Age = NeverHeard
	}
	return t
}

// NewRow returns a row with every link down and no work.
func NewRow(sites int) Row { return Row{Links: make([]Link, sites), Work: NewWork(sites)} }

// Up reports whether the link is known to work.
func (t Table) Up(from, to Site) bool {
	return int(max(from, to)) < len(t) && t[from].Age < RowLife && t[from].Links[to].Up
}

// LastUp returns the sites that each has a link to, as its row says, however old that is.
func (t Table) LastUp() (up [MaxSites]SiteSet) {
	for from := range min(len(t), MaxSites) {
		for to := range min(len(t[from].Links), len(t), MaxSites) {
			if to != from && t[from].Age < NeverHeard && t[from].Links[to].Up {
				up[from] = up[from].With(Site(to))
			}
		}
	}
	return up
}

// Shortest returns the path of fewest hops, and then least delay, with both its
// ends; or nil if there is none. It uses only the links that up allows.
func (t Table) Shortest(from, to Site, up func(from, to Site) bool) []Site {
	const perHop = time.Minute // outweighs any delay
	if from != to && int(to) < len(t) && up(from, to) {
		return []Site{from, to}
	}
	var (
		cost   [MaxSites]time.Duration
		before [MaxSites]Site
		done   SiteSet
	)
	reached := SetOf(from)
	for at := from; at != to; {
		done = done.With(at)
		for next := range Site(len(t)) {
			c := cost[at] + perHop + t[at].Links[next].RTT
			if !done.Has(next) && up(at, next) && (!reached.Has(next) || c < cost[next]) {
				reached, cost[next], before[next] = reached.With(next), c, at
			}
		}
		if reached == done {
			return nil
		}
		at = slices.MinFunc((reached &^ done).Sites(), func(a, b Site) int { return cmp.Compare(cost[a], cost[b]) })
	}
	path := []Site{to}
	for at := to; at != from; at = before[at] {
		path = append(path, before[at])
	}
	slices.Reverse(path)
	return path
}

// FirstLane returns where, in a site's list of relays, the lanes of its trunk
// to another site begin. Trunks start evenly apart, as seen from either end,
// so that their traffic spreads over all of both sites' relays. In a large site
// none starts at the first relay, which has enough to do as the lead.
func FirstLane(from, to Site, sites, relays int) int {
	turn := (int(to) - int(from) - 1 + sites) % sites
	return (turn*relays/max(sites-1, 1) + relays/8) % max(relays, 1)
}

// NewWork returns no work.
func NewWork(sites int) Work { return Work{To: make([]Backlog, sites)} }

// Total returns the backlog of every kind.
func (b Backlog) Total() uint64 { return b.Stream + b.Routed + b.Tree }

// Busy reports whether there is any work.
func (w Work) Busy() bool { return len(w.Background) > 0 || w.Foreground() }

// Foreground reports whether there is work other than background traffic.
func (w Work) Foreground() bool {
	return slices.ContainsFunc(w.To, func(b Backlog) bool { return b.Total() > 0 }) ||
		slices.ContainsFunc(w.Jobs, func(j JobWork) bool { return j.Outstanding > 0 })
}

// Add adds other to w.
func (w *Work) Add(other Work) {
	w.To = Pad(w.To, len(other.To))
	w.Revision, w.Soon = max(w.Revision, other.Revision), w.Soon || other.Soon
	for i, b := range other.To {
		w.To[i].Stream += b.Stream
		w.To[i].Routed += b.Routed
		w.To[i].Tree += b.Tree
	}
	for to, bytes := range other.Background {
		w.AddBackground(Site(to), bytes)
	}
	for _, j := range other.Jobs {
		w.AddJob(j)
	}
	for _, m := range other.Motions {
		w.AddMotion(m)
	}
	for _, j := range other.Statuses {
		w.AddStatus(j)
	}
	for _, u := range other.Uses {
		w.AddUse(u)
	}
	w.Lags = MergeLags(w.Lags, other.Lags...)
	w.Diagnoses = MergeDiagnoses(w.Diagnoses, other.Diagnoses)
	w.Builds = MergeBuilds(w.Builds, other.Builds)
}

// AtRest returns w without its bytes. They are soon out of date, but the rest must
// last from one idle report to the next: the planner keeps trees only for the jobs that it sees.
func (w Work) AtRest() Work {
	rest := Work{Lags: w.Lags, Diagnoses: w.Diagnoses, Revision: w.Revision, Builds: w.Builds, Motions: slices.Clone(w.Motions), Statuses: w.Statuses, Soon: w.Soon, Uses: w.Uses}
	for i := range rest.Motions {
		rest.Motions[i].Outstanding = 0
	}
	for _, j := range w.Jobs {
		rest.Jobs = append(rest.Jobs, JobWork{Sites: j.Sites, Direct: j.Direct})
	}
	return rest
}

// SameJobs reports whether both have jobs on the same sets of sites.
func (w Work) SameJobs(other Work) bool {
	return slices.EqualFunc(w.Jobs, other.Jobs, func(a, b JobWork) bool { return a.Sites == b.Sites })
}

// AddJob adds one job's work to w.
func (w *Work) AddJob(j JobWork) {
	i, found := slices.BinarySearchFunc(w.Jobs, j, func(a, b JobWork) int { return cmp.Compare(a.Sites, b.Sites) })
	if !found {
		w.Jobs = slices.Insert(w.Jobs, i, JobWork{Sites: j.Sites})
	}
	w.Jobs[i].Unassigned += j.Unassigned
	w.Jobs[i].Outstanding += j.Outstanding
	w.Jobs[i].Direct = w.Jobs[i].Direct || j.Direct
}

// AddMotion adds one job's count to w, if there is room.
func (w *Work) AddMotion(m Motion) {
	i, found := slices.BinarySearchFunc(w.Motions, m, func(a, b Motion) int { return cmp.Compare(a.Job, b.Job) })
	if found {
		w.Motions[i].Chunks += m.Chunks
		w.Motions[i].Outstanding += m.Outstanding
	} else if len(w.Motions) < maxMotions {
		w.Motions = slices.Insert(w.Motions, i, m)
	}
}

// Busy reports whether any site that can be heard has work.
func (t Table) Busy() bool {
	return slices.ContainsFunc(t, func(r Row) bool { return r.Age < RowLife && r.Work.Busy() })
}

// Soon reports whether any site that can be heard expects a step.
func (t Table) Soon() bool {
	return slices.ContainsFunc(t, func(r Row) bool { return r.Age < RowLife && r.Work.Soon })
}

// Revision returns the newest cluster file that any site that can be heard has.
func (t Table) Revision() (newest uint32) {
	for _, row := range t {
		if row.Age < RowLife {
			newest = max(newest, row.Work.Revision)
		}
	}
	return newest
}

// RingLength adds up the hops of a ring.
func RingLength(ring []Site, hop func(from, to Site) float64) (length float64) {
	for i, from := range ring {
		length += hop(from, ring[(i+1)%len(ring)])
	}
	return length
}

// ShortRing orders sites into a ring, by moving one at a time for as long as that shortens it.
func ShortRing(sites []Site, hop func(from, to Site) float64) []Site {
	best, least := sites, RingLength(sites, hop)
	for improved := true; improved; {
		improved = false
		for from := range best {
			for to := range best {
				moved := slices.Insert(slices.Delete(slices.Clone(best), from, from+1), to, best[from])
				if length := RingLength(moved, hop); length < 0.99*least {
					best, least, improved = moved, length, true
				}
			}
		}
	}
	return best
}
