package access

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Gauged is a Port that can tell how its network is doing. No method blocks or calls back.
type Gauged interface {
	// TakeLosses returns the packets delivered, and those sent again, since it was last called,
	// and whether they have lately met a queue, which may have been what dropped them.
	TakeLosses() (delivered, resent int, queued bool)
	// Progress returns how far it has got.
	Progress() Progress
	// Full reports whether a chunk of a class would only wait there, where nothing can overtake it.
	Full(wire.Class) bool
	// Backlog returns how long chunks now take to cross, and whether the network is
	// the cause. A connection that has stopped altogether has no backlog.
	Backlog() (wait time.Duration, choked bool)
}

// NotableWait is the least backlog that is worth telling others of.
const NotableWait = 50 * time.Millisecond

// TakeLosses is Gauged.TakeLosses for any port.
func TakeLosses(p Port) (delivered, resent int, queued bool) {
	if gauged, ok := p.(Gauged); ok {
		return gauged.TakeLosses()
	}
	return 0, 0, false
}

// Full is Gauged.Full for any port.
func Full(p Port, class wire.Class) bool {
	gauged, ok := p.(Gauged)
	return ok && gauged.Full(class)
}

// Backlog is Gauged.Backlog for any port, and nothing unless it is notable.
func Backlog(p Port) (wait time.Duration, choked bool) {
	if gauged, ok := p.(Gauged); ok {
		wait, choked = gauged.Backlog()
	}
	if wait < NotableWait {
		return 0, false
	}
	return wait, choked
}

// Port returns the connection to the relay, or nil.
func (r *Relay) Port() Port { return r.port }

// OwnLag returns how far this host's sending or reading has fallen behind. It takes two
// choked connections to show that the fault is at this end of them.
func (s *Set) OwnLag(host uint16) mesh.Lag {
	lag, chokedPorts := mesh.Lag{Host: host}, 0
	if s.checked.Sub(s.sampledAt) < sampleLife {
		lag.Wait = s.reading
	}
	for _, r := range s.relays {
		if r.sick {
			continue
		}
		wait, choked := Backlog(r.port)
		lag.Wait = max(lag.Wait, wait)
		if choked {
			chokedPorts++
		}
	}
	lag.Choked = chokedPorts >= 2
	return lag
}

func fullOfCollectives(p Gauged) bool {
	for class := wire.Collective; class < wire.Classes; class += wire.ClassStride {
		if p.Full(class) {
			return true
		}
	}
	return false
}
