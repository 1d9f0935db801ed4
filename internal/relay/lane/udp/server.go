package udp

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/procs"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// Server receives all of a relay's incoming lanes, on one port.
type Server struct {
	// Writers is for the ports that frames are delivered to. It is held during each burst of packets.
	Writers *lan.Writers

	conns    []*net.UDPConn
	rejected atomic.Uint64

	mu    sync.RWMutex
	lanes map[uint32]*incoming
}

type incoming struct {
	mu       sync.Mutex // before the lock of whatever it delivers to
	receiver *Receiver
	knocked  func(netip.AddrPort) // nil unless its packets are knocks
}

// Listen binds a port. The caller must then call Run.
func Listen(addr string) (*Server, error) {
	s := &Server{Writers: new(lan.Writers), lanes: make(map[uint32]*incoming)}
	// The kernel deals lanes to sockets, so that they are opened in parallel.
	for range min(runtime.NumCPU(), maxSockets) {
		conn, err := (&net.ListenConfig{Control: sharePort}).ListenPacket(context.Background(), "udp", addr)
		if err != nil {
			s.close()
			return nil, err
		}
		s.conns = append(s.conns, conn.(*net.UDPConn))
		tune(conn.(*net.UDPConn), true)
		addr = conn.LocalAddr().String()
	}
	dealByLane(s.conns)
	return s, nil
}

// Addr returns the address bound.
func (s *Server) Addr() *net.UDPAddr { return s.conns[0].LocalAddr().(*net.UDPAddr) }

// Rejected returns how many packets were strangers', damaged or repeated.
func (s *Server) Rejected() uint64 { return s.rejected.Load() }

// Add admits a lane until remove is called, and returns the ID that its packets must bear. Its further
// stripes, for each of which there are keys, have the IDs that follow. So they come to different sockets.
func (s *Server) Add(deliver func(*wire.Frame), keys ...Keys) (id uint32, remove func()) {
	return s.add(deliver, nil, keys...)
}

func (s *Server) add(deliver func(*wire.Frame), knocked func(netip.AddrPort), keys ...Keys) (id uint32, remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stripes := uint32(len(keys))
	for taken := true; taken; {
		id, taken = rand.N(MaxLaneID-stripes), false
		for i := range stripes {
			taken = taken || s.lanes[id+i] != nil
		}
	}
	for i := range stripes {
		s.lanes[id+i] = &incoming{receiver: NewReceiver(id+i, keys[i], deliver, time.Now()), knocked: knocked}
	}
	return id, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for i := range stripes {
			delete(s.lanes, id+i)
		}
	}
}

// Run receives until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, conn := range s.conns {
		readers.Go(func() { s.read(conn) })
	}
	<-ctx.Done()
	s.close()
	readers.Wait()
}

func (s *Server) close() {
	for _, conn := range s.conns {
		conn.Close()
	}
}

func (s *Server) read(conn *net.UDPConn) {
	socket, err := rawio.New(conn)
	if err != nil {
		return // it has been closed
	}
	var from rawio.Peer
	small, dropped := cramped(conn), uint32(0)
	buf, control, ack := make([]byte, 1<<16), make([]byte, 128), make([]byte, 0, MaxAck)
	bursts := rawio.NewBursts(socket, s.Writers.Release)
	defer bursts.End()
	for reads := 0; ; reads++ {
		n, controlSize, err := socket.ReadMessage(buf, control, &from)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if small {
			procs.Hurry(0)
		}
		const lookEvery = 1024
		if small && reads%lookEvery == 0 && overflows(conn) != dropped {
			dropped = overflows(conn)
			limit.NoteSlowing(limit.SmallBuffers)
		}
		if !bursts.Open() {
			s.Writers.Hold()
		}
		if err == nil {
			now := time.Now()
			size, stamp, reply := describe(control[:controlSize], n, now)
			if due := s.receive(Arrival(now, now.Sub(stamp)), &from, buf[:n], size, ack); len(due) > 0 {
				_, _ = socket.WriteMessage(due, reply, &from) // the next acknowledgement repeats this one
			}
		}
		bursts.Add(n)
	}
}

// receive takes packets of one size that came together from one address, and appends to ack any answer that is due.
func (s *Server) receive(now time.Time, from *rawio.Peer, batch []byte, size int, ack []byte) []byte {
	id, ok := LaneID(batch)
	s.mu.RLock()
	lane := s.lanes[id]
	s.mu.RUnlock()
	if !ok || lane == nil {
		s.rejected.Add(1)
		if len(batch) > size { // only the first may have been damaged
			return s.receive(now, from, batch[size:], size, ack)
		}
		return nil
	}
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.receiver.From(from.AddrPort().Port())
	genuine := false
	for ; len(batch) > 0; batch = batch[min(size, len(batch)):] {
		if lane.receiver.Receive(now, batch[:min(size, len(batch))]) == nil {
			genuine = true
		} else {
			s.rejected.Add(1)
		}
	}
	if !genuine {
		return nil
	}
	if lane.knocked != nil {
		lane.knocked(from.AddrPort())
		return nil
	}
	return lane.receiver.Ack(now, ack)
}
