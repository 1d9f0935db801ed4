package lan

import (
	"time"

	"github.com/braid-net/braid/internal/sys/rawio"
)

const (
	// gaugeEvery is how often a port that is writing asks the kernel how that is going.
	gaugeEvery = 40 * time.Millisecond
	// A port that has finished no write for stoppedAfter, beyond what its last pace explains, is
	// not slow but stopped, or idle. Its backlog must not put off the finding that a relay is dead.
	stoppedAfter = 150 * time.Millisecond
	// A round trip of queuedTrip within a site is mostly a queue. TCP resends what that has dropped within queueMemory.
	queuedTrip  = 5 * time.Millisecond
	queueMemory = 500 * time.Millisecond
)

// reading is what the kernel says of a connection. Its counters wrap.
type reading struct {
	at                time.Time
	delivered, resent uint32        // packets
	refused           time.Duration // all the time for which the far process had no room
	trip              time.Duration
	wait              time.Duration // for what is unsent to arrive; 0 if nothing is
}

// gauge is a port's last readings. The port's lock guards it.
type gauge struct {
	last, taken reading
	choked      bool
	queuedAt    time.Time
}

func (g *gauge) record(r reading) {
	g.choked = r.wait > 0 && r.refused-g.last.refused < r.at.Sub(g.last.at)/4
	g.last = r
	if r.trip >= queuedTrip {
		g.queuedAt = r.at
	}
}

// TakeLosses implements access.Gauged.
func (p *Port) TakeLosses() (delivered, resent int, queued bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, before := p.gauge.last, p.gauge.taken
	// A resend that proves needless is taken off the count, perhaps only in the
	// next reading. It is then set against the next that comes.
	resent = max(int(int32(last.resent-before.resent)), 0)
	p.gauge.taken = reading{delivered: last.delivered, resent: before.resent + uint32(resent)}
	return int(last.delivered - before.delivered), resent, last.at.Sub(p.gauge.queuedAt) < queueMemory
}

// Backlog implements access.Gauged.
func (p *Port) Backlog() (wait time.Duration, choked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, last := time.Now(), p.gauge.last
	if now.Sub(last.at) > stoppedAfter+4*last.wait {
		return 0, false
	}
	wait = max(last.wait-now.Sub(last.at), 0)
	for _, chunks := range p.queues[1:] {
		if chunks.Len() > 0 {
			wait = max(wait, now.Sub(chunks.At(0).since)+last.wait)
		}
	}
	return wait, p.gauge.choked
}

// measure is called by the writer, after each write.
func (p *Port) measure() {
	if time.Since(p.gauge.last.at) < gaugeEvery { // only the writer changes it
		return
	}
	info := rawio.TCPInfo(p.conn.Socket())
	r := reading{at: time.Now(), delivered: info.Delivered, resent: info.Total_retrans - info.Dsack_dups}
	r.refused = time.Duration(info.Rwnd_limited) * time.Microsecond
	r.trip = time.Duration(info.Rtt) * time.Microsecond
	p.follow(&info, info.Notsent_bytes > 0 && p.gauge.last.wait > 0)
	if info.Notsent_bytes > 0 {
		windows := 1 + float64(info.Notsent_bytes)/max(float64(info.Snd_cwnd)*float64(info.Snd_mss), 1)
		r.wait = time.Duration(windows*float64(info.Rtt)) * time.Microsecond
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gauge.record(r)
}
