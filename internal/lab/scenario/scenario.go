// Package scenario reads, checks, scales and generates the lab's scenario
// files: a wide-area network, the work put on it and the faults it suffers.
// The format is described in scenarios/FORMAT.md.
package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/sys/config"
)

// DefaultQueueMs is a link's queue when the file gives none.
const DefaultQueueMs = 50

// Scenario is one file. Goroutines may share it as long as none changes it.
type Scenario struct {
	Name  string `json:"name"`
	About string `json:"about,omitempty"`
	// PeriodS is the period of the capacity traces; 0 means that they never repeat.
	PeriodS float64 `json:"period_s,omitempty"`
	// ControllerDelayMs is added each way to all of the controller's traffic.
	ControllerDelayMs float64 `json:"controller_delay_ms,omitempty"`
	// MaxSlowdown is the cluster file's: the share by which work may take longer so as to cost less.
	MaxSlowdown float64      `json:"max_slowdown,omitempty"`
	Sites       []Site       `json:"sites"`
	Links       []Link       `json:"links"`
	Bottlenecks []Bottleneck `json:"bottlenecks,omitempty"`
	Tenants     []Tenant     `json:"tenants,omitempty"`
	Job         Job          `json:"job"`
	Streams     []Stream     `json:"streams,omitempty"`
	Faults      []Fault      `json:"faults,omitempty"`
	// Shares are the cluster file's, which checks them.
	Shares []config.Share `json:"shares,omitempty"`
}

// Site is one data centre.
type Site struct {
	Name   string `json:"name"`
	Relays int    `json:"relays"`
	Hosts  int    `json:"hosts"`
	// WANMbps caps all that the site sends, and all that it receives; 0 means no cap.
	WANMbps float64 `json:"wan_mbps,omitempty"`
}

// Link is one direction of a site pair.
type Link struct {
	From    string  `json:"from"`
	To      string  `json:"to"`
	RTTMs   float64 `json:"rtt_ms"`
	LossPct float64 `json:"loss_pct"`
	// QueueMs is the drop-tail queue at the link's highest capacity; nil means DefaultQueueMs.
	QueueMs *float64 `json:"queue_ms,omitempty"`
	// BucketMs is how much of its capacity passes at once after a rest. With no queue, the link is a policer.
	BucketMs float64 `json:"bucket_ms,omitempty"`
	// RoutesMs is how much more delay the longest of its Routes has than the shortest.
	RoutesMs float64 `json:"routes_ms,omitempty"`
	// RouteMbps, if given, has a capacity for each route, which then has a queue of its own too.
	RouteMbps []Trace `json:"route_mbps,omitempty"`
	// Spray deals packets to the routes at random.
	Spray bool `json:"spray,omitempty"`
	// FlowMbps polices each pair of ports, and UDPMbps is a queue for all UDP. 0 means none.
	FlowMbps float64 `json:"flow_mbps,omitempty"`
	UDPMbps  float64 `json:"udp_mbps,omitempty"`
	// CostPerGB is its price, which the lab puts in the cluster file.
	CostPerGB float64 `json:"cost_per_gb,omitempty"`
	// Via names a bottleneck that it passes through.
	Via string `json:"via,omitempty"`
	// JitterMs is the most extra delay, which is drawn anew every 20 ms.
	JitterMs float64 `json:"jitter_ms,omitempty"`
	// LossBurstMs makes LossPct come as outages of this mean length.
	LossBurstMs float64 `json:"loss_burst_ms,omitempty"`
	Mbps        Trace   `json:"mbps"`
}

// Priced reports whether any link has a price.
func (s *Scenario) Priced() bool {
	return slices.ContainsFunc(s.Links, func(l Link) bool { return l.CostPerGB > 0 })
}

// Routes is how many routes a link has. A packet takes one by its ports.
const Routes = 4

// Queue returns the link's queue in milliseconds.
func (l Link) Queue() float64 {
	if l.QueueMs == nil {
		return DefaultQueueMs
	}
	return *l.QueueMs
}

// Detour returns the extra delay of the route that a flow takes, given a hash of its ends.
func (l Link) Detour(flow uint64) time.Duration {
	return Milliseconds(l.RoutesMs * float64(flow%Routes) / (Routes - 1))
}

// The values of Tenant.TCP.
const (
	BBR   = "bbr"
	Cubic = "cubic"
)

// Tenant is Flows kernel TCP connections that send flat out over a link.
type Tenant struct {
	From  string `json:"from"`
	To    string `json:"to"`
	TCP   string `json:"tcp"`
	Flows int    `json:"flows"`
}

