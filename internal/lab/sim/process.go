package sim

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
)

type role uint8

const (
	relayRole role = iota
	hostRole
	controllerRole
)

// machine is a place in the cluster, which outlives the processes that fill it.
// A relay's process inherits its disk from the last, and no other inherits anything.
type machine struct {
	role     role
	site     mesh.Site
	id       int
	process  *process // the latest, which may be dead; nil before the first
	lives    int
	scrapped bool // no process starts on it again
	disk     disk
	vitals   vitals // of a relay

	dark           bool // its power is off, so it does not even refuse connections
	lanCut, wanCut bool
	estranged      *machine // one of its own site that it cannot reach
	rack           int      // it reaches only the machines of its site that have the same
	tamper         float64  // the share of frames that a relay alters
	tamperOver     int      // of those that are longer than this
	ill            illness
	speed          float64 // the bytes a second that its processor can move; 0 for no limit
}

func (m *machine) String() string {
	return fmt.Sprintf("%s %d/%d", [...]string{"relay", "host", "controller"}[m.role], m.site, m.id)
}

func (m *machine) host() mesh.Host { return mesh.Host{Site: m.site, ID: uint16(m.id)} }

func (m *machine) running() bool { return m.process != nil && !m.process.dead }

// process is one life of a node. Exactly one of relay, host and controller is set.
type process struct {
	*machine
	world *world
	epoch time.Time // what its clock read when the world began

	started time.Duration
	leapt   time.Duration // its clock, in all
	dead    bool
	paused  bool
	wanIn   int                // bytes
	backlog []func()           // what came while it was paused
	busy    bool               // its processor is behind
	waiting fifo.Queue[func()] // what came meanwhile
	debt    time.Duration      // of its processor
	alarms  []*alarm
	flush   func()   // after every event; may be nil
	onKill  []func() // the kernel closing its connections
	onDark  []func() // others finding that it has vanished

	relay      *relayNode
	host       *hostNode
	controller *controllerNode

	usage usage
}

// usage is what a process has cost.
type usage struct {
	cpu, longest   time.Duration // only with hooks.stopwatch
	lanIn, lanOut  int           // bytes
	wanOut, frames int
}

func (p *process) now() time.Time { return p.epoch.Add(p.world.now) }

// after schedules something in the process. It waits out a pause, and dies with the process.
func (p *process) after(d time.Duration, do func()) { p.world.schedule(d, p, do) }

func (p *process) run(do func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, do)
	case p.busy:
		p.waiting.Push(do)
	case p.ill.steal.Wait(p.world.now) > 0:
		p.waiting.Push(do)
		p.hold(p.ill.steal.Wait(p.world.now))
	default:
		p.execute(do)
	}
}

// execute runs an event now, and charges the process for it.
func (p *process) execute(do func()) {
	switch stopwatch := p.world.hooks.stopwatch; {
	case p.speed > 0:
		p.stepSlowly(do)
	case stopwatch != nil && p.world.hooks.timed(p):
		start := stopwatch()
		p.step(do)
		took := stopwatch() - start
		p.usage.cpu, p.usage.longest = p.usage.cpu+took, max(p.usage.longest, took)
	default:
		p.step(do)
	}
}

func (p *process) step(do func()) {
	do()
	if p.flush != nil {
		p.flush()
	}
	for _, a := range p.alarms {
		a.arm()
	}
}

// stepSlowly charges the processor for an event and the bytes that it moved.
func (p *process) stepSlowly(do func()) {
	const wakeTime, timeSlice = 20 * time.Microsecond, time.Millisecond
	moved := func() int { return p.usage.lanIn + p.usage.lanOut + p.wanIn + p.usage.wanOut }
	before := moved()
	p.step(do)
	p.debt += wakeTime + seconds(float64(moved()-before)/p.speed)
	if p.debt < timeSlice {
		return
	}
	now := p.world.now
	p.hold(p.ill.steal.When(p.ill.steal.Ran(now)+p.debt*time.Duration(1+p.ill.rivals)) - now)
}

// hold keeps events waiting while the processor is behind, or stolen.
func (p *process) hold(d time.Duration) {
	p.busy = true
	p.world.after(d, func() {
		if stolen := p.ill.steal.Wait(p.world.now); stolen > 0 {
			p.hold(stolen)
			return
		}
		p.busy, p.debt = false, 0
		for !p.busy && p.waiting.Len() > 0 {
			p.run(p.waiting.Pop())
		}
	})
}

// alarm ticks a state machine when it asks, as drive.Driver does.
type alarm struct {
	process *process
	machine drive.Machine
	armed   bool
	due     time.Time
	turn    int // only the latest timer counts
	spins   int
}

const (
	// timerLag is how late every timer is, so that time always passes.
	timerLag = 20 * time.Microsecond
	maxSpins = 1000
)

func (p *process) drive(m drive.Machine) { p.alarms = append(p.alarms, &alarm{process: p, machine: m}) }

func (a *alarm) arm() {
	due := a.machine.Deadline()
	if a.armed && !due.Before(a.due) {
		return
	}
	a.armed, a.due = true, due
	a.turn++
	p, turn := a.process, a.turn
	p.after(max(due.Sub(p.now()), 0)+timerLag, func() {
		if turn != a.turn {
			return
		}
		a.armed = false
		a.machine.Tick(p.now())
		a.spins++
		if a.machine.Deadline().After(p.now()) {
			a.spins = 0
		} else if a.spins > maxSpins {
			p.world.violate("%v spins: its %T always wants another tick at once", p, a.machine)
		}
	})
}
