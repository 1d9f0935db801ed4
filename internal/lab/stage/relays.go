package stage

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// stagedRelay is the part of a relay that keeps runs. The stage's lock guards it.
type stagedRelay struct {
	panel.Address
	stage        *Stage
	desk         *panel.Desk // nil while it is down
	silent       bool        // it runs, but nothing reaches it
	secluded     bool        // nothing reaches it from other sites
	disk, backup panel.Memory
	anchor       panel.MemoryAnchor
	delay        time.Duration // of each sync
}

// eachRelay calls do, with the stage locked, for those of a site's relays; for all of them if none is named.
func (s *Stage) eachRelay(site mesh.Site, ids []int, do func(*stagedRelay)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, r := range s.relays[site] {
		if len(ids) == 0 || slices.Contains(ids, id) {
			do(r)
		}
	}
}

// silenceRelays has relays hear nothing, in the same life, until the function that it returns is called.
func (s *Stage) silenceRelays(site mesh.Site, ids ...int) (mend func()) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.silent = true })
	return func() { s.eachRelay(site, ids, func(r *stagedRelay) { r.silent = false }) }
}

// backUp copies relays' disks, for oldDisks.
func (s *Stage) backUp(site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.backup = r.disk })
}

// oldDisks gives relays the disks that were last copied, and restarts those that run.
func (s *Stage) oldDisks(site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.load(r.backup) })
}

// emptyDisks wipes relays' disks, and restarts those that run.
func (s *Stage) emptyDisks(site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.load(panel.Memory{}) })
}

// slowDisks makes each sync take so long. A relay that stops meanwhile loses that write.
func (s *Stage) slowDisks(delay time.Duration, site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.delay = delay })
}

// failDisks makes every write fail, or with nil succeed again.
func (s *Stage) failDisks(err error, site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.disk.Fault = err })
}

// publish gives the cluster file a revision, at every relay and at the hosts that start from now on.
func (s *Stage) publish(revision uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revision = revision
	for _, r := range slices.Concat(s.relays...) {
		if r.desk != nil {
			r.desk.SetFile(s.revision, s.relayIDs())
		}
	}
}

func (s *Stage) relayIDs() [][]uint8 {
	ids := make([][]uint8, len(s.relays))
	for _, r := range slices.Concat(s.relays...) {
		ids[r.Site] = append(ids[r.Site], r.Relay)
	}
	return ids
}

// refuseUnlisted has hosts hear only the relays in their own cluster files, as if their relays had the same.
func (s *Stage) refuseUnlisted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strict = true
}

// endLifeline has the relays of a process's site see it end.
func (s *Stage) endLifeline(a *Actor) {
	s.eachRelay(a.Core.Self().Site, nil, func(r *stagedRelay) {
		if r.hears(r.Site) {
			r.desk.HostEnded(panel.Process{Host: a.Core.Self(), ID: a.Core.Process()})
		}
	})
}

// hangDisk restarts a relay that cannot read its file, until the function that it returns is called.
func (s *Stage) hangDisk(site mesh.Site, id int) (mend func()) {
	mend = s.copyDisk(site, id)
	s.eachRelay(site, []int{id}, func(r *stagedRelay) { r.load(panel.Memory{Fault: panel.ErrUnread}) })
	return mend
}

func (r *stagedRelay) load(disk panel.Memory) {
	r.disk = disk
	if r.desk != nil {
		r.start()
	}
}

func (r *stagedRelay) restart() {
	s := r.stage
	if !slices.Contains(s.restarted, r.Address) {
		s.restarted = append(s.restarted, r.Address)
	}
	switch {
	case !slices.Contains(s.bad, r.Address):
	case s.old:
		r.disk = r.backup
	default:
		r.disk = panel.Memory{}
	}
	r.start()
}

// wipes reports whether all the relays of these sites restart with empty disks.
func (s *Stage) wipes(sites ...mesh.Site) bool {
	return !s.old && !slices.ContainsFunc(slices.Concat(s.relays...), func(r *stagedRelay) bool {
		return slices.Contains(sites, r.Site) && !slices.Contains(s.bad, r.Address)
	})
}

// start begins a life.
func (r *stagedRelay) start() {
	s, cached, anchor := r.stage, r.disk, r.anchor
	s.lives++
	var desk *panel.Desk
	after := func(d time.Duration, do func()) {
		s.after(d, func() {
			if r.desk == desk {
				do()
			}
		})
	}
	work := func() {
		batch := desk.Take(time.Now())
		if batch == nil {
			return
		}
		cached.Fault = r.disk.Fault
		if r.delay >= panel.HungDisk { // a real store stops waiting
			cached.Fault = os.ErrDeadlineExceeded
		}
		batch.Run()
		after(r.delay*time.Duration(min(cached.Syncs-r.disk.Syncs, 1)), func() {
			cached.Fault = r.disk.Fault
			r.disk, r.anchor = cached, anchor
			desk.Finish(time.Now(), batch)
		})
	}
	acceptor := panel.NewAcceptor(r.Site, r.Relay, &cached, rand.New(rand.NewPCG(3, s.lives)))
	acceptor.Anchor = &anchor
	desk = panel.NewDesk(acceptor, badge.OfRelay(r.Site, r.Relay, s.lives), func() { after(0, work) })
	r.desk = desk
	desk.SetFile(s.revision, s.relayIDs())
	var tick func()
	tick = func() {
		desk.Tick(time.Now(), len(s.relays), r)
		after(250*time.Millisecond, tick)
	}
	after(0, tick)
}

