package fixed

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A fixed run is over once every host of its view has left it without sealing, since no later view can then
// have a host with its past. Any delegate that hears so tells the relays. If none does, the name's next founders end the run.

// hasClosed reports whether this host, and all that it speaks for, have left in that way.
func (m *Member) hasClosed() bool {
	return m.leaving && m.hasJoined && !m.views.Sealed && !slices.ContainsFunc(m.locals, m.stays)
}

func (m *Member) stays(p *peer) bool { return p != nil && p.closed != m.view.id }

// noteClosed reports whether a message is the first to say that a neighbour has.
func (m *Member) noteClosed(from mesh.Host, msg *message) bool {
	p := m.byHost[from]
	news := msg.closed && m.hasJoined && msg.view.id == m.view.id && m.stays(p)
	if news {
		p.closed = m.view.id
	}
	return news
}

func (m *Member) endIfClosed() {
	if m.delegate && m.hasClosed() && !slices.ContainsFunc(m.remotes, m.stays) {
		m.views.Keeper.End(m.now)
	}
}

// recallClosed goes on with that at a member that has been discarded: Close does not wait for the others' callers.
func (m *Member) recallClosed(now time.Time, from mesh.Host, msg *message) {
	if !m.delegate || !m.noteClosed(from, msg) {
		return
	}
	m.now = now
	m.endIfClosed()
	if from.Site == m.cfg.Self.Site && m.hasClosed() {
		m.gossipWide()
	}
}
