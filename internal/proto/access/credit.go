package access

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A client may keep QueueTime of its share of a lane queued there, and the relay gives that credit back in its statuses.
// Those come late to a host that is short of processors, or whose card is full of arriving chunks. Were it to wait for them, it
// would send one window in each of their delays, with its card and the lane idle. So it also reckons what the lane has sent since.

// account is a client's use of one relay's lane.
type account struct {
	sent    [wire.Classes]uint32    // the other side of LaneStatus.Released
	freeAt  time.Time               // when a slow lane will have sent this node's last chunk
	drained [wire.Classes]time.Time // when this node's share of the lane will have
}

// share returns the bytes a second that a lane has for one class of a client.
func share(l *wire.LaneStatus, class wire.Class) float64 { return max(l.Rate*l.Part(class), 1) }

// Window returns the bytes of one class that one client may have queued at a
// lane. A client with nothing queued may always send one chunk.
func Window(l *wire.LaneStatus, class wire.Class) int {
	queue := min(l.Rate*QueueTime.Seconds(), maxQueue)
	if l.Parts[class] > 0 { // a party that has no chunk waiting at one of a trunk's lanes loses its turn there
		queue = max(queue, 2*wire.ChunkSize)
	}
	return int(queue * l.Part(class))
}

// spent returns the bytes of a class whose credit has yet to come back.
func (r *Relay) spent(to mesh.Site, class wire.Class) int {
	return max(int(int32(r.accounts[to].sent[class]-r.status[to].Released[class])), 0)
}

// queued returns how many of those are likely to be waiting still. It takes all to be, if the
// relay has been full, so is the port, or they are more than a relay that has died should take with it.
func (r *Relay) queued(now time.Time, to mesh.Site, class wire.Class) int {
	l, spent := &r.status[to], r.spent(to, class)
	if spent == 0 || l.Ends > 0 || float64(spent) > share(l, class)*patience.Seconds() || Full(r.port, class) {
		return spent
	}
	return min(spent, int(l.Queued)+int(share(l, class)*max(r.accounts[to].drained[class].Sub(now), 0).Seconds()))
}

// spend notes a chunk.
func (r *Relay) spend(now time.Time, to mesh.Site, class wire.Class, size int) {
	l, a := &r.status[to], &r.accounts[to]
	ahead := min(max(a.drained[class].Sub(now), 0), timeAt(share(l, class), r.spent(to, class)))
	a.drained[class] = now.Add(ahead + timeAt(share(l, class), size))
	a.sent[class] += uint32(size)
	// A chunk may keep its lane busy for long after it has left the relay's queue. That lane would
	// look as free as an idle one, so the same few would get every chunk and never fill the link.
	if takes := timeAt(max(l.Rate, 1), size); takes > QueueTime {
		ahead := min(max(a.freeAt.Sub(now), 0), takes)
		a.freeAt = now.Add(min(ahead+takes, Heartbeat))
	}
}

func timeAt(rate float64, bytes int) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// Share returns the part of the trunks to some sites that one class of this node has. It counts the whole of a lane that no other party is using.
func (s *Set) Share(sites []mesh.Site, class wire.Class) float64 {
	var own, all float64
	for _, to := range sites {
		for r := range s.active(to, nil) {
			l := &r.status[to]
			own, all = own+l.Rate*cmp.Or(l.Parts[class].Share(), 1), all+l.Rate
		}
	}
	if all == 0 {
		return 1
	}
	return own / all
}
