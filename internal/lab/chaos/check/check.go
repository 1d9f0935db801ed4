// Package check judges the record of a chaos run against Braid's promises, as
// docs/promises.md states them.
//
// It was written from the documents and the public API alone. It shares no code
// with the system: a test lets it import only the standard library, the record
// and the sample data.
package check

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// Promise names what a violation breaks.
type Promise string

// The promises that a record can be held to.
const (
	ExactStreams  Promise = "exact streams"     // a prefix of what was written, and EOF only after all
	ExactResults  Promise = "exact results"     // every input counted once, and the same bits everywhere
	OneOutcome    Promise = "one outcome"       // no step commits here and aborts there
	OneMembership Promise = "one membership"    // all who commit a step see the same members, and enough
	InputsIntact  Promise = "inputs intact"     // src is never written, nor dst after its commit
	CatchingUp    Promise = "catching up"       // a restarted host learns the past and can fetch it
	OnlyDelay     Promise = "faults only delay" // nothing fails without a cause, and an abort names it
	Progress      Promise = "progress"          // what can advance does
	BoundedMemory Promise = "bounded memory"    // a reader that stops holds its writer back
	NoCrash       Promise = "no crash"          // no process dies, and the record is whole
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Tally counts what a record shows, so that an empty one does not pass for a good one.
type Tally struct {
	Faults     int `json:"faults"`
	Demands    int `json:"demands"`
	Commits    int `json:"commits"` // steps, each counted once
	Aborts     int `json:"aborts"`
	Doubts     int `json:"doubts"`  // times that a host reported doubt
	Results    int `json:"results"` // buffers compared
	Restarts   int `json:"restarts"`
	Fetches    int `json:"fetches"`
	Missed     int `json:"missed"` // commits that a host first heard of after a restart
	Streams    int `json:"streams"`
	Resent     int `json:"resent"`
	Duplicates int `json:"duplicates"`
	Rejected   int `json:"rejected"`

	// In the elastic job.
	Regroupings int `json:"regroupings"` // commits among other members than the one before
	Exclusions  int `json:"exclusions"`  // these three count at each host
	CaughtUp    int `json:"caught_up"`
	Replays     int `json:"replays"`
}

// Verdict is what Judge finds.
type Verdict struct {
	Tally
	// SlowestS is the longest that any demand for progress took to meet.
	SlowestS   float64     `json:"slowest_s"`
	Violations []Violation `json:"violations"`
}

// Add takes in the verdict on another run.
func (v *Verdict) Add(other *Verdict) {
	v.Faults += other.Faults
	v.Demands += other.Demands
	v.Commits += other.Commits
	v.Aborts += other.Aborts
	v.Doubts += other.Doubts
	v.Results += other.Results
	v.Restarts += other.Restarts
	v.Fetches += other.Fetches
	v.Missed += other.Missed
	v.Streams += other.Streams
	v.Resent += other.Resent
	v.Duplicates += other.Duplicates
	v.Rejected += other.Rejected
	v.Regroupings += other.Regroupings
	v.Exclusions += other.Exclusions
	v.CaughtUp += other.CaughtUp
	v.Replays += other.Replays
	v.SlowestS = max(v.SlowestS, other.SlowestS)
	v.Violations = append(v.Violations, other.Violations...)
}

// maxPerPromise keeps one bug's echoes from hiding another's.
const maxPerPromise = 5

type judge struct {
	Verdict
	in       *record.Reader
	watch    *Watch
	jobs     map[string]*job
	elastic  *elasticJob // may be nil
	streams  map[uint64]*stream
	counters map[record.Host]record.Counters
	broken   map[Promise]int
	spells   []spell
	// unsettled holds the hosts that were killed since the cluster was last
	// seen whole. Their peers' streams and steps may fail.
	unsettled map[record.Host]bool
	settled   bool // it has been seen whole
}

// Judge reads the record in a folder, and holds it to every promise.
func Judge(dir string) (*Verdict, error) {
	in, err := record.Open(dir)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	setup, err := in.Setup()
	if err != nil {
		return nil, err
	}
	j := &judge{
		in: in, watch: NewWatch(setup), jobs: map[string]*job{}, streams: map[uint64]*stream{},
		counters: map[record.Host]record.Counters{}, broken: map[Promise]int{}, unsettled: map[record.Host]bool{},
		spells: []spell{{world: world{setup: setup}}},
	}
	for _, spec := range setup.Jobs {
		j.jobs[spec.Name] = newJob(j, spec)
	}
	if setup.Elastic != nil {
		j.elastic = newElasticJob(j, *setup.Elastic)
	}
	for {
		e, err := in.Next()
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("the record in %s has no end", dir)
		} else if err != nil {
			return nil, err
		} else if e.Kind == record.Ended {
			break
		}
		j.observe(e)
		j.watch.Observe(e)
		if e.Kind == record.Faulted || e.Kind == record.Undone {
			j.spells = append(j.spells, spell{e.At, world{setup, slices.Clone(j.watch.world.faults)}})
		}
	}
	for _, spec := range setup.Jobs {
		j.jobs[spec.Name].judgeAborts()
	}
	if j.elastic != nil {
		j.elastic.judgeExclusions()
		j.elastic.judgeSetbacks()
	}
	if in.Torn > j.Restarts {
		j.violate(NoCrash, "%d lines of the record are torn, but only %d clients were killed", in.Torn, j.Restarts)
	}
	return &j.Verdict, nil
}

