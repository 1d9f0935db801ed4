package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A closed job tells its outcomes to whoever asks, but only while its endpoint runs. So the endpoint must know when nobody is left
// to ask. It sends each host that may be in doubt a reliable message, which that host refuses for as long as it is.

// debt is an outcome that a host may not have heard.
type debt struct {
	job     *Job
	message transport.Message
	paid    bool
}

func (*debt) Sending(time.Time) {}
func (d *debt) Acked(time.Time) { d.paid = true }

// NoteDebts is for a job that is about to be closed. Engine.Owed then lists the hosts that lack its last outcome.
func (j *Job) NoteDebts(now time.Time) {
	e := j.engine
	view, _ := j.ledger.View()
	m := message{kind: kindHeard, job: j.id, opName: opName{view: view, step: j.ledger.Next()}}
	for _, h := range j.ledger.Untold() {
		if e.knows(h) {
			d := &debt{job: j}
			d.message = transport.Message{To: h, Type: transport.TypeCollective, Class: wire.Control, Owner: d, Head: m.appendHead(nil, e.transport.Protocol(h))}
			e.debts = append(e.debts, d)
			e.transport.Send(now, &d.message)
		}
	}
}

// keepClosed keeps a job that has closed, and forgets the oldest beyond maxClosed that owe nothing.
func (e *Engine) keepClosed(j *Job) {
	e.closed = append(e.closed, j)
	split := max(len(e.closed)-maxClosed, 0)
	owing := slices.DeleteFunc(slices.Clone(e.closed[:split]), func(old *Job) bool {
		return !slices.ContainsFunc(e.debts, func(d *debt) bool { return d.job == old })
	})
	e.closed = append(owing, e.closed[split:]...)
}

// lacksOutcome reports whether this host is still waiting for a step that the sender of a kindHeard has seen decided.
func (j *Job) lacksOutcome(m message) bool {
	view, ok := j.ledger.View()
	return j.ledger.Err() == nil && j.ledger.Next() < m.step && (j.step != nil || (ok && view == m.view))
}

// Owed returns the hosts that may still need this endpoint to tell them an outcome. One may be listed twice.
func (e *Engine) Owed() (hosts []mesh.Host) {
	for _, d := range e.debts {
		hosts = append(hosts, d.message.To)
	}
	return hosts
}

// tickDebts forgets those that are paid, or never can be.
func (e *Engine) tickDebts(now time.Time) {
	e.dropDebts(func(d *debt) bool {
		return d.paid || !slices.Contains(e.closed, d.job) || !e.knows(d.message.To) || e.transport.Ended(now, d.message.To)
	})
}

func (e *Engine) dropDebts(void func(*debt) bool) {
	e.debts = slices.DeleteFunc(e.debts, func(d *debt) bool {
		if !void(d) {
			return false
		}
		e.transport.Cancel(&d.message)
		return true
	})
}
