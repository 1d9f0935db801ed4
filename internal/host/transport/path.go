package transport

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
	// Below calmWait there is no queue to speak of, and a window grows quickly.
	calmWait  = 8 * time.Millisecond
	minWindow = 2 * wire.ChunkSize
	maxWindow = 512 << 20
	jamTime   = 500 * time.Millisecond
	// After this long unused, a path's window starts again from the plan.
	windowLife = time.Second
	// mostAhead is what the least window takes a path that crawls.
	mostAhead = 4 * time.Second
	// controlAhead is a packet, which is the least that a control message may wait for.
	controlAhead = 1500
)

// path is one chain of sites, as this endpoint uses it.
//
// Credit from the first relay says nothing of the links beyond it, so a path
// also has a window. Relays stamp each chunk with the time that it queued at
// third sites, and the window settles where the path keeps rate x transitWait
// bytes in those queues, as in FAST TCP. Paths that share a link then share it
// in proportion to their planned rates, however wrong or old the plan.
type path struct {
	sites []mesh.Site
	bytes uint64
	pass  float64
	used  time.Time

	// From the table and the plan.
	rtt      time.Duration // with no queues
	delay    time.Duration // one way, with the present queues
	held     time.Duration // the part of that delay which every other path would have too
	backlog  time.Duration // to send what endpoints already have for its links
	capacity float64       // of its narrowest link
	back     float64       // and of the narrowest in the other direction
	share    float64       // the least that a link has for each pair of sites that needs it
	rate     float64       // this host's part of the planned rate, or else of the capacity
	planned  float64       // the last planned rate

	flights  fifo.Queue[*flight] // in order of sending, but for those given more time; some have landed
	inFlight int
	window   float64
	limited  time.Time // when the window last held a message back
	cut      time.Time
	paces    [wire.Classes]pace
	smooth   time.Duration // round trip from sending to acknowledgement
	jitter   time.Duration
}

func (p *path) survey(table mesh.Table, crowds *crowds, hosts int) {
	p.share = math.MaxUint32
	p.rtt, p.delay, p.backlog, p.capacity, p.back = 0, 0, 0, math.MaxUint32, math.MaxUint32
	for i := 1; i < len(p.sites); i++ {
		row := table[p.sites[i-1]]
		l := row.Links[p.sites[i]]
		l.Capacity = l.CapacityOrAssumed()
		p.rtt += l.RTT + 2*l.Lag
		p.delay += l.RTT/2 + l.Lag + l.Wait
		backlog := float64(row.Work.To[p.sites[i]].Total()) / l.Capacity
		if i > 1 { // the ends' uplinks are the same for every path
			backlog = max(backlog, row.Draining())
		}
		p.backlog += seconds(backlog)
		p.capacity = min(p.capacity, l.Capacity)
		p.share = min(p.share, l.Capacity/float64(max(crowds.pairs[p.sites[i-1]][p.sites[i]], 1)))
		p.back = min(p.back, table[p.sites[i]].Links[p.sites[i-1]].CapacityOrAssumed())
	}
	p.held = p.heldFor(table)
	// Unplanned, it asks for less than a planned path would.
	p.rate = p.capacity / float64(2*hosts)
}

func (p *path) setRate(rate float64) {
	p.rate = rate
	if rate > 1.5*p.planned {
		p.window = max(p.window, p.firstWindow())
	}
	p.planned = rate
}

func (p *path) firstWindow() float64 {
	switch len(p.sites) {
	case 1:
		return 4 << 20 // within the site, where no credit applies
	case 2:
		return maxWindow // credit is enough, until something bounces
	}
	return max(p.rate*(p.rtt+access.QueueTime+2*transitWait).Seconds(), minWindow)
}

// jammed reports whether the path's queues are so long that it holds up more than it carries.
func (p *path) jammed() bool { return p.delay-p.held-p.rtt/2 > jamTime }

// clear reports whether the path could take a chunk without jamming. Where all links
// are so slow that one chunk does, it would be rescued from each in turn, for ever.
func (p *path) clear() bool {
	return p != nil && p.delay-p.rtt/2+seconds(wire.ChunkSize/p.capacity) <= jamTime
}

// crawls reports whether one chunk takes the path seconds.
func (p *path) crawls() bool { return p.capacity < access.Crawl }

// brimful reports whether the path has seconds of chunks to carry already. More would go to
// other lanes, which share the link, so that none arrived for minutes.
func (p *path) brimful() bool {
	return p.inFlight >= minWindow && seconds(float64(p.inFlight)/p.capacity) >= mostAhead+p.rtt
}

// shuns reports whether the path's first lane from a relay is one to avoid.
func (p *path) shuns(r *access.Relay) bool { return len(p.sites) > 1 && r.Shunned(p.sites[1]) }

// askWindow reports whether the window has room, and notes it if not. A window that has rested starts afresh.
func (p *path) askWindow(now time.Time, class wire.Class) bool {
	if !p.paces[class].allows(now) {
		return false
	}
	if p.inFlight == 0 && now.Sub(p.used) > windowLife {
		p.window = p.firstWindow()
	}
	if float64(p.inFlight) < p.window && !p.brimful() {
		return true
	}
	p.limited = now
	return false
}

// delivered learns from a chunk that took rtt in all, and queued for wait at third sites.
func (p *path) delivered(now time.Time, size int, rtt, wait time.Duration) {
	if p.smooth == 0 {
		p.smooth, p.jitter = rtt, rtt/4
	}
	p.jitter += ((rtt - p.smooth).Abs() - p.jitter) / 8
	p.smooth += (rtt - p.smooth) / 8

	queued := p.window * wait.Seconds() / max(rtt, wait, time.Millisecond).Seconds()
	perRoundTrip := (p.rate*transitWait.Seconds() - queued) / 2
	if wait < calmWait {
		perRoundTrip = max(perRoundTrip, p.window/2)
	}
	if perRoundTrip < 0 || (now.Sub(p.limited) < p.smooth && now.Sub(p.cut) > p.smooth) {
		p.window = min(max(p.window+perRoundTrip*float64(size)/max(p.window, minWindow), minWindow), maxWindow)
	}
}

// congested shrinks the window, once for each round trip's worth of bad news.
func (p *path) congested(now time.Time) {
	if now.Sub(p.cut) > max(p.smooth, p.rtt) {
		p.cut, p.window = now, max(min(p.window, float64(p.inFlight))/2, minWindow)
	}
}

// timeout returns how long a message may go unacknowledged. Lanes repair loss
// by themselves, which takes a second round trip, so there is time for that.
func (p *path) timeout(class wire.Class, size int) time.Duration {
	const allowance = 200 * time.Millisecond
	// The time to send matters only on a very slow link. A control message waits for no
	// chunk, and there a lost one would otherwise hold up its stream for a minute.
	ahead := wire.ChunkSize
	if class == wire.Control {
		ahead = max(size, controlAhead)
	} else if p.crawls() { // chunks on several lanes share the link, and a copy would only be one more
		ahead = min(max(ahead, p.inFlight/2), 3*ahead)
	}
	sending := seconds(4 * float64(ahead) / p.capacity)
	queues := min(p.delay-p.rtt/2, 300*time.Millisecond)
	return min(max(p.smooth+4*p.jitter, 2*(p.rtt+queues)+allowance), 5*time.Second) + sending
}
