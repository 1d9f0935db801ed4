package braid

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
)

// stage runs the public calls on synctest's clock. Its sites are a, b and so on, and it stands for their relays.
type stage struct {
	*testing.T
	hosts    []int
	far      mesh.SiteSet    // these are on another continent
	bad      []panel.Address // these relays restart with empty disks
	revision uint32          // of the cluster file
	old      bool            // or with old ones
	reserves bool            // pupils that are left out share their states before they catch up
	compute  func(*pupil)    // if set, a pupil calls it before each turn

	mu        sync.Mutex
	actors    []*actor // every process so far; a host's traffic goes to the last that is plugged in
	held      map[[2]mesh.Site]time.Time
	cut       func(from, to mesh.Host) bool
	relays    [][]*stagedRelay // by site and id
	lives     uint64           // that they have begun
	restarted []panel.Address
	strict    bool                                // see refuseUnlisted
	forge     func(panel.Question, *panel.Answer) // if set, it may change each answer, which its voter then signs
	alter     func(*panel.Answer)                 // likewise, on its way
	liar      *liar
	annals
}

// actor is one process of a host.
type actor struct {
	*Endpoint
	stage     *stage
	status    wire.Status
	answering bool // its relay is about to
	unplugged bool // guarded by the stage's lock
}

func perform(t *testing.T, sites, hostsPerSite int, play func(*stage)) (s *stage) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s = &stage{T: t, hosts: slices.Repeat([]int{hostsPerSite}, sites), annals: annals{runs: map[uint64]*run{}}}
		s.setRelays(1)
		defer func() {
			for _, a := range s.actors {
				a.kill()
			}
			for site := range s.relays {
				s.eachRelay(mesh.Site(site), nil, func(r *stagedRelay) { r.desk = nil })
			}
			time.Sleep(time.Minute)
		}()
		play(s)
	})
	return s
}

// boot starts a process. Any other of that host goes on running.
func (s *stage) boot(site mesh.Site, id int) *actor {
	return s.bootWithFile(site, id, len(s.hosts), s.revision)
}

// bootWithOldFile gives it the revision before, which had only the first few sites.
func (s *stage) bootWithOldFile(site mesh.Site, id, sites int) *actor {
	return s.bootWithFile(site, id, sites, s.revision-1)
}

func (s *stage) bootWithFile(site mesh.Site, id, sites int, revision uint32) *actor {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := &Endpoint{jobs: map[*Job]bool{}, cluster: new(config.Cluster)}
	a := &actor{Endpoint: e, stage: s}
	for i, count := range s.hosts[:sites] {
		e.names[i] = string(rune('a' + i))
		e.cluster.Sites = append(e.cluster.Sites, config.Site{Name: e.names[i], Hosts: count})
		a.status = append(a.status, wire.LaneStatus{Up: true, Rate: 1e9})
	}
	e.closed, e.stop = context.WithCancel(context.Background())
	e.core = endpoint.New(transport.Config{Self: hostOf(site, id), Hosts: slices.Clone(s.hosts[:sites]), Relays: []uint8{0},
		Credentials: badge.Of(hostOf(site, id)), Rand: rand.New(rand.NewPCG(2, uint64(len(s.actors))))}, e.names[:], time.Now())
	e.core.SetRelaysOfSites(s.relayIDs()[:sites])
	e.core.Access.Revision = revision
	e.core.Access.Attach(0, a)
	e.core.FromRelay(time.Now(), 0, a.status.Frame())
	e.core.OnReplaced(func(time.Time) { go a.unplug() })
	e.driver = drive.New(e.core, e.core.Flush)
	s.actors = append(s.actors, a)
	return a
}

func (a *actor) kill() {
	a.stage.mu.Lock()
	running := a.closed.Err() == nil
	a.unplugged = true
	a.stage.mu.Unlock()
	if running {
		a.stop()
		a.driver.Stop()
	}
}

// unplug takes the process off its site's network, until the function that it returns is called.
func (a *actor) unplug() (plug func()) {
	s := a.stage
	s.mu.Lock()
	defer s.mu.Unlock()
	a.unplugged = true
	return func() {
		defer a.driver.Do(func(now time.Time) { a.core.FromRelay(now, 0, a.status.Frame()) })
		s.mu.Lock()
		defer s.mu.Unlock()
		a.unplugged = false
		s.actors = append(slices.DeleteFunc(s.actors, func(other *actor) bool { return other == a }), a)
	}
}

// split cuts these sites off from the rest. With none, it mends all.
func (s *stage) split(sites ...mesh.Site) {
	side := mesh.SetOf(sites...)
	s.drop(func(from, to mesh.Host) bool { return side.Has(from.Site) != side.Has(to.Site) })
}

