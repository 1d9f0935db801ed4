package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Credit and windows say nothing of the way from the last relay to its host. Once chunks wait there for mostLag, more would only
// lengthen that queue, or cross the link to be bounced. So such a peer gets the least window, which binds even hurried chunks.
const mostLag = time.Second

func (t *Transport) lags(p *peer) bool { return t.Access.Table.Lag(p.host).Wait >= mostLag }

// holdBack sets a chunk aside if its peer lags and has its window full, and reports whether it did.
func (t *Transport) holdBack(now time.Time, m *Message) bool {
	p := m.peer
	if m.Class == wire.Control || p.inFlight < minWindow || !t.lags(p) {
		return false
	}
	p.held.add(m)
	t.attend(now, p)
	return true
}

// releaseHeld queues again as many of the chunks that were set aside as the peer has room for.
func (t *Transport) releaseHeld(now time.Time, p *peer) {
	for room := minWindow - p.inFlight; p.held.Len() > 0 && (room > 0 || !t.lags(p)); {
		m := p.held.inTurn()
		room -= m.size
		t.enqueue(now, m)
	}
}
