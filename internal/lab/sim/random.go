package sim

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Result sums up a run.
type Result struct {
	Trace   uint64 // a hash of every frame and its time: the same seed gives the same
	Elapsed time.Duration
	Faults  int
	Commits int // steps
	Aborts  int // counted at each host
	Fetches int
	Lost    int // jobs
	Waits   int // for relays, that an operator has had to end
	Streams int
	Bytes   int // read from streams

	// Of an elastic job.
	Regroupings         int // commits among other members than the one before
	Exclusions, Replays int // counted at each host
}

// Run draws a cluster, a workload and faults from the seed, runs them, heals
// enough of the cluster, and demands that all the work ends. The error is the
// first broken promise. log, which may be nil, gets the story.
func Run(seed uint64, log io.Writer) (Result, error) {
	return run(seed, randomConfig(rand.New(rand.NewPCG(seed, 1))), log)
}

// RunCircles is Run in sites so large that each host attaches to only some of the relays.
func RunCircles(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 3))
	cfg := randomConfig(r)
	cfg.block, cfg.laneRate = oneOf(r, 2, 3), oneOf(r, 0.25e6, 1e6, 60e6)
	for site := range cfg.relays {
		cfg.relays[site] = oneOf(r, 4, 6, 6, 9)
	}
	return run(seed, cfg, log)
}

// RunStolen is Run on machines that, for a while, lose their time to other tenants or handle few packets.
func RunStolen(seed uint64, log io.Writer) (Result, error) {
	cfg := randomConfig(rand.New(rand.NewPCG(seed, 0x73746f6c656e)))
	cfg.stolen = true
	return run(seed, cfg, log)
}

// RunKinds is Run with the operations too whose results go to one member.
func RunKinds(seed uint64, log io.Writer) (Result, error) {
	cfg := randomConfig(rand.New(rand.NewPCG(seed, 6)))
	cfg.everyKind = true
	return run(seed, cfg, log)
}

func run(seed uint64, cfg config, log io.Writer) (Result, error) {
	if r := rand.New(rand.NewPCG(seed, 6)); r.IntN(3) == 0 {
		cfg.rules = mesh.Rules{{Pattern: mesh.PartyOfJob("j"), Weight: mesh.WeightOf(oneOf(r, 0.1, 0.5, 4, 100))}}
	}
	w := newWorld(seed, cfg)
	w.log = log
	w.logf("relays %v, hosts %v, controller at %d, coarse %v, direct %v, memory %d", w.relays, w.hosts, w.controller, w.coarse, w.direct, w.memory)
	length := oneOf[time.Duration](w.rand, 3, 4, 6, 12) * time.Second
	w.draws.randomWork(length)
	w.boot(oneOf(w.rand, time.Millisecond, 300*time.Millisecond))
	w.draws.randomFaults(length)
	w.draws.randomIllness(length)
	if w.stolen {
		w.draws.randomSteal(length)
	}
	if w.adders {
		strikeAdders(w, length)
	}
	w.randomCrowding(rand.New(rand.NewPCG(seed, 4)))
	w.disks.randomDisks(rand.New(rand.NewPCG(seed, 5)), length)
	return w.play(length)
}

// play lets the faults run their course, and then demands that all the work ends.
func (w *world) play(length time.Duration) (Result, error) {
	w.run(length)
	w.after(0, w.settling.healEnough)
	w.run(0)
	w.settling.finish()
	if w.violation != nil && w.log != nil {
		w.describe()
	}
	return w.result(), w.violation
}

func (w *world) result() Result {
	var r Result
	if w.elastic != nil {
		r = w.elastic.tally
	}
	r.Trace, r.Elapsed, r.Faults, r.Waits, r.Streams = w.trace, w.now, w.faults, w.mendings, len(w.flows)
	for _, f := range w.flows {
		r.Bytes += f.ends[0].read + f.ends[1].read
	}
	for _, j := range w.jobs {
		r.Commits, r.Aborts, r.Fetches = r.Commits+int(j.commits), r.Aborts+j.aborted, r.Fetches+j.fetched
		if t := j.trainers[j.members[0]]; t != nil && t.lost {
			r.Lost++
		}
	}
	return r
}

