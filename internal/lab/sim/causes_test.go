package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var causeCount = flag.Uint64("causes", 0, "measure braid why on so many runs with a planted cause, from -first on")

// healthy is what a run's machines and links did in a step before anything was planted.
type healthy struct {
	took  time.Duration
	moved map[*machine]float64 // bytes a second, through its network
	sent  map[*machine]float64
	links map[[2]mesh.Site]float64
}

func (s *script) measureStep(j *pacedJob) healthy {
	read := func(h healthy, sign float64) {
		for _, p := range slices.Concat(s.live(hostRole), s.live(relayRole)) {
			h.sent[p.machine] += sign * float64(p.usage.lanOut+p.usage.wanOut)
			h.moved[p.machine] += sign * float64(p.usage.lanOut+p.usage.wanOut+p.usage.lanIn+p.wanIn)
		}
		for from := range s.sites() {
			for to := range s.sites() {
				h.links[[2]mesh.Site{from, to}] += sign * float64(s.links[from][to].carried)
			}
		}
	}
	h := healthy{moved: map[*machine]float64{}, sent: map[*machine]float64{}, links: map[[2]mesh.Site]float64{}}
	read(h, -1)
	s.commits(j.job, 1)
	read(h, 1)
	h.took = j.took[j.commits-1]
	for m := range h.moved {
		h.moved[m], h.sent[m] = h.moved[m]/h.took.Seconds(), h.sent[m]/h.took.Seconds()
	}
	return h
}

func (s *script) share(low, high float64) float64 { return low + (high-low)*s.rand.Float64() }

// busyRelay and busyLink draw one that carried at least half as much as the busiest: trouble with one that stands by is no step's cause.
func (s *script) busyRelay(h healthy) *machine {
	relays := slices.Clone(s.relayAt[s.anySite()])
	most := h.sent[slices.MaxFunc(relays, func(a, b *machine) int { return cmp.Compare(h.sent[a], h.sent[b]) })]
	return oneOf(s.rand, slices.DeleteFunc(relays, func(m *machine) bool { return h.sent[m] < most/2 })...)
}

func (s *script) busyLink(h healthy) (l *link, name string) {
	most := slices.Max(slices.Collect(maps.Values(h.links)))
	for {
		if from, to := s.anySite(), s.anySite(); h.links[[2]mesh.Site{from, to}] >= most/2 {
			return s.links[from][to], fmt.Sprintf("link %d → %d", from, to)
		}
	}
}

// causes each plant one, and return what should be named.
var causes = []struct {
	name  string
	plant func(*script, *pacedJob, healthy) string
}{
	{"none", func(*script, *pacedJob, healthy) string { return "" }},
	{"late trainer", func(s *script, j *pacedJob, h healthy) string {
		m := s.anyHost()
		j.late[m] = max(seconds(h.took.Seconds()*s.share(0.5, 3)), 300*time.Millisecond)
		return m.String()
	}},
	{"host's network", func(s *script, _ *pacedJob, h healthy) string {
		m := s.anyHost()
		s.slow(m, h.sent[m]*s.share(0.15, 0.6))
		return m.String()
	}},
	{"host's processor", func(s *script, _ *pacedJob, h healthy) string {
		m := s.anyHost()
		m.speed = h.moved[m] * s.share(0.2, 0.6)
		return m.String()
	}},
	{"starved host", func(s *script, _ *pacedJob, _ healthy) string {
		m := s.anyHost()
		if s.chance(0.5) {
			s.starve(m, s.share(0.5, 0.95))
		} else {
			s.sicken(m, scenario.Illness{Stolen: s.share(0.6, 0.9)})
		}
		return m.String()
	}},
	{"slow relay", func(s *script, _ *pacedJob, h healthy) string {
		m := s.busyRelay(h)
		if s.chance(0.5) {
			s.slow(m, h.sent[m]*s.share(0.1, 0.5))
		} else {
			m.speed = h.moved[m] * s.share(0.2, 0.6)
		}
		return m.String()
	}},
	{"lossy link", func(s *script, _ *pacedJob, h healthy) string {
		l, name := s.busyLink(h)
		l.loss = s.share(0.15, 0.6)
		return name
	}},
	{"shrunken link", func(s *script, _ *pacedJob, h healthy) string {
		l, name := s.busyLink(h)
		l.capacity *= s.share(0.05, 0.4)
		return name
	}},
}

// unevenCluster draws sites of unlike links, with some loss on each.
func unevenCluster(r *rand.Rand) config {
	sites := oneOf(r, 2, 3, 3, 4, 4, 5, 6)
	cfg := cluster(sites, oneOf(r, 1, 2, 3, 4), oneOf(r, 1, 2, 2, 3, 4))
	cfg.controller, cfg.laneRate = r.IntN(sites), oneOf(r, 1e6, 60e6)
	specs := make([][]linkSpec, sites)
	for a := range sites {
		specs[a] = make([]linkSpec, sites)
		for b := range a {
			delay := oneOf[time.Duration](r, 5, 15, 40, 90) * time.Millisecond
			specs[a][b], specs[b][a] = randomLink(r, delay), randomLink(r, delay)
		}
	}
	cfg.link = func(from, to int) linkSpec { return specs[from][to] }
	return cfg
}

