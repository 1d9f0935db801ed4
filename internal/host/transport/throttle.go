package transport

import (
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Hold is why a message is not on its way.
type Hold uint8

// Each is one throttle. A message that is only behind others in its queue is NotHeld.
const (
	NotHeld           Hold = iota
	HeldForPeer            // it has not been met, or has stalled
	HeldForLag             // the peer's own network is behind: lag.go
	HeldForRoute           // its site cannot be reached
	HeldForForeground      // it gives way to other work: background.go
	HeldForControl         // the window of control messages is full: control.go
	HeldForPace            // its path keeps bouncing chunks: ways/pace.go
	HeldForWindow          // its path's window is full: ways/path.go
	HeldForCredit          // no relay has room for it
	HeldForRefusal         // the peer had no room, and it will try again: refusal.go
	HeldForDeferral        // the peer had no room, and will ask for it: deferral.go
	// Holds is how many there are.
	Holds
)

var holdNames = [Holds]string{"none", "peer", "lag", "route", "foreground", "control", "pace", "window", "credit", "refusal", "deferral"}

func (h Hold) String() string { return holdNames[h] }

// Held returns what last kept a message from being sent, since it was last queued.
func (m *Message) Held() Hold { return m.held }

// throttle returns the way for a queue's first message, or else why it must wait.
// A message that its peer has turned away is in no queue that is served, and has its Hold from then.
func (t *Transport) throttle(now time.Time, o *outbox, q *queue) (ways.Way, Hold) {
	m := q.messages[0]
	if !m.peer.Ready() {
		return ways.Way{}, HeldForPeer
	}
	if m.Class != wire.Control && m.peer.window.room(now, t.Access.Table.Lag(m.To).Wait) <= 0 {
		return ways.Way{}, HeldForLag
	}
	r := t.atlas.Route(now, o.to)
	var w ways.Way
	switch {
	case r.Shortest == nil:
		return w, HeldForRoute
	case m.Background:
		due := t.backgroundDue(now, o, r, m)
		if now.Before(due) {
			t.TickBy(now.Add(busyTick))
			return w, HeldForForeground
		}
		w = t.chooseBackground(now, due, o, r, q)
	case m.Class == wire.Control && o.controlFull(r.Shortest, m):
		return w, HeldForControl
	default:
		w = t.choose(now, r, q)
	}
	if w.Relay != nil {
		return w, NotHeld
	}
	return w, m.heldOn(now, r.Shortest, t.plannedPaths(now, r, m))
}

// heldOn returns what holds a message on the path that it would take first, when no path has room.
func (m *Message) heldOn(now time.Time, p *ways.Path, planned []*ways.Path) Hold {
	if len(planned) > 0 {
		p = planned[0]
	}
	switch {
	case p.Paced(now, m.Class):
		return HeldForPace
	case p.Full(m.Class):
		return HeldForWindow
	}
	return HeldForCredit
}

// Holds returns what is keeping collectives' chunks back now.
func (t *Transport) Holds() (holds [Holds]bool) {
	for _, o := range t.outboxes {
		for _, class := range t.Parties.jobs {
			for mode := range Modes {
				if q := &o.queues[class][mode]; q.Len() > 0 {
					holds[q.messages[0].held] = true
				}
			}
		}
	}
	for _, p := range t.attended {
		holds[HeldForLag] = holds[HeldForLag] || p.held.Len() > 0
	}
	return holds
}