// Job is the all-reduce of every step. With no Bytes, steps carry only streams.
type Job struct {
	Bytes     int64   `json:"bytes"`
	DType     string  `json:"dtype"`
	Rings     int     `json:"rings"`
	Skew      float64 `json:"skew,omitempty"`
	Steps     int     `json:"steps"`
	ComputeS  float64 `json:"compute_s"`
	StraggleS float64 `json:"straggle_s,omitempty"`
	// BackwardS is the time over which a site's shards become ready, after ComputeS.
	BackwardS float64 `json:"backward_s,omitempty"`
	// Without names sites that the job leaves out. Their relays may still carry its traffic.
	Without []string `json:"without,omitempty"`
	// MinSites makes the job elastic. A site that comes back first fetches StateBytes.
	MinSites   int   `json:"min_sites,omitempty"`
	StateBytes int64 `json:"state_bytes,omitempty"`
	// Dealt lets the rings move among a site's hosts between steps.
	Dealt bool `json:"dealt,omitempty"`
	// GraceS, if not zero, is how long a step of an elastic job waits for a late site.
	GraceS float64 `json:"grace_s,omitempty"`
}

// Stream is Count plain byte streams that carry Bytes in all during every step.
type Stream struct {
	From  string  `json:"from"`
	To    string  `json:"to"`
	Count int     `json:"count"`
	Bytes int64   `json:"bytes"`
	Skew  float64 `json:"skew,omitempty"`
}

// SiteIndex returns the position of the named site.
func (s *Scenario) SiteIndex(name string) (int, bool) {
	i := slices.IndexFunc(s.Sites, func(site Site) bool { return site.Name == name })
	return i, i >= 0
}

// LinkIndex returns the position of the link from one site to another.
func (s *Scenario) LinkIndex(from, to string) (int, bool) {
	i := slices.IndexFunc(s.Links, func(l Link) bool { return l.From == from && l.To == to })
	return i, i >= 0
}

// HasTenant reports whether any tenant sends over the link.
func (s *Scenario) HasTenant(l Link) bool {
	return slices.ContainsFunc(s.Tenants, func(t Tenant) bool { return t.From == l.From && t.To == l.To })
}

// Scale returns a deep copy at scale 1/k: bytes and capacities are divided by
// k, which must be positive. Times, loss and counts stay.
func (s *Scenario) Scale(k float64) *Scenario {
	shrink := func(bytes int64) int64 { return int64(math.Ceil(float64(bytes) / k)) }
	c := *s
	c.Job.Bytes = shrink(c.Job.Bytes)
	c.Job.StateBytes = shrink(c.Job.StateBytes)
	c.Tenants = slices.Clone(s.Tenants)
	c.Sites = slices.Clone(s.Sites)
	for i := range c.Sites {
		c.Sites[i].WANMbps /= k
	}
	c.Links = slices.Clone(s.Links)
	for i := range c.Links {
		l := &c.Links[i]
		l.Mbps, l.FlowMbps, l.UDPMbps, l.RouteMbps = l.Mbps.over(k), l.FlowMbps/k, l.UDPMbps/k, slices.Clone(l.RouteMbps)
		for j, route := range l.RouteMbps {
			l.RouteMbps[j] = route.over(k)
		}
	}
	c.Bottlenecks = slices.Clone(s.Bottlenecks)
	for i, b := range c.Bottlenecks {
		c.Bottlenecks[i].Mbps = b.Mbps.over(k)
	}
	c.Streams = slices.Clone(s.Streams)
	for i := range c.Streams {
		c.Streams[i].Bytes = shrink(c.Streams[i].Bytes)
	}
	c.Faults = slices.Clone(s.Faults)
	for i := range c.Faults {
		c.Faults[i].Targets = slices.Clone(c.Faults[i].Targets)
		c.Faults[i].Mbps /= k
		c.Faults[i].PPS /= k
	}
	return &c
}

// Sizes cuts total bytes into count parts, part i (from 1) in proportion to
// i^-skew. Each is a multiple of unit, and together they make total rounded
// down to a multiple of unit. Small parts may be empty.
func Sizes(total int64, count int, skew float64, unit int64) []int64 {
	var sum float64
	for i := range count {
		sum += math.Pow(float64(i+1), -skew)
	}
	sizes := make([]int64, count)
	units := total / unit
	var share float64
	var dealt int64
	for i := range sizes {
		// Rounding the running total keeps errors from adding up.
		share += math.Pow(float64(i+1), -skew)
		upTo := int64(math.Round(share / sum * float64(units)))
		sizes[i] = (upTo - dealt) * unit
		dealt = upTo
	}
	return sizes
}

// Seconds converts one of the format's *_s fields.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Milliseconds converts one of the format's *ms fields.
func Milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// Members returns the scenario without the sites that its job leaves out.
func (s *Scenario) Members() *Scenario { return s.Without(s.Job.Without...) }

// Without returns the scenario as a job that leaves out some sites sees it: with neither them nor their links.
func (s *Scenario) Without(sites ...string) *Scenario {
	out := func(site string) bool { return slices.Contains(sites, site) }
	rest := *s
	rest.Job.Without = slices.DeleteFunc(slices.Clone(s.Job.Without), out)
	rest.Sites = slices.DeleteFunc(slices.Clone(s.Sites), func(site Site) bool { return out(site.Name) })
	rest.Links = slices.DeleteFunc(slices.Clone(s.Links), func(l Link) bool { return out(l.From) || out(l.To) })
	rest.Tenants = slices.DeleteFunc(slices.Clone(s.Tenants), func(t Tenant) bool { return out(t.From) || out(t.To) })
	return &rest
}
