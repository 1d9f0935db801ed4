package sim

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
)

var (
	scenarioName  = flag.String("scenario", "", "measure the job of this scenario, with 4 relays and 4 hosts a site")
	scenarioScale = flag.Float64("shrink", 10, "divide its capacities and sizes by this")
	scenarioStart = flag.Float64("start", 0, "seconds into the scenario's traces at which to begin")
	scenarioAlone = flag.Bool("no-controller", false, "kill the controller after the first step")
	scenarioShare = flag.Float64("shrunk", 1, "send this share of the job's bytes; 0.85 stands for lossless f32, since the values here would shrink far more")
	scenarioStall = flag.Duration("stall", 0, "pause every node for this long on average, a fifth of the time")
)

// TestScenario is a measurement, not a check. It takes a scenario's links and
// job, with no streams and no faults but sick machines, through the production lanes in virtual
// time: a way to compare two policies that a busy machine cannot disturb.
func TestScenario(t *testing.T) {
	if *scenarioName == "" {
		t.Skip("give -scenario to measure")
	}
	full, err := scenario.Load(*scenarioName)
	if err != nil {
		t.Fatal(err)
	}
	sc := full.Scale(*scenarioScale)
	cfg := cluster(len(sc.Sites), 4, 4)
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, *scenarioStart) }
	s := begin(t, cfg)
	s.addUplinks(sc)
	s.addWeather(sc)
	job := s.joinBulk()
	job.backward = scenario.Seconds(sc.Job.BackwardS)
	s.wait(2 * time.Second)
	if len(sc.Tenants) > 0 {
		s.wait(3 * time.Second) // they have five to settle
	}

	began := s.now
	clock := func() float64 { return *scenarioStart + (s.now - began).Seconds() }
	var swing func()
	swing = func() {
		for from, links := range s.links {
			for to, l := range links {
				l.linkSpec = linkAt(sc, from, to, clock())
			}
		}
		s.after(10*time.Millisecond, swing)
	}
	swing()
	for from, links := range s.links {
		for to, l := range links {
			if i, ok := sc.LinkIndex(sc.Sites[from].Name, sc.Sites[to].Name); ok {
				l.foresee = func(at time.Duration) float64 {
					mbps, _ := sc.Links[i].Mbps.At(clock()+(at-s.now).Seconds(), sc.PeriodS)
					return mbps * bytesPerMbit
				}
			}
		}
	}
	if *scenarioStall > 0 {
		for _, p := range slices.Concat(s.live(relayRole), s.live(hostRole)) {
			s.stall(p.machine, *scenarioStall)
		}
	}
	for step := range *scaleSteps {
		least := floor.Seconds(full, floor.Trees, clock()+sc.Job.BackwardS)
		s.sicken(sc, step)
		took := job.step(int(*scenarioShare*float64(sc.Job.Bytes)), sc.Job.Rings, sc.Job.Skew)
		t.Logf("step %d: sync %.2f s, commit %.2f s, floor %.2f s, %d resent so far; named: %q",
			step, took.Seconds(), (s.now - job.summed).Seconds(), least, s.stats().Resent, s.named())
		if *scenarioAlone {
			s.kill(s.controllers[0])
		}
		s.wait(scenario.Seconds(sc.Job.ComputeS))
	}
}

// sicken schedules a step's faults.
func (s *script) sicken(sc *scenario.Scenario, step int) {
	for _, f := range sc.Faults {
		if f.Step != step {
			continue
		}
		target, err := scenario.ParseTarget(f.Targets[0])
		s.expect(err == nil, "%v", err)
		site := slices.IndexFunc(sc.Sites, func(site scenario.Site) bool { return site.Name == target.Site })
		machines := s.relayAt[site]
		if target.Kind == scenario.KindHost {
			machines = s.hostAt[site]
		}
		m := machines[target.N%len(machines)]
		begin := map[string]func(){
			scenario.Loss:   func() { s.loseAt(m, f.Pct/100) },
			scenario.Delay:  func() { s.delayAt(m, scenario.Milliseconds(f.Ms)) },
			scenario.Slow:   func() { s.slow(m, f.Mbps*bytesPerMbit) },
			scenario.Starve: func() { s.starve(m, f.Pct/100) },
		}[f.Do]
		s.expect(begin != nil, "the fault %q is not imitated here", f.Do)
		s.after(scenario.Seconds(f.AfterS), begin)
		if f.ForS > 0 {
			s.after(scenario.Seconds(f.AfterS+f.ForS), func() { s.cure(m) })
		}
	}
}

const bytesPerMbit = 1e6 / 8

func linkAt(sc *scenario.Scenario, from, to int, at float64) linkSpec {
	i, ok := sc.LinkIndex(sc.Sites[from].Name, sc.Sites[to].Name)
	if !ok {
		return linkSpec{}
	}
	l := sc.Links[i]
	mbps, _ := l.Mbps.At(at, sc.PeriodS)
	return linkSpec{capacity: mbps * bytesPerMbit, delay: scenario.Milliseconds(l.RTTMs / 2),
		queue: scenario.Milliseconds(cmp.Or(l.QueueMs, scenario.DefaultQueueMs) * l.Mbps.Peak() / max(mbps, 1)), mishaps: mishaps{loss: l.LossPct / 100}}
}

func (s *script) addUplinks(sc *scenario.Scenario) {
	for site, settings := range sc.Sites {
		if settings.WANMbps == 0 {
			continue
		}
		spec := linkSpec{capacity: settings.WANMbps * bytesPerMbit, queue: scenario.Milliseconds(scenario.DefaultQueueMs)}
		out, in := &link{linkSpec: spec}, &link{linkSpec: spec}
		for far := range sc.Sites {
			s.links[site][far].shared = append(s.links[site][far].shared, out)
			s.links[far][site].shared = append(s.links[far][site].shared, in)
		}
	}
}

// addWeather gives the links their jitter, bursts and tenants.
func (s *script) addWeather(sc *scenario.Scenario) {
	ends := func(fromName, toName string) (from, to int) {
		from, _ = sc.SiteIndex(fromName)
		to, _ = sc.SiteIndex(toName)
		return from, to
	}
	for _, l := range sc.Links {
		from, to := ends(l.From, l.To)
		s.links[from][to].roughen(scenario.Milliseconds(l.JitterMs), scenario.Milliseconds(l.LossBurstMs), s.rand)
	}
	for _, tenant := range sc.Tenants {
		from, to := ends(tenant.From, tenant.To)
		s.addTenant(from, to, tenant.TCP, tenant.Flows, s.rand)
	}
}
