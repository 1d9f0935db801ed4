package udp

import (
	"slices"
	"time"
)

const (
	// minPacket crosses any IPv6 path, and any IPv4 path worth using.
	minPacket = 1200
	maxPacket = 8952
	// LeastMTU carries minPacket over either kind of IP.
	LeastMTU    = minPacket + ipv6Headers
	ipv6Headers = 48
	// Sizes between ethernetPacket and maxPacket are tried only from a machine that has
	// jumbo frames. Elsewhere they cannot cross, and cost a very slow link seconds.
	ethernetPacket = 1472
	// The search is repeated, in case the path has changed.
	searchEvery  = 5 * time.Minute
	searchRounds = 3
	// A path that will not carry usualPacket, as any ordinary tunnel does, is reported
	// to operators. That size alone is tried often, so that the report ends soon after the fault.
	usualPacket = 1392
	usualEvery  = 5 * time.Second
	// A burst of loss can take a whole search. So the report waits until usualTries more, usualGap apart, are lost too.
	usualTries = 10
	usualGap   = 200 * time.Millisecond
	// When nothing as large as a lost packet has arrived for doubtTime, the size
	// is tried again every doubtEvery. The path has shrunk if blackHolePackets such tries are lost.
	doubtTime        = 400 * time.Millisecond
	doubtEvery       = 25 * time.Millisecond
	blackHolePackets = 8
	// Even minPacket is too large if so many of the largest are lost, over so long, while pings are answered.
	chokedPackets = 64
	chokedTime    = time.Second
	// After so many of them the lane tries minPacket itself, and waits for no frame to do so.
	suspectPackets = 4
)

// packetSizes are the UDP payloads of common paths: tunnels, IPv6, Ethernet, and
// jumbo frames of 8,500 bytes (between a cloud's regions), 8,896 and 9,000.
var packetSizes = [...]int{1252, 1352, 1392, 1432, 1452, ethernetPacket, 8452, 8848, maxPacket}

// mtuSearch finds the largest packet that the path carries by trying them, as
// in RFC 8899. It needs no ICMP.
type mtuSearch struct {
	size  int
	next  int // the index of the size to try
	round int
	due   time.Duration

	usualDue  time.Duration
	usualLost int // its tries, since the first search ended

	doubted int           // the largest packet lost since one as large arrived; 0 if none
	crossed int           // the largest that has arrived since that doubt began, or minPacket
	retry   time.Duration // when to begin trying size again
	tried   time.Duration // when it last was
	lost    int           // such tries

	// At minPacket there is no smaller size to fall back on.
	choking struct {
		size, lost int // the last packet larger than a ping that was lost, and how many have been since one as large arrived
		tries      int // among those
		since      time.Duration
	}
	choked bool // the lane must stay down until a packet of minPacket arrives
}

// retryAt returns when to try the present size again, if it is in doubt. gap is how often the link is believed to bear that, and rest the least that its queue allows.
//
// A black hole's losses pass for congestion, so that belief soon falls to nearly nothing. Each
// try that is lost therefore halves the gap. The first that crosses a slow link ends the tries.
func (m *mtuSearch) retryAt(gap, rest time.Duration) (at time.Duration, inDoubt bool) {
	from, lost, inDoubt := m.retry, m.lost, m.doubted > 0
	if c := m.choking; c.lost >= suspectPackets {
		from, lost, inDoubt = c.since+doubtTime, c.tries, true
	}
	return max(from, m.tried+max(doubtEvery, gap>>lost, rest)), inDoubt
}

