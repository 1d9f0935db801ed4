package lab

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"

	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// Report is what a run measured; docs/lab.md explains each field. Bytes are as
// measured, not scaled back up.
type Report struct {
	Scenario      string          `json:"scenario"`
	Scale         float64         `json:"scale"`
	Sites         int             `json:"sites"`
	Relays        int             `json:"relays"` // in each site; the most, if sites differ
	Hosts         int             `json:"hosts"`
	Rings         int             `json:"rings"`
	GradientBytes int64           `json:"gradient_bytes"`
	DType         string          `json:"dtype"`
	Values        gradient.Values `json:"values"`
	PlannedSteps  int             `json:"planned_steps"`
	ComputeS      float64         `json:"compute_s"`
	BackwardS     float64         `json:"backward_s,omitempty"`
	Schedule      string          `json:"schedule"`
	Codec         string          `json:"codec"`
	Paths         string          `json:"paths"`
	Lanes         string          `json:"lanes"`
	Reproducible  bool            `json:"reproducible"`
	Dealt         bool            `json:"dealt,omitempty"`
	Seed          uint64          `json:"seed"`
	Cores         int             `json:"cores"`
	Floor         floor.Family    `json:"floor"`
	Unshaped      string          `json:"unshaped,omitempty"` // why the links were not emulated
	Error         string          `json:"error,omitempty"`

	StartupS      float64 `json:"startup_s"`
	Steps         []Step  `json:"steps"`
	VerifiedSteps int     `json:"verified_steps"`
	// These sum up sync_s, or streams_s where there is no job.
	MeanS      float64 `json:"mean_s"`
	WorstS     float64 `json:"worst_s"`
	P99S       float64 `json:"p99_s"`
	MeanFloorS Seconds `json:"mean_floor_s"`
	MeanLeastS Seconds `json:"mean_least_s"`

	WANBytes          uint64            `json:"wan_bytes"`
	OverflowBytes     uint64            `json:"overflow_bytes"`
	SentBytes         map[string]uint64 `json:"sent_bytes"`            // by purpose, as the relays count them
	BytesRatio        float64           `json:"bytes_ratio,omitempty"` // carried or dropped, over the least that an uncompressed all-reduce needs
	PeakReorderBytes  int64             `json:"peak_reorder_bytes"`
	PeakRelayRSSBytes int64             `json:"peak_relay_rss_bytes"`
	PeakHostRSSBytes  int64             `json:"peak_host_rss_bytes"`
	WeightChurnPerS   float64           `json:"weight_churn_per_s"`
	ChurnSeconds      int               `json:"churn_seconds"` // how many seconds that is the mean of
	workload.Counters
	CPUSeconds map[string]float64 `json:"cpu_s"`              // by role, and "emulator"
	Clusters   []ClusterShare     `json:"clusters,omitempty"` // with --clusters
	Tenants    []wan.TenantShare  `json:"tenants,omitempty"`
	Incidents  []watch.Incident   `json:"incidents,omitempty"` // what the page showed, if there was one
	Why        []*why.Report      `json:"why,omitempty"`       // with Options.Why
	Links      []Link             `json:"links"`
	Lateness   Lateness           `json:"lateness"`
}

// Step is one training step, with all its attempts.
type Step struct {
	Step     int                         `json:"step"`
	StartS   float64                     `json:"start_s"`
	SyncS    float64                     `json:"sync_s"`
	SummedS  float64                     `json:"summed_s,omitempty"` // sync_s without the commit
	StreamsS float64                     `json:"streams_s,omitempty"`
	FloorS   Seconds                     `json:"floor_s"`
	LeastS   Seconds                     `json:"least_s"`
	Binding  []least.Limit               `json:"binding,omitempty"` // what sets least_s
	Outcomes map[string]workload.Outcome `json:"outcomes"`
	Verified bool                        `json:"verified"`
	Problems []string                    `json:"problems,omitempty"`
	Aborts   []string                    `json:"aborts,omitempty"` // why each failed attempt failed
	Moved    int                         `json:"moved,omitempty"`  // dealt shards that were away from their listed hosts, at all sites

	StreamRetries    int    `json:"stream_retries,omitempty"`
	WANBytes         uint64 `json:"wan_bytes"`
	OverflowBytes    uint64 `json:"overflow_bytes"`
	PeakReorderBytes int64  `json:"-"`
	workload.Counters
	CPUSeconds        map[string]float64   `json:"cpu_s"`                // during the step alone
	BusiestCPUSeconds map[string]float64   `json:"busiest_cpu_s"`        // the same, of one process
	IdleCores         map[string]float64   `json:"idle_cores,omitempty"` // of one process, in the silence before
	Largest           map[string]Footprint `json:"largest"`              // by role, after the step
}

