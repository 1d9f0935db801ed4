package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// Snapshot is the cluster at one moment, as the page and --json show it. Sites
// are named, and rates are in Mbit/s, as in the cluster file.
type Snapshot struct {
	Cluster    string              `json:"cluster"`
	SeenFrom   string              `json:"seen_from"` // the site whose relays said all this
	Time       time.Time           `json:"time"`
	Controller string              `json:"controller"` // "live", "absent", "none" if the file has none, or "unknown"
	Problems   []diagnosis.Problem `json:"problems"`
	Sites      []Site              `json:"sites"`
	Jobs       []Job               `json:"jobs"`
	Links      []Link              `json:"links"`
	Routes     []Route             `json:"routes"`
	Trees      []Tree              `json:"trees"` // for jobs that span the most sites; largest share first
	Ring       []string            `json:"ring"`
	SentBytes  map[string]uint64   `json:"sent_bytes"` // by purpose, since the running relays started

	Cost *Cost `json:"cost,omitempty"` // only where links have prices, or have had
	// Shares is empty unless the cluster file has some, or there are several jobs.
	Shares []Share `json:"shares,omitempty"`

	// Only an Observer has these. They are oldest first.
	Steps     []Step     `json:"steps,omitempty"`
	Incidents []Incident `json:"incidents,omitempty"`
	Traffic   []float64  `json:"traffic_mbps,omitempty"` // over all links, each TrafficPeriod

	// Why is the latest large step, or one that hangs. An Observer asks only while its page is being viewed.
	Why *why.Report `json:"why,omitempty"`

	Checked int `json:"checked_steps,omitempty"` // only in the lab
}

// Site is one site. Unless it is reachable, nothing is known of its nodes.
type Site struct {
	Name         string  `json:"name"`
	Reachable    bool    `json:"reachable"`
	Relays       []int   `json:"relays"`
	RelaysDown   []int   `json:"relays_down"`
	Hosts        int     `json:"hosts"`
	HostsUp      int     `json:"hosts_up"`
	BacklogBytes uint64  `json:"backlog_bytes"`
	Builds       []Build `json:"builds"`
	Uplink       Uplink  `json:"uplink"`
}

// Uplink is what all of a site's links share, headers included, as in the cluster file; 0 where no limit is known.
type Uplink struct {
	OutMbps float64 `json:"out_mbps"`
	InMbps  float64 `json:"in_mbps"`
}

// Link is one direction of a trunk. Links that have never worked are left out.
type Link struct {
	From         string  `json:"from"`
	To           string  `json:"to"`
	Up           bool    `json:"up"`
	Full         bool    `json:"full"`
	Lanes        int     `json:"lanes"`
	CapacityMbps float64 `json:"capacity_mbps"`
	RateMbps     float64 `json:"rate_mbps"`
	RTTMs        float64 `json:"rtt_ms"`
	WaitMs       float64 `json:"wait_ms"`
	LossPct      float64 `json:"loss_pct"`
	Shared       bool    `json:"shared"` // other tenants fill it, and the capacity is only Braid's part
	Share        float64 `json:"share"`  // that part; 1 if it is not shared
	CostPerGB    float64 `json:"cost_per_gb,omitempty"`
	// Haul names the long haul whose capacity it shares with other links, by one of them, as in "dublin-a>tokyo-b".
	Haul string `json:"haul,omitempty"`
}

// Route is how one site pair's streams and rings are split.
type Route struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Planned bool   `json:"planned"` // otherwise it is the shortest working path
	Paths   []Path `json:"paths"`   // largest share first; none if there is no way
}

// Path is one way through the network.
type Path struct {
	Sites        []string     `json:"sites"` // both ends included
	Share        float64      `json:"share"`
	RTTMs        float64      `json:"rtt_ms"`
	CapacityMbps float64      `json:"capacity_mbps"` // of its narrowest link
	Shared       []SharedLink `json:"shared,omitempty"`
}

// SharedLink is a link that other tenants fill, and Braid's share of it.
type SharedLink struct {
	From  string  `json:"from"`
	To    string  `json:"to"`
	Share float64 `json:"share"`
}

// Tree is the way of one share of an all-reduce. Edges are from and to.
type Tree struct {
	Root   string      `json:"root"`
	Share  float64     `json:"share"`
	Reduce [][2]string `json:"reduce"`
	Spread [][2]string `json:"spread"`
}

