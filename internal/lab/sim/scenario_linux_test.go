package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/rival"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var (
	scenarioName  = flag.String("scenario", "", "measure the job of this scenario, or of a network of the corpus, such as 86 or hard-86")
	scenarioWide  = flag.Bool("wide", false, "in the wide shape")
	scenarioScale = flag.Float64("shrink", 20, "divide its capacities and sizes by this")
	scenarioStart = flag.Float64("start", 0, "seconds into the scenario's traces at which to begin")
	scenarioAlone = flag.Bool("no-controller", false, "kill the controller after the first step")
	scenarioShare = flag.Float64("shrunk", 1, "send this share of the job's bytes; 0.85 stands for lossless f32, since the values here would shrink far more")
	scenarioStall = flag.Duration("stall", 0, "pause every node for this long on average, a fifth of the time")
	scenarioWhom  = flag.String("stalled", "relays,firsts,hosts", "which nodes -stall pauses: relays, sites' first hosts, and their other hosts")
	scenarioState = flag.Bool("stated", false, "the cluster file states each site's uplink")
	scenarioShape = flag.Duration("shaper", 0, "give each relay a queue of its own, and deal them shares of the link this often")
	scenarioOmits = flag.String("without", "", "sites that the job leaves out, with commas between")
	scenarioWatch = flag.String("watch", "", "print what is true and what is believed of this link, such as 0>1")
)

// TestScenario is a measurement, not a check. It takes a scenario's links and
// job, or its streams if it has no job, and its faults, through the production lanes in virtual
// time: a way to compare two policies that a busy machine cannot disturb.
func TestScenario(t *testing.T) {
	if *scenarioName == "" {
		t.Skip("give -scenario to measure")
	}
	m := measurement{scale: *scenarioScale, wide: *scenarioWide, steps: *scaleSteps}
	number, hard := strings.CutPrefix(*scenarioName, hardPrefix)
	if seed, err := strconv.ParseUint(number, 10, 64); err == nil {
		m = fromCorpus(seed, hard)
	} else {
		m.full = loadScenario(t)
	}
	m.startS = *scenarioStart
	got := m.run(t)
	for i, step := range got.steps {
		t.Logf("step %d: %v", i, step)
	}
	t.Logf("%v: %v", m, got)
}

