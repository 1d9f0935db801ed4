package udp

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A relay that may only dial out receives a lane by knocking: it sends a packet to the sender's
// Server, which opens its own firewall for replies. The lane then leaves from that Server's port,
// for wherever the knock came from. Knocks are the pings of a lane of their own, so none can be forged or replayed.

// AwaitKnocks aims l at each knock until remove is called, and returns the ID that knocks must bear.
// at is the address of this machine that they come to.
func (s *Server) AwaitKnocks(l *Lane, at netip.Addr, keys Keys) (id uint32, remove func()) {
	l.from = net.UDPAddrFromAddrPort(netip.AddrPortFrom(at, uint16(s.Addr().Port)))
	l.sender.ports.most = 1 // the far firewall lets in one pair
	return s.add((*wire.Frame).Release, l.Aim, keys)
}

// Knock brings in a lane that Add admitted, until ctx ends. It knocks whenever that lane
// is silent, and from another port if it stays so. The other arguments are as for SendFrom and AwaitKnocks.
func (s *Server) Knock(ctx context.Context, lane uint32, source netip.Addr, to netip.AddrPort, id uint32, keys Keys) {
	const period = idlePing + 100*time.Millisecond
	var readers sync.WaitGroup
	defer readers.Wait()
	knocks := box{id: id, keys: keys}
	var conn *net.UDPConn
	var heard time.Time
	for number, taken := uint64(1), uint64(0); ; number++ {
		before := taken
		taken = s.Tally(lane).Taken
		if taken > before {
			heard = time.Now()
		} else if time.Since(heard) > portPatience {
			if opened, err := new(dialerFrom(source)).Dial("udp", to.String()); err == nil {
				next := opened.(*net.UDPConn)
				tune(next, true)
				readers.Go(func() { s.read(next) })
				closeIfOpen(conn)
				conn, heard = next, time.Now()
			}
		}
		if taken == before && conn != nil {
			ping := append(knocks.appendPrefix(nil, number), 0, 0, 0, 0, 0, 0, shardPing, 0)
			_, _ = conn.Write(knocks.seal(ping, headerSize, number, nil))
		}
		select {
		case <-time.After(period):
		case <-ctx.Done():
			closeIfOpen(conn)
			return
		}
	}
}

func closeIfOpen(conn *net.UDPConn) {
	if conn != nil {
		conn.Close()
	}
}
