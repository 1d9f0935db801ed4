package sim

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/lab/weather"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/secure"
)

// linkSpec is one direction between two sites. The zero value is no link.
type linkSpec struct {
	capacity float64 // bytes a second
	delay    time.Duration
	queue    time.Duration // the longest wait, beyond which packets are dropped
	bucket   time.Duration // of its capacity, which passes at once after a rest
	routes   time.Duration // how much more delay the longest of its routes has than the shortest
	defects
}

// defects is what befalls packets, each as a share of them.
type defects struct {
	loss, duplicate, reorder, corrupt float64
}

type link struct {
	linkSpec
	usual   linkSpec
	cut     bool
	mtu     int           // if not 0, larger packets vanish
	only    [2]*machine   // if set, the one pair of relays between which it works
	free    time.Duration // when its queue will be empty; in the past by the tokens in its bucket
	carried int           // bytes

	// uplink is shared by all that the near site sends, and downlink by all that the far site receives. Either may be nil.
	uplink, downlink *link
	shaper           *shaper // may be nil

	narrows

	jitter    weather.Jitter
	bursts    weather.Bursts
	burstLoss float64 // the part of loss that comes as those

	// foresee, if set, gives the capacity that a packet will meet at the head of the queue.
	foresee func(at time.Duration) float64
}

func (w *world) buildLinks() {
	w.links = make([][]*link, len(w.relays))
	for from := range w.links {
		for to := range w.relays {
			l := new(link)
			if from != to {
				l.usual = w.link(from, to)
				l.linkSpec = l.usual
			}
			w.links[from] = append(w.links[from], l)
		}
	}
}

func (w *world) sites() mesh.Site { return mesh.Site(len(w.relays)) }

// passes reports whether packets can get from one machine to another.
func (w *world) passes(from, to *machine) bool {
	if from.dark || to.dark {
		return false
	}
	if from.site == to.site {
		return lanWorks(from, to)
	}
	l := w.links[from.site][to.site]
	return l.capacity > 0 && !l.cut && !from.wanCut && !to.wanCut && (l.only[0] == nil || l.only == [2]*machine{from, to})
}

func lanWorks(a, b *machine) bool {
	return !a.lanCut && !b.lanCut && a.rack == b.rack && a.estranged != b && b.estranged != a
}

// backlog returns how long a packet would now queue.
func (l *link) backlog(now time.Duration) time.Duration { return max(l.free-now, 0) }

// overflows reports whether a packet would now be dropped, by the link or the uplink before it.
func (l *link) overflows(now time.Duration) bool {
	if l.uplink != nil {
		if l.uplink.overflows(now) {
			return true
		}
		now += l.uplink.backlog(now)
	}
	return l.backlog(now) > l.queue
}

// occupy queues bytes, and returns how long until they arrive at the far site's downlink.
func (l *link) occupy(now time.Duration, size int) time.Duration {
	l.carried += size
	at := now
	if l.uplink != nil {
		at += l.uplink.occupy(now, size)
	}
	start, capacity := max(l.free, at-l.bucket), l.capacity
	if l.foresee != nil && start-now > time.Millisecond {
		capacity = cmp.Or(l.foresee(start), capacity)
	}
	l.free = start + seconds(float64(size)/capacity)
	return l.jitter.Release(at+l.backlog(at)) - now + l.delay
}

// narrow passes packets of one size through a downlink that they have just reached. It returns
// those that fit, and how long until they have passed.
func (l *link) narrow(now time.Duration, packets []byte, size int) (passed []byte, wait time.Duration) {
	n := 0
	for ; n < len(packets) && !l.overflows(now); n += size {
		wait = l.occupy(now, size+ipOverhead)
	}
	return packets[:n], wait
}

// disorder returns what a packet is held back by: usually nothing, and now and
// then long enough to outlive the step that it belongs to.
func (w *world) disorder(l *link) time.Duration {
	switch {
	case !w.chance(l.reorder):
		return 0
	case w.chance(0.05):
		return w.between(0, 5*time.Second)
	}
	return w.between(0, l.delay+5*time.Millisecond)
}

// flip changes one bit, as often in the headers as anywhere.
func (w *world) flip(b []byte) {
	const headers = 64
	if w.chance(0.5) {
		b = b[:min(len(b), headers)]
	}
	b[w.rand.IntN(len(b))] ^= 1 << w.rand.IntN(8)
}

const lanDelay = 100 * time.Microsecond

func (w *world) roundTrip(a, b *machine) time.Duration {
	return w.links[a.site][b.site].delay + w.links[b.site][a.site].delay + 2*lanDelay + a.ill.delay + b.ill.delay
}

// dial imitates secure.Dial. done gets the process that answered, or nil.
func (p *process) dial(to *machine, done func(*process)) {
	const trips = 3 // TCP, TLS, and the greeting
	w := p.world
	rtt := w.roundTrip(p.machine, to)
	var try func(waited, retry time.Duration)
	try = func(waited, retry time.Duration) {
		far, through := to.process, w.passes(p.machine, to) && w.passes(to, p.machine)
		switch {
		case through && !to.running():
			p.after(rtt, func() { done(nil) })
		case through && (!far.paused || to.ill.listens) && waited+rtt < secure.HandshakeTime && waited+trips*rtt < secure.HandshakeLimit(rtt):
			p.after(trips*rtt, func() { done(far) })
		case waited+retry < secure.HandshakeTime:
			p.after(retry, func() { try(waited+retry, 2*retry) })
		default:
			p.after(secure.HandshakeTime-waited, func() { done(nil) })
		}
	}
	try(0, time.Second)
}