// crowd stops a machine for a fifth of the time, in short spells, until it is starved outright.
func (s *script) crowd(m *machine) {
	draw := func() time.Duration { return time.Duration(s.rand.ExpFloat64() * float64(3*time.Millisecond)) }
	s.after(4*draw(), func() {
		if m.ill.spell > 0 {
			return
		}
		m.process.paused = true
		s.after(draw(), func() {
			s.wake(m.process)
			s.crowd(m)
		})
	})
}

// causeTrial is what came of one planted cause.
type causeTrial struct {
	cause, planted string
	report         *why.Report
	slowed         float64 // the step's time, as a multiple of a healthy one's
}

// harmless reports whether Braid got round the cause.
func (c causeTrial) harmless() bool { return c.slowed < 1.2 }

// named is blamed, or for a harmless cause also the first of what else stood out.
func (c causeTrial) named() bool {
	also := c.report.Also
	return c.blamed() || (c.harmless() && c.report.Cause == nil && len(also) > 0 && slices.Equal(also[0].Subjects, []string{c.planted}))
}

func (c causeTrial) blamed() bool {
	if c.report.Cause == nil {
		return c.planted == ""
	}
	return slices.Equal(c.report.Cause.Subjects, []string{c.planted})
}

func (c causeTrial) wrong() bool { return c.report.Cause != nil && !c.named() }

// plantCause trains, plants a cause at any moment, and asks from any site about the slowest of the next steps, as an operator would.
// The job goes on meanwhile, and the cause stays.
func plantCause(t *testing.T, seed uint64) causeTrial {
	s := &script{newWorld(seed, unevenCluster(rand.New(rand.NewPCG(seed, 7)))), t}
	s.bootUntilReady()
	if s.chance(0.25) { // every machine is a little crowded
		for _, p := range slices.Concat(s.live(hostRole), s.live(relayRole)) {
			s.crowd(p.machine)
		}
	}
	compute := s.between(200*time.Millisecond, 2*time.Second)
	size := int(float64(len(s.hosts))*s.share(0.3e6, 0.8e6)) / s.hosts[0] &^ 63
	j := s.trainEvenly(size, compute, compute/20)
	s.commits(j.job, 2)
	h := s.measureStep(j)
	s.wait(s.between(0, compute+h.took))
	cause, first, plantedAt := causes[seed%uint64(len(causes))], j.commits, s.now
	c := causeTrial{cause: cause.name, planted: cause.plant(s, j, h)}
	for end := s.now + patience; j.commits < first+3 && s.now < end; {
		s.wait(time.Millisecond)
	}
	if j.commits < first+3 { // the step that hangs is then the slowest
		j.took[j.commits] = s.now - j.began[j.commits]
	}
	s.wait(time.Second)
	steps := []uint64{first, first + 1, first + 2}
	if j.began[first] < plantedAt && j.took[first] < h.took*6/5 { // it may have been all but over
		steps = steps[1:]
	}
	slowest := slices.MaxFunc(steps, func(a, b uint64) int { return cmp.Compare(j.took[a], j.took[b]) })
	c.slowed = j.took[slowest].Seconds() / h.took.Seconds()
	if s.chance(0.25) {
		s.kill(s.controllers[0])
	}
	q := s.lookFrom(s.anySite()).inquiry()
	reports, err := q.Explain(stepNumber(slowest))
	s.expect(err == nil, "seed %d: %v", seed, err)
	c.report = reports[0]
	return c
}

func TestWhyNamesAPlantedCause(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	first, count := *firstSeed, cmp.Or(*causeCount, 2*uint64(len(causes)))
	if *oneSeed != 0 {
		first, count = *oneSeed, 1
	}
	var mu sync.Mutex
	var trials []causeTrial
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed < first+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := plantCause(t, seed)
				if *oneSeed != 0 {
					t.Log(printed(c.report))
				}
				if !c.named() {
					t.Logf("%s (%s), %.2f times as slow: %s; also %v", c.cause, c.planted, c.slowed, c.report.Verdict, c.report.Also)
				}
				mu.Lock()
				defer mu.Unlock()
				trials = append(trials, c)
			})
		}
	})
	tally := func(name string, counts func(causeTrial) bool) (runs, named, wrong int) {
		blamed := 0
		for _, c := range trials {
			if counts(c) {
				runs, named, blamed, wrong = runs+1, named+oneIf(c.named()), blamed+oneIf(c.blamed()), wrong+oneIf(c.wrong())
			}
		}
		t.Logf("%s: %d runs, %d named, %d of those as the cause, %d wrong", name, runs, named, blamed, wrong)
		return runs, named, wrong
	}
	for _, cause := range causes {
		tally(cause.name, func(c causeTrial) bool { return c.cause == cause.name })
	}
	tally("all with a cause", func(c causeTrial) bool { return c.planted != "" })
	tally("those that slowed a step by a fifth", func(c causeTrial) bool { return c.planted != "" && !c.harmless() })
	// Any change of timing redraws the runs, so a few are allowed what chance would do to the rates of 95% and 2%.
	runs, named, wrong := tally("all", func(causeTrial) bool { return true })
	if runs-named > max(runs*5/100, min(runs/4, 4)) || wrong > max(runs*2/100, min(runs/8, 2)) {
		t.Errorf("of %d runs, %d were not explained, and %d of those wrongly", runs, runs-named, wrong)
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
