package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// deliver passes a message to its operation, or keeps it until that has begun.
func (j *Job) deliver(now time.Time, from mesh.Host, m message) transport.Verdict {
	j.now = now
	if j.elastic != nil && (!j.elastic.usable || m.view != j.elastic.seen.view) {
		return transport.Refused // one of the two ends has yet to hear who the members are
	}
	m.from = slices.Index(j.sites, from.Site)
	if m.from < 0 || m.from == j.rank || from != j.Member(m.group, m.from) || j.engine.transport.Self() != j.Member(m.group, j.rank) {
		return transport.Invalid
	}
	if m.overloaded {
		j.spareUntil(now.Add(rawHold))
	}
	view, ok := j.ledger.View()
	next, s := j.ledger.Next(), j.step
	switch {
	case m.step < next && j.joined:
		return transport.Repeated
	case !ok || m.view != view || m.step > next+1:
		return transport.Refused
	case s != nil && s.number == m.step && s.detached:
		return transport.Repeated
	case s != nil && s.number == m.step && s.op(m.opName) != nil:
		return s.op(m.opName).deliver(now, m)
	case s != nil && s.number == m.step && s.sealed:
		s.lacks(now, m)
		return transport.Used
	case j.engine.early >= j.engine.earlyLimit:
		return j.engine.putOff(j, from, m)
	}
	j.keepEarly(m)
	return transport.Kept
}

func (j *Job) keepEarly(m message) {
	j.early[m.opName] = append(j.early[m.opName], m)
	j.engine.early += cap(m.frame.B)
}

// takeEarly returns the messages that came before their operation, and asks for those that were deferred. The caller owns their frames.
func (j *Job) takeEarly(name opName) []message {
	held := j.early[name]
	delete(j.early, name)
	freed := 0
	for _, m := range held {
		freed += cap(m.frame.B)
	}
	j.engine.early -= freed
	j.engine.wantOp(j.now, jobOp{j, name})
	j.engine.wantOldest(j.now, freed)
	return held
}

func (j *Job) dropEarly(drop func(opName) bool) {
	for name := range j.early {
		if drop(name) {
			for _, m := range j.takeEarly(name) {
				m.frame.Release()
			}
		}
	}
}