// loadScenario returns the one that the flags name.
func loadScenario(t *testing.T) *scenario.Scenario {
	sc, err := scenario.Load(*scenarioName)
	if err == nil && *scenarioOmits != "" {
		sc.Job.Without = append(sc.Job.Without, strings.Split(*scenarioOmits, ",")...)
		err = sc.Validate()
	}
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

// measurement is a scenario, and the cluster to run it on.
type measurement struct {
	full  *scenario.Scenario
	scale float64
	wide  bool
	hard  bool // it has the scenario's own machines
	weak  bool // the relays' processors can barely move what the links can
	steps int

	startS float64 // where on the traces the first step begins
	study  *study  // may be nil
}

func (m measurement) String() string {
	if m.hard {
		return fmt.Sprintf("%s, %d sites of %d relays and %d hosts", m.full.Name, len(m.full.Sites), m.full.Sites[0].Relays, m.full.Sites[0].Hosts)
	}
	return fmt.Sprintf("%s, %d sites, wide %v, weak %v", m.full.Name, len(m.full.Sites), m.wide, m.weak)
}

// figures are what a measurement found.
type figures struct {
	sync, least, floor float64 // the means, in seconds
	needed             float64 // the bytes that an all-reduce needs
	sent               mesh.Sent
	tenants            []float64 // each one's share of its link, in steps
	steps              []stepFigures
}

// stepFigures are one step's. Times are in seconds.
type stepFigures struct {
	Start, Sync, Commit, Least, Floor float64
	Held                              [3]float64 // when half of the hosts held their results, nine in ten, and the last
	Resent                            uint64     // chunks, so far
	Named                             []string   // the machines that are said to be sick
	Moved                             int        // the groups that are then away from their listed hosts
}

func (f stepFigures) String() string {
	return fmt.Sprintf("at %.1f s, held at %.2f s, sync %.2f s, commit %.2f s, least %.2f s, floor %.2f s, %d resent so far; named: %q", f.Start, f.Held, f.Sync, f.Commit, f.Least, f.Floor, f.Resent, f.Named)
}

func (f figures) bytes() float64 { return float64(f.sent.Total()) / f.needed }

func (f figures) String() string {
	text := fmt.Sprintf("%.2f s, %.3f of the least, %.3f of the floor; bytes %.3f:", f.sync, f.sync/f.least, f.sync/f.floor, f.bytes())
	for p, bytes := range f.sent {
		text += fmt.Sprintf(" %v %.3f", mesh.Purpose(p), float64(bytes)/f.needed)
	}
	return text + fmt.Sprintf("; tenants %.2f", f.tenants)
}

// longestGap is enough for tenants to recover. The traces skip the rest of a longer one.
const longestGap = 6 * time.Second

func (m measurement) run(t *testing.T) (got figures) {
	sc, traceZero := m.full.Scale(m.scale), time.Duration(math.MaxInt64)
	cfg := cluster(len(sc.Sites), 4, 4)
	if m.wide {
		cfg = cluster(len(sc.Sites), 16, 2)
		cfg.laneRate = 500 * bytesPerMbit / m.scale
	}
	if m.hard {
		cfg = cluster(len(sc.Sites), sc.Sites[0].Relays, sc.Sites[0].Hosts)
		cfg.laneRate = 2000 * bytesPerMbit / m.scale
	}
	if m.study != nil {
		cfg = cluster(len(sc.Sites), *scaleRelays, *scaleHosts)
		cfg.laneRate = *scaleLane * bytesPerMbit
	}
	for i := range sc.Sites {
		sc.Sites[i].Relays, sc.Sites[i].Hosts = cfg.relays[i], cfg.hosts[i]
	}
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, m.startS) }
	s := &script{newWorld(scriptSeed()+uint64(m.startS*1e3), cfg), t}
	s.addUplinks(sc)
	s.addPrices(sc)
	if *scenarioShape > 0 {
		s.shape(*scenarioShape)
	}
	s.bootUntilReady()
	clock := func(at time.Duration) float64 { return m.startS + max(at-traceZero, 0).Seconds() }
	faults := s.newStriker(sc)
	faults.followTraces(clock)
	tenants := s.addWeather(sc)
	s.printLink(*scenarioWatch)
	if m.weak {
		s.weaken(sc)
	}
	var without []mesh.Site
	for _, name := range sc.Job.Without {
		site, _ := sc.SiteIndex(name)
		without = append(without, mesh.Site(site))
	}
	dealt := 0
	sc.Job.Dealt = sc.Job.Dealt || *scaleDealt
	if sc.Job.Dealt {
		dealt = sc.Job.Rings
	}
	job := s.joinDealt(dealt, without...)
	shrink, err := least.Shrink(*scaleCodec, *scaleType)
	s.expect(err == nil, "%v", err)
	shrink *= *scenarioShare
	job.backward = scenario.Seconds(sc.Job.BackwardS)
	s.wait(2 * time.Second)
	if len(tenants) > 0 {
		s.wait(3 * time.Second) // they have five to settle
	}
	if *scenarioStall > 0 {
		for _, p := range slices.Concat(s.live(relayRole), s.live(hostRole)) {
			kind := "relays"
			if p.role == hostRole {
				kind = [...]string{"firsts", "hosts"}[min(p.id, 1)]
			}
			if strings.Contains(*scenarioWhom, kind) {
				s.stall(p.machine, *scenarioStall)
			}
		}
	}
	traceZero = s.now
	var beganS []float64
	for step := range m.steps {
		switch gap := scenario.Seconds(sc.Job.ComputeS); {
		case step == 0:
		case m.study != nil: // the traces skip a little, so that a step begins at the same point in every run
			traceZero = s.now + m.study.gap - time.Duration(step)*(m.study.gap+m.study.allowed)
			s.wait(m.study.gap)
		default:
			traceZero -= max(gap-longestGap, 0)
			s.wait(min(gap, longestGap))
		}
		start := clock(s.now) + sc.Job.BackwardS
		beganS = append(beganS, (s.now + job.backward).Seconds())
		leastS := floor.Least(sc, floor.Step{StartS: start, BeganS: beganS, Members: sc.Members().Sites, Shrink: shrink}).Seconds
		floorS := m.study.floor(m.full.Members(), start)
		faults.schedule(step, job.backward)
		for _, tenant := range tenants {
			tenant.count(sc, -1, clock(s.now))
		}
		var took time.Duration
		spent, began, stop := s.spent(), s.now, m.study.watch(s)
		if sc.Job.Bytes > 0 {
			took = job.step(int(*scenarioShare*float64(sc.Job.Bytes)), sc.Job.Rings, sc.Job.Skew)
		} else {
			took, floorS = s.sendStreams(sc), floor.Seconds(m.full, floor.Streams, start)
			job.summed = s.now
		}
		stop(job.summed - began)
		for _, tenant := range tenants {
			tenant.count(sc, 1, clock(s.now))
		}
		if sc.Priced() {
			planned := floor.Step{StartS: start, BeganS: beganS, Members: sc.Members().Sites, Shrink: shrink}
			t.Logf("step %d costs %.3f times the least", step, (s.spent()-spent)/floor.Cost(sc, floor.Planned{Step: planned, Time: floor.Least(sc, planned)}, sc.MaxSlowdown))
		}
		got.sync += took.Seconds() / float64(m.steps)
		got.least += leastS / float64(m.steps)
		got.floor += floorS / float64(m.steps)
		got.steps = append(got.steps, stepFigures{start, took.Seconds(), (s.now - job.summed).Seconds(), leastS, floorS, quantiles(job.held), s.stats().Resent, s.named(), job.moved()})
		if *scenarioAlone {
			s.kill(s.controllers[0])
		}
	}
	got.needed = float64(2 * int64((len(job.members)-1)*m.steps) * sc.Job.Bytes)
	if sc.Job.Bytes == 0 {
		for _, spec := range sc.Streams {
			got.needed += float64(spec.Bytes * int64(m.steps))
		}
	}
	for _, p := range s.live(relayRole) {
		got.sent.Add(p.relay.core.Stats().Link)
	}
	for _, tenant := range tenants {
		got.tenants = append(got.tenants, tenant.delivered/tenant.capacity)
	}
	return got
}

