package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/panel"
)

// usualSync is how long a sound disk takes to sync.
const usualSync = time.Millisecond

// disk is a relay's. It outlives the relay's processes.
type disk struct {
	cached panel.Memory  // as a process reads it
	synced panel.Memory  // as a loss of power leaves it
	backup panel.Memory  // see backUp
	delay  time.Duration // of a sync, beyond the usual
	failed bool          // at some time in its relay's present life

	anchor panel.MemoryAnchor // in its machine's memory
}

// openDesk begins a relay's life, with a worker for its disk.
func (p *process) openDesk() (desk *panel.Desk) {
	d := &p.disk
	work := func() {
		batch, syncs := desk.Take(p.now()), d.cached.Syncs
		if batch == nil {
			return
		}
		batch.Run()
		if d.cached.Syncs == syncs {
			desk.Finish(p.now(), batch)
			return
		}
		p.after(usualSync+d.delay, func() {
			d.synced = d.cached
			desk.Finish(p.now(), batch)
		})
	}
	random := rand.New(rand.NewPCG(uint64(p.epoch.UnixNano()), uint64(p.lives)))
	acceptor := panel.NewAcceptor(p.site, uint8(p.id), &d.cached, random)
	acceptor.Anchor = &d.anchor
	desk = panel.NewDesk(acceptor, badge.OfRelay(p.site, uint8(p.id), uint64(p.lives)), func() { p.after(0, work) })
	if n := p.world.name; n != nil && n.turns != nil {
		desk.SetFile(newRevision, p.world.relaysOfSites())
	}
	return desk
}

// load replaces all that the disk holds. A disk that was failing still is.
func (d *disk) load(contents panel.Memory) {
	contents.Fault = d.cached.Fault
	d.cached, d.synced = contents, contents
}

// disks spoils and inspects relays' disks.
type disks struct{ *world }

// backUp copies a relay's disk, so that it can come back old.
func (w disks) backUp(m *machine) {
	w.logf("%v's disk is copied", m)
	m.disk.backup = m.disk.synced
}

// emptyDisk kills a relay, if it runs, and wipes its disk.
func (w disks) emptyDisk(m *machine) {
	w.kill(m)
	w.fault("%v gets an empty disk", m)
	m.disk.load(panel.Memory{})
}

// randomDisks has disks be slow or fail now and then, and some be old or empty when their relays restart. One relay's may be old,
// or any number empty, which is the promises' limit. It draws only from r, and adds nothing to the faults that excuse an abort.
func (w disks) randomDisks(r *rand.Rand, length time.Duration) {
	relays := slices.Concat(w.relayAt...)
	upTo := func(most time.Duration) time.Duration { return time.Duration(r.Int64N(int64(most))) }
	w.lifelines = r.IntN(2) == 0
	for range oneOf(r, 0, 1, 3) {
		m, delay, fault := oneOf(r, relays...), upTo(oneOf(r, 50*time.Millisecond, time.Second, 4*time.Second)), oneOf(r, nil, nil, errDiskFull)
		w.strike(upTo(length), upTo(length), func() func() {
			w.logf("%v's disk is slower by %v, and fails with %v", m, delay, fault)
			m.disk.delay, m.disk.cached.Fault, m.disk.failed = delay, fault, m.disk.failed || fault != nil
			return func() { m.disk.delay, m.disk.cached.Fault = 0, nil }
		})
	}
	for _, m := range relays {
		w.after(upTo(length), func() { w.backUp(m) })
		w.after(upTo(length), func() { w.backUp(m) })
	}
	var old *machine
	w.spoil = oneOf(r, nil, nil, func(m *machine) (panel.Memory, bool) {
		old = cmp.Or(old, m)
		return m.disk.backup, m == old
	}, func(*machine) (panel.Memory, bool) { return panel.Memory{}, r.IntN(2) == 0 })
}

var errDiskFull = errors.New("no space left on device")

// remount gives a relay that restarts the disk that it is due.
func (w disks) remount(m *machine) {
	if m.disk.failed { // it may have answered from memory
		m.vitals.spoilt, m.disk.failed = w.now, m.disk.cached.Fault != nil
	}
	if w.spoil == nil {
		return
	}
	if contents, spoilt := w.spoil(m); spoilt {
		w.logf("%v has a disk from after %d syncs, of %d", m, contents.Syncs, m.disk.synced.Syncs)
		m.disk.load(contents)
		m.vitals.spoilt = w.now
	}
}

// endLifeline has the relays that a host is in touch with see its process end.
func (w *world) endLifeline(p *process) {
	for _, m := range w.relayAt[p.site] {
		if witness := m.process; !p.lanCut && !w.ailing(m) {
			witness.after(lanDelay, func() { witness.relay.desk.HostEnded(panel.Process{Host: p.machine.host(), ID: p.host.core.Process()}) })
		}
	}
}

// viewsOnDisks returns those in which a job's unfinished runs may be. No living host need have heard of one.
func (w disks) viewsOnDisks(cfg collective.JobConfig) (views []panel.View) {
	look := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name), Verb: panel.Look}, View: panel.View{Firsts: cfg.Firsts}}
	var records []panel.Record
	for _, m := range slices.Concat(w.relayAt...) {
		copied := m.disk.cached
		records = append(records, panel.NewAcceptor(m.site, 0, &copied, rand.New(rand.NewPCG(0, 0))).Answer(look).Records...)
	}
	for _, r := range records {
		if !slices.ContainsFunc(records, func(other panel.Record) bool { return other.Run == r.Run && other.View.Number > r.View.Number }) {
			views = append(views, r.View, r.Successor)
		}
	}
	return slices.DeleteFunc(views, func(v panel.View) bool { return len(v.Seats) == 0 })
}
