package scenario

import "slices"

// flowBucketMs is how much of its limit a flow may send at once.
const flowBucketMs = 10

// Bottleneck is a queue in mid-path, which all the links that name it share.
type Bottleneck struct {
	Name    string   `json:"name"`
	QueueMs *float64 `json:"queue_ms,omitempty"` // as a link's
	Mbps    Trace    `json:"mbps"`
}

// BottleneckIndex returns the position of the named bottleneck.
func (s *Scenario) BottleneckIndex(name string) (int, bool) {
	i := slices.IndexFunc(s.Bottlenecks, func(b Bottleneck) bool { return b.Name == name })
	return i, i >= 0
}

// A packet may meet more queues than its link's own. Each is described as a link that has nothing else.

// AsLink describes the bottleneck's queue.
func (b Bottleneck) AsLink() Link { return Link{QueueMs: b.QueueMs, Mbps: b.Mbps} }

// Route describes the queue of one of the link's routes, if it has RouteMbps.
func (l Link) Route(i int) Link { return Link{QueueMs: l.QueueMs, Mbps: l.RouteMbps[i]} }

// UDP describes the queue that all UDP shares, if the link has UDPMbps.
func (l Link) UDP() Link { return Link{QueueMs: l.QueueMs, Mbps: Trace{{Mbps: l.UDPMbps}}} }

// Policer describes a limit such as FlowMbps.
func Policer(mbps float64) Link {
	return Link{QueueMs: new(0.0), BucketMs: flowBucketMs, Mbps: Trace{{Mbps: mbps}}}
}
