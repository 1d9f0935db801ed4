package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

// A cluster of one relay has nobody to vouch for that when it restarts.

func onlyRelayConfig(r *rand.Rand) config {
	cfg := randomConfig(r)
	cfg.relays, cfg.hosts, cfg.controller = []int{1}, []int{oneOf(r, 1, 2, 2, 3)}, 0
	return cfg
}

// RunOnlyRelay has fixed jobs, or an elastic one, go on while that relay restarts again and again.
func RunOnlyRelay(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 79))
	w := newWorld(seed, onlyRelayConfig(r))
	w.log = log
	length := oneOf[time.Duration](r, 4, 6, 12) * time.Second
	if r.IntN(2) == 0 {
		w.draws.randomWork(length)
	} else {
		w.randomElasticJob()
	}
	w.boot(oneOf(r, time.Millisecond, 300*time.Millisecond))
	if r.IntN(2) == 0 {
		w.draws.randomFaults(length)
	}
	w.restartOnlyRelay(r, length)
	if r.IntN(3) == 0 {
		w.disks.randomDisks(r, length)
	}
	return w.play(length)
}

// RunOnlyRelayLaunches is RunLaunches there. The relay often comes back with a disk from before the last launch.
func RunOnlyRelayLaunches(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 80))
	return playLaunches(seed, r, onlyRelayConfig(r), log, nil, func(w *world, r *rand.Rand, length time.Duration) {
		w.disks.randomDisks(r, length)
		w.restartOnlyRelay(r, length)
		w.strike(w.between(time.Second, length/2), w.between(time.Second, length/2), w.name.relaunch)
		m := w.relayAt[0][0]
		w.name.beforeLaunch = func() {
			oneOf(r, func(*machine) {}, w.disks.backUp, w.disks.backUp, w.hideDisk)(m)
		}
		w.name.beforeWaking = func() {
			oneOf(r, func(*machine) {}, w.kill, w.oldDisk, w.oldDisk, w.disks.emptyDisk)(m)
			m.disk.cached.Fault = nil
			w.after(w.between(0, time.Second), func() { w.start(m) })
		}
	})
}

// restartOnlyRelay leaves its machine's memory alone.
func (w *world) restartOnlyRelay(r *rand.Rand, length time.Duration) {
	m := w.relayAt[0][0]
	for range oneOf(r, 1, 2, 5) {
		w.strike(w.between(0, length-1), w.between(0, oneOf(r, 100*time.Millisecond, 3*time.Second)), func() func() {
			oneOf(r, w.kill, w.drain)(m)
			return func() { w.start(m) }
		})
	}
}

// hideDisk copies a relay's disk, and restarts it unable to read or write that.
func (w *world) hideDisk(m *machine) {
	w.disks.backUp(m)
	w.disks.emptyDisk(m)
	m.disk.cached.Fault, m.disk.failed = panel.ErrUnread, true
	w.start(m)
}

// oldDisk kills a relay, if it runs, and gives it the disk that was last copied.
func (w *world) oldDisk(m *machine) {
	w.kill(m)
	w.fault("%v gets an old disk", m)
	m.disk.load(m.disk.backup)
}
