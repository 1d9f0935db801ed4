// Package sim runs a whole cluster on one thread in virtual time: the production
// relays, lanes, endpoints and controller, over a network that it can break.
// All chance comes from one seed, so every run can be replayed.
//
// Only the shells that own sockets and goroutines are imitated:
//
//	world.go, process.go   the event queue; processes that pause and die
//	network.go             links with capacity, a queue, delay and faults
//	narrows.go             their routes, limits on flows and on UDP, and shared bottlenecks
//	tenant.go              jitter, bursts of loss and other tenants' TCP on those links
//	lan.go, pairing.go     connections within a site, and between partners
//	lane.go, coarse.go     lanes, packet by packet or frame by frame
//	node.go, fault.go      the three roles, and what can be done to them
//	illness.go             machines that are alive, but lossy, late, slow, starved or short of time
//
// The applications check the promises from the outside, as they go:
//
//	streams.go                           promise 1
//	trainer.go, job.go, operation.go     promise 2
//	elastic.go, elastic_trainer.go       the same, as members change
//	causes.go                            and that each bad outcome of that has a cause
//	history.go, launch.go                one history for each run, and one run for each name
//	voters.go, operator.go               when a job may wait for relays
//	losses.go, reasons.go                when it may be lost, or an abort's cause forgotten
//	shares.go                            a share for all that has a path, beside the nuisances of nuisances.go
//	settle.go                            promises 3 and 4, and leaks
//
// random.go draws a cluster, a workload and faults from a seed, and lasting.go faults that are never mended.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// config is the cluster that a world starts with.
type config struct {
	relays, hosts []int // how many each site has
	link          func(from, to int) linkSpec
	controller    int     // its site
	laneRate      float64 // see relay.Config
	memory        int     // if not 0, the size of each of an endpoint's pools, so that little work can fill them
	block         int     // if not 0, in place of access.Block, so that a small site has circles
	direct        bool    // no detours for speed
	steady        bool    // nothing will fail, so coarse lanes need keep no copies
	coarse        bool    // lanes carry whole frames: see coarse.go
	stolen        bool    // machines lose time, or handle few packets
	diverts       bool    // hosts divert chunks at random
	adders        bool    // leaders name them at random
	moves         bool    // jobs have dealt groups, which move at random
	everyKind     bool    // of operation is drawn

	rules mesh.Rules // the cluster file's shares
}

// world is one run.
type world struct {
	config
	rand *rand.Rand
	now  time.Duration
	log  io.Writer // may be nil

	draws    draws
	disks    disks
	excuses  excuses
	operator operator
	settling settling

	events   []event // a heap
	sequence uint64
	trace    uint64 // a hash of all that has happened

	links       [][]*link
	stated      [mesh.MaxSites]mesh.Uplink   // as in the cluster file
	policies    [mesh.MaxSites][]mesh.Policy // likewise
	relayAt     [][]*machine
	hostAt      [][]*machine
	controllers [2]*machine // the second is for a successor, while the first still runs
	machines    []*machine

	flows   []*flow
	jobs    []*job
	elastic *elasticJob // may be nil
	name    *name       // may be nil
	scratch []byte      // for readers and lanes

	spoil     func(*machine) (panel.Memory, bool) // if set, it says whether a relay restarts with another disk
	lifelines bool                                // relays see a host's process end
	watching  bool                                // see watchRelays
	mendings  int                                 // by the operator

	faults    int  // how many have been injected
	tampered  bool // some relay has altered frames
	calm      bool // there will be no more faults, and applications behave
	hooks     hooks
	violation error
}

func newWorld(seed uint64, cfg config) *world {
	w := &world{config: cfg, scratch: make([]byte, maxPiece), rand: rand.New(rand.NewPCG(seed, 0x627261696473696d))}
	w.draws, w.disks, w.excuses, w.operator, w.settling = draws{w}, disks{w}, excuses{w}, operator{w}, settling{w}
	w.buildLinks()
	w.buildMachines()
	return w
}

// event is something that will happen: in a process, or with none in the network.
type event struct {
	at      time.Duration
	order   uint64
	process *process
	do      func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.order < other.order)
}

// after schedules something that no process does.
func (w *world) after(d time.Duration, do func()) { w.schedule(d, nil, do) }

func (w *world) schedule(d time.Duration, p *process, do func()) {
	w.sequence++
	e := event{w.now + max(d, 0), w.sequence, p, do}
	i := len(w.events)
	w.events = append(w.events, e)
	for ; i > 0 && e.before(&w.events[(i-1)/2]); i = (i - 1) / 2 {
		w.events[i] = w.events[(i-1)/2]
	}
	w.events[i] = e
}

func (w *world) pop() event {
	n := len(w.events) - 1
	first, last := w.events[0], w.events[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && w.events[child+1].before(&w.events[child]) {
			child++
		}
		if !w.events[child].before(&last) {
			break
		}
		w.events[i] = w.events[child]
	}
	w.events[i] = last
	w.events[n], w.events = event{}, w.events[:n]
	return first
}

// run lets time pass, unless a promise is broken first.
func (w *world) run(d time.Duration) {
	defer func() {
		if r := recover(); r != nil {
			w.violate("panic: %v\n%s", r, debug.Stack())
		}
	}()
	end := w.now + d
	for w.violation == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := w.pop()
		w.now = e.at
		if e.process == nil {
			e.do()
		} else {
			e.process.run(e.do)
		}
	}
	if w.violation == nil {
		w.now = end
	}
}

// await runs until pending has nothing to report. If that takes longer than the
// limit, its last report is a violation.
func (w *world) await(limit time.Duration, pending func() error) {
	const poll = 20 * time.Millisecond
	for end := w.now + limit; w.violation == nil; w.run(poll) {
		err := pending()
		if err == nil {
			return
		}
		if w.now >= end {
			w.violate("after waiting %v: %v", limit, err)
		}
	}
}

// violate ends the run. Only the first violation is kept.
func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.log != nil {
		fmt.Fprintf(w.log, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// note adds to the trace.
func (w *world) note(v uint64) { w.trace = mix(w.trace+uint64(w.now), v) }

// mix hashes words together.
func mix(h uint64, words ...uint64) uint64 {
	for _, v := range words {
		h = (h ^ v) * 0x9e3779b97f4a7c15
		h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
		h ^= h >> 32
	}
	return h
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
