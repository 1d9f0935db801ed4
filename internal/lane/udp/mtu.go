package udp

import "time"

const (
	// minPacket crosses any IPv6 path, and any IPv4 path worth using.
	minPacket = 1200
	maxPacket = 8952
	// The search is repeated, in case the path has changed.
	searchEvery  = 5 * time.Minute
	searchRounds = 3
	// When nothing as large as a lost packet has arrived for doubtTime, the size
	// is tried again every doubtEvery. The path has shrunk if blackHolePackets such tries are lost.
	doubtTime        = 400 * time.Millisecond
	doubtEvery       = 25 * time.Millisecond
	blackHolePackets = 8
)

// packetSizes are the UDP payloads of common paths: tunnels, IPv6, Ethernet and jumbo frames.
var packetSizes = [...]int{1252, 1352, 1392, 1432, 1452, 1472, maxPacket}

// mtuSearch finds the largest packet that the path carries by trying them, as
// in RFC 8899. It needs no ICMP.
type mtuSearch struct {
	size  int
	next  int // the index of the size to try
	round int
	due   time.Duration

	doubted int           // the largest packet lost since one as large arrived; 0 if none
	retry   time.Duration // when to try size again
	lost    int           // such tries
}

// probe returns the size of a packet to try now, or 0.
func (m *mtuSearch) probe(now, rtt time.Duration) int {
	if m.doubted > 0 && now >= m.retry {
		m.retry = now + doubtEvery
		return m.size
	}
	if now < m.due {
		return 0
	}
	for m.next < len(packetSizes) {
		if m.next++; packetSizes[m.next-1] > m.size {
			return packetSizes[m.next-1]
		}
	}
	if m.next, m.round, m.due = 0, m.round+1, now+2*rtt; m.round%searchRounds == 0 {
		m.due = now + searchEvery
	}
	return 0
}

func (m *mtuSearch) observe(now time.Duration, size int, arrived, probe bool) {
	switch {
	case arrived:
		if probe {
			m.size = max(m.size, size)
		}
		if size >= m.doubted {
			m.doubted, m.lost = 0, 0
		}
	case probe:
		if size == m.size && m.doubted > 0 {
			m.lost++
		}
	case size > minPacket:
		if m.doubted == 0 {
			m.retry = now + doubtTime
		}
		m.doubted = max(m.doubted, size)
	}
}

// shrunk starts the search again if the path no longer carries the size found, and reports whether it did.
func (m *mtuSearch) shrunk() bool {
	if m.lost < blackHolePackets {
		return false
	}
	*m = mtuSearch{size: minPacket}
	return true
}