// quantiles returns the median, the 90th percentile and the greatest, in seconds.
func quantiles(times []time.Duration) (q [3]float64) {
	times = slices.Sorted(slices.Values(times))
	for i, tenths := range []int{5, 9, 10} {
		if len(times) > 0 {
			q[i] = times[max(tenths*len(times)/10-1, 0)].Seconds()
		}
	}
	return q
}

// sendStreams sends one step's streams, and returns how long the last took.
func (s *script) sendStreams(sc *scenario.Scenario) time.Duration {
	start := s.now
	var flows []*flow
	for _, spec := range sc.Streams {
		from, to := ends(sc, spec.From, spec.To)
		for i, size := range scenario.Sizes(spec.Bytes, spec.Count, spec.Skew, 1) {
			flows = append(flows, s.oneWay(s.hostAt[from][i%s.hosts[from]], s.hostAt[to][i%s.hosts[to]], int(size)))
		}
	}
	for _, f := range flows {
		s.until(f.String()+" is delivered", func() bool { return f.ends[1].sawEOF })
	}
	return s.now - start
}

func TestAScenarioOfStreamsAloneIsMeasured(t *testing.T) {
	herd, err := scenario.Load("herd")
	if err != nil {
		t.Fatal(err)
	}
	if got := (measurement{full: herd, scale: 2000, steps: 1}).run(t); got.floor <= 0 || got.sync < got.floor || got.bytes() < 1 {
		t.Errorf("it finds %v", got)
	}
}

// followTraces gives the links their narrows, and makes all capacities change as the scenario says. clock gives the traces' time.
func (s *striker) followTraces(clock func(time.Duration) float64) {
	sc := s.sc
	var links []*link
	var specs []scenario.Link
	follow := func(l *link, spec scenario.Link) *link {
		links, specs = append(links, l), append(specs, spec)
		l.foresee = func(at time.Duration) float64 {
			mbps, _ := spec.Mbps.At(clock(at), sc.PeriodS)
			return mbps * bytesPerMbit
		}
		return l
	}
	bottlenecks := map[string]*link{}
	for _, b := range sc.Bottlenecks {
		bottlenecks[b.Name] = follow(new(link), b.AsLink())
	}
	for _, spec := range sc.Links {
		from, to := ends(sc, spec.From, spec.To)
		l := follow(s.links[from][to], spec)
		l.bottleneck, l.sprays = bottlenecks[spec.Via], spec.Spray
		for i := range spec.RouteMbps {
			l.ownRoutes[i] = follow(new(link), spec.Route(i))
		}
		if spec.UDPMbps > 0 {
			l.udp = follow(new(link), spec.UDP())
		}
		if spec.FlowMbps > 0 {
			l.flow, l.flows = new(specAt(scenario.Policer(spec.FlowMbps), 0, 0)), map[uint64]*link{}
		}
	}
	var swing func()
	swing = func() {
		for i, l := range links {
			if l.foresee(s.now) != l.capacity {
				l.usual = specAt(specs[i], clock(s.now), sc.PeriodS)
				s.impair(l)
			}
		}
		s.after(10*time.Millisecond, swing)
	}
	swing()
}

// weaken gives each relay from 0.7 to 1.4 times the speed that its part of full links would need.
func (s *script) weaken(sc *scenario.Scenario) {
	const passes = 4 // each way, over a link and over the LAN
	for site, relays := range s.relayAt {
		var mean, oneLane float64
		for _, l := range sc.Links {
			if rate := l.Mbps.Peak() * bytesPerMbit; l.From == sc.Sites[site].Name {
				mean += rate / float64(len(relays))
				oneLane = max(oneLane, min(rate, s.laneRate))
			}
		}
		for _, m := range relays {
			m.speed = passes * max(mean, oneLane) * (0.7 + 0.7*s.rand.Float64())
		}
	}
}

