package lab

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/run/bench/gradient"
	"github.com/braid-net/braid/internal/sys/config"
)

// Setup describes a lab's cluster. Zero values take defaults, which for the
// scale and the counts depend on the machine.
type Setup struct {
	Scenario      string   // a file, or the name of an embedded one
	Scale         float64  // 10 runs at 1/10 of full size
	Relays, Hosts int      // in each site
	Paths, Lanes  string   // as in the cluster file
	LaneMbps      float64  // as in the cluster file; not scaled
	Share         *float64 // of every link, as in the cluster file
	Network       wan.Options
	Name          string
	Binary        string
	LogDir        string
	Page          string    // where to serve the live page; "" for nowhere
	Output        io.Writer // for people; rewritten in place if it is a terminal
}

// Options describes a run. Zero values take the scenario's.
type Options struct {
	Setup
	Rings, Steps int
	ComputeS     *float64
	Schedule     string   // "auto", "ring" or "trees"
	Without      []string // sites that the job leaves out; their hosts run idle agents
	Codec        string   // default: lossless
	DType        string
	Values       gradient.Values // default: floats, or mixed if the scenario has faults
	Reproducible bool
	Dealt        bool          // the rings may move, whatever the scenario says
	StartAtS     float64       // where on the traces' clock step 0 starts
	Timeout      time.Duration // the limit on starting up, and on one step with its retries
	Clusters     int           // independent ones, which run the scenario at once on the same links
	TraceFile    string
	Why          bool // ask the nodes where the time went, after the last step

	// Each of several clusters is run with these set.
	contest      *contest
	clusterIndex int
}

// DefaultTimeout outlasts the slowest step of any embedded scenario on direct
// paths, and several aborted attempts.
const DefaultTimeout = 3 * time.Minute

// size is how much of a scenario a machine runs.
type size struct {
	scale         float64
	relays, hosts int
}

// sizeFor returns the most that so many cores can run without the machine
// becoming the bottleneck.
func sizeFor(cores int) size {
	switch {
	case cores >= 32:
		return size{10, 4, 4}
	case cores >= 16:
		return size{25, 2, 2}
	case cores >= 8:
		return size{50, 2, 2}
	case cores >= 4:
		return size{100, 2, 1}
	}
	return size{250, 2, 1}
}

// memoryNeeded estimates a run's memory at full size: each gradient has a
// source, two results and what the endpoint holds, and each stream three copies.
func memoryNeeded(sc *scenario.Scenario) float64 {
	bytes := (5*sc.Job.Bytes + sc.Job.StateBytes) * int64(len(sc.Sites))
	for _, stream := range sc.Streams {
		bytes += 3 * stream.Bytes
	}
	return float64(bytes)
}

// load fills in the defaults, and returns the scenario as it will really run.
func (s *Setup) load() (*scenario.Scenario, error) {
	if !(s.Scale >= 0) || s.Relays < 0 || s.Hosts < 0 {
		return nil, errors.New("--scale, --relays and --hosts must be positive")
	}
	s.Paths, s.Lanes = cmp.Or(s.Paths, config.PathsMulti), cmp.Or(s.Lanes, config.LanesUDP)
	if err := errors.Join(
		oneOf("paths", s.Paths, config.PathsMulti, config.PathsDirect),
		oneOf("lanes", s.Lanes, config.LanesUDP, config.LanesTCP),
	); err != nil {
		return nil, err
	}
	full, err := scenario.Load(cmp.Or(s.Scenario, scenario.Default))
	if err != nil {
		return nil, err
	}
	fits := sizeFor(runtime.GOMAXPROCS(0))
	if s.Scale == 0 {
		s.Scale = fits.scale
		for free := float64(cluster.AvailableMemory()); free > 0 && memoryNeeded(full)/s.Scale > free/2; {
			s.Scale *= 2
		}
	}
	sc := full.Scale(s.Scale)
	for i := range sc.Sites {
		site := &sc.Sites[i]
		site.Relays = cmp.Or(s.Relays, min(site.Relays, fits.relays))
		site.Hosts = cmp.Or(s.Hosts, min(site.Hosts, fits.hosts))
	}
	return sc, sc.Validate()
}

func (s *Setup) clusterOptions(sc *scenario.Scenario) cluster.Options {
	return cluster.Options{
		Scenario: sc, Network: s.Network, Name: s.Name, Binary: s.Binary, LogDir: s.LogDir,
		Configure: func(file *config.Cluster) {
			file.Paths, file.Lanes, file.LaneMbps = s.Paths, s.Lanes, s.LaneMbps
			file.MaxSlowdown, file.Shares = sc.MaxSlowdown, sc.Shares
			for _, link := range sc.Links {
				limit := config.Cap{From: link.From, To: link.To, Share: s.Share}
				if link.CostPerGB > 0 {
					limit.CostPerGB = &link.CostPerGB
				}
				if limit.Share != nil || limit.CostPerGB != nil {
					file.Caps = append(file.Caps, limit)
				}
			}
		},
	}
}

func (o *Options) load() (*scenario.Scenario, error) {
	o.Schedule, o.Timeout = cmp.Or(o.Schedule, "auto"), cmp.Or(o.Timeout, DefaultTimeout)
	if err := oneOf("schedule", o.Schedule, "auto", "ring", "trees"); err != nil {
		return nil, err
	}
	o.Codec = cmp.Or(o.Codec, codec.Lossless.String())
	if err := oneOf("codec", o.Codec, codec.Names...); err != nil {
		return nil, err
	}
	if !(o.StartAtS >= 0) || o.Timeout < 0 {
		return nil, errors.New("--start-at and --timeout must not be negative")
	}
	if o.Clusters < 0 || o.Clusters > wan.MaxClusters {
		return nil, fmt.Errorf("--clusters must be from 1 to %d", wan.MaxClusters)
	}
	sc, err := o.Setup.load()
	if err != nil {
		return nil, err
	}
	if sc.Job.MinSites > 0 && (len(sc.Streams) > 0 || sc.Job.Bytes == 0) {
		return nil, errors.New("job.min_sites: an elastic scenario needs a job and no streams, which could not end at a lost site")
	}
	for _, site := range o.Without {
		_, known := sc.SiteIndex(site)
		if !known || len(sc.Streams) > 0 || len(sc.Without(o.Without...).Sites) == 0 {
			return nil, fmt.Errorf("--without %s: name some of the sites of a scenario that has no streams", site)
		}
	}
	sc.Job.Without = slices.Concat(sc.Job.Without, o.Without)
	sc.Job.Dealt = sc.Job.Dealt || o.Dealt
	sc.Job.DType = cmp.Or(o.DType, sc.Job.DType)
	sc.Job.Rings, sc.Job.Steps = cmp.Or(o.Rings, sc.Job.Rings), cmp.Or(o.Steps, sc.Job.Steps)
	if o.ComputeS != nil {
		sc.Job.ComputeS = *o.ComputeS
	}
	sc.Faults = slices.DeleteFunc(sc.Faults, func(f scenario.Fault) bool { return f.Step >= sc.Job.Steps })
	if len(sc.Faults) > 0 {
		o.Values = cmp.Or(o.Values, gradient.Mixed)
	}
	o.Values, err = gradient.ParseValues(string(cmp.Or(o.Values, gradient.Floats)))
	if err != nil {
		return nil, fmt.Errorf("--values: %w", err)
	}
	return sc, sc.Validate()
}

func oneOf(flag, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("--%s: %q is unknown; use one of %q", flag, value, choices)
}