// randomConfig favours small clusters, which run faster and hide fewer bugs behind their redundancy.
func randomConfig(r *rand.Rand) config {
	sites := oneOf(r, 1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6)
	cfg := config{controller: r.IntN(sites), laneRate: oneOf(r, 1e6, 60e6), direct: r.IntN(10) == 0, coarse: r.IntN(4) == 0}
	specs := make([][]linkSpec, sites)
	missing := oneOf(r, 0, 0, 0.3, 1)
	for a := range sites {
		cfg.relays = append(cfg.relays, oneOf(r, 1, 1, 2, 2, 3))
		cfg.hosts = append(cfg.hosts, oneOf(r, 0, 1, 1, 1, 1, 2, 2, 3))
		specs[a] = make([]linkSpec, sites)
		parent := r.IntN(max(a, 1))
		for b := range a {
			if b == parent || r.Float64() >= missing {
				delay := oneOf[time.Duration](r, 1, 5, 15, 40, 90) * time.Millisecond
				specs[a][b], specs[b][a] = randomLink(r, delay), randomLink(r, delay)
			}
		}
	}
	cfg.hosts[0], cfg.hosts[sites-1] = max(cfg.hosts[0], 1), max(cfg.hosts[sites-1], 1)
	cfg.memory = oneOf(r, 0, 0, 0, 1, 8<<10, 200<<10)
	cfg.link = func(from, to int) linkSpec { return specs[from][to] }
	return cfg
}

func randomLink(r *rand.Rand, delay time.Duration) linkSpec {
	return linkSpec{capacity: oneOf(r, 1e6, 2e6, 4e6), delay: delay, queue: oneOf[time.Duration](r, 20, 50, 200) * time.Millisecond,
		defects: defects{loss: oneOf(r, 0, 0.001, 0.02), duplicate: oneOf(r, 0, 0, 0.01), reorder: oneOf(r, 0, 0, 0.01)}}
}

func (w *world) anyHost() *machine { return oneOf(w.rand, slices.Concat(w.hostAt...)...) }

// draws gives a world random work and faults. A method that returns a function strikes at once, and that undoes it.
type draws struct{ *world }

func (w draws) randomWork(length time.Duration) {
	for range oneOf(w.rand, 0, 1, 3, 6) {
		from, to, after := w.anyHost(), w.anyHost(), w.between(0, length)
		f := w.addFlow(from, to, after, w.randomBehaviour(length), w.randomBehaviour(length), w.chance(0.05))
		w.logf("%v at %v: %+v and %+v", f, after, f.ends[0].behaviour, f.ends[1].behaviour)
	}
	for i := range oneOf(w.rand, 0, 1, 1, 1, 1, 1, 2) {
		w.randomJob(strings.Repeat("j", i+1))
	}
}

func (w draws) randomBehaviour(length time.Duration) behaviour {
	r := w.rand
	b := behaviour{size: r.IntN(oneOf[int](r, 1, 100, 10e3, 10e3, 200e3, 200e3, 1200e3)), ending: oneOf(r, halfClose, halfClose, halfClose, closeFull, abort)}
	pieces := oneOf(r, 1, 7, 60)
	b.piece = min(b.size/pieces+1+r.IntN(1000), maxPiece)
	if w.chance(0.6) {
		b.pace = w.between(0, length/time.Duration(pieces))
	}
	if w.chance(0.2) {
		b.stall = w.between(0, length)
	}
	return b
}

// randomCodec is lossy for one job in four. Only int8 gets feedback, because the worst
// case of int4 with feedback is larger than the sum, and would let any result pass.
func randomCodec(r *rand.Rand, reproducible bool) (c codec.Codec, feedback bool) {
	if reproducible || r.IntN(3) > 0 {
		return oneOf(r, codec.Lossless, codec.Lossless, codec.Raw), false
	}
	c = oneOf(r, codec.Int8, codec.Int4)
	return c, c == codec.Int8 && r.IntN(2) == 0
}

