package why

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// Report is where one step's time went. Its times are seconds after the last host entered the step, by starting its last operation.
// docs/why.md describes the fields. Every text in it is printable.
type Report struct {
	Job     string    `json:"job"`
	Step    uint64    `json:"step"`
	Outcome string    `json:"outcome"`
	Reason  string    `json:"reason,omitempty"` // of an abort
	Entered time.Time `json:"entered"`          // by the asker's clock
	Sites   []string  `json:"sites"`
	Hosts   int       `json:"hosts"` // that have the step on record
	Bytes   int       `json:"bytes"` // of the inputs at one site

	SyncS  float64 `json:"sync_s"`
	UsualS float64 `json:"usual_s,omitempty"`
	LeastS float64 `json:"least_s,omitempty"`
	ClockS float64 `json:"clock_error_s"` // the most by which half of the hosts' times can be wrong

	Binding []least.Limit `json:"binding,omitempty"` // what sets LeastS
	HeldS   []float64     `json:"held_s"`            // when each host held its results, in order

	Phases []Phase            `json:"phases"`
	Roles  []Role             `json:"roles"`
	WaitsS map[string]float64 `json:"waits_s"` // the mean host's, by what it needed
	Resent map[string]int     `json:"resent"`  // messages, by reason

	Duplicates int    `json:"duplicates"`
	Links      []Link `json:"links"` // that carried or queued chunks, the one for which they waited longest first

	Last    []string  `json:"last"`    // the hosts that held their results last, the very last first
	Cause   *Finding  `json:"cause"`   // nil if nothing is to blame, or it cannot be told
	Verdict string    `json:"verdict"` // the cause in words, or why there is none
	Also    []Finding `json:"also"`    // what else stood out
	Silent  []string  `json:"silent"`  // nodes that did not answer
	Lacking []string  `json:"lacking"` // hosts of the job that have no record of the step
}

// Phase is when the hosts reached one point of a step. A time is nil if too few have.
type Phase struct {
	Name    string   `json:"name"`
	Reached int      `json:"reached"`
	HalfS   *float64 `json:"half_s"`
	MostS   *float64 `json:"p90_s"`
	LastS   *float64 `json:"last_s"`
}

// Role is what the mean host or relay did, until 90% of the hosts held their results.
type Role struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	// Processors has the shares "braid", "other", "stolen", "disk" and "idle"; none if no machine was measured.
	Processors map[string]float64 `json:"processors,omitempty"`
	// Held has the shares of the time in which work waited for "processors", "links", a host's "throttles" or the "site" network.
	Held map[string]float64 `json:"held"`

	SentMbps    float64 `json:"sent_mbps"` // over its busiest network card; of chunks alone, if that was not measured
	BusiestMbps float64 `json:"busiest_mbps"`

	// These are of all the nodes, and the whole step.
	DroppedFrames  int `json:"dropped_frames"`
	DroppedPackets int `json:"dropped_packets"`
	Retransmitted  int `json:"retransmitted"`
}

// Link is what one carried, from the last entry to the end.
type Link struct {
	From         string  `json:"from"`
	To           string  `json:"to"`
	Mbps         float64 `json:"mbps"`
	CapacityMbps float64 `json:"capacity_mbps"`
	UsualMbps    float64 `json:"usual_mbps"`
	Loss         float64 `json:"loss"`
	Waited       float64 `json:"waited"` // the share of the time in which chunks waited for its busiest lane
}

func (s *step) nameOf(node mesh.Subject) string { return diagnosis.Subject(node, s.name(node.Site)) }

func (s *step) report() *Report {
	r := &Report{Job: mesh.Printable(s.job), Step: s.number, Entered: s.zero, Sites: each(s.members.Sites(), s.name), Hosts: len(s.hosts),
		SyncS: s.sync(), UsualS: s.usualSync(), WaitsS: map[string]float64{}, Resent: map[string]int{},
		Silent: each(s.silent, s.nameOf), Lacking: each(s.absent, func(p *part) string { return s.nameOf(p.Subject) })}
	told := s.bestInformed()
	r.Outcome = told.Outcome.String()
	if told.Outcome == trace.Aborted {
		r.Reason = fmt.Sprintf("%s: %s", s.name(told.Blamed), told.Reason)
	}
	r.ClockS = quantile(each(s.hosts, func(p *part) float64 { return p.clock.doubt().Seconds() }), 0.5)
	s.addSums(r)
	r.Phases = s.phases()
	r.Roles = []Role{role("hosts", s.hosts), role("relays", s.relays)}
	links := s.links()
	r.Links = s.describeLinks(links)
	s.addLeast(r, links)
	r.HeldS = slices.Sorted(slices.Values(each(those(s.hosts, func(p *part) bool { return p.Held != 0 }), func(p *part) float64 { return s.since(p, p.Held) })))
	r.Last = each(s.lastHosts(), func(p *part) string { return s.nameOf(p.Subject) })
	s.blame(r, links)
	return r
}

func (s *step) sync() float64 { return max(s.end.Sub(s.zero).Seconds(), 0) }

// usualSync takes a low one of the hosts' times, since those that enter early also wait for the others.
func (s *step) usualSync() float64 {
	known := those(s.hosts, func(p *part) bool { return p.Usual > 0 })
	return quantile(each(known, func(p *part) float64 { return p.Usual.Seconds() }), 0.5)
}

