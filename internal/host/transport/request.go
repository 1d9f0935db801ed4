package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A request is a control message with a Topic, such as a dial's. A program may make any number at once. If all left at once, as other control
// messages do, they would time out in the relay's queue, and their copies would keep it full. So they have a queue and a window of their own.

const (
	// requestRank is where they wait among a route's queues.
	requestRank = backgroundRank + 1
	// The window is what the path carries in a round trip and requestWait, at requestCost bytes for each and all that answers it.
	requestWait   = 100 * time.Millisecond
	requestCost   = 400
	leastRequests = 64
)

func (m *Message) isRequest() bool { return m.Class == wire.Control && m.Topic != 0 }

func (m *Message) rank() wire.Class {
	if m.isRequest() {
		return requestRank
	}
	return rank(m.Class, m.Background)
}

// chooseForRequest is choose, for a queue of requests.
func (t *Transport) chooseForRequest(now time.Time, r *route, q *queue) way {
	p := r.shortest
	if p != nil && r.requests >= leastRequests && float64(r.requests*requestCost) >= min(p.capacity, p.back)*(p.rtt+requestWait).Seconds() {
		return way{}
	}
	return t.choose(now, r, q)
}
