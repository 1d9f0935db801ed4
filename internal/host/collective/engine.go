// Package collective runs all-reduce and its relatives among one host of each
// site, in steps that commit or abort everywhere.
//
// A step makes an attempt at its operations, which package reduce runs (step.go, op.go). Messages find
// theirs through inbound.go, or wait until it has begun (deferred.go). When a host holds all its
// results it votes, and package commit decides the step (job.go). A job that has closed still tells its outcomes (debt.go).
// Between steps, a fixed job's dealt groups may move to other hosts of their sites (dealing.go).
//
// An elastic job's members change (elastic.go), and its open step is then run again
// (rerun.go). A site that comes back fetches what the members keep for it (package
// catchup), and replays the steps that it missed (replay.go, grace.go).
//
// It is a state machine, and not safe for concurrent use.
package collective

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
)

// ErrJoined is returned for a job that this endpoint is already in.
var ErrJoined = errors.New("this host has already joined a job of that name")

// maxEarly bounds the memory held for operations that this host has not begun.
const maxEarly = 96 << 20

// maxClosed is how many closed jobs still tell their outcomes to a site that was cut off when they closed.
const maxClosed = 16

// Engine is all the jobs of one endpoint.
type Engine struct {
	// Trace, if set, keeps the steps.
	Trace *trace.Recorder
	// DrawPlace, if set, moves the dealt groups of this host's site whatever the loads: see deal.Site.Drawn. It is for the simulator and chaos.
	DrawPlace func(place, hosts int) int

	*reduce.Host

	transport    *transport.Transport
	names        mesh.Numbering // for errors
	rand         *rand.Rand
	transfers    *transfer.Service
	jobs         []*Job
	closed       []*Job // the latest last
	debts        []*debt
	joins        uint64
	early        int
	earlyLimit   int
	deferred     deferrals
	leastResults int
}

// New returns an engine, and makes it t's handler for collectives and commits.
func New(t *transport.Transport, siteNames []string, rand *rand.Rand) *Engine {
	e := &Engine{transport: t, rand: rand, earlyLimit: maxEarly, leastResults: catchup.LeastResults}
	e.Host = reduce.NewHost(t, t.Access, &e.names)
	copy(e.names[:], siteNames)
	t.Handle(transport.TypeCollective, e)
	t.Handle(transport.TypeCommit, commits{e})
	e.transfers = transfer.New(t, e.find)
	t.OnReplaced(e.dismiss)
	t.OnAnswer = e.answered
	return e
}

// dismiss stops every job, because another process has taken this one's place.
func (e *Engine) dismiss(now time.Time) {
	for _, j := range e.jobs {
		j.ledger.Dismiss()
		j.settle(now)
	}
}

// answered passes a relay's answer to the job that asked.
func (e *Engine) answered(now time.Time, answer panel.Answer) {
	if j := e.job(answer.Name); j != nil && j.unread.Heeds(&answer) {
		j.now = now
		j.inheritFrom(now, &answer)
		j.ledger.Answered(now, answer)
		j.settle(now)
		return
	}
	for _, old := range slices.Backward(e.closed) { // it may still help to end a step, and a commit needs a note
		if old.id == answer.Name && old.elastic == nil && answer.Note.View != 0 {
			old.now = now
			old.ledger.Answered(now, answer)
			return
		}
	}
}

// Learn takes the names of sites that have been added.
func (e *Engine) Learn(names mesh.Numbering) { e.names.Learn(names) }

func (e *Engine) job(id uint64) *Job {
	if i := slices.IndexFunc(e.jobs, func(j *Job) bool { return j.id == id }); i >= 0 {
		return e.jobs[i]
	}
	return nil
}

// knows reports whether the cluster file names these hosts.
func (e *Engine) knows(hosts ...mesh.Host) bool {
	counts := e.transport.Hosts()
	return !slices.ContainsFunc(hosts, func(h mesh.Host) bool { return int(h.Site) >= len(counts) || int(h.ID) >= counts[h.Site] })
}

// Jobs returns the open jobs. The caller must not modify the list.
func (e *Engine) Jobs() []*Job { return e.jobs }

