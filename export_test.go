package braid

import (
	"log/slog"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/steplog"
)

// The stage imports this package, so the tests that use it are in braid_test. This is what they need from here.

func (e *Endpoint) SetNode(node *config.Node, log *slog.Logger) { e.node, e.log = node, log }

func (e *Endpoint) Receive(relay uint8, f *wire.Frame) {
	e.receive(relay, f)
	e.takeBurst(relay, false)
}

func (e *Endpoint) Await(try func(time.Time) bool) error {
	return e.await(e.closed, new(broadcast), try)
}

// Objects and copies.

const (
	CopyPort       = copyPort
	MaxReport      = maxReport
	ObjectPatience = objectPatience
)

type (
	Memory = memory
	Report = report
	Talk   = talk
)

var (
	DiskFault  = &diskFault
	NewTalk    = newTalk
	ServeTalks = serveTalks
)

func (t *talk) Hear(message any, most int64) error { return t.hear(message, most) }

func (t *talk) Say(message any) { t.say(message) }

func (e *Endpoint) ServeObjects() { e.serveObjects() }

func (e *Endpoint) SetStarts(starts *onset.Receiver) { e.objects.starts = starts }

// The record of steps.

const (
	KeptTallies      = keptTallies
	OutcomeAborted   = outcomeAborted
	OutcomeCommitted = outcomeCommitted
	OutcomeInternal  = outcomeInternal
	OutcomeUnknown   = outcomeUnknown
)

type Ending struct {
	Outcome outcome
	Cause   commit.Cause
}

type StepRecord struct {
	Began, Ended time.Time
	Sync         time.Duration
	Last         mesh.Awaited
	Waits        map[mesh.Awaited]time.Duration

	Operations, Input, Sent, Received int
}

func (j *Job) Counted() map[Ending]uint64 {
	steps := map[Ending]uint64{}
	j.endpoint.driver.Do(func(time.Time) {
		for e, count := range j.record.tally.steps {
			steps[Ending{e.outcome, e.cause}] = count
		}
	})
	return steps
}

func (j *Job) Doubts() uint64 { return j.record.tally.doubts }

func (j *Job) Tally() *tally { return j.record.tally }

func (e *Endpoint) Tallies() (byTitle map[string]*tally, steps map[outcome]uint64) {
	return e.tallies.byTitle, e.tallies.steps
}

func (j *Job) LastRecord() StepRecord {
	var s *stepRecord
	j.endpoint.driver.Do(func(time.Time) { s = j.record.recent[len(j.record.recent)-1] })
	waits := map[mesh.Awaited]time.Duration{}
	for _, w := range slices.Backward(s.waits) {
		waits[w.Awaited] = w.took
	}
	return StepRecord{s.began, s.ended, s.sync, s.last, waits, s.operations, s.input, s.sent, s.received}
}

func (j *Job) Statuses() []mesh.JobStatus {
	var w mesh.Work
	j.endpoint.driver.Do(func(now time.Time) { j.endpoint.addStatusesLocked(now, &w) })
	return w.Statuses
}

func (j *Job) RecordLocked(now time.Time, step *Step) {
	j.record.step = step
	j.recordStepLocked(now)
}

func (e *Endpoint) SetStepLog(log *steplog.Log) { e.stepLog = log }

func (e *Endpoint) CloseStepLog() { e.closeStepLog() }
