package braid

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Every step goes on record once, when its caller is first told the outcome. One that nobody asks about does so when the
// next begins, or the job closes. The record feeds the counters (tally.go), the step log (steplog.go), and what the host
// tells its relays of the job (status.go). The endpoint's lock guards it all.

// outcome is how a step ended for its caller.
type outcome string

const (
	outcomeCommitted outcome = "committed"
	outcomeAborted   outcome = "aborted"
	outcomeExcluded  outcome = "excluded"
	outcomeUnknown   outcome = "unknown"  // the job ended here first
	outcomeInternal  outcome = "internal" // it had a purpose, or was paused: an agent's ranks see neither
)

// ending is an outcome and, if the step aborted, its cause.
type ending struct {
	outcome outcome
	cause   commit.Cause
}

func (e ending) causeName() string {
	if e.cause == 0 {
		return ""
	}
	return e.cause.String()
}

// stepRecord is all that is kept of a step. It is never modified.
type stepRecord struct {
	ending
	job      string
	number   *uint64 // nil if it could not begin
	fault    commit.Fault
	labels   commit.Labels
	members  mesh.SiteSet
	replayed bool
	doubted  bool

	began, ended time.Time
	sync, floor  time.Duration
	last         mesh.Awaited
	waits        []wait

	operations, input, sent, received int
}

type wait struct {
	mesh.Awaited
	took time.Duration
}

// jobRecord is a job's part in the record.
type jobRecord struct {
	title    string // its name, abridged
	roster   uint64 // a hash of that and its hosts
	hosts    int    // at this site
	tally    *tally
	step     *Step // begun, and not on record yet
	opened   time.Time
	blocked  time.Time // since when Begin has had no step to give
	timedOut time.Time // since when every step has, if the last did
	aborts   uint64
	input    int           // bytes of the last commit
	recent   []*stepRecord // oldest first
}

func (j *Job) openRecordLocked(now time.Time, hosts [][]mesh.Host) {
	title := mesh.Abridge(j.name, mesh.MaxJobName)
	j.record = jobRecord{title: title, roster: xxh3.HashString(fmt.Sprint(j.name, hosts)), hosts: len(hosts[j.rank]),
		tally: j.endpoint.tallies.open(title), opened: now}
}

func (j *Job) closeRecordLocked(now time.Time) {
	j.recordStepLocked(now)
	j.endpoint.tallies.close(j.record.title)
}

// recordBeginLocked follows each try to begin a step.
func (j *Job) recordBeginLocked(now time.Time, s *Step) {
	r := &j.record
	switch {
	case s.core != nil:
		j.recordStepLocked(now)
		r.step, r.blocked = s, time.Time{}
	case j.behindLocked():
		j.recordStepLocked(now)
		j.addRecordLocked(&stepRecord{ending: ending{outcome: outcomeExcluded}, members: j.membersLocked(), began: now, ended: now})
		r.blocked = time.Time{}
	case r.blocked.IsZero():
		r.blocked = now
	}
}

// recordToldLocked is for a step whose caller is about to be told its outcome, if it has one.
func (s *Step) recordToldLocked(now time.Time) {
	if s.told && s.job.record.step == s {
		s.job.recordStepLocked(now)
	}
}

func (s *Step) recordDoubtLocked() {
	if !s.doubted {
		s.doubted = true
		s.job.record.tally.doubts++
	}
}

// recordStepLocked records the last step that was begun, unless that has been done.
func (j *Job) recordStepLocked(now time.Time) {
	s := j.record.step
	if s == nil {
		return
	}
	j.record.step = nil
	s.core.StopTiming(now)
	t := s.core.Timing()
	result, decided := s.core.Outcome()
	r := &stepRecord{ending: ending{outcomeAborted, result.Fault.Cause}, number: new(s.number), fault: result.Fault,
		labels: s.core.Labels(), members: s.core.Members(), replayed: s.core.Replayed(), doubted: s.doubted,
		began: t.Began, ended: t.Ended, sync: t.Sync(), floor: t.Floor, last: t.Last(),
		operations: t.Operations, input: t.InputBytes, sent: t.SentBytes, received: t.ReceivedBytes}
	switch {
	case r.labels.Purpose != "" || r.cause == commit.Paused:
		r.outcome = outcomeInternal
	case !decided:
		r.outcome = outcomeUnknown
	case result.Committed:
		r.outcome = outcomeCommitted
	case s.core.Excluded():
		r.outcome = outcomeExcluded
	}
	for site := range j.endpoint.core.Hosts() {
		for need, took := range &t.Waits[site] {
			if took > 0 {
				r.waits = append(r.waits, wait{mesh.Awaited{Site: mesh.Site(site), For: mesh.Need(need)}, took})
			}
		}
	}
	j.addRecordLocked(r)
}

func (j *Job) addRecordLocked(s *stepRecord) {
	e, r := j.endpoint, &j.record
	s.job = r.title
	e.tallies.add(r.tally, s)
	e.logStepLocked(s)
	switch s.outcome {
	case outcomeCommitted:
		r.input = s.input
	case outcomeAborted:
		r.aborts++
	}
	if s.cause != commit.Late && s.cause != commit.Silent {
		r.timedOut = time.Time{}
	} else if r.timedOut.IsZero() {
		r.timedOut = s.ended.Add(-s.sync)
	}
	if s.number != nil {
		r.recent = append(slices.Delete(r.recent, 0, max(len(r.recent)+1-mesh.MaxRecentSteps, 0)), s)
	}
}