// Deliver implements transport.Handler.
func (e *Engine) Deliver(now time.Time, from mesh.Host, payload []byte, f *wire.Frame) transport.Verdict {
	m, err := reduce.Decode(payload)
	if err != nil {
		return transport.Invalid
	}
	j := e.job(m.Job)
	if j == nil {
		return transport.Repeated // no step can open without this host, so the job has been closed
	}
	if m.Kind == reduce.KindHeard {
		if j.lacksOutcome(m) {
			return transport.Refused
		}
		j.hearLastWord(now, from, m)
		return transport.Used
	}
	m.Frame = f
	defer j.settle(now)
	switch m.Kind {
	case reduce.KindBatch:
		return j.deliverBatch(now, from, m)
	case reduce.KindReport, reduce.KindDeal, reduce.KindDeals:
		return j.dealing.deliver(now, from, m)
	}
	return j.deliver(now, from, m)
}

// PeerRestarted implements transport.Handler.
func (e *Engine) PeerRestarted(now time.Time, h mesh.Host) {
	e.dropDebts(func(d *debt) bool { return d.message.To == h })
	for _, j := range e.jobs {
		if j.elastic != nil || j.has(h) {
			j.ledger.PeerRestarted(now, h)
			j.settle(now)
		}
	}
}

// commits passes the commit protocol's messages to their job.
type commits struct{ *Engine }

func (c commits) Deliver(now time.Time, from mesh.Host, payload []byte, _ *wire.Frame) transport.Verdict {
	r := wire.NewReader(payload)
	id := r.U64()
	j, msg := c.job(id), r.Rest()
	answered, reminded := j != nil, false
	for _, old := range slices.Backward(c.closed) {
		if old.id != id {
			continue
		}
		old.now = now
		if answered {
			reminded = old.ledger.Remind(now, from, msg) || reminded
		} else if old.elastic != nil || !c.disown(now, from, id, msg) {
			old.ledger.Recall(now, from, msg)
		}
		answered = true
	}
	if !answered {
		c.disown(now, from, id, msg)
	}
	if j == nil || reminded { // the new job must not call the old one lost while its outcome is on the way
		return transport.Used
	}
	j.now = now
	defer j.settle(now)
	j.inherit(now) // first, or news that the others have restarted could lose a job whose outcome lies in a will
	if j.ledger.Receive(now, from, msg) != nil {
		return transport.Invalid
	}
	return transport.Used
}

// disown answers an elastic job's message as a host that is idle, and reports whether that called for an answer.
func (c commits) disown(now time.Time, to mesh.Host, id uint64, msg []byte) bool {
	answer := elastic.Disown(msg)
	if answer != nil {
		c.transport.Post(now, to, transport.TypeCommit, wire.AppendU64s(nil, id), answer)
	}
	return answer != nil
}

func (commits) PeerRestarted(time.Time, mesh.Host) {}

// Tick does all that is due. Jobs ask the transport for the ticks that they need.
func (e *Engine) Tick(now time.Time) {
	e.transfers.Tick(now)
	e.tickDebts(now)
	e.tickDeferred(now)
	for _, j := range e.jobs {
		j.tick(now)
	}
}

// Busy reports whether any step has operations under way.
func (e *Engine) Busy() bool {
	return e.Adding() || slices.ContainsFunc(e.jobs, func(j *Job) bool { return j.step != nil && j.step.busy() })
}

// Adding reports whether another host still lacks something that this one has made for a sibling.
func (e *Engine) Adding() bool {
	return slices.ContainsFunc(e.jobs, func(j *Job) bool { return j.reduction.Adding() })
}

// AddWork adds what the jobs have yet to send.
func (e *Engine) AddWork(w *mesh.Work) {
	for _, j := range e.jobs {
		work := mesh.JobWork{Sites: j.set, Direct: !e.transport.Multipath()}
		if s := j.step; s != nil && !s.detached {
			work.Unassigned, work.Outstanding = s.attempt.AddWork(w)
		}
		j.reduction.AddSiblingsWork(w)
		if j.rank == 0 && len(j.sites) > 1 && j.takesPart() {
			w.AddJob(work)
		}
	}
}

// LimitMemory sets the most that Held may reach.
func (e *Engine) LimitMemory(bytes int) { e.earlyLimit = bytes }

// LimitResults sets how many bytes of them a job with a small state keeps for a site that is catching up.
func (e *Engine) LimitResults(bytes int) { e.leastResults = bytes }

// Held returns the memory held for operations that this host has not begun.
func (e *Engine) Held() int { return e.early }
