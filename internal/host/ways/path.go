package ways

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// transitWait is how long a path's chunks queue at third sites when the
	// path gets exactly its planned rate.
	transitWait = 30 * time.Millisecond
	// Parties that share a path keep at least contestedQueue there between them. One with no chunk waiting would lose its turn.
	contestedQueue = 4 * wire.ChunkSize
	// Below CalmWait there is no queue to speak of, and a window grows quickly.
	CalmWait = 8 * time.Millisecond
	// MinWindow is the least that a window shrinks to.
	MinWindow = 2 * wire.ChunkSize
	maxWindow = 512 << 20
	// JamTime is the queue that makes a path jammed.
	JamTime = 500 * time.Millisecond
	// After this long unused, a path's window starts again from the plan.
	windowLife = time.Second
	// mostAhead is what the least window takes a path that crawls.
	mostAhead = 4 * time.Second
	// A needless timeout makes later ones up to mostOverdue times as long, for about overdueMemory chunks.
	mostOverdue   = 2
	overdueMemory = 2000
	// controlAhead is a packet, which is the least that a control message may wait for.
	controlAhead = 1500
)

// Path is one chain of sites, as this endpoint uses it.
//
// Credit from the first relay says nothing of the links beyond it, so a path
// also has a window. Relays stamp each chunk with the time that it queued at
// third sites, and the window settles where the path keeps rate x transitWait
// bytes in those queues, as in FAST TCP. Paths that share a link then share it
// in proportion to their planned rates, however wrong or old the plan.
type Path struct {
	Sites []mesh.Site
	bytes uint64
	Pass  float64 // of a route's planned paths, the lowest is next
	used  time.Time

	// From the table and the plan.
	RTT      time.Duration     // with no queues
	Delay    time.Duration     // one way, with the present queues
	Held     time.Duration     // the part of that delay which every other path would have too
	Backlog  time.Duration     // to send what endpoints already have for its links
	Capacity float64           // of its narrowest link
	Back     float64           // and of the narrowest in the other direction
	Share    float64           // the least that a link has for each pair of sites that needs it
	Rate     float64           // this host's part of the planned rate, or else of the capacity
	Price    float64           // of a gigabyte
	Tied     bool              // one of its links shares a haul whose trees another carries
	planned  [purposes]float64 // the last planned rates

	Flights  fifo.Queue[Departure] // in order of sending, but for those given more time; some have landed
	inFlight int
	windows  [wire.Classes]window
	paces    [wire.Classes]pace
	smooth   time.Duration // round trip from sending to acknowledgement
	jitter   time.Duration
	overdue  time.Duration // see Overdue
}

// window is one class's. Third sites serve each party by its weight, so one's long wait says nothing of another's.
type window struct {
	size     float64
	inFlight int
	used     time.Time
	limited  time.Time // when it last held a message back
	cut      time.Time
}

// purpose is what a path has been planned for.
type purpose int

const (
	forStreams purpose = iota
	forTrees
	purposes
)

// Departure names a flight, for its sender to time.
type Departure struct {
	Number uint64
	Sent   time.Time
}

// Depart notes a flight, and reports whether it is paced.
func (p *Path) Depart(now time.Time, number uint64, class wire.Class, size int) (paced bool) {
	p.Flights.Push(Departure{number, now})
	if class != wire.Control {
		w := &p.windows[class]
		p.inFlight, p.bytes, p.used = p.inFlight+size, p.bytes+uint64(size), now
		w.inFlight, w.used = w.inFlight+size, now
	}
	return p.paces[class].spend(now, size)
}

// Land takes a chunk out of the window.
func (p *Path) Land(class wire.Class, size int) {
	p.inFlight -= size
	p.windows[class].inFlight -= size
}

// Paced reports whether a class's pace holds its next chunk back.
func (p *Path) Paced(now time.Time, class wire.Class) bool { return !p.paces[class].allows(now) }

// Full reports whether a class's window has no room.
func (p *Path) Full(class wire.Class) bool {
	return float64(p.windows[class].inFlight) >= p.windows[class].size || p.Brimful()
}

func (p *Path) survey(table mesh.Table, crowds *crowds, hosts int) {
	p.Share, p.Tied, p.Price = math.MaxUint32, false, table.PriceAlong(p.Sites)
	p.RTT, p.Delay, p.Backlog, p.Capacity, p.Back = 0, 0, 0, math.MaxUint32, math.MaxUint32
	for i := 1; i < len(p.Sites); i++ {
		row := table[p.Sites[i-1]]
		l := row.Links[p.Sites[i]]
		l.Capacity = l.CapacityOrAssumed()
		p.RTT += l.RTT + 2*l.Lag
		p.Delay += l.RTT/2 + l.Lag + l.Wait
		backlog := float64(table.Waiting(p.Sites[i-1], p.Sites[i])) / l.Capacity
		if i > 1 { // the ends' uplinks are the same for every path
			backlog = max(backlog, row.Draining())
		}
		p.Backlog, p.Tied = p.Backlog+Seconds(backlog), p.Tied || table.Tied(p.Sites[i-1], p.Sites[i])
		p.Capacity = min(p.Capacity, l.Capacity)
		p.Share = min(p.Share, l.Capacity/float64(max(crowds.pairs[p.Sites[i-1]][p.Sites[i]], 1)))
		p.Back = min(p.Back, table[p.Sites[i]].Links[p.Sites[i-1]].CapacityOrAssumed())
	}
	p.Held = p.heldFor(table)
	// Unplanned, it asks for less than a planned path would.
	p.Rate = p.Capacity / float64(2*hosts)
}