func mbps(bytesPerSecond float64) float64  { return bytesPerSecond / config.BytesPerSecond(1) }
func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// Snapshot describes the sight.
func (s Sight) Snapshot() Snapshot {
	snap := Snapshot{Cluster: s.Cluster.Name, SeenFrom: s.name(s.From), Time: s.Now, Controller: s.controller(),
		Problems: s.problems(), Jobs: s.jobs(), Links: []Link{}, Routes: []Route{}, Trees: []Tree{}, Ring: []string{}}
	var sent mesh.Sent
	for from := range s.Cluster.AllSites() {
		sent.Add(s.Table[from].Sent)
		snap.Sites = append(snap.Sites, s.site(from))
		for to := range s.Cluster.AllSites() {
			if l := s.Table[from].Links[to]; s.known(from, to) {
				link := Link{From: s.name(from), To: s.name(to), Up: s.up(from, to), CapacityMbps: mbps(l.Capacity), RTTMs: milliseconds(l.RTT),
					Shared: l.Shared(), Share: l.Share(), CostPerGB: s.Table.Price(from, to)}
				if haul := s.Table.Haul(mesh.Pair{From: from, To: to}); haul != nil {
					link.Haul = s.name(haul[0].From) + ">" + s.name(haul[0].To)
				}
				if link.Up {
					link.Full, link.Lanes, link.RateMbps, link.WaitMs, link.LossPct = l.Full, int(l.Width), mbps(l.Rate), milliseconds(l.Wait), 100*l.Loss
				}
				snap.Links = append(snap.Links, link)
			}
			if route := s.Route(from, to); route.Planned {
				snap.Routes = append(snap.Routes, route)
			}
		}
	}
	snap.SentBytes, snap.Cost, snap.Shares = sent.ByName(), s.cost(snap.Links), s.shares()
	if s.Plan.Plan != nil && len(s.Plan.Packings) > 0 {
		widest := slices.MaxFunc(s.Plan.Packings, func(a, b mesh.Packing) int { return a.Sites.Len() - b.Sites.Len() })
		snap.Ring, snap.Trees = s.Names(widest.Ring), s.trees(widest)
	}
	return snap
}

func (s Sight) site(id mesh.Site) Site {
	listed := s.Cluster.Site(id)
	site := Site{Name: listed.Name, Reachable: s.reachable(id), Hosts: listed.Hosts, RelaysDown: s.relaysDown(id)}
	for _, r := range listed.Relays {
		site.Relays = append(site.Relays, r.ID)
	}
	if !site.Reachable {
		return site
	}
	uplink := s.Table[id].Uplink.Times(1 / mesh.ChunkShare)
	site.Builds, site.Uplink = buildsOf(s.Table[id]), Uplink{mbps(uplink.Out), mbps(uplink.In)}
	for host := range uint16(listed.Hosts) {
		if s.Table[id].Hosts.Has(host) {
			site.HostsUp++
		}
	}
	for _, backlog := range s.Table[id].Work.To {
		site.BacklogBytes += backlog.Total()
	}
	return site
}

// Route returns the paths that traffic from one site to another takes.
func (s Sight) Route(from, to mesh.Site) Route {
	route := Route{From: s.name(from), To: s.name(to), Paths: []Path{}}
	var total float64
	if s.Plan.Plan != nil && s.Cluster.Paths != config.PathsDirect {
		for _, planned := range s.Plan.Routes {
			if planned.From != from || planned.To != to {
				continue
			}
			for _, p := range planned.Paths {
				if path, works := s.path(slices.Concat([]mesh.Site{from}, p.Via, []mesh.Site{to}), p.Rate); works && p.Rate > 0 {
					route.Paths, route.Planned, total = append(route.Paths, path), true, total+p.Rate
				}
			}
		}
	}
	if shortest := s.Shortest(from, to); !route.Planned && shortest != nil {
		path, _ := s.path(shortest, 1)
		route.Paths, total = append(route.Paths, path), 1
	}
	for i := range route.Paths {
		route.Paths[i].Share /= total
	}
	slices.SortStableFunc(route.Paths, func(a, b Path) int { return cmp.Compare(b.Share, a.Share) })
	return route
}

func (s Sight) path(sites []mesh.Site, share float64) (path Path, works bool) {
	path, works = Path{Sites: s.Names(sites), Share: share}, true
	for i, to := range sites[1:] {
		if int(to) >= len(s.Table) { // the plan has come before the table that has this site
			return path, false
		}
		l := s.Table[sites[i]].Links[to]
		path.RTTMs += milliseconds(l.RTT)
		if i == 0 || mbps(l.Capacity) < path.CapacityMbps {
			path.CapacityMbps = mbps(l.Capacity)
		}
		if l.Shared() {
			path.Shared = append(path.Shared, SharedLink{s.name(sites[i]), s.name(to), l.Share()})
		}
		works = works && s.up(sites[i], to)
	}
	return path, works
}

func (s Sight) trees(packing mesh.Packing) []Tree {
	var total float64
	for _, t := range packing.Trees {
		total += t.Weight
	}
	trees := []Tree{}
	for _, t := range packing.Trees {
		if t.Weight == 0 {
			continue
		}
		tree := Tree{Root: s.name(t.Root), Share: t.Weight / total, Reduce: [][2]string{}, Spread: [][2]string{}}
		for _, site := range packing.Sites.Sites() {
			if site != t.Root {
				tree.Reduce = append(tree.Reduce, [2]string{s.name(site), s.name(t.Reduce[site])})
				tree.Spread = append(tree.Spread, [2]string{s.name(t.Spread[site]), s.name(site)})
			}
		}
		trees = append(trees, tree)
	}
	slices.SortStableFunc(trees, func(a, b Tree) int { return cmp.Compare(b.Share, a.Share) })
	return trees
}
