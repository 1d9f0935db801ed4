package lab

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
)

// record is what the hosts said about one step. A host that did not answer in
// time is missing from its maps.
type record struct {
	scenario *scenario.Scenario
	entered  map[string]time.Time // by site
	start    time.Time            // when the last site entered
	deadline time.Time
	finished map[workload.Host]*workload.Finished
	checked  map[workload.Host]*workload.Checked

	// Of an elastic job, whose scenario is then only of the sites that finished the step.
	members []string
	left    map[string]workload.Outcome // the other sites
	splits  []string
}

func (r *record) hasJob() bool { return r.scenario.Job.Bytes > 0 }

func hostsOf(sites ...scenario.Site) []workload.Host {
	var hosts []workload.Host
	for _, site := range sites {
		for id := range site.Hosts {
			hosts = append(hosts, workload.Host{Site: site.Name, ID: id})
		}
	}
	return hosts
}

// outcome is how the whole step ended at a site. Without a job, a site has
// committed if it read all its streams.
func (r *record) outcome(site scenario.Site) workload.Outcome {
	outcome := workload.Committed
	for _, host := range hostsOf(site) {
		switch f := r.finished[host]; {
		case f == nil || f.Outcome == workload.InDoubt || f.Outcome == workload.Excluded:
			outcome = workload.InDoubt
		case f.Outcome == workload.Aborted || (!r.hasJob() && f.Unread > 0):
			return workload.Aborted
		}
	}
	return outcome
}