// Footprint is the most that any one process of a role holds.
type Footprint struct {
	RSSBytes    int64 `json:"rss_bytes"`
	Descriptors int   `json:"descriptors"`
	Goroutines  int   `json:"goroutines,omitempty"`
	Allocations int   `json:"allocations,omitempty"` // since it started
}

// Link is what one direction of a site pair carried.
type Link struct {
	From          string `json:"from"`
	To            string `json:"to"`
	Bytes         uint64 `json:"bytes"`
	OverflowBytes uint64 `json:"overflow_bytes"`
	LostBytes     uint64 `json:"lost_bytes"`
}

// Lateness says how far behind its own timetable the emulator delivered packets.
type Lateness struct {
	MeanMs        float64 `json:"mean_ms"`
	P99Ms         float64 `json:"p99_ms"`
	MaxMs         float64 `json:"max_ms"`
	MissedPackets uint64  `json:"missed_packets"`
	Behind        bool    `json:"behind"` // enough to distort the results
}

// Seconds is a time that may be infinite, which JSON writes as null.
type Seconds float64

// MarshalJSON writes a number, or null.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(s))
}

func newReport(sc *scenario.Scenario, o *Options, unshaped string) *Report {
	r := &Report{
		Scenario: sc.Name, Scale: o.Scale, Sites: len(sc.Sites),
		Rings: sc.Job.Rings, GradientBytes: sc.Job.Bytes, PlannedSteps: sc.Job.Steps, ComputeS: sc.Job.ComputeS,
		DType: sc.Job.DType, Values: o.Values, BackwardS: sc.Job.BackwardS,
		Schedule: o.Schedule, Codec: o.Codec, Paths: o.Paths, Lanes: o.Lanes, Reproducible: o.Reproducible, Dealt: sc.Job.Dealt,
		Seed: o.Network.Seed, Cores: runtime.NumCPU(), Floor: floorOf(sc, o), Unshaped: unshaped, Steps: []Step{},
	}
	for _, site := range sc.Sites {
		r.Relays, r.Hosts = max(r.Relays, site.Relays), max(r.Hosts, site.Hosts)
	}
	return r
}

// timeOf returns the time that counts in a step.
func (r *Report) timeOf(step Step) float64 {
	if r.GradientBytes == 0 {
		return step.StreamsS
	}
	return step.SyncS
}

func (r *Report) add(step Step) {
	r.Steps = append(r.Steps, step)
	if step.Verified {
		r.VerifiedSteps++
	}
	r.Counters.Add(step.Counters)
	r.PeakReorderBytes = max(r.PeakReorderBytes, step.PeakReorderBytes)

	n := len(r.Steps)
	times := make([]float64, n)
	r.MeanS, r.MeanFloorS, r.MeanLeastS = 0, 0, 0
	for i, s := range r.Steps {
		times[i] = r.timeOf(s)
		r.MeanS += times[i] / float64(n)
		r.MeanLeastS += s.LeastS / Seconds(n)
		r.MeanFloorS += s.FloorS / Seconds(n)
	}
	slices.Sort(times)
	r.WorstS, r.P99S = times[n-1], times[(99*n+99)/100-1]
}

// Write saves the report as JSON.
func (r *Report) Write(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err == nil {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}
