package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Control messages need no credit, and a program may cause any number at once, as by dialling or by resetting its streams. If all left at once
// they would time out in the relay's queue, and their copies would keep it full. So those to one site have a window.
// A slow peer's can fill that, so each peer has a queue of its own, and may always have an equal part of the window in flight.

// Requests are those with a Topic, such as a dial's. They have windows and queues apart, so that they hold up no notice.
const (
	notice = iota
	request
	controlKinds
)

const (
	// A window is what the path carries in a round trip and controlWait.
	controlWait  = 100 * time.Millisecond
	leastControl = 64
)

// controlCost is about the bytes of one message, and of all that follows from it.
var controlCost = [controlKinds]float64{notice: 150, request: 400}

// controlQueue is one kind of control message, for one peer.
type controlQueue struct {
	queue
	inFlight int
	listed   bool // in its window
}

// controlWindow is one kind, for one site.
type controlWindow struct {
	users    []*controlQueue // those with messages that are queued or in flight
	inFlight int
}

func (m *Message) isRequest() bool { return m.Class == wire.Control && m.Topic != 0 }

func (m *Message) controlKind() int {
	if m.isRequest() {
		return request
	}
	return notice
}

func (o *outbox) controlOf(m *Message) (*controlWindow, *controlQueue) {
	return &o.control[m.controlKind()], &m.peer.control[m.controlKind()]
}

func (o *outbox) addControl(m *Message) {
	w, own := o.controlOf(m)
	own.add(m)
	if !own.listed {
		own.listed, w.users = true, append(w.users, own)
	}
}

// countControl adds to the messages in flight.
func (o *outbox) countControl(m *Message, count int) {
	w, own := o.controlOf(m)
	w.inFlight += count
	own.inFlight += count
}

// serveControl sends one message of each kind to each of a site's hosts, and reports whether it moved any.
func (t *Transport) serveControl(now time.Time, o *outbox) (moved bool) {
	for kind := range o.control {
		w := &o.control[kind]
		w.users = slices.DeleteFunc(w.users, func(q *controlQueue) bool {
			q.listed = q.Len()+q.inFlight > 0
			return !q.listed
		})
		for _, q := range w.users {
			if q.Len() > 0 {
				moved = t.serveQueue(now, o, &q.queue) || moved
			}
		}
	}
	return moved
}

// controlFull reports whether a control message has no room in its window, along a site's shortest path.
func (o *outbox) controlFull(p *ways.Path, m *Message) bool {
	size := max(int(min(p.Capacity, p.Back)*(p.RTT+controlWait).Seconds()/controlCost[m.controlKind()]), leastControl)
	w, own := o.controlOf(m)
	return w.inFlight >= size && own.inFlight*len(w.users) >= size
}
