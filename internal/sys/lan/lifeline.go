package lan

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// A host that has ended must be told from one that is paused or cut off, and its usual connections cannot
// do that: both ends give those up after a short silence. So it also holds a lifeline, on which it says which process it is and then
// nothing more. It closes that only when its endpoint closes, and the kernel does when the process dies.
//
// A proxy that closes looks the same to the relay. So the host also says from which address it calls, and if the relay sees
// another, it believes only a goodbye. A process that is killed behind a proxy is then waited for, as a silent one is.

const (
	// lifelines is how many a host holds, so that one relay that is down or paused hides nothing.
	lifelines = 2
	// lifelineEvery is how soon one that has ended is replaced.
	lifelineEvery = 2 * time.Second
)

// place is a relay at one address. Its process at an earlier one may run on, or hang, with a lifeline that tells nobody.
type place struct {
	relay pki.Identity
	addr  string
}

func placeOf(call secure.Call) place { return place{call.To, call.Addr} }

// holder keeps a host's lifelines, to relays that it has attached to.
type holder struct {
	ctx     context.Context // ends when the endpoint closes
	process uint32
	wills   func() []mesh.Will // may be nil
	running sync.WaitGroup

	mu   sync.Mutex     // a leaf
	held map[place]bool // true while the host is attached to that relay; only those count
}

// open makes a lifeline to the relay of a call, unless there is one or there are enough.
func (h *holder) open(ctx context.Context, call secure.Call) {
	relay := placeOf(call)
	if !h.reserve(relay) {
		return
	}
	call.Purpose = secure.Lifeline
	conn, err := call.Dial(ctx)
	if err != nil {
		h.release(relay)
		return
	}
	from := nameOf(conn.Socket().LocalAddr())
	_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, h.process), from[:]...)) // if this fails, so does the read
	h.running.Go(func() {
		defer h.release(relay)
		defer conn.Close()
		defer context.AfterFunc(h.ctx, func() {
			last := []byte{0} // the goodbye
			if h.wills != nil {
				for some := range slices.Chunk(h.wills(), mesh.MaxWills) {
					last = wire.Append(last, testament{some})
				}
			}
			_, _ = conn.Write(last)
			conn.Close()
		})()
		_, _ = conn.ReadByte()
		if tcp, ok := conn.Socket().(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // this host lives on, so the end must not look clean
		}
	})
}

func (h *holder) reserve(relay place) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	counted := 0
	for _, attached := range h.held {
		if attached {
			counted++
		}
	}
	_, has := h.held[relay]
	if has || counted < lifelines {
		h.held[relay] = true
	}
	return !has && counted < lifelines
}

// detach lets another relay have a lifeline too. This one may have lost power, which TCP takes minutes to find, or may only be paused.
func (h *holder) detach(relay place) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.held[relay] {
		h.held[relay] = false
	}
}

func (h *holder) release(relay place) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.held, relay)
}

// AwaitEnd is the relay's end of a lifeline. It returns once that is over, and reports whether the process is.
func AwaitEnd(conn *secure.Conn) (process uint32, ended bool) {
	if binary.Read(conn, binary.BigEndian, &process) != nil {
		return 0, false
	}
	var from [addressSize]byte
	if _, err := io.ReadFull(conn, from[:]); err != nil {
		return process, false
	}
	_, err := conn.ReadByte()
	return process, err == nil || (err == io.EOF && from == nameOf(conn.Socket().RemoteAddr()))
}

// Any number of testaments follow a goodbye.
type testament struct {
	wills []mesh.Will `most:"8"`
}

// ReadWills returns those that a host has left on a lifeline that has ended.
func ReadWills(conn *secure.Conn) (wills []mesh.Will) {
	const maxTestament = 1 << 10
	for len(wills) < mesh.MaxLeft {
		last, err := wire.Receive[testament](conn, maxTestament)
		if err != nil || len(last.wills) == 0 {
			break
		}
		wills = append(wills, last.wills...)
	}
	return wills
}

const addressSize = 18

func nameOf(addr net.Addr) (name [addressSize]byte) {
	if tcp, ok := addr.(*net.TCPAddr); ok {
		copy(name[:], tcp.IP.To16())
		binary.BigEndian.PutUint16(name[net.IPv6len:], uint16(tcp.Port))
	}
	return name
}
