package lab

import (
	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/run/bench/gradient"
	"github.com/braid-net/braid/internal/sys/config"
)

// workloadOf is the part of a scenario that hosts may know.
func workloadOf(sc *scenario.Scenario, o *Options) (*workload.Workload, error) {
	work := &workload.Workload{
		Seed: o.Network.Seed, DType: sc.Job.DType, Values: o.Values, Backward: scenario.Seconds(sc.Job.BackwardS),
		Schedule: o.Schedule, Reproducible: o.Reproducible, Codec: o.Codec,
	}
	work.Hosts = map[string][]int{}
	for _, host := range hostsOf(sc.Sites...) {
		work.Hosts[host.Site] = append(work.Hosts[host.Site], host.ID)
	}
	if sc.Job.Bytes > 0 {
		format, err := gradient.ParseFormat(sc.Job.DType)
		if err != nil {
			return nil, err
		}
		work.Grace, work.Dealt = scenario.Seconds(sc.Job.GraceS), sc.Job.Dealt
		work.MinSites, work.StateShard = sc.Job.MinSites, int(sc.Job.StateBytes)/sc.Job.Rings/format.Size()*format.Size()
		for _, size := range scenario.Sizes(sc.Job.Bytes, sc.Job.Rings, sc.Job.Skew, int64(format.Size())) {
			work.Shards = append(work.Shards, int(size))
		}
	}
	dealTo := func(site string) workload.Host {
		i, _ := sc.SiteIndex(site)
		return workload.Host{Site: site, ID: len(work.Streams) % sc.Sites[i].Hosts}
	}
	for _, group := range sc.Streams {
		for _, size := range scenario.Sizes(group.Bytes, group.Count, group.Skew, 1) {
			work.Streams = append(work.Streams, workload.Stream{From: dealTo(group.From), To: dealTo(group.To), Bytes: int(size)})
		}
	}
	return work, nil
}

// least returns the least time of the step that has just ended, and what binds it.
func (r *runner) least(members []scenario.Site, startS float64) (Seconds, []least.Limit) {
	step := floor.Step{StartS: startS, Members: members}
	for _, before := range r.report.Steps {
		step.BeganS = append(step.BeganS, before.StartS)
	}
	step.BeganS = append(step.BeganS, startS)
	codecName := r.options.Codec
	if r.options.Values == gradient.Random && codecName == codec.Lossless.String() {
		codecName = codec.Raw.String()
	}
	step.Shrink, _ = least.Shrink(codecName, r.whole.Job.DType) // it fails only where there is no job
	t := floor.Least(r.whole, step)
	return Seconds(t.Seconds), t.Binding
}

// floorOf returns the floor that bounds what a run measures.
func floorOf(sc *scenario.Scenario, o *Options) floor.Family {
	switch {
	case sc.Job.Bytes == 0:
		return floor.Streams
	case o.Schedule != "ring":
		return floor.Trees
	case o.Paths == config.PathsDirect:
		return floor.Direct
	}
	return floor.Ring
}