func (w draws) randomJob(name string) {
	r := w.rand
	hosts := w.everyHost()
	if w.chance(0.3) {
		for i, site := range hosts {
			hosts[i] = site[r.IntN(len(site)):]
		}
		hosts = hosts[r.IntN(len(hosts))/2:]
	}
	cfg := collective.JobConfig{Name: name, Hosts: hosts, Schedule: oneOf(r, collective.Auto, collective.Ring, collective.Trees, collective.Trees),
		Reproducible: w.chance(0.2), Patience: oneOf(r, 2*time.Second, 0), SliceSize: oneOf(r, 64, 256, 1024, 1024, 4096, 4096, 0)}
	// Now and then a step is large enough for its leader to assign it bit by bit.
	most := 6 * cfg.SliceSize
	t := training{groups: oneOf(r, 1, 1, 2, 3), compute: oneOf[time.Duration](r, 100, 400, 1500) * time.Millisecond,
		stagger: oneOf(r, 0, 100*time.Millisecond), deadline: oneOf(r, 0, time.Second, 4*time.Second),
		aborts: oneOf(r, 0, 0.05), mistakes: oneOf(r, 0, 0.05)}
	if cfg.SliceSize == 0 {
		most, t.groups, t.compute = 300e3, 1, 1500*time.Millisecond
	}
	if w.moves {
		drawDealt(r, &cfg, &t)
	}
	seed := r.Uint64()
	cfg.Codec, cfg.ErrorFeedback = randomCodec(rand.New(rand.NewPCG(seed, 0)), cfg.Reproducible)
	t.work = func(commits uint64, group uint32) []collective.Spec {
		if cfg.ErrorFeedback {
			commits %= 2 // so that operations come again, and find their residuals
		}
		r := rand.New(rand.NewPCG(seed, mix(commits, uint64(group))))
		specs := randomSpecs(r, len(hosts), most)
		for i := range specs {
			if w.everyKind {
				specs[i] = towardsOne(r, specs[i], len(hosts))
			}
		}
		return specs
	}
	w.logf("%v: %+v %+v", w.addJob(cfg, t, math.MaxUint64), cfg, t)
}

// towardsOne returns, more often than not, a like operation whose results each go to one member.
func towardsOne(r *rand.Rand, s collective.Spec, ranks int) collective.Spec {
	root := uint8(r.IntN(ranks))
	switch r.IntN(6) {
	case 0:
		if s.Type != 0 {
			s.Kind, s.Root = collective.Reduce, root
		}
	case 1:
		return collective.Spec{Kind: collective.Gather, Root: root, Size: s.Size}
	case 2:
		return collective.Spec{Kind: collective.Scatter, Root: root, Size: s.Size}
	case 3:
		return collective.Spec{Kind: collective.AllToAll, Size: s.Size / ranks}
	}
	return s
}

func randomSpecs(r *rand.Rand, ranks, most int) []collective.Spec {
	specs := make([]collective.Spec, oneOf(r, 0, 1, 1, 1, 2, 3))
	for i := range specs {
		s := collective.Spec{Size: r.IntN(oneOf(r, 1, 20, most, most, most)), Kind: oneOf(r, collective.AllReduce, collective.AllReduce,
			collective.AllReduce, collective.ReduceScatter, collective.Broadcast, collective.AllGather, collective.Barrier)}
		switch s.Kind {
		case collective.Barrier:
			s.Size = 0
		case collective.Broadcast:
			s.Root = uint8(r.IntN(ranks))
		case collective.AllGather:
			s.Size /= ranks
		default:
			s.Type, s.Average = oneOf(r, tensor.F32, tensor.BF16, tensor.F16), r.IntN(3) == 0
			s.Size -= s.Size % s.Type.Size()
		}
		specs[i] = s
	}
	return specs
}