func (s *stage) drop(cut func(from, to mesh.Host) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = cut
}

func (a *actor) Send(f *wire.Frame) bool {
	s, from := a.stage, a.core.Self()
	if f.Kind() == wire.KindPacket && f.Sites() > 1 && f.Class() != wire.Control {
		a.status[f.Site(1)].Released[f.Class()] += uint32(f.Size())
	}
	s.mu.Lock()
	unplugged := a.unplugged
	s.mu.Unlock()
	if !unplugged && !a.answering {
		a.answering = true
		time.AfterFunc(time.Millisecond, func() {
			a.driver.Do(func(now time.Time) {
				a.answering = false
				a.core.FromRelay(now, 0, a.status.Frame())
			})
		})
	}
	if !unplugged && f.Kind() == wire.KindQuestion {
		a.ask(f)
	}
	if unplugged || f.Kind() != wire.KindPacket {
		return true
	}
	to, delay := f.Dest(), time.Millisecond
	for ; !f.Arrived(); f.Advance() {
		delay = 15 * time.Millisecond
		if s.far.Has(from.Site) != s.far.Has(to.Site) {
			delay = 90 * time.Millisecond
		}
	}
	s.mu.Lock()
	delay += max(time.Until(s.held[[2]mesh.Site{from.Site, to.Site}]), 0) * 999 / 1000 // so that they keep their order
	s.mu.Unlock()
	time.AfterFunc(delay, func() {
		for i, other := range s.reach(from, to) {
			if i == 0 || f.ForEveryone() {
				other.driver.Do(func(now time.Time) { other.core.FromRelay(now, 0, f.Clone()) })
			}
		}
	})
	return true
}

// setRelays gives each site so many relays that keep runs, before any process starts. All traffic still goes by one.
func (s *stage) setRelays(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range slices.Concat(s.relays...) {
		r.desk = nil
	}
	s.relays = make([][]*stagedRelay, len(s.hosts))
	for site := range s.relays {
		for id := range count {
			s.relays[site] = append(s.relays[site], &stagedRelay{Address: panel.Address{Site: mesh.Site(site), Relay: uint8(id)}, stage: s})
			s.relays[site][id].start()
		}
	}
}

// stopRelays returns what starts them again, with their disks unless those are bad.
func (s *stage) stopRelays(site mesh.Site, ids ...int) (start func()) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.desk = nil })
	return func() { s.eachRelay(site, ids, (*stagedRelay).restart) }
}

// letRelaysMeet gives each the time to catch up with every site.
func (s *stage) letRelaysMeet() { time.Sleep(time.Second) }

// reach returns a host's processes, the newest connection first.
func (s *stage) reach(from, to mesh.Host) (attached []*actor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range slices.Backward(s.actors) {
		if a.core.Self() == to && !a.unplugged && a.closed.Err() == nil && (s.cut == nil || !s.cut(from, to)) {
			attached = append(attached, a)
		}
	}
	return attached
}

// hold makes all that one site sends to another wait, for a time from now.
func (s *stage) hold(from, to mesh.Site, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = map[[2]mesh.Site]time.Time{{from, to}: time.Now().Add(d)}
}

// until fails unless something comes true within a few minutes.
func (s *stage) until(what string, done func() bool, of ...*pupil) {
	s.Helper()
	for end := time.Now().Add(3 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			s.Fatalf("it never came true that %s: %v", what, of)
		}
	}
}

// goOn fails unless the pupils commit more steps, and have one past.
func (s *stage) goOn(pupils ...*pupil) {
	s.Helper()
	target := 0
	for _, p := range pupils {
		target = max(target, len(p.past())+3)
	}
	s.until("they go on", func() bool {
		return !slices.ContainsFunc(pupils, func(p *pupil) bool { return len(p.past()) < target })
	}, pupils...)
	for _, p := range pupils {
		if !slices.Equal(p.past()[:target], pupils[0].past()[:target]) {
			s.Fatalf("there are two pasts: %v and %v", pupils[0].past(), p.past())
		}
	}
}

// ends fails unless the pupil's loop ends with that error.
func (s *stage) ends(p *pupil, want error) {
	s.Helper()
	s.until("it is told", func() bool { return p.err() != nil }, p)
	if !errors.Is(p.err(), want) {
		s.Fatalf("it was told %q, not %q", p.err(), want)
	}
}

// elasticAt returns an elastic job of the first hosts of the sites whose names are these letters.
func elasticAt(sites string, minSites int) JobConfig {
	cfg := JobConfig{Name: "run", MinSites: minSites, Hosts: map[string][]int{}}
	for _, site := range sites {
		cfg.Hosts[string(site)] = []int{0}
	}
	return cfg
}

