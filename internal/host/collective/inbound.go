package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// deliver passes a message to its operation, or keeps it until that has begun.
func (j *Job) deliver(now time.Time, from mesh.Host, m reduce.Message) transport.Verdict {
	j.now = now
	if j.elastic != nil && (!j.elastic.usable || m.View != j.elastic.seen.view) {
		return transport.Refused // one of the two ends has yet to hear who the members are
	}
	view, ok := j.ledger.View()
	next, s := j.ledger.Next(), j.step
	switch dealt := j.IsDealt(m.Group); {
	case dealt && m.Step < next && j.joined: // its sender may have had the group then
		return transport.Repeated
	case dealt && !j.dealing.judges(m.Name):
		return transport.Refused
	case !j.reduction.Admit(now, from, &m):
		return transport.Invalid
	}
	switch {
	case m.Step < next && j.joined:
		return transport.Repeated
	case !ok || m.View != view || m.Step > next+1:
		return transport.Refused
	case m.Step > next && j.elastic != nil && j.elastic.ledger.Trying(): // its view may end with the step, and come again
		return transport.Refused
	}
	j.furthest = max(j.furthest, m.Step)
	switch {
	case !j.reduction.Owns(m.Group):
		return j.reduction.Add(now, m)
	case s != nil && s.number == m.Step && s.detached:
		return transport.Repeated
	case s != nil && s.number == m.Step && s.attempt.Op(m.Name) != nil:
		return s.attempt.Op(m.Name).Deliver(now, m)
	case s != nil && s.number == m.Step && s.sealed:
		s.lacks(now, m)
		return transport.Used
	case j.engine.early >= j.engine.earlyLimit:
		return j.engine.putOff(j, from, m)
	}
	j.keepEarly(m.Keep())
	return transport.Kept
}

// isPast reports whether an operation can never run here. Nobody sends again what has been taken for it.
// A fixed job has no view between a refusal and its abort, and may then go on in the same one.
func (j *Job) isPast(name reduce.Name) bool {
	view, ok := j.ledger.View()
	return j.ledger.Err() != nil || name.Step < j.ledger.Next() || (name.View != view && (ok || j.elastic != nil))
}

func (j *Job) keepEarly(m reduce.Message) {
	j.early[m.Name] = append(j.early[m.Name], m)
	j.engine.early += cap(m.Frame.B)
}

// takeEarly returns the messages that came before their operation, and asks for those that were deferred. The caller owns their frames.
func (j *Job) takeEarly(name reduce.Name) []reduce.Message {
	held := j.early[name]
	delete(j.early, name)
	freed := 0
	for _, m := range held {
		freed += cap(m.Frame.B)
	}
	j.engine.early -= freed
	j.engine.wantOp(j.now, jobOp{j, name})
	j.engine.wantOldest(j.now, freed)
	return held
}

func (j *Job) dropEarly(drop func(reduce.Name) bool) {
	for name := range j.early {
		if drop(name) {
			for _, m := range j.takeEarly(name) {
				m.Frame.Release()
			}
		}
	}
}
