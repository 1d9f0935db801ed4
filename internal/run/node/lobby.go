package node

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxHandshakes bounds what strangers can make a relay hold.
const maxHandshakes = 512

// lobby holds the connections that have yet to prove whose they are. A newcomer never
// waits for room, since it may be a member: the address that has most there loses its oldest.
type lobby struct {
	mu      sync.Mutex // a leaf
	waiting []net.Conn // oldest first
}

func (l *lobby) enter(conn net.Conn) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == maxHandshakes {
		counts, most := map[netip.Addr]int{}, 0
		for _, other := range l.waiting {
			counts[origin(other)]++
			most = max(most, counts[origin(other)])
		}
		i := slices.IndexFunc(l.waiting, func(other net.Conn) bool { return counts[origin(other)] == most })
		defer l.waiting[i].Close()
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
	l.waiting = append(l.waiting, conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting = slices.DeleteFunc(l.waiting, func(other net.Conn) bool { return other == conn })
	}
}

func origin(conn net.Conn) netip.Addr { return addrOf(conn.RemoteAddr()).Addr() }