func (j *judge) violate(promise Promise, format string, args ...any) {
	j.broken[promise]++
	if j.broken[promise] <= maxPerPromise {
		j.Violations = append(j.Violations, Violation{promise, fmt.Sprintf(format, args...)})
	}
}

func (j *judge) observe(e record.Event) {
	switch e.Kind {
	case record.Faulted:
		j.faulted(e.Fault)
	case record.Release:
		j.released(e)
	case record.Crashed:
		j.violate(NoCrash, "%s", e.Error)
	case record.Failed:
		// No run kills hosts at more than one site at a time, so every step must
		// commit or abort, and no job may be lost.
		promise := OneOutcome
		if e.Job == "" {
			promise = OnlyDelay
		}
		j.violate(promise, "%s gave up: %s", e.Host, e.Error)
	case record.Started:
		j.counters[e.Host] = record.Counters{}
	case record.Counted:
		j.counted(e)
	case record.Opened, record.Wrote, record.Read:
		j.observeStream(e)
	case record.Joined, record.Fetched, record.Entered, record.Summed, record.Finished, record.CaughtUp, record.Behind, record.Left:
		if job := j.jobs[e.Job]; job != nil {
			job.observe(e)
		} else if j.elastic != nil {
			j.elastic.observe(e)
		}
	}
}

func (j *judge) faulted(fault *record.Fault) {
	j.Faults++
	for _, host := range j.watch.setup.Hosts() {
		if fault.Do != "kill" || !names(fault, host.String()) {
			continue
		}
		j.Restarts++
		j.unsettled[host] = true
		for _, s := range j.streams {
			s.excused = s.excused || s.Host == host || s.Peer == host
		}
	}
}

func (j *judge) released(e record.Event) {
	j.Demands++
	waited := e.At.Sub(j.watch.demandedAt)
	j.SlowestS = max(j.SlowestS, waited.Seconds())
	owed := j.watch.Owed()
	for _, debt := range owed {
		j.violate(Progress, "%s, %.0f s after a demand under %s", debt, waited.Seconds(), j.watch.world)
	}
	if len(owed) == 0 && len(j.watch.world.faults) == 0 {
		clear(j.unsettled)
		j.settled = true
	}
}

func (j *judge) counted(e record.Event) {
	now, before := *e.Counters, j.counters[e.Host]
	j.Resent += int(now.Resent - before.Resent)
	j.Duplicates += int(now.Duplicates - before.Duplicates)
	j.Rejected += int(now.Rejected - before.Rejected)
	j.counters[e.Host] = now
	if now.Buffered > maxBufferedBytes {
		j.violate(BoundedMemory, "the streams of %s hold %d bytes", e.Host, now.Buffered)
	}
}