func (p *Path) setRate(rate float64, use purpose) {
	p.Rate = rate
	if rate > 1.5*p.planned[use] {
		for class := range p.windows {
			p.windows[class].size = max(p.windows[class].size, p.firstWindow())
		}
	}
	p.planned[use] = rate
}

func (p *Path) firstWindow() float64 {
	switch len(p.Sites) {
	case 1:
		return 4 << 20 // within the site, where no credit applies
	case 2:
		return maxWindow // credit is enough, until something bounces
	}
	return max(p.Rate*(p.RTT+access.QueueTime+2*transitWait).Seconds(), MinWindow)
}

// Jammed reports whether the path's queues are so long that it holds up more than it carries.
func (p *Path) Jammed() bool { return p.Delay-p.Held-p.RTT/2 > JamTime }

// Collapsed reports whether they are so long that what is already in them had better be sent again by another way.
// A copy costs two links, and a link that has only slumped delivers the original about as soon.
func (p *Path) Collapsed() bool { return p.Delay-p.Held-p.RTT/2 > 3*JamTime }

// Clear reports whether the path could take a chunk without jamming. Where all links
// are so slow that one chunk does, it would be rescued from each in turn, for ever.
func (p *Path) Clear() bool {
	return p != nil && p.Delay-p.RTT/2+Seconds(wire.ChunkSize/p.Capacity) <= JamTime
}

// Crawls reports whether one chunk takes the path seconds.
func (p *Path) Crawls() bool { return p.Capacity < access.Crawl }

// Brimful reports whether the path has seconds of chunks to carry already. More would go to
// other lanes, which share the link, so that none arrived for minutes.
func (p *Path) Brimful() bool {
	return p.inFlight >= MinWindow && Seconds(float64(p.inFlight)/p.Capacity) >= mostAhead+p.RTT
}

// Shuns reports whether the path's first lane from a relay is one to avoid.
func (p *Path) Shuns(r *access.Relay) bool { return len(p.Sites) > 1 && r.Shunned(p.Sites[1]) }

// AskWindow reports whether the window has room, and notes it if not. A window that has rested starts afresh.
func (p *Path) AskWindow(now time.Time, class wire.Class) bool {
	if p.Paced(now, class) {
		return false
	}
	w := &p.windows[class]
	if w.inFlight == 0 && now.Sub(w.used) > windowLife {
		w.size = p.firstWindow()
	}
	if !p.Full(class) {
		return true
	}
	w.limited = now
	return false
}

// Delivered learns from a chunk that took rtt in all, and queued for wait at third sites. part is what its class
// has of its first lane beside other parties, or 0.
func (p *Path) Delivered(now time.Time, class wire.Class, size int, rtt, wait time.Duration, part float64) {
	if p.smooth == 0 {
		p.smooth, p.jitter = rtt, rtt/4
	}
	p.jitter += ((rtt - p.smooth).Abs() - p.jitter) / 8
	p.smooth += (rtt - p.smooth) / 8
	p.overdue -= p.overdue / overdueMemory

	w := &p.windows[class]
	queued := w.size * wait.Seconds() / max(rtt, wait, time.Millisecond).Seconds()
	perRoundTrip := (max(p.Rate*transitWait.Seconds(), part*contestedQueue) - queued) / 2
	if wait < CalmWait {
		perRoundTrip = max(perRoundTrip, w.size/2)
	}
	if perRoundTrip < 0 || (now.Sub(w.limited) < p.smooth && now.Sub(w.cut) > p.smooth) {
		w.size = min(max(w.size+perRoundTrip*float64(size)/max(w.size, MinWindow), MinWindow), maxWindow)
	}
}

// Congested shrinks a class's window, once for each round trip's worth of bad news.
func (p *Path) Congested(now time.Time, class wire.Class) {
	if w := &p.windows[class]; now.Sub(w.cut) > max(p.smooth, p.RTT) {
		w.cut, w.size = now, max(min(w.size, float64(w.inFlight))/2, MinWindow)
	}
}

// Timeout returns how long a message may go unacknowledged. Lanes repair loss
// by themselves, which takes a second round trip, so there is time for that.
func (p *Path) Timeout(class wire.Class, size int) time.Duration {
	const allowance = 200 * time.Millisecond
	// The time to send matters only on a very slow link. A control message waits for no
	// chunk, and there a lost one would otherwise hold up its stream for a minute.
	ahead := wire.ChunkSize
	if class == wire.Control {
		ahead = max(size, controlAhead)
	} else if p.Crawls() { // chunks on several lanes share the link, and a copy would only be one more
		ahead = min(max(ahead, p.inFlight/2), 3*ahead)
	}
	sending := Seconds(4 * float64(ahead) / p.Capacity)
	queues := min(p.Delay-p.RTT/2, 300*time.Millisecond)
	usual := 2*(p.RTT+queues) + allowance
	return min(max(p.smooth+4*p.jitter, usual, min(p.overdue, mostOverdue*usual)), 5*time.Second) + sending
}

// Overdue hears that a message that was taken for lost has been acknowledged after all, before its copy. Machines that stall and lanes
// that repair make a few in a thousand late, which no mean shows, and each copy adds to their load. So later ones get a little longer than that took.
func (p *Path) Overdue(took time.Duration) { p.overdue = max(p.overdue, took*5/4) }

// Seconds converts a time that has been reckoned from a rate, and so may be endless.
func Seconds(s float64) time.Duration { return time.Duration(min(s, 3600) * float64(time.Second)) }