// complete reports whether every host committed and read all its streams.
func (r *record) complete() bool {
	for _, f := range r.finished {
		if f.Unread > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(r.scenario.Sites, func(s scenario.Site) bool { return r.outcome(s) != workload.Committed })
}

// lastAt returns the latest of a time over the given sites' hosts.
func (r *record) lastAt(when func(*workload.Finished) time.Time, sites ...scenario.Site) time.Time {
	var last time.Time
	for _, host := range hostsOf(sites...) {
		if f := r.finished[host]; f != nil {
			last = latest(last, when(f))
		} else {
			last = latest(last, r.deadline)
		}
	}
	return last
}

func jobEnd(f *workload.Finished) time.Time { return f.JobEnd }

func summed(f *workload.Finished) time.Time { return f.Summed }

// streamsEnd returns when the last of a site's streams was read to its end.
func (r *record) streamsEnd(from string) time.Time {
	return r.lastAt(func(f *workload.Finished) time.Time {
		if f.Unread > 0 {
			return r.deadline
		}
		return f.Read[from]
	}, r.scenario.Sites...)
}

// end returns when the last of the step's work was done.
func (r *record) end() time.Time {
	end := latest(r.start, r.lastAt(jobEnd, r.scenario.Sites...))
	for _, stream := range r.scenario.Streams {
		end = latest(end, r.streamsEnd(stream.From))
	}
	return end
}

// judge returns the step's times, outcomes and verdict.
func (r *record) judge() Step {
	step := Step{Outcomes: map[string]workload.Outcome{}, PeakReorderBytes: r.peakReorder()}
	maps.Copy(step.Outcomes, r.left)
	for _, site := range r.scenario.Sites {
		step.Outcomes[site.Name] = r.outcome(site)
	}
	if r.hasJob() {
		step.SyncS = r.lastAt(jobEnd, r.scenario.Sites...).Sub(r.start).Seconds()
		step.SummedS = latest(r.start, r.lastAt(summed, r.scenario.Sites...)).Sub(r.start).Seconds()
	}
	for host, checked := range r.checked {
		i, _ := r.scenario.SiteIndex(host.Site)
		for shard := range checked.Digests {
			if r.scenario.Job.Dealt && shard%r.scenario.Sites[i].Hosts != host.ID {
				step.Moved++
			}
		}
	}
	// Streams are timed from the first sender's entry, so that a site which is
	// early gains nothing.
	for _, first := range r.scenario.Streams {
		for _, last := range r.scenario.Streams {
			step.StreamsS = max(step.StreamsS, r.streamsEnd(last.From).Sub(r.entered[first.From]).Seconds())
		}
	}
	for _, checked := range r.checked {
		step.Counters.Add(checked.Counters)
		step.StreamRetries += checked.StreamRetries
	}
	var splits []string
	step.Aborts, splits = r.attempts()
	step.Problems = slices.Concat(splits, r.splits, r.wrongResults())
	step.Verified = r.complete() && len(step.Problems) == 0
	return step
}

// attempts returns why attempts aborted, and any on whose outcome hosts differ.
func (r *record) attempts() (aborts, splits []string) {
	reasons, committers := map[uint64]string{}, map[uint64]workload.Host{}
	for host, f := range r.finished {
		for _, attempt := range f.Attempts {
			switch attempt.Outcome {
			case workload.Aborted:
				reasons[attempt.Number] = attempt.Reason
			case workload.Committed:
				committers[attempt.Number] = host
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(reasons)) {
		aborts = append(aborts, reasons[number])
		if host, split := committers[number]; split {
			splits = append(splits, fmt.Sprintf("attempt %d committed at %s and aborted elsewhere", number, host))
		}
	}
	if len(committers) > 1 {
		splits = append(splits, fmt.Sprintf("hosts committed different attempts: %v", committers))
	}
	return aborts, splits
}

// wrongResults gathers what the hosts' own checks found, and compares their
// results with each other.
func (r *record) wrongResults() []string {
	var problems []string
	holders := map[int][]workload.Host{} // by shard
	for _, host := range hostsOf(r.scenario.Sites...) {
		checked := r.checked[host]
		if checked == nil {
			problems = append(problems, fmt.Sprintf("%s did not answer", host))
			continue
		}
		if unread := r.finished[host].Unread; unread > 0 {
			problems = append(problems, fmt.Sprintf("%s: %d streams never ended", host, unread))
		}
		for _, wrong := range checked.Wrong {
			problems = append(problems, fmt.Sprintf("%s: %s", host, wrong))
		}
		for shard := range checked.Digests {
			holders[shard] = append(holders[shard], host)
		}
	}
	if !r.hasJob() {
		return problems
	}
	complete := r.complete()
	for shard := range r.scenario.Job.Rings {
		hosts := holders[shard]
		if complete && len(hosts) != len(r.scenario.Sites) {
			problems = append(problems, fmt.Sprintf("shard %d: only %d sites hold a result", shard, len(hosts)))
		}
		for _, host := range hosts {
			if r.checked[host].Digests[shard] != r.checked[hosts[0]].Digests[shard] {
				problems = append(problems, fmt.Sprintf("shard %d: %s and %s hold different bits", shard, hosts[0], host))
			}
		}
	}
	return problems
}

// peakReorder returns the most that one site's hosts held at one tick, or that
// one host has ever held if the ticks missed that.
func (r *record) peakReorder() int64 {
	type moment struct {
		site string
		tick int
	}
	var peak int64
	held := map[moment]int64{}
	for host, checked := range r.checked {
		peak = max(peak, checked.PeakReorder)
		for tick, bytes := range checked.Reorder {
			held[moment{host.Site, tick}] += bytes
			peak = max(peak, held[moment{host.Site, tick}])
		}
	}
	return peak
}

// busyFor returns how long after the start every sender still had work.
func (r *record) busyFor() time.Duration {
	until := r.deadline
	earliest := func(t time.Time) {
		if t.Before(until) {
			until = t
		}
	}
	if r.hasJob() {
		for _, site := range r.scenario.Sites {
			earliest(r.lastAt(summed, site))
		}
	} else {
		for _, stream := range r.scenario.Streams {
			earliest(r.streamsEnd(stream.From))
		}
	}
	return latest(until, r.start).Sub(r.start)
}
