package udp

import "time"

const (
	// minPacket crosses any IPv6 path, and any IPv4 path worth using.
	minPacket = 1200
	maxPacket = 8952
	// The search is repeated, in case the path has changed.
	searchEvery  = 5 * time.Minute
	searchRounds = 3
	// A path has shrunk when large packets have all been lost for blackHoleTime while small ones arrive.
	blackHoleTime    = 1500 * time.Millisecond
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

	lost      int // large packets in a row
	firstLost time.Duration
}

// probe returns the size of a packet to try now, or 0.
func (m *mtuSearch) probe(now, rtt time.Duration) int {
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
	case arrived && probe:
		m.size = max(m.size, size)
	case probe || size <= minPacket:
	case arrived && size > m.size*7/8:
		m.lost = 0
	case !arrived:
		if m.lost++; m.lost == 1 {
			m.firstLost = now
		}
	}
}

// shrunk starts the search again if the path no longer carries the size found, and reports whether it did.
func (m *mtuSearch) shrunk(now time.Duration) bool {
	if m.lost < blackHolePackets || now-m.firstLost < blackHoleTime {
		return false
	}
	*m = mtuSearch{size: minPacket}
	return true
}
