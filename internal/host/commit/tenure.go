package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A fixed job's past is in its hosts, and those that restart take it from any that has not. That one may have been replaced
// long ago, by a process that cannot be heard now. So each host leaves a mark at its site's relays when it first enters a view,
// and asks for it before it helps to form another. It stops if a relay that once kept its mark has put another process's in its place.

// tenure is a member's dealings with its relays.
type tenure struct {
	number  uint64 // of the last inquiry
	asked   time.Time
	highest uint64           // round of any mark that it heard of before it had joined
	mark    wire.Note        // of round zero until it has
	first   uint64           // the first inquiry that carried it
	keepers map[uint8]uint64 // the relays that have kept it, and in which life
	awaited uint64           // the inquiry whose answer it needs
	view    uint64           // the last that has ended
}

// vetted reports whether a relay has answered since this member's view ended, or none could have news of a successor.
func (m *Member) vetted() bool {
	t := &m.tenure
	return len(t.keepers) == 0 || (t.view == m.view.id && t.awaited == 0)
}

// inquire asks the relays, if this member has joined or left a view since they last answered.
func (m *Member) inquire() {
	t := &m.tenure
	switch {
	case m.cfg.Inquire == nil || m.failure != healthy || m.leaving:
		return
	case m.hasJoined && t.mark.Round == 0:
		t.mark = wire.Note{Key: tenureKey(m.cfg.Self), Round: t.highest + 1, Host: m.cfg.Self.ID, Process: m.cfg.Process}
		t.first = t.number + 1
	case m.hasJoined && !m.inView() && t.view != m.view.id:
		t.view = m.view.id
	case t.number == 0:
		t.mark.Key = tenureKey(m.cfg.Self)
	default:
		if t.awaited != 0 && m.reachedOrWakeAt(t.asked.Add(m.cfg.heartbeat())) {
			m.askRelays()
		}
		return
	}
	t.awaited = t.number + 1
	m.askRelays()
}

func (m *Member) askRelays() {
	t := &m.tenure
	t.number, t.asked = t.number+1, m.now
	m.wakeAt(m.now.Add(m.cfg.heartbeat()))
	mark := t.mark
	mark.Meek = t.number > t.first // by then it may have been replaced
	m.cfg.Inquire(m.cfg.Self.Site, wire.Inquiry{Asker: m.cfg.Incarnation, Number: t.number, Notes: []wire.Note{mark}})
}

// tenureKey is never that of an elastic job's mark or claim.
func tenureKey(h mesh.Host) uint64 { return markKey(h) | 1<<32 }

// Answered takes in the answer of one of this site's relays.
func (m *Member) Answered(now time.Time, _ mesh.Site, answer wire.Inquiry) {
	t := &m.tenure
	if answer.Asker != m.cfg.Incarnation || len(answer.Notes) != 1 {
		return
	}
	switch n := answer.Notes[0]; {
	case t.mark.Round == 0:
		t.highest = max(t.highest, n.Round)
	case n == t.mark:
		t.keepers[answer.Relay] = answer.Life
	case t.keepers[answer.Relay] == answer.Life && n.Round > t.mark.Round && n.Process != t.mark.Process:
		m.Dismiss()
	}
	if t.awaited != 0 && answer.Number >= t.awaited {
		t.awaited = 0
		m.Tick(now)
	}
}
