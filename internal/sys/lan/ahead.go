package lan

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// What has been written cannot be overtaken. So a port writes only aheadTime of its connection's rate at once, and has the kernel hold
// no more than that unsent. Credit, acknowledgements and votes then wait for one chunk, however slow the network.
const (
	aheadTime  = 4 * time.Millisecond
	leastAhead = 4 << 10
	mostAhead  = 2 * maxUnsent // which is no limit
	// A port is full with fullTime of chunks in its queue. That outlasts a host's tick, so it need wake nobody when it has room.
	fullTime = 5 * aheadTime
)

// follow takes the kernel's word on the connection. It is called by the writer. After a rest the round trip is that of
// delayed acknowledgements, so a connection is taken for slower only if it has been backed up at two readings.
func (p *Port) follow(info *unix.TCPInfo, backedUp bool) {
	ahead := mostAhead
	if info.Rtt > 0 {
		perTrip := float64(info.Snd_cwnd) * float64(info.Snd_mss)
		ahead = int(min(max(perTrip*float64(aheadTime.Microseconds())/float64(info.Rtt), leastAhead), mostAhead))
	}
	if ahead == p.ahead || (ahead < p.ahead && !backedUp) {
		return
	}
	rawio.Control(p.conn.Socket(), func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, min(ahead, maxUnsent))
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ahead = ahead
}

// Full implements access.Gauged.
func (p *Port) Full(class wire.Class) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := &p.queues[class]
	if q.Len() == 0 {
		return false
	}
	first := q.At(0)
	slow := p.ahead < mostAhead && q.Len()*first.frame.Size() >= p.ahead*int(fullTime/aheadTime)
	return slow || time.Since(first.since) >= fullTime
}

// Progress implements access.Gauged. It asks the kernel, since the writer's last reading may be old.
func (p *Port) Progress() access.Progress {
	info, unread := rawio.TCPInfo(p.conn.Socket()), 0
	rawio.Control(p.conn.Socket(), func(fd int) { unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	arrived := info.Bytes_acked + uint64(info.Sacked)*uint64(info.Snd_mss) // or each loss would look like a rest and then a burst
	unacked := max(int(int64(info.Bytes_sent-info.Bytes_retrans-arrived)), 0)
	unread = min(unread, int(info.Bytes_received))
	p.mu.Lock()
	defer p.mu.Unlock()
	return access.Progress{
		Out: access.Passage{Passed: arrived, Waiting: unacked + int(info.Notsent_bytes) + p.memory[1]},
		In:  access.Passage{Passed: info.Bytes_received - uint64(unread), Waiting: unread},
	}
}
