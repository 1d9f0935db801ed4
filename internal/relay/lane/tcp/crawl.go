package tcp

import (
	"time"

	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/sys/rawio"
	"github.com/braid-net/braid/internal/sys/secure"
)

// A pool of connections helps on a link that loses packets. On one that is only very slow, their handshakes and pings fill it, and
// their chunks all arrive together, minutes late. The queue tells the two apart: a lane crawls if it meets a long one, and yet carries little.
// But a route that has grown longer looks like a queue, and an idle lane carries little too. So a lane that has been fast crawls only
// if data waits, and adds such a queue to the delay at rest. One that has not cannot wait for that proof:
// its handshakes and pings may keep any data from coming.

const (
	crawlQueue = 300 * time.Millisecond
	// crawlLife outlasts the pauses between chunks.
	crawlLife = 10 * time.Second
	crawlPing = time.Second
	// crawlSilence is added to silence. It outlasts two of TCP's timeouts behind such a queue.
	crawlSilence = 8 * time.Second
	rateMemory   = time.Second
	// crawlProof outlasts the time that idle connections take to gather speed on a long route.
	crawlProof = 3 * time.Second
)

// reading is what the kernel says of a lane's connections together.
type reading struct {
	queue   time.Duration // that the control connection meets
	crossed uint64        // bytes, since the last reading
	unsent  bool
}

func leastTrip(conn *secure.Conn) time.Duration {
	return time.Duration(rawio.TCPInfo(conn.Socket()).Min_rtt) * time.Microsecond
}

// read needs Lane.mu.
func (l *Lane) read() (r reading) {
	for c := range l.conns {
		info := rawio.TCPInfo(c.Socket())
		crossed := max(info.Bytes_acked, c.crossed) - c.crossed // a socket that has just closed says 0
		r.crossed, c.crossed = r.crossed+crossed, c.crossed+crossed
		r.unsent = r.unsent || info.Notsent_bytes > 0
		if c.control && crossed > 0 {
			r.queue = time.Duration(info.Rtt)*time.Microsecond - leastTrip(c.Conn)
		}
	}
	return r
}

// crawl decides whether a lane crawls. The zero value says that it does not.
type crawl struct {
	rate      float64 // bytes a second that have lately crossed
	at, until time.Time
	wasFast   bool          // the rate has reached lane.Slow
	waited    time.Duration // by data, at a lower rate
	busy      time.Time     // when data last waited
	atRest    time.Duration // the queue that the lane seemed to meet while none did
}

// note takes a reading, and returns the bytes since the last at the smoothed rate.
func (c *crawl) note(now time.Time, r reading) (bytes int) {
	elapsed := min(now.Sub(c.at), rateMemory)
	c.rate = (c.rate*rateMemory.Seconds() + float64(r.crossed)) / (rateMemory + elapsed).Seconds()
	c.at = now
	if r.unsent {
		c.waited, c.busy = c.waited+elapsed, now
	} else if !c.holds() {
		c.waited = 0
		if r.queue != 0 && now.Sub(c.busy) >= crawlProof {
			c.atRest = r.queue
		}
	}
	backlogged := r.unsent && c.waited >= crawlProof && r.queue-c.atRest >= crawlQueue
	if c.rate >= lane.Slow {
		c.until, c.wasFast, c.waited = now, true, 0
	} else if r.queue >= crawlQueue && (backlogged || !c.wasFast) {
		c.until = now.Add(crawlLife)
	}
	return int(c.rate * elapsed.Seconds())
}

func (c *crawl) holds() bool { return c.at.Before(c.until) }

func (l *Lane) crawls() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.crawl.holds()
}

// mayTake reports whether a connection may take a frame. While the lane crawls, only one at a time carries chunks.
func (l *Lane) mayTake(c *connection) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.control || !l.crawl.holds() {
		return true
	}
	if !l.conns[l.sole] {
		l.sole = c
	}
	return l.sole == c
}

// hasEnough reports whether the lane has that one connection, and either crawls or is to open no other before the given time.
func (l *Lane) hasEnough(until time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open > 0 && (l.crawl.holds() || time.Now().Before(until))
}
