package udp

import (
	"net"

	"github.com/braid-net/braid/internal/sys/rawio"
)

const (
	// flowRate is the bytes a second that one pair of ports should carry: 1.5 Gbit/s. Clouds cap
	// a flow at 3 to 5, and a lane that is held to such a cap must measure enough to open another.
	flowRate = 1.5e9 / 8
	// maxFlows is more than one goroutine can fill.
	maxFlows = 16
)

// flowsFor returns how many source ports a lane of some capacity takes turns on.
// A slow lane keeps to one, since flows may take different routes and so be reordered.
func flowsFor(capacity float64) int { return 1 + int(min(capacity/flowRate, maxFlows-1)) }

// outbound is the socket of one flow.
type outbound struct {
	conn   *net.UDPConn
	socket *rawio.Socket
	out    *batchWriter
}

func dialFlow(to *net.UDPAddr) (*outbound, error) {
	conn, err := net.DialUDP("udp", nil, to)
	if err != nil {
		return nil, err
	}
	socket, err := rawio.New(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	tune(conn, false)
	return &outbound{conn, socket, newBatchWriter(socket)}, nil
}

// nextFlow takes the first so many flows in turn, and opens them as they are needed.
func (l *Lane) nextFlow(flows int) *outbound {
	l.turn = (l.turn + 1) % flows
	if l.turn == len(l.flows) {
		f, err := dialFlow(l.to)
		if err != nil { // out of descriptors or ports, so those that are open must do
			l.turn = 0
			return l.flows[0]
		}
		l.flows = append(l.flows, f)
		l.readers.Go(func() { l.readAcks(f.socket) })
	}
	return l.flows[l.turn]
}
