package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A chunk for another site waits for a relay's credit, and one for a sibling needs none. Left alone, a member's inputs for its adders would
// fill its network, and those that it sends as a leaf would leave last. Every site would have another order, and no slice would be
// whole until the end. So the two kinds leave in step.

const (
	// Inputs for adders may be ahead of the others by what the host carries in handAhead, which covers an acknowledgement's delay.
	handAhead = 25 * time.Millisecond
	// However far behind they are, no more than handMost of it is unacknowledged, nor more than a third of what a port holds.
	handMost   = 200 * time.Millisecond
	mostHanded = 8 << 20
)

// handing is an attempt's inputs for its adders.
type handing struct {
	waiting      fifo.Queue[*outgoing]
	unacked      int // bytes, of those that have been sent
	queued, left int // the bytes of its other inputs that have been given to the transport, and that have left
}

// handOn sends the inputs whose turn has come.
func (a *Attempt) handOn(now time.Time) {
	h, own := &a.handing, a.job.ownRoom()
	for h.waiting.Len() > 0 {
		out, span := *h.waiting.At(0), handAhead
		if out.after <= h.left {
			span = handMost
		}
		window := mostHanded
		if own.limited {
			window = min(max(int(own.rate*span.Seconds()), wire.ChunkSize), mostHanded)
		}
		if h.unacked >= window {
			return
		}
		h.unacked += out.size
		a.job.host.sender.Send(now, &h.waiting.Pop().Message)
	}
}