// printLink prints a link's state every 50 ms, while it is in use.
func (s *script) printLink(which string) {
	var from, to, carried int
	if _, err := fmt.Sscanf(which, "%d>%d", &from, &to); err != nil {
		return
	}
	const period = 50 * time.Millisecond
	var look func()
	look = func() {
		l, lead := s.links[from][to], s.relayAt[from][0].process
		if rate := float64(l.carried-carried) / period.Seconds(); rate > l.capacity/20 {
			b := lead.relay.core.Table(lead.now())[from].Links[to]
			fmt.Printf("%7.3f  link %5.1f MB/s, carried %.2f, queue %3d ms | believed %.2f of %.2f, full %v, %d lanes, loss %.3f, wait %v\n",
				s.now.Seconds(), l.capacity/1e6, rate/l.capacity, l.backlog(s.now).Milliseconds(),
				b.Capacity/l.capacity, b.Whole/l.capacity, b.Full, b.Width, b.Loss, b.Wait.Round(time.Millisecond))
		}
		carried = l.carried
		s.after(period, look)
	}
	look()
}

func linkAt(sc *scenario.Scenario, from, to int, at float64) linkSpec {
	i, ok := sc.LinkIndex(sc.Sites[from].Name, sc.Sites[to].Name)
	if !ok {
		return linkSpec{}
	}
	return specAt(sc.Links[i], at, sc.PeriodS)
}

func specAt(l scenario.Link, at, periodS float64) linkSpec {
	mbps, _ := l.Mbps.At(at, periodS)
	return linkSpec{capacity: mbps * bytesPerMbit, delay: scenario.Milliseconds(l.RTTMs / 2),
		queue:  scenario.Milliseconds(l.Queue() * l.Mbps.Peak() / max(mbps, 1)),
		bucket: scenario.Milliseconds(l.BucketMs), routes: scenario.Milliseconds(l.RoutesMs), defects: defects{loss: l.LossPct / 100}}
}

func (s *script) addUplinks(sc *scenario.Scenario) {
	for site, settings := range sc.Sites {
		if settings.WANMbps == 0 {
			continue
		}
		spec := linkSpec{capacity: settings.WANMbps * bytesPerMbit, queue: scenario.Milliseconds(scenario.DefaultQueueMs)}
		if *scenarioState {
			s.stated[site] = mesh.Uplink{Out: spec.capacity, In: spec.capacity}
		}
		out, in := &link{linkSpec: spec}, &link{linkSpec: spec}
		for far := range sc.Sites {
			s.links[site][far].uplink, s.links[far][site].downlink = out, in
		}
	}
}

func (s *script) addPrices(sc *scenario.Scenario) {
	for _, l := range sc.Links {
		if from, to := ends(sc, l.From, l.To); l.CostPerGB > 0 {
			s.policies[from] = mesh.Pad(s.policies[from], len(sc.Sites))
			s.policies[from][to] = mesh.Policy{Price: l.CostPerGB, Slowdown: sc.MaxSlowdown}
		}
	}
}

func ends(sc *scenario.Scenario, fromName, toName string) (from, to int) {
	from, _ = sc.SiteIndex(fromName)
	to, _ = sc.SiteIndex(toName)
	return from, to
}

// addWeather gives the links their jitter, bursts and tenants.
func (s *script) addWeather(sc *scenario.Scenario) (tenants []*tenantMeter) {
	for _, l := range sc.Links {
		from, to := ends(sc, l.From, l.To)
		s.links[from][to].roughen(scenario.Milliseconds(l.JitterMs), scenario.Milliseconds(l.LossBurstMs), s.rand)
	}
	for _, tenant := range sc.Tenants {
		from, to := ends(sc, tenant.From, tenant.To)
		i, _ := sc.LinkIndex(tenant.From, tenant.To)
		tenants = append(tenants, &tenantMeter{flows: s.addTenant(from, to, tenant.TCP, tenant.Flows, s.rand), trace: sc.Links[i].Mbps})
	}
	return tenants
}

// tenantMeter adds up what a tenant delivers during steps, and what its link could have.
type tenantMeter struct {
	flows               []*rival.Flow
	trace               scenario.Trace
	since               float64
	delivered, capacity float64
}

// count is called with a sign of -1 as a step begins, and 1 as it ends.
func (m *tenantMeter) count(sc *scenario.Scenario, sign int, at float64) {
	for _, f := range m.flows {
		m.delivered += float64(sign * f.Delivered * rival.PacketSize)
	}
	if sign > 0 {
		m.capacity += (at - m.since) * m.trace.Mean(m.since, at-m.since, sc.PeriodS) * bytesPerMbit
	}
	m.since = at
}