func withSpare(cfg JobConfig, site string, dead, spare int) JobConfig {
	cfg.Spares = map[string]map[int]int{site: {dead: spare}}
	return cfg
}

// pupil runs a training loop. Its state is the list of the sums that it has applied, and each process has an input of its own.
type pupil struct {
	*actor
	mu          sync.Mutex
	job         *Job
	run         *run
	sums        string
	fetched     bool // CatchUp has given it a state
	last, ended error
}

// train starts a process, which takes a step every second.
func (s *stage) train(site mesh.Site, id int, cfg JobConfig) *pupil {
	return s.boot(site, id).train(cfg, 0)
}

// trainAll starts the first host of each site in the job.
func (s *stage) trainAll(cfg JobConfig) (pupils []*pupil) {
	for site := range mesh.Site(len(cfg.Hosts)) {
		pupils = append(pupils, s.train(site, 0, cfg))
	}
	s.goOn(pupils...)
	return pupils
}

// train pads the states that it shares to a size.
func (a *actor) train(cfg JobConfig, padding int) *pupil {
	p, input := &pupil{actor: a}, int64(1)<<slices.Index(a.stage.actors, a)
	go func() {
		job, err := a.Join(context.Background(), cfg)
		p.note(func() { p.job = job })
		if err == nil {
			p.run = a.stage.noteRun(job)
		}
		for err == nil {
			if a.stage.compute != nil {
				a.stage.compute(p)
			}
			err = p.step(input, padding)
			p.note(func() { p.last = err })
			if _, aborted := errors.AsType[*AbortedError](err); aborted || errors.Is(err, ErrExcluded) {
				err = nil
			}
		}
		p.note(func() { p.ended = err })
	}()
	return p
}

func (p *pupil) step(input int64, padding int) error {
	ctx, job := context.Background(), p.job
	g, err := job.Group(0)
	number := 0
	for ; err != nil; g, err = job.Group(number) {
		number++
	}
	if job.Behind() {
		if p.stage.reserves && g.StateWanted() {
			g.ShareStateAfter(job.Commits(), append(make([]byte, padding), p.sums...))
		}
		states, err := job.CatchUp(ctx)
		if err == nil {
			p.note(func() { p.sums, p.fetched = string(states[number][padding:]), true })
		}
		return err
	}
	s, err := job.Begin(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	sum, before := []int64{0}, job.Commits()
	AllReduce(ctx, s, g, sum, []int64{input}, Sum)
	err = s.Commit(ctx)
	if err == nil {
		if s.Replayed() { // others began it, and committed it, long ago
			began = time.Time{}
		}
		if number == 0 {
			p.stage.judgeCommit(p.run, began, s.Number(), before, sum[0])
		}
		p.note(func() { p.sums += fmt.Sprint(sum[0], " ") })
	}
	if g.StateWanted() {
		g.ShareStateAfter(job.Commits(), append(make([]byte, padding), p.sums...))
	}
	if !s.Replayed() {
		time.Sleep(time.Second)
	}
	return err
}

func (p *pupil) note(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *pupil) past() (sums []string) {
	p.note(func() { sums = strings.Fields(p.sums) })
	return sums
}

func (p *pupil) err() (err error) {
	p.note(func() { err = p.ended })
	return err
}

func (p *pupil) joined() (job *Job) {
	p.note(func() { job = p.job })
	return job
}

func (p *pupil) String() (text string) {
	p.note(func() {
		text = fmt.Sprintf("\n%v has %d commits; last call: %v; ended by: %v", p.core.Self(), len(strings.Fields(p.sums)), p.last, p.ended)
	})
	return text + "; waits for: " + p.awaits()
}

func (a *actor) awaits() (why string) {
	a.driver.Do(func(now time.Time) {
		for _, job := range a.core.Collectives.Jobs() {
			why = job.Ledger().Suspect(now).Detail
		}
	})
	return why
}

// joinAll has these processes join a job, and returns it with the group of each one's host.
func (s *stage) joinAll(cfg JobConfig, actors ...*actor) (jobs []*Job, groups []*Group) {
	jobs, groups = make([]*Job, len(actors)), make([]*Group, len(actors))
	together(len(actors), func(i int) {
		var err error
		jobs[i], err = actors[i].Join(s.Context(), cfg)
		if err != nil {
			s.Error(err)
			return
		}
		groups[i], _ = jobs[i].Group(int(actors[i].core.Self().ID))
	})
	return jobs, groups
}

func together(n int, do func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// within returns a context that ends after a time.
func (s *stage) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), d)
	s.Cleanup(cancel)
	return ctx
}
