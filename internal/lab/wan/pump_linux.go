package wan

import (
	"fmt"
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
	// A pump that has had no work for so long gives its processor back to the Go scheduler.
	restAfter = 20 * time.Millisecond
)

// pump is the I/O shell of some shapers, on one goroutine.
type pump struct {
	crew    *crew
	shapers []*shaper
	epoll   int
	events  [128]unix.EpollEvent
	parts   [2]unix.Iovec
}

func newPump(c *crew) (*pump, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	return &pump{crew: c, epoll: epoll}, nil
}

// watch adds a TUN's queue to those that the pump reads.
func (p *pump) watch(tun int, s *shaper) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(tun), Pad: int32(s.number)})
}

func (p *pump) run() {
	n := p.crew.network
	var lastWork time.Duration
	var load strain
	for !p.crew.stopping.Load() {
		start := n.now()
		worked, drained := p.pass()
		end := n.now()
		if strained := load.add(start, end) || (worked && n.options.frail); strained && len(p.shapers) > 1 {
			p.crew.relieve(p)
		}
		busy := worked && start-lastWork < 2*tick
		if worked {
			lastWork = start
		}
		switch {
		case !drained:
		case busy:
			nap(start + tick - end)
		default:
			p.wait(end-lastWork > restAfter)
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
	n := p.crew.network
	drained = int(ready) < len(p.events)
	for _, event := range p.events[:ready] {
		drained = read(n.shapers[event.Pad], uintptr(event.Fd)) && drained
	}
	worked = ready > 0
	for {
		// In the order of their times, so that no site has the first turn at another's downlink.
		s, _ := p.soonest()
		if s == nil || !s.deliver(n.now(), func(to *Node, head, payload []byte) { p.write(to.ns.queues[s.index], head, payload) }) {
			return worked, drained
		}
		worked = true
	}
}

// soonest returns the shaper with the next flight, or nil, and when that is due.
func (p *pump) soonest() (first *shaper, at time.Duration) {
	for _, s := range p.shapers {
		if due, ok := s.nextDue(); ok && (first == nil || due < at) {
			first, at = s, due
		}
	}
	return first, at
}

func read(s *shaper, tun uintptr) (drained bool) {
	for range readBatch {
		room := s.arena.room()
		n, _, errno := unix.RawSyscall(unix.SYS_READ, tun, uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
		if errno != 0 {
			return true
		}
		s.accept(s.network.now(), room[:n])
	}
	return false
}

// write hands a frame to a node. One that its kernel refuses is a lost packet.
func (p *pump) write(tun int, head, payload []byte) {
	p.parts[0].Base, p.parts[1].Base = unsafe.SliceData(head), unsafe.SliceData(payload)
	p.parts[0].SetLen(len(head))
	p.parts[1].SetLen(len(payload))
	_, _, _ = unix.RawSyscall(unix.SYS_WRITEV, uintptr(tun), uintptr(unsafe.Pointer(&p.parts[0])), uintptr(len(p.parts)))
}

// wait blocks until a node sends or a flight is due. Go's timers would round
// the wait up to a millisecond.
//
// Unless it is to rest, it keeps its processor. The runtime would take that away, and then
// look again every 20 µs, which cost a quarter of the emulator's CPU.
func (p *pump) wait(rest bool) {
	longest := restAfter
	if rest {
		longest = time.Hour
	}
	if s, due := p.soonest(); s != nil {
		longest = min(longest, max(0, due-s.network.now()))
	}
	timeout := unix.NsecToTimespec(int64(longest))
	fds := [...]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}, {Fd: int32(p.crew.wake), Events: unix.POLLIN}}
	// An interruption only causes an early pass.
	if rest {
		_, _ = unix.Ppoll(fds[:], &timeout, nil)
	} else {
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds[0])), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
}

// nap sleeps briefly without handing the goroutine's processor to another thread.
func nap(d time.Duration) {
	if d > 0 {
		left := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
	}
}