// after calls do with the stage locked.
func (s *Stage) after(d time.Duration, do func()) {
	time.AfterFunc(max(d, drive.Soonest), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		do()
	})
}

// relaysOf is the host that a site's relays are to a cut between sites. One within a site leaves them to both sides.
func relaysOf(site mesh.Site) mesh.Host { return hostOf(site, mesh.MaxHosts-1) }

func (s *Stage) parted(a, b mesh.Host) bool {
	return s.cut != nil && a.Site != b.Site && (s.cut(a, b) || s.cut(b, a))
}

func (r *stagedRelay) hears(site mesh.Site) bool {
	return r.desk != nil && !r.silent && (!r.secluded || site == r.Site) && !r.stage.parted(relaysOf(site), relaysOf(r.Site))
}

func (r *stagedRelay) InReach(_ time.Time, site mesh.Site) (ids []uint8) {
	for _, other := range r.stage.relays[site] {
		if !r.silent && other.hears(r.Site) {
			ids = append(ids, other.Relay)
		}
	}
	return ids
}

func (r *stagedRelay) Listed(site mesh.Site) bool {
	return site != r.Site || len(r.stage.relays[site]) > 1
}

func (r *stagedRelay) Send(_ time.Time, p panel.Pull) {
	if liar := r.stage.liar; liar != nil {
		liar.spoil(&p)
	}
	r.stage.after(delayBetween(r.Site, p.To.Site), func() {
		if to := r.stage.relays[p.To.Site][p.To.Relay]; to.hears(r.Site) {
			to.desk.TakePull(p, to)
		}
	})
}

func delayBetween(a, b mesh.Site) time.Duration {
	if a == b {
		return time.Millisecond
	}
	return 15 * time.Millisecond
}

// ask has a site's relays answer a question.
func (a *Actor) ask(f *wire.Frame) {
	s, from, to := a.stage, a.Core.Self(), f.Dest().Site
	for !f.Arrived() {
		f.Advance()
	}
	q, err := panel.ReadQuestion(f)
	if err != nil {
		s.Errorf("%v asked a question that does not decode: %v", from, err)
	}
	reply := func(by uint8, answer *wire.Frame) {
		time.AfterFunc(delayBetween(from.Site, to), func() {
			s.mu.Lock()
			unplugged, strict := a.unplugged, s.strict
			s.mu.Unlock()
			if !unplugged {
				a.Driver.Do(func(now time.Time) {
					if !strict || slices.Contains(a.Core.RelaysOf(to), by) {
						a.Core.FromRelay(now, 0, answer)
					}
				})
			}
		})
	}
	s.after(delayBetween(from.Site, to), func() {
		if s.liar != nil && s.liar.Site == to && s.liar.hears(from.Site) {
			s.liar.meddle(f, q, reply)
		}
		for _, r := range s.relays[to] {
			if r.hears(to) && (!r.secluded || from.Site == to) && !s.parted(from, relaysOf(to)) {
				r.serve(q, reply)
			}
		}
	})
}

// serve has the relay answer, and sign whatever the stage has it forge.
func (r *stagedRelay) serve(q panel.Asked, reply func(by uint8, answer *wire.Frame)) {
	s := r.stage
	if !q.IsFor(r.Relay) {
		return
	}
	encode, err := r.desk.Admit(&q)
	if errors.Is(err, panel.ErrStranger) {
		reply(r.Relay, r.desk.Plea(&q))
		return
	}
	if err != nil {
		s.Errorf("relay %v refused a host's question: %v", r.Address, err)
		return
	}
	r.desk.Ask(time.Now(), q.Question, func(_ time.Time, answer panel.Answer) {
		if s.forge != nil {
			s.forge(q.Question, &answer)
		}
		f := encode(answer)
		if s.alter != nil {
			s.alter(&answer)
			f = reworded(f, answer).Clone()
		}
		reply(r.Relay, f)
	})
}

// copyDisk returns what restarts a relay with its disk as it is now.
func (s *Stage) copyDisk(site mesh.Site, id int) (putBack func()) {
	var copied panel.Memory
	s.eachRelay(site, []int{id}, func(r *stagedRelay) { copied = r.disk })
	return func() { s.eachRelay(site, []int{id}, func(r *stagedRelay) { r.load(copied) }) }
}
