package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A request is a control message with a Topic, such as a dial's. A program may make any number at once. If all left at once, as other control
// messages do, they would time out in the relay's queue, and their copies would keep it full. So those to one site have a window.
// A slow peer's can fill that, so each peer has a queue of its own, and may always have an equal part of the window in flight.

const (
	// The window is what the path carries in a round trip and requestWait, at requestCost bytes for each and all that answers it.
	requestWait   = 100 * time.Millisecond
	requestCost   = 400
	leastRequests = 64
)

// requests is those to one peer.
type requests struct {
	queue
	inFlight int
	listed   bool // in its route's asked
}

func (m *Message) isRequest() bool { return m.Class == wire.Control && m.Topic != 0 }

func (r *route) addRequest(m *Message) {
	own := &m.peer.requests
	own.add(m)
	if !own.listed {
		own.listed, r.asked = true, append(r.asked, m.peer)
	}
}

// serveRequests sends one request to each of a site's hosts, and reports whether it moved any.
func (t *Transport) serveRequests(now time.Time, r *route) (moved bool) {
	r.asked = slices.DeleteFunc(r.asked, func(p *peer) bool {
		p.requests.listed = p.requests.Len()+p.requests.inFlight > 0
		return !p.requests.listed
	})
	for _, p := range r.asked {
		if p.requests.Len() > 0 {
			moved = t.serveQueue(now, r, &p.requests.queue) || moved
		}
	}
	return moved
}

// chooseForRequest is choose, for a queue of requests.
func (t *Transport) chooseForRequest(now time.Time, r *route, q *queue) way {
	p := r.shortest
	if p == nil {
		return way{}
	}
	window := max(int(min(p.capacity, p.back)*(p.rtt+requestWait).Seconds()/requestCost), leastRequests)
	if r.requests >= window && q.messages[0].peer.requests.inFlight*len(r.asked) >= window {
		return way{}
	}
	return t.choose(now, r, q)
}
