package udp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/sys/procs"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// timerGrain is the shortest wait that the runtime's timers keep well.
const timerGrain = 2 * time.Millisecond

// Lane is a Sender on sockets of its own. It is a lane.Lane.
type Lane struct {
	to      atomic.Pointer[net.UDPAddr]
	from    *net.UDPAddr             // nil for any port
	source  netip.Addr               // if it is valid, where flows on any port leave from
	home    atomic.Pointer[outbound] // the flow that pings, for other goroutines
	flows   [maxPorts]*outbound      // only Run uses them
	readers sync.WaitGroup
	wake    drive.Signal // from the source
	acked   drive.Signal

	mu     sync.Mutex // before the source's lock
	sender *Sender
}

// NewLane returns the lane to a Server that has given it an ID. mtu is what the kernel
// believes of the path, or 0. The caller must then call Aim or AwaitKnocks, and Run.
func NewLane(mtu int, id uint32, keys Keys, source lane.Source) *Lane {
	sender := NewSender(id, keys, source, time.Now())
	sender.jumbo, sender.ports.most = mtu > ethernetPacket+ipOverhead, maxPorts
	return &Lane{wake: drive.NewSignal(), acked: drive.NewSignal(), sender: sender}
}

// Aim says where the lane's packets are to go from now on.
func (l *Lane) Aim(to netip.AddrPort) {
	if old := l.to.Load(); old == nil || old.AddrPort() != to {
		l.to.Store(net.UDPAddrFromAddrPort(to))
	}
}

// SendFrom says which of the machine's addresses the lane's packets leave from, unless that is the zero value. It must come before Run.
func (l *Lane) SendFrom(source netip.Addr) { l.source = source }

// PathMTU returns the largest packet that the kernel now believes to cross the lane's path, as ICMP or the route has told it; 0 if unknown.
func (l *Lane) PathMTU() int {
	if f := l.home.Load(); f != nil {
		return pathMTU(f.conn)
	}
	return 0
}

// Shrunk returns the size of the lane's IP packets if a black hole keeps them well below the path's MTU, or else 0.
func (l *Lane) Shrunk(mtu int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sender.mtu.shortOf(mtu)
}

// Wake implements lane.Lane.
func (l *Lane) Wake() { l.wake.Raise() }

// Run implements lane.Lane.
func (l *Lane) Run(ctx context.Context) {
	fine := procs.NewTimer()
	defer fine.Close()
	buf, timer := make([]byte, MaxBatch), time.NewTimer(0)
	for woken := false; ctx.Err() == nil; {
		l.mu.Lock()
		if woken {
			l.sender.Wake()
		}
		now := time.Now()
		batch, size := l.sender.Poll(now, buf)
		deadline, precise, from := l.sender.Deadline(), l.sender.Precise(), l.sender.ports.chosen()
		deadline, slack := deadline.Add(l.sender.Rest()), l.sender.rate.TimeFor(l.sender.burst())
		l.mu.Unlock()
		woken = false
		if len(batch) > 0 {
			l.send(ctx, from, batch, size)
			continue
		}
		wait := time.Until(deadline)
		if precise && wait < timerGrain {
			fine.Sleep(wait, slack)
			continue
		}
		timer.Reset(wait)
		select {
		case <-l.wake:
			woken = true
		case <-l.acked:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	l.readers.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sender.Close(time.Now())
}

func (l *Lane) readAcks(f *outbound, socket *rawio.Socket) {
	for buf := make([]byte, MaxAck); ; {
		n, _, err := socket.ReadMessage(buf, nil, nil)
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err != nil {
			continue // an ICMP error, which anyone could have forged
		}
		l.mu.Lock()
		err = l.sender.Receive(time.Now(), buf[:n])
		if err == nil {
			l.sender.ports.answered(f.port, f.life)
		}
		stirred := l.sender.Stirred()
		l.mu.Unlock()
		if err == nil && stirred {
			l.acked.Raise()
		}
	}
}