// probe returns the size of a larger packet to try now, or 0.
func (m *mtuSearch) probe(now, rtt time.Duration, jumbo, slow bool) int {
	if slow {
		return 0
	}
	if m.round >= searchRounds && m.size < usualPacket && now >= m.usualDue {
		m.usualDue = now + usualEvery
		if m.usualLost < usualTries {
			m.usualDue = now + usualGap
		}
		return usualPacket
	}
	if now < m.due {
		return 0
	}
	for m.next < len(packetSizes) {
		size := packetSizes[m.next]
		m.next++
		if size > m.size && (jumbo || size <= ethernetPacket || size == maxPacket) {
			return size
		}
	}
	m.next, m.round, m.due = 0, m.round+1, now+2*rtt
	if m.round%searchRounds == 0 {
		m.due = now + searchEvery
	}
	return 0
}

func (m *mtuSearch) observe(now time.Duration, size int, arrived, probe bool) {
	switch {
	case arrived:
		if probe && size == usualPacket && size > m.size && m.round >= searchRounds {
			m.due = now // the hole has closed
		}
		if probe {
			m.size = max(m.size, size)
		}
		m.crossed = max(m.crossed, size)
		if size >= m.doubted {
			m.doubted, m.lost = 0, 0
		}
	case probe:
		if size == usualPacket && m.round >= searchRounds {
			m.usualLost++
		}
		if size == m.size && m.doubted > 0 {
			m.lost++
		}
	case size > m.size:
		// It was sent before the path shrank. No try of the present size could end a doubt of it.
	case size > minPacket:
		if m.doubted == 0 {
			m.retry, m.crossed = now+doubtTime, minPacket
		}
		m.doubted = max(m.doubted, size)
	}
}

// tooLarge reports whether its size may explain the loss of a packet, which then says nothing of the link's capacity.
func (m *mtuSearch) tooLarge(now time.Duration, size int) bool {
	return size > m.size || (size > m.crossed && m.doubted > 0 && now >= m.retry)
}

// watchForChoking finds a path that carries only pings and other small packets.
// The lane would seem to work, and so keep a TCP lane from taking its place.
func (m *mtuSearch) watchForChoking(now time.Duration, size int, arrived, probe bool) {
	const leastIPv4 = 576 - ipOverhead
	c := &m.choking
	switch {
	case arrived && size >= c.size:
		c.size, c.lost, c.tries = 0, 0, 0
		m.choked = m.choked && size < minPacket
	case arrived, probe && size > minPacket, size <= headerSize+tagSize, m.size > minPacket:
	case size <= leastIPv4 && c.size > leastIPv4: // chance may have taken it, and the next of its size must not clear larger ones
	default:
		if c.lost == 0 {
			c.since = now
		}
		if probe {
			c.tries++
		}
		c.size, c.lost = min(size, minPacket), c.lost+1
		m.choked = m.choked || (c.lost >= chokedPackets && now-c.since >= chokedTime)
	}
}

// restart begins the search again after the lane has failed, as a choked one does again and again.
func (m *mtuSearch) restart() { *m = mtuSearch{size: minPacket, choking: m.choking, choked: m.choked} }

// pingSize is that of the pings that keep a lane up, or bring it up.
func (m *mtuSearch) pingSize() int {
	if m.choked {
		return minPacket
	}
	return headerSize + tagSize
}

// shortOf returns the size of the IP packets in use, if the search has ended below
// both what is usual and the MTU that the kernel believes in; otherwise 0.
func (m *mtuSearch) shortOf(believed int) int {
	if m.choked {
		return 576 // as TCP will use
	}
	next := slices.IndexFunc(packetSizes[:], func(size int) bool { return size > m.size })
	if m.usualLost < usualTries || m.size >= usualPacket || packetSizes[next]+ipv6Headers > believed {
		return 0
	}
	return m.size + ipOverhead
}

// restartIfShrunk starts the search again if the path no longer carries the size found, and reports whether it did.
// Nor may it carry minPacket, so that is in doubt until one arrives.
func (m *mtuSearch) restartIfShrunk(now time.Duration) bool {
	if m.lost < blackHolePackets {
		return false
	}
	*m = mtuSearch{size: minPacket}
	m.choking.size, m.choking.lost, m.choking.since = minPacket, suspectPackets, now
	return true
}
