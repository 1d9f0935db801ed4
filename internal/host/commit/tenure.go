package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A fixed job's past is in its hosts, and those that restart take it from any that has not. That one may have been replaced
// long ago, by a process that cannot be heard now. So each host leaves a mark at its site's relays when it first enters a view,
// renews it when a relay may have restarted, and asks for it before it helps to form another. It stops if a relay has taken a later process's since.
// Its own relays may have forgotten that, so the other sites' are witnesses too: see lineage.go.

// tenure is a member's dealings with its relays.
type tenure struct {
	number      uint64 // of the last inquiry
	asked       time.Time
	highest     uint64            // round of any mark that it heard of before it had joined
	mark        wire.Note         // of round zero until it has
	first       uint64            // the first inquiry that carried it
	kept        bool              // by some relay
	before      map[uint8]earlier // by relay
	connections uint64            // as last seen
	renewed     int               // times since
	awaited     uint64            // the inquiry whose answer it needs
	view        uint64            // the last that has ended
}

// earlier is what a relay held when it was first heard, or last kept this member's mark. Whatever it takes after that is new.
type earlier struct {
	life, round uint64
}

const (
	// renewers is about how many of a site's hosts renew their marks in each inquiryRepeat.
	renewers = 4
	// renewals is how often each does after a new connection: a relay that has just started may not hear its siblings yet.
	renewals = 2
)

// vetted reports whether a relay has answered since this member's view ended, or none could have news of a successor.
func (m *Member) vetted() bool {
	t := &m.tenure
	return !t.kept || (t.view == m.view.id && t.awaited == 0)
}

// inquire asks the relays, if this member has joined or left a view since they last answered.
func (m *Member) inquire() {
	t := &m.tenure
	switch {
	case m.cfg.Inquire == nil || m.failure != healthy || m.leaving:
		return
	case m.hasJoined && t.mark.Round == 0:
		t.mark = wire.Note{Key: tenureKey(m.cfg.Self), Round: roundAbove(m.now, t.highest), Host: m.cfg.Self.ID, Process: m.cfg.Process}
		t.first = t.number + 1
		m.extendLineage()
	case m.hasJoined && !m.inView() && t.view != m.view.id:
		t.view = m.view.id
	case m.extendLineage():
	case t.number == 0:
		t.mark.Key = tenureKey(m.cfg.Self)
	default:
		m.renew()
		return
	}
	t.awaited = t.number + 1
	m.askRelays()
}

// renew repeats an inquiry that has had no answer, or one that a relay may have forgotten.
func (m *Member) renew() {
	t, repeat := &m.tenure, m.cfg.heartbeat()
	if connections := m.cfg.Connections(); connections != t.connections {
		t.connections, t.renewed = connections, 0
		if !m.hasJoined && t.awaited != 0 {
			t.asked = time.Time{}
		}
	}
	if t.awaited == 0 {
		repeat = inquiryRepeat * time.Duration(1+len(m.cfg.Hosts[m.site])/renewers)
	}
	if (t.awaited != 0 || t.renewed < renewals) && m.reachedOrWakeAt(t.asked.Add(repeat)) {
		t.renewed++
		m.askRelays()
	}
}

func (m *Member) askRelays() {
	t := &m.tenure
	t.number, t.asked = t.number+1, m.now
	m.wakeAt(m.now.Add(m.cfg.heartbeat()))
	mark := t.mark
	mark.Meek = t.number > t.first // by then it may have been replaced
	notes := []wire.Note{mark}
	if m.delegate {
		notes = append(notes, m.lineageNote())
	}
	m.cfg.Inquire(m.cfg.Self.Site, wire.Inquiry{Asker: m.cfg.Incarnation, Number: t.number, Notes: notes})
}

// tenureKey is never that of an elastic job's mark or claim.
func tenureKey(h mesh.Host) uint64 { return markKey(h) | 1<<32 }

// Answered takes in the answer of one of this site's relays.
func (m *Member) Answered(now time.Time, _ mesh.Site, answer wire.Inquiry) {
	t := &m.tenure
	if answer.Asker != m.cfg.Incarnation || len(answer.Notes) == 0 {
		return
	}
	if len(answer.Notes) > 1 {
		m.lineage.hear(answer.Notes[1])
	}
	n := answer.Notes[0]
	was, heard := t.before[answer.Relay]
	switch {
	case t.mark.Round == 0:
		t.highest, t.before[answer.Relay] = max(t.highest, n.Round), earlier{answer.Life, n.Round}
	case n == t.mark || !heard:
		t.kept, t.before[answer.Relay] = t.kept || n == t.mark, earlier{answer.Life, n.Round}
	case was != earlier{answer.Life, n.Round} && n.Round > t.mark.Round && n.Process != t.mark.Process:
		m.Dismiss()
	}
	if t.awaited != 0 && answer.Number >= t.awaited {
		t.awaited = 0
		m.Tick(now)
	}
}