// randomFaults gives each run its own few kinds of fault, so that those kinds
// meet each other far more often than they would in an even mix.
func (w draws) randomFaults(length time.Duration) {
	kinds := make([]func() (undo func()), 1+w.rand.IntN(5))
	for i := range kinds {
		kinds[i] = oneOf(w.rand, w.crashRelay, w.crashHost, w.crashHost, w.replaceController, w.pauseNode, w.jumpClock,
			w.isolateNode, w.breakCable, w.faultyRelay, w.breakLink, w.splitSites, w.narrowLink, w.storm)
	}
	for range oneOf(w.rand, 0, 2, 4, 4, 8, 8, 16) {
		lasts := w.between(0, oneOf(w.rand, 50*time.Millisecond, time.Second, time.Second, length))
		w.strike(w.between(300*time.Millisecond, length-1), lasts, func() func() { return oneOf(w.rand, kinds...)() })
	}
}

// strike schedules a fault and its undoing.
func (w *world) strike(after, lasts time.Duration, fault func() (undo func())) {
	w.after(after, func() {
		undo := fault()
		w.after(lasts, func() {
			if !w.calm {
				undo()
			}
		})
	})
}

func (w *world) anyRelay() *machine   { return oneOf(w.rand, slices.Concat(w.relayAt...)...) }
func (w *world) anyMachine() *machine { return oneOf(w.rand, w.machines...) }
func (w *world) anySite() mesh.Site   { return mesh.Site(w.rand.IntN(len(w.relays))) }

func (w draws) crashRelay() func() {
	m := w.anyRelay()
	oneOf(w.rand, w.kill, w.kill, w.powerOff, w.drain)(m)
	return func() { w.start(m) }
}

func (w draws) crashHost() func() {
	m := w.anyHost()
	oneOf(w.rand, w.kill, w.powerOff)(m)
	return func() { w.start(m) }
}

// replaceController may leave an old controller to wake beside a new one.
func (w draws) replaceController() func() {
	i := w.rand.IntN(2)
	old, successor := w.controllers[i], w.controllers[1-i]
	oneOf(w.rand, w.kill, w.powerOff, w.pause, w.pause)(old)
	if w.chance(0.5) {
		w.start(successor)
	}
	return func() { w.restore(old) }
}

func (w draws) pauseNode() func() {
	m := w.anyMachine()
	w.pause(m)
	return func() { w.resume(m) }
}

func (w draws) jumpClock() func() {
	w.jump(w.anyMachine(), w.between(0, oneOf(w.rand, 100*time.Millisecond, 3*time.Second, time.Minute)))
	return func() {}
}

func (w draws) isolateNode() func() {
	m, how := w.anyMachine(), w.rand.IntN(3)
	w.isolate(m, how != 0, how != 1)
	return func() { w.isolate(m, false, false) }
}

func (w draws) breakCable() func() {
	m := w.anyRelay()
	w.estrange(m, oneOf(w.rand, slices.Concat(w.relayAt[m.site], w.hostAt[m.site])...))
	return func() { m.estranged = nil }
}

func (w draws) faultyRelay() func() {
	m := w.anyRelay()
	w.setTamper(m, oneOf(w.rand, 0.02, 0.3, 1))
	return func() { m.tamper = 0 }
}

func (w draws) breakLink() func() {
	a, b, cut := w.anySite(), w.anySite(), oneOf(w.rand, w.cutLink, w.cutOneWay)
	cut(a, b, true)
	return func() { cut(a, b, false) }
}

func (w draws) splitSites() func() {
	side := mesh.SiteSet(w.rand.IntN(1 << w.sites()))
	w.partition(side, true)
	return func() { w.partition(side, false) }
}

func (w draws) narrowLink() func() {
	a, b := w.anyRelay(), w.anyRelay()
	w.narrow(a, b)
	return func() { w.restoreLink(a.site, b.site) }
}

// storm gives every link out of a site bad weather, and less capacity.
func (w draws) storm() func() {
	site, r := w.anySite(), w.rand
	bad := defects{loss: oneOf(r, 0, 0.1, 0.5), duplicate: oneOf(r, 0, 0.3), reorder: oneOf(r, 0, 0.3), corrupt: oneOf(r, 0, 0.1)}
	w.fault("site %d sends into %+v", site, bad)
	for _, l := range w.links[site] {
		l.defects, l.capacity = bad, l.usual.capacity*oneOf(r, 1, 0.1)
	}
	return func() {
		for _, l := range w.links[site] {
			l.linkSpec = l.usual
		}
	}
}
