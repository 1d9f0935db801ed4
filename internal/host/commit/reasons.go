package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A ledger blurs the reasons for the middle of many aborts. A host that has missed those asks others for their
// history, and its caller holds each such outcome back meanwhile. Nothing here can change whether a step has committed.

const (
	reasonsRepeat = 250 * time.Millisecond
	// reasonsTime is how long it asks in vain. That is less than a caller waits past its deadline, so it never causes a doubt.
	reasonsTime = 2 * time.Second
)

// stretch is the steps from one number up to another.
type stretch struct{ from, to uint64 }

func (s stretch) has(step uint64) bool { return s.from <= step && step < s.to }

// recital gives the reasons for a stretch of aborts. With no runs, it asks for them.
type recital struct {
	kind uint8
	of   uint64 // the view of a fixed job, or an elastic one's founding
	stretch
	runs []run `most:"6"`
}

// Valid implements wire.Limited.
func (r *recital) Valid() bool {
	for i, x := range r.runs {
		if !x.fault.exists() || x.fault.Site >= mesh.MaxSites || !r.has(x.from) || (i > 0 && x.from <= r.runs[i-1].from) {
			return false
		}
	}
	return r.kind == kindRecital && r.from < r.to && (len(r.runs) == 0 || r.runs[0].from == r.from)
}

// chronicle is a history, and what it lacks.
type chronicle struct {
	history
	wanted, givenUp []stretch // ascending
	asked, answered time.Time // the second is zero until it has asked
}

// extend records what l says of the steps from the given one on.
func (c *chronicle) extend(from uint64, l ledger) {
	c.history.extend(from, l)
	if len(l.runs) == maxRuns && from < l.runs[2].from && (l.runs[1].fault.Detail == "" || l.runs[1].fault.forgotten()) {
		c.wanted = append(c.wanted, stretch{max(from, l.runs[1].from), l.runs[2].from})
	}
}

func (c *chronicle) awaits(step uint64) bool {
	return slices.ContainsFunc(c.wanted, func(s stretch) bool { return s.has(step) })
}

// AwaitsReason reports whether Outcome may yet give a better reason for a step's abort.
func (m *Member) AwaitsReason(step uint64) bool { return m.Err() == nil && m.history.awaits(step) }

// AwaitsReason is as for a Member.
func (e *Elastic) AwaitsReason(step uint64) bool { return e.Err() == nil && e.history.awaits(step) }

// ask does so if that is due.
func (c *chronicle) ask(now time.Time, cfg *Config, of uint64, hosts func() []mesh.Host) {
	switch {
	case len(c.wanted) == 0:
		c.answered = time.Time{}
		return
	case c.answered.IsZero():
		c.answered = now
	case now.Sub(c.answered) >= reasonsTime:
		c.givenUp, c.wanted, c.answered = append(c.givenUp, c.wanted...), nil, time.Time{}
		return
	case now.Sub(c.asked) < reasonsRepeat:
		return
	}
	c.asked = now
	for _, h := range hosts() {
		if h != cfg.Self {
			cfg.Send(h, wire.Append(nil, cfg.protocolWith(h), recital{kind: kindRecital, of: of, stretch: c.wanted[0]}))
		}
	}
}

// take reports whether a message is a recital, and acts on it if so. This host knows the outcomes before undecided.
func (c *chronicle) take(now time.Time, cfg *Config, of, undecided uint64, from mesh.Host, b []byte) bool {
	if len(b) <= wire.MessageOverhead || b[wire.MessageOverhead] != kindRecital {
		return false
	}
	r, err := wire.Decode[recital](b)
	switch {
	case err != nil:
		return false
	case r.of != of:
	case len(r.runs) == 0:
		r.to = min(r.to, undecided)
		c.recite(&r)
		if len(r.runs) > 0 {
			cfg.Send(from, wire.Append(nil, cfg.protocolWith(from), r))
		}
	case len(c.wanted) > 0 && r.from == c.wanted[0].from && r.to <= c.wanted[0].to:
		c.rewrite(r.stretch, r.runs)
		c.wanted[0].from, c.answered, c.asked = r.to, now, time.Time{}
		if r.to == c.wanted[0].to {
			c.wanted = c.wanted[1:]
		}
	}
	return true
}

// recite answers a question as far as this host knows the reasons, and one message holds them.
func (c *chronicle) recite(r *recital) {
	for _, gap := range slices.Concat(c.givenUp, c.wanted) {
		if gap.to > r.from {
			r.to = min(r.to, gap.from)
		}
	}
	for i := c.index(r.from); i >= 0 && i < len(c.history); i++ {
		next := run{max(c.history[i].from, r.from), c.history[i].fault}
		if next.from >= r.to || len(r.runs) == maxRuns || !next.fault.exists() {
			r.to = min(r.to, next.from)
			return
		}
		r.runs = append(r.runs, next)
	}
}

// rewrite gives a stretch of aborts other reasons.
func (h *history) rewrite(s stretch, runs []run) {
	old, first, last := *h, h.index(s.from), h.index(s.to)
	if old[first].from < s.from {
		first++
	}
	*h = slices.Clone(old[:first])
	for _, r := range slices.Concat(runs, []run{{s.to, old[last].fault}}, old[last+1:]) {
		h.add(r)
	}
}

func (e *Elastic) informants() (hosts []mesh.Host) {
	for _, seat := range e.record.seats {
		hosts = append(hosts, seat.Hosts[0])
	}
	for _, x := range e.record.exits { // one that has closed the job still answers
		hosts = append(hosts, x.hosts[0])
	}
	return hosts
}

func (m *Member) takeRecital(now time.Time, from mesh.Host, b []byte) bool {
	return m.history.take(now, &m.cfg, m.view.id, m.Next(), from, b)
}

func (e *Elastic) takeRecital(now time.Time, from mesh.Host, b []byte) bool {
	e.missed.take(now, &e.cfg.Config, e.record.job, 0, from, b) // it takes answers, and gives none
	return e.history.take(now, &e.cfg.Config, e.record.job, e.decided, from, b)
}
