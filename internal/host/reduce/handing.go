package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A chunk for another site waits for a relay's credit, and one for a sibling needs none. A leader's whole window of
// inputs for adders would overflow the member's ports, so they have a window of their own.

const (
	// It is what the host carries in handTime, and at most a third of what one port holds.
	handTime   = 200 * time.Millisecond
	mostHanded = 8 << 20
)

// handing is an attempt's inputs for its adders.
type handing struct {
	waiting fifo.Queue[*outgoing]
	unacked int // bytes, of those that have been sent
}

// handOn sends the inputs that there is room for.
func (a *Attempt) handOn(now time.Time) {
	h, window := &a.handing, mostHanded
	if own := a.job.ownRoom(); own.limited {
		window = min(max(int(own.rate*handTime.Seconds()), wire.ChunkSize), window)
	}
	for h.waiting.Len() > 0 && h.unacked < window {
		out := h.waiting.Pop()
		h.unacked += out.size
		a.job.host.sender.Send(now, &out.Message)
	}
}
