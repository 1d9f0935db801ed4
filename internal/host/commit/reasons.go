package commit

import (
	"cmp"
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
	runs []FaultRun `most:"6"`
}

// Valid implements wire.Limited.
func (r *recital) Valid() bool {
	for i, x := range r.runs {
		if !x.Fault.Exists() || x.Fault.Site >= mesh.MaxSites || !r.has(x.From) || (i > 0 && x.From <= r.runs[i-1].From) {
			return false
		}
	}
	return r.kind == kindRecital && r.from < r.to && (len(r.runs) == 0 || r.runs[0].From == r.from)
}

// Chronicle is a history, and what it lacks.
type Chronicle struct {
	history
	// Patience, if set, takes the place of reasonsTime. It is for steps that no deadline can leave in doubt.
	Patience time.Duration

	wanted, givenUp []stretch // ascending
	asked, answered time.Time // the second is zero until it has asked
}

// Extend records what l says of the steps from the given one on.
func (c *Chronicle) Extend(from uint64, l Ledger) {
	c.history.extend(from, l)
	if len(l.Runs) == MaxRuns && from < l.Runs[2].From && (l.Runs[1].Fault.Detail == "" || l.Runs[1].Fault.forgotten()) {
		c.wanted = append(c.wanted, stretch{max(from, l.Runs[1].From), l.Runs[2].From})
	}
}

// Want has it ask why the steps from one up to another aborted. They come after any that it already asks about.
func (c *Chronicle) Want(from, to uint64) { c.wanted = append(c.wanted, stretch{from, to}) }

// HasGaps reports whether it is asking for some reasons, or has given that up.
func (c *Chronicle) HasGaps() bool { return len(c.wanted)+len(c.givenUp) > 0 }

// DropGivenUp forgets what it has asked for in vain.
func (c *Chronicle) DropGivenUp() { c.givenUp = nil }

// Awaits reports whether it is asking about a step.
func (c *Chronicle) Awaits(step uint64) bool {
	return slices.ContainsFunc(c.wanted, func(s stretch) bool { return s.has(step) })
}

// Ask does so if that is due.
func (c *Chronicle) Ask(now time.Time, cfg *Config, of uint64, hosts func() []mesh.Host) {
	switch {
	case len(c.wanted) == 0:
		c.answered = time.Time{}
		return
	case c.answered.IsZero():
		c.answered = now
	case now.Sub(c.answered) >= cmp.Or(c.Patience, reasonsTime):
		c.givenUp, c.wanted, c.answered = append(c.givenUp, c.wanted...), nil, time.Time{}
		return
	case now.Sub(c.asked) < reasonsRepeat:
		return
	}
	c.asked = now
	for _, h := range hosts() {
		if h != cfg.Self {
			cfg.Send(h, wire.Append(nil, recital{kind: kindRecital, of: of, stretch: c.wanted[0]}))
		}
	}
}

// Take reports whether a message is a recital, and acts on it if so. This host knows the outcomes before undecided.
func (c *Chronicle) Take(now time.Time, cfg *Config, of, undecided uint64, from mesh.Host, b []byte) bool {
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
			cfg.Send(from, wire.Append(nil, r))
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
func (c *Chronicle) recite(r *recital) {
	for _, gap := range slices.Concat(c.givenUp, c.wanted) {
		if gap.to > r.from {
			r.to = min(r.to, gap.from)
		}
	}
	for i := c.index(r.from); i >= 0 && i < len(c.history); i++ {
		next := FaultRun{max(c.history[i].From, r.from), c.history[i].Fault}
		if next.From >= r.to || len(r.runs) == MaxRuns || !next.Fault.Exists() {
			r.to = min(r.to, next.From)
			return
		}
		r.runs = append(r.runs, next)
	}
}

// rewrite gives a stretch of aborts other reasons.
func (h *history) rewrite(s stretch, runs []FaultRun) {
	old, first, last := *h, h.index(s.from), h.index(s.to)
	if old[first].From < s.from {
		first++
	}
	*h = slices.Clone(old[:first])
	for _, r := range slices.Concat(runs, []FaultRun{{s.to, old[last].Fault}}, old[last+1:]) {
		h.Add(r)
	}
}