// bestInformed returns a host that knows the step's outcome, if any does.
func (s *step) bestInformed() *part {
	order := []trace.Outcome{trace.Committed, trace.Aborted, trace.Open, trace.Replayed, trace.Excluded, trace.Unknown}
	return slices.MinFunc(s.hosts, func(a, b *part) int { return slices.Index(order, a.Outcome) - slices.Index(order, b.Outcome) })
}

func (s *step) addSums(r *Report) {
	var bytes [mesh.MaxSites]int
	var whole trace.Node
	for _, p := range s.hosts {
		bytes[p.Site] += p.InputBytes
		for need := mesh.Need(1); need < mesh.Needs; need++ {
			r.WaitsS[need.String()] += p.Waits[need].Seconds() / float64(len(s.hosts))
		}
		for i, sum := range p.whole.Node {
			whole[i] += sum
		}
	}
	for reason := range mesh.Resends {
		r.Resent[reason.String()] = count(whole[trace.Resent+int(reason)])
	}
	r.Bytes, r.Duplicates = slices.Max(bytes[:]), count(whole[trace.Duplicates])
}

func count(sum float64) int { return int(sum + 0.5) }

// points are those of a step, in order.
var points = []struct {
	name string
	of   func(*part) time.Duration
}{
	{"began", func(p *part) time.Duration { return p.Began }},
	{"submitted", func(p *part) time.Duration { return p.submitted() }},
	{"held", func(p *part) time.Duration { return p.Held }},
	{"voted", func(p *part) time.Duration { return p.Voted }},
	{"decided", func(p *part) time.Duration { return p.Ended }},
}

// submitted is when the host entered the step; 0 if it has begun it, and has yet to do anything in it.
func (p *part) submitted() time.Duration {
	if p.Operations == 0 && p.Sealed == 0 {
		return 0
	}
	return p.Entered
}

// phases counts a host that has not reached a point as later than all that have. One that has yet to begin an open step counts too.
func (s *step) phases() (phases []Phase) {
	all := len(s.hosts) + len(s.unbegun())
	for _, point := range points {
		reached := those(s.hosts, func(p *part) bool { return point.of(p) != 0 })
		times := each(reached, func(p *part) float64 { return s.since(p, point.of(p)) })
		at := func(q float64) *float64 {
			switch place := q * float64(all-1); {
			case place > float64(len(times)-1):
				return nil
			case place == 0:
				return new(slices.Min(times))
			default:
				return new(quantile(times, place/float64(len(times)-1)))
			}
		}
		phases = append(phases, Phase{point.name, len(times), at(0.5), at(0.9), at(1)})
	}
	return phases
}

// unbegun returns the hosts that are in the job, and have not come as far as the step.
func (s *step) unbegun() []*part {
	return those(s.absent, func(p *part) bool { return p.job.Joined && (p.job.Steps == 0 || p.job.Last < s.number) })
}

func role(name string, parts []*part) Role {
	parts = those(parts, func(p *part) bool { return p.counted })
	level := func(counter int) float64 {
		return mean(each(parts, func(p *part) float64 { return p.most.Node.Mean(counter) }))
	}
	r := Role{Name: name, Nodes: len(parts),
		Held: map[string]float64{"processors": mean(each(parts, func(p *part) float64 { return shortOfCPU(&p.most) })), "links": level(trace.Queued), "throttles": level(trace.Throttled), "site": level(trace.Backed)}}
	if measured := those(parts, func(p *part) bool { return p.most.Machine.Measured() }); len(measured) > 0 {
		r.Processors = map[string]float64{}
		for counter, use := range uses {
			r.Processors[use] = mean(each(measured, func(p *part) float64 { return p.most.Machine.Share(counter) }))
		}
	}
	rates := each(parts, func(p *part) float64 {
		return mbps(p.most.Node.Per(cmp.Or(p.most.Machine[trace.BytesOut], p.most.Node[trace.SentBytes])))
	})
	r.SentMbps, r.BusiestMbps = mean(rates), quantile(rates, 1)
	for _, p := range parts {
		r.DroppedFrames += count(p.whole.Node[trace.Dropped])
		r.DroppedPackets += count(p.whole.Machine[trace.PacketsDropped])
		r.Retransmitted += count(p.whole.Machine[trace.Retransmitted])
	}
	return r
}

// uses names the shares of a machine's processors, in the order of their counters.
var uses = []string{"braid", "other", "stolen", "disk", "idle"}

// shortOfCPU returns the share of the time in which a node had work that waited for a processor.
func shortOfCPU(sums *trace.Sums) float64 {
	return min(max(sums.Node.Mean(trace.Computing), stalledShare(&sums.Node)), 1)
}

// lastHosts returns the few that held their results last.
func (s *step) lastHosts() []*part {
	const few = 3
	hosts := slices.Clone(s.hosts)
	slices.SortStableFunc(hosts, func(a, b *part) int { return cmp.Compare(s.since(b, b.Held), s.since(a, a.Held)) })
	return hosts[:min(len(hosts), few)]
}

// Open reports whether no host knew the step's outcome.
func (r *Report) Open() bool { return r.Outcome == trace.Open.String() }
