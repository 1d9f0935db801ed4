package ways

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Second returns the way that ToPost would, were the relay of its first choice gone. Its relay is nil if that one is suspect, or there is none.
func (s *Record) Second(now time.Time) Way {
	w := s.ToPost(now)
	if w.Relay != nil {
		w.Relay, _ = s.Open(w.Path, wire.Control, []*access.Relay{w.Relay})
	}
	if w.Relay != nil && w.Relay.Suspect() {
		w.Relay = nil
	}
	return w
}
