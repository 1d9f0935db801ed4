// Package stage runs the public API in virtual time, with stand-ins for the relays.
//
// Its own tests are those of agreement, in files named by promise and subject: step_ (a step is all or nothing),
// onerun_ (a run has one history, and a job one run), progress_ and membership_.
package stage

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

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Stage runs the public calls on synctest's clock. Its sites are a, b and so on, and it stands for their relays.
type Stage struct {
	*testing.T
	hosts    []int
	far      mesh.SiteSet    // these are on another continent
	bad      []panel.Address // these relays restart with empty disks
	revision uint32          // of the cluster file
	old      bool            // or with old ones
	reserves bool            // pupils that are left out share their states before they catch up
	compute  func(*pupil)    // if set, a pupil calls it before each turn

	mu        sync.Mutex
	actors    []*Actor // every process so far; a host's traffic goes to the last that is plugged in
	held      map[[2]mesh.Site]time.Time
	lagging   map[[2]mesh.Host]time.Duration // see lag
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

// Actor is one process of a host.
type Actor struct {
	*braid.Endpoint
	inside.Parts
	Names     mesh.Numbering
	stage     *Stage
	Status    wire.Status
	answering bool // its relay is about to
	unplugged bool // guarded by the stage's lock
}

// New returns a stage on the real clock, for a benchmark. Its sites have so many hosts each.
func New(hosts ...int) *Stage {
	s := &Stage{hosts: hosts}
	s.setRelays(1)
	return s
}

// Perform plays a test once, and then kills every process.
func Perform(t *testing.T, sites, hostsPerSite int, play func(*Stage)) (s *Stage) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s = &Stage{T: t, hosts: slices.Repeat([]int{hostsPerSite}, sites), annals: annals{runs: map[uint64]*run{}}}
		s.setRelays(1)
		defer func() {
			for _, a := range s.actors {
				a.Kill()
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

// Boot starts a process. Any other of that host goes on running.
func (s *Stage) Boot(site mesh.Site, id int) *Actor {
	return s.bootWithFile(site, id, len(s.hosts), s.revision)
}

// bootWithOldFile gives it the revision before, which had only the first few sites.
func (s *Stage) bootWithOldFile(site mesh.Site, id, sites int) *Actor {
	return s.bootWithFile(site, id, sites, s.revision-1)
}

func (s *Stage) bootWithFile(site mesh.Site, id, sites int, revision uint32) *Actor {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &Actor{stage: s}
	for i := range s.hosts[:sites] {
		a.Names[i] = string(rune('a' + i))
		a.Status = append(a.Status, wire.LaneStatus{Up: true, Rate: 1e9})
	}
	a.Closed, a.Stop = context.WithCancel(context.Background())
	a.Core = endpoint.New(transport.Config{Self: hostOf(site, id), Hosts: slices.Clone(s.hosts[:sites]), Relays: []uint8{0},
		Credentials: badge.Of(hostOf(site, id)), Rand: rand.New(rand.NewPCG(2, uint64(len(s.actors))))}, a.Names[:], time.Now())
	a.Core.SetRelaysOfSites(s.relayIDs()[:sites])
	a.Core.Access.Revision = revision
	a.Core.Access.Attach(0, a)
	a.Core.FromRelay(time.Now(), 0, a.Status.Frame())
	a.Core.OnReplaced(func(time.Time) { go a.unplug() })
	a.Driver = drive.New(a.Core, a.Core.Flush)
	a.Endpoint = inside.NewEndpoint(a.Parts, a.Names, s.hosts[:sites]).(*braid.Endpoint)
	s.actors = append(s.actors, a)
	return a
}

func (a *Actor) Kill() {
	a.stage.mu.Lock()
	running := a.Closed.Err() == nil
	a.unplugged = true
	a.stage.mu.Unlock()
	if running {
		a.Stop()
		a.Driver.Stop()
	}
}

// unplug takes the process off its site's network, until the function that it returns is called.
func (a *Actor) unplug() (plug func()) {
	s := a.stage
	s.mu.Lock()
	defer s.mu.Unlock()
	a.unplugged = true
	return func() {
		defer a.Driver.Do(func(now time.Time) { a.Core.FromRelay(now, 0, a.Status.Frame()) })
		s.mu.Lock()
		defer s.mu.Unlock()
		a.unplugged = false
		s.actors = append(slices.DeleteFunc(s.actors, func(other *Actor) bool { return other == a }), a)
	}
}

// Split cuts these sites off from the rest. With none, it mends all.
func (s *Stage) Split(sites ...mesh.Site) {
	side := mesh.SetOf(sites...)
	s.Drop(func(from, to mesh.Host) bool { return side.Has(from.Site) != side.Has(to.Site) })
}

func (s *Stage) Drop(cut func(from, to mesh.Host) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = cut
}

// lag makes what one host sends another take so much longer, and ends any other lag.
func (s *Stage) lag(from, to mesh.Host, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lagging = map[[2]mesh.Host]time.Duration{{from, to}: d}
}

func (a *Actor) Send(f *wire.Frame) bool {
	s, from := a.stage, a.Core.Self()
	if f.Kind() == wire.KindPacket && f.Sites() > 1 && f.Class() != wire.Control {
		a.Status[f.Site(1)].Released[f.Class()] += uint32(f.Size())
	}
	s.mu.Lock()
	unplugged := a.unplugged
	s.mu.Unlock()
	if !unplugged && !a.answering {
		a.answering = true
		time.AfterFunc(time.Millisecond, func() {
			a.Driver.Do(func(now time.Time) {
				a.answering = false
				a.Core.FromRelay(now, 0, a.Status.Frame())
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
	delay += s.lagging[[2]mesh.Host{from, to}]
	s.mu.Unlock()
	time.AfterFunc(delay, func() {
		for i, other := range s.reach(from, to) {
			if i == 0 || f.ForEveryone() {
				other.Driver.Do(func(now time.Time) { other.Core.FromRelay(now, 0, f.Clone()) })
			}
		}
	})
	return true
}

// setRelays gives each site so many relays that keep runs, before any process starts. All traffic still goes by one.
func (s *Stage) setRelays(count int) {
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
func (s *Stage) stopRelays(site mesh.Site, ids ...int) (start func()) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.desk = nil })
	return func() { s.eachRelay(site, ids, (*stagedRelay).restart) }
}

// letRelaysMeet gives each the time to catch up with every site.
func (s *Stage) letRelaysMeet() { time.Sleep(time.Second) }

// reach returns a host's processes, the newest connection first.
func (s *Stage) reach(from, to mesh.Host) (attached []*Actor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range slices.Backward(s.actors) {
		if a.Core.Self() == to && !a.unplugged && a.Closed.Err() == nil && (s.cut == nil || !s.cut(from, to)) {
			attached = append(attached, a)
		}
	}
	return attached
}

// hold makes all that one site sends to another wait, for a time from now.
func (s *Stage) hold(from, to mesh.Site, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = map[[2]mesh.Site]time.Time{{from, to}: time.Now().Add(d)}
}

// Until fails unless something comes true within a few minutes.
func (s *Stage) Until(what string, done func() bool, of ...*pupil) {
	s.Helper()
	for end := time.Now().Add(3 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			s.Fatalf("it never came true that %s: %v", what, of)
		}
	}
}

// goOn fails unless the pupils commit more steps, and have one past.
func (s *Stage) goOn(pupils ...*pupil) {
	s.Helper()
	target := 0
	for _, p := range pupils {
		target = max(target, len(p.past())+3)
	}
	s.Until("they go on", func() bool {
		return !slices.ContainsFunc(pupils, func(p *pupil) bool { return len(p.past()) < target })
	}, pupils...)
	for _, p := range pupils {
		if !slices.Equal(p.past()[:target], pupils[0].past()[:target]) {
			s.Fatalf("there are two pasts: %v and %v", pupils[0].past(), p.past())
		}
	}
}

// ends fails unless the pupil's loop ends with that error.
func (s *Stage) ends(p *pupil, want error) {
	s.Helper()
	s.Until("it is told", func() bool { return p.err() != nil }, p)
	if !errors.Is(p.err(), want) {
		s.Fatalf("it was told %q, not %q", p.err(), want)
	}
}

// elasticAt returns an elastic job of the first hosts of the sites whose names are these letters.
func elasticAt(sites string, minSites int) braid.JobConfig {
	cfg := braid.JobConfig{Name: "run", MinSites: minSites, Hosts: map[string][]int{}}
	for _, site := range sites {
		cfg.Hosts[string(site)] = []int{0}
	}
	return cfg
}

func withSpare(cfg braid.JobConfig, site string, dead, spare int) braid.JobConfig {
	cfg.Spares = map[string]map[int]int{site: {dead: spare}}
	return cfg
}

// pupil runs a training loop. Its state is the list of the sums that it has applied, and each process has an input of its own.
type pupil struct {
	*Actor
	mu          sync.Mutex
	job         *braid.Job
	run         *run
	sums        string
	fetched     bool // CatchUp has given it a state
	last, ended error
}

// train starts a process, which takes a step every second.
func (s *Stage) train(site mesh.Site, id int, cfg braid.JobConfig) *pupil {
	return s.Boot(site, id).train(cfg, 0)
}

// trainAll starts the first host of each site in the job.
func (s *Stage) trainAll(cfg braid.JobConfig) (pupils []*pupil) {
	for site := range mesh.Site(len(cfg.Hosts)) {
		pupils = append(pupils, s.train(site, 0, cfg))
	}
	s.goOn(pupils...)
	return pupils
}

// train pads the states that it shares to a size.
func (a *Actor) train(cfg braid.JobConfig, padding int) *pupil {
	p, input := &pupil{Actor: a}, int64(1)<<slices.Index(a.stage.actors, a)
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
			if _, aborted := errors.AsType[*braid.AbortedError](err); aborted || errors.Is(err, braid.ErrExcluded) {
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
	braid.AllReduce(ctx, s, g, sum, []int64{input}, braid.Sum)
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

func (p *pupil) joined() (job *braid.Job) {
	p.note(func() { job = p.job })
	return job
}

func (p *pupil) String() (text string) {
	p.note(func() {
		text = fmt.Sprintf("\n%v has %d commits; last call: %v; ended by: %v", p.Core.Self(), len(strings.Fields(p.sums)), p.last, p.ended)
	})
	return text + "; waits for: " + p.awaits()
}

func (a *Actor) awaits() (why string) {
	a.Driver.Do(func(now time.Time) {
		for _, job := range a.Core.Collectives.Jobs() {
			why = job.Ledger().Suspect(now).Detail
		}
	})
	return why
}

// JoinAll has these processes join a job, and returns it with the group of each one's host.
func (s *Stage) JoinAll(cfg braid.JobConfig, actors ...*Actor) (jobs []*braid.Job, groups []*braid.Group) {
	jobs, groups = make([]*braid.Job, len(actors)), make([]*braid.Group, len(actors))
	Together(len(actors), func(i int) {
		var err error
		jobs[i], err = actors[i].Join(s.Context(), cfg)
		if err != nil {
			s.Error(err)
			return
		}
		groups[i], _ = jobs[i].Group(int(actors[i].Core.Self().ID))
	})
	return jobs, groups
}

func Together(n int, do func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// Within returns a context that ends after a time.
func (s *Stage) Within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), d)
	s.Cleanup(cancel)
	return ctx
}

func (s *Stage) Succeeds(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *Stage) FailsWith(err error, text string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		s.Errorf("got %v, want %q", err, text)
	}
}

// StepTogether takes one step at every host, and returns its abort, or the zero value for a commit.
func (s *Stage) StepTogether(jobs []*braid.Job, fill func(host int, step *braid.Step)) braid.AbortedError {
	outcomes := make([]braid.AbortedError, len(jobs))
	Together(len(jobs), func(i int) {
		step, err := jobs[i].Begin(s.Context())
		if err == nil {
			fill(i, step)
			err = step.Commit(s.Within(time.Minute))
		}
		if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
			outcomes[i] = *aborted
		} else if err != nil {
			s.Error(err)
		}
	})
	if len(slices.Compact(slices.Clone(outcomes))) > 1 {
		s.Errorf("the hosts were told %+v", outcomes)
	}
	return outcomes[0]
}

// Enter begins a step, and lets the other sites know, so that they may vote. An elastic job tells them only at the step's first use.
func (s *Stage) Enter(job *braid.Job) *braid.Step {
	step, _ := job.Begin(s.Context())
	step.Watch()
	return step
}

func IsDoubt(err error) bool {
	_, doubt := errors.AsType[*braid.InDoubtError](err)
	return doubt
}

func hostOf(site mesh.Site, id int) mesh.Host { return mesh.Host{Site: site, ID: uint16(id)} }
