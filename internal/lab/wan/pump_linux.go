package wan

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tick is how long a busy pump sleeps between passes, deaf to its devices.
	// Being woken for each packet costs both sides more than the packet does.
	tick = 200 * time.Microsecond
	// readBatch bounds the frames read from one device before deliveries and
	// other devices get a turn.
	readBatch = 16
)

// pump is the I/O shell of one shaper.
type pump struct {
	shaper   *shaper
	epoll    int
	wake     int // an eventfd that ends the wait, when stopping
	stopping atomic.Bool
	done     chan struct{}
	events   [128]unix.EpollEvent
	parts    [2]unix.Iovec
}

func startPump(s *shaper) (*pump, error) {
	p := &pump{shaper: s, done: make(chan struct{})}
	var err error
	p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	p.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		unix.Close(p.epoll)
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	go p.run()
	return p, nil
}

// watch adds a TUN's queue to those that the pump reads.
func (p *pump) watch(tun int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(tun)})
}

func (p *pump) stop() {
	p.stopping.Store(true)
	_, _ = unix.Write(p.wake, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // cannot fail on a fresh eventfd
	<-p.done
	unix.Close(p.wake)
	unix.Close(p.epoll)
}

func (p *pump) run() {
	defer close(p.done)
	clock := p.shaper.network
	var lastWork time.Duration
	for !p.stopping.Load() {
		start := clock.now()
		worked, drained := p.pass()
		busy := worked && start-lastWork < 2*tick
		if worked {
			lastWork = start
		}
		switch {
		case !drained:
		case busy:
			nap(start + tick - clock.now())
		default:
			p.wait()
		}
	}
}

// pass reads what has been sent and delivers what is due. It reports whether
// there was any such thing, and whether it read all that there was.
func (p *pump) pass() (worked, drained bool) {
	// Calls that cannot block are made raw, which spares the Go scheduler.
	ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		ready = 0
	}
	drained = int(ready) < len(p.events)
	for _, event := range p.events[:ready] {
		drained = p.read(uintptr(event.Fd)) && drained
	}
	worked = ready > 0
	for p.shaper.deliver(p.shaper.network.now(), p.write) {
		worked = true
	}
	return worked, drained
}

func (p *pump) read(tun uintptr) (drained bool) {
	for range readBatch {
		room := p.shaper.arena.room()
		n, _, errno := unix.RawSyscall(unix.SYS_READ, tun, uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
		if errno != 0 {
			return true
		}
		p.shaper.accept(p.shaper.network.now(), room[:n])
	}
	return false
}

// write hands a frame to a node. One that its kernel refuses is a lost packet.
func (p *pump) write(to *Node, head, payload []byte) {
	p.parts[0].Base, p.parts[1].Base = unsafe.SliceData(head), unsafe.SliceData(payload)
	p.parts[0].SetLen(len(head))
	p.parts[1].SetLen(len(payload))
	_, _, _ = unix.RawSyscall(unix.SYS_WRITEV, uintptr(to.ns.queues[p.shaper.index]), uintptr(unsafe.Pointer(&p.parts[0])), uintptr(len(p.parts)))
}

// wait blocks until a node sends or a flight is due. Go's timers would round
// the wait up to a millisecond.
func (p *pump) wait() {
	var timeout *unix.Timespec
	if due, ok := p.shaper.nextDue(); ok {
		left := unix.NsecToTimespec(int64(max(0, due-p.shaper.network.now())))
		timeout = &left
	}
	fds := [...]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}, {Fd: int32(p.wake), Events: unix.POLLIN}}
	_, _ = unix.Ppoll(fds[:], timeout, nil) // an interruption only causes an early pass
}

// nap sleeps briefly without handing the goroutine's processor to another thread.
func nap(d time.Duration) {
	if d > 0 {
		left := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
	}
}
