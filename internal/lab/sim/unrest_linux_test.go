package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// TestElasticScenario is a measurement, not a check. It is TestScenario for an elastic job, whose sites are late, are lost and return.
func TestElasticScenario(t *testing.T) {
	if *scenarioName == "" {
		t.Skip("give -scenario to measure")
	}
	full, err := scenario.Load(*scenarioName)
	if err != nil {
		t.Fatal(err)
	}
	sc := full.Scale(*scenarioScale)
	if *studyGap > 0 {
		sc.Job.ComputeS = studyGap.Seconds()
	}
	cfg := cluster(len(sc.Sites), *scaleRelays, *scaleHosts)
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, *scenarioStart) }
	s := &script{newWorld(scriptSeed()+uint64(*scenarioStart*1e3), cfg), t}
	s.addUplinks(sc)
	s.bootUntilReady()
	zero := s.now + 2*time.Second
	s.newStriker(sc).followTraces(func(at time.Duration) float64 { return *scenarioStart + max(at-zero, 0).Seconds() })
	p := s.pace(sc, zero)
	var syncs []float64
	for n := range min(*scaleSteps, sc.Job.Steps) {
		took, members := p.step()
		syncs = append(syncs, took.Seconds())
		start := *scenarioStart + (s.now - took - zero).Seconds()
		var out []string
		for _, site := range (s.everySite() &^ members).Sites() {
			out = append(out, sc.Sites[site].Name)
		}
		fmt.Printf("step %d at %.1f s: %.2f s without %v, its last sum from %.2f s; floor %.2f s; %d states fetched so far\n",
			n, start, took.Seconds(), out, (p.begun - p.due[n]).Seconds(), *scenarioShare*floor.Seconds(sc.Without(out...), floor.Trees, start+(p.begun-p.due[n]).Seconds()), p.fetches)
	}
	fmt.Printf("mean %.3f s, worst %.2f s\n", meanOf(syncs), slices.Max(syncs))
}

// pacer runs an elastic job as the lab does: all sites are due in a step at once, and only its members are waited for.
// It sums zeros, since the judge's arithmetic would take longer than the simulation.
type pacer struct {
	*script
	sc       *scenario.Scenario
	sizes    []int64
	zeros    []byte
	dst      []byte
	state    *transfer.Blob
	due      []time.Duration // by commits
	members  mesh.SiteSet    // of the step that is due, once it has committed
	finished map[*machine]time.Duration
	begun    time.Duration // when some host last began the sum anew
	fetches  int
}

func (s *script) pace(sc *scenario.Scenario, first time.Duration) *pacer {
	p := &pacer{script: s, sc: sc, due: []time.Duration{first}, finished: map[*machine]time.Duration{}}
	p.sizes = scenario.Sizes(int64(*scenarioShare*float64(sc.Job.Bytes)), sc.Job.Rings, sc.Job.Skew, 4)
	p.zeros, p.dst = make([]byte, slices.Max(p.sizes)), make([]byte, slices.Max(p.sizes))
	p.state = transfer.NewBlob(make([]byte, int(sc.Job.StateBytes)/sc.Job.Rings))
	for _, host := range s.live(hostRole) {
		p.join(host)
	}
	return p
}

// step waits for the one that is due, and makes the next so.
func (p *pacer) step() (took time.Duration, members mesh.SiteSet) {
	n := len(p.due) - 1
	for _, f := range p.sc.Faults {
		if f.Step == n && f.Do != scenario.Late {
			p.after(p.due[n]-p.now+scenario.Seconds(f.AfterS), func() { p.inflict(f) })
		}
	}
	p.wait(p.due[n] - p.now)
	p.begun = p.now
	p.until("the step commits", func() bool {
		return p.members != 0 && !slices.ContainsFunc(p.live(hostRole), func(host *process) bool {
			return p.members.Has(host.site) && !host.machine.lanCut && p.finished[host.machine] < p.due[n]
		})
	})
	members, p.members = p.members, 0
	p.due = append(p.due, p.now+scenario.Seconds(p.sc.Job.ComputeS))
	return p.now - p.due[n], members
}

func (p *pacer) inflict(f scenario.Fault) {
	fmt.Println("  fault:", f.Do, f.Targets, f.AfterS, f.ForS)
	target, _ := scenario.ParseTarget(f.Targets[0])
	site, _ := p.sc.SiteIndex(target.Site)
	machines := map[string][]*machine{
		scenario.KindSite:  slices.DeleteFunc(slices.Clone(p.machines), func(m *machine) bool { return int(m.site) != site || !m.running() }),
		scenario.KindRelay: {p.relayAt[site][target.N%len(p.relayAt[site])]},
		scenario.KindHost:  {p.hostAt[site][target.N%len(p.hostAt[site])]},
	}[target.Kind]
	strike := map[string]func(*machine){scenario.Kill: p.kill, scenario.PowerLoss: p.powerOff, scenario.Isolate: func(m *machine) { p.isolate(m, true, true) }}[f.Do]
	p.expect(strike != nil && machines != nil, "the fault %+v is not imitated here", f)
	for _, m := range machines {
		strike(m)
		if f.ForS > 0 {
			p.after(scenario.Seconds(f.ForS), func() {
				p.restore(m)
				if m.role == hostRole && f.Do != scenario.Isolate {
					p.join(m.process)
				}
			})
		}
	}
}

// pacedHost is one process's part in a pacer's job.
type pacedHost struct {
	*process
	pacer   *pacer
	core    *collective.Job
	task    task
	groups  []uint32
	step    *collective.Step
	among   mesh.SiteSet
	commits int // that the step began with
}

func (p *pacer) join(host *process) {
	host.run(func() {
		core, err := host.host.core.Collectives.Join(host.now(), collective.JobConfig{Name: "paced", Hosts: p.everyHost(), Codec: codec.Raw,
			MinSites: p.sc.Job.MinSites, Grace: scenario.Seconds(p.sc.Job.GraceS)})
		p.expect(err == nil, "%v", err)
		h := &pacedHost{process: host, pacer: p, core: core}
		for group := host.id; group < len(p.sizes); group += len(p.hostAt[host.site]) {
			h.groups = append(h.groups, uint32(group))
			core.Prepare(host.now(), uint32(group))
		}
		h.task = task{host: host.host, do: h.work}
		core.Notify = h.task.wake
	})
}

func (h *pacedHost) work() {
	p, e := h.pacer, h.core.Elastic()
	p.expect(h.core.Ledger().Err() == nil, "%v: %v", h.process, h.core.Ledger().Err())
	if h.step != nil && !h.step.Replayed() && h.step.Members() != h.among && h.step.Sealed() {
		h.among, p.begun = h.step.Members(), p.now
	}
	if (h.step != nil && !h.conclude()) || !h.core.Joined() {
		return
	}
	if e.Behind() {
		e.CatchUp(h.now(), h.groups)
		if e.TakeStates() == nil {
			return
		}
		p.fetches++
	}
	h.step, h.commits = h.core.Begin(h.now()), int(e.Applied())
	if h.step != nil {
		h.submit(h.step)
	}
}

// submit does so once the step is due.
func (h *pacedHost) submit(step *collective.Step) {
	p := h.pacer
	if h.step != step {
		return
	}
	if h.commits >= len(p.due) || p.now < p.due[h.commits]+p.sc.Lateness(h.commits, p.sc.Sites[h.site].Name) {
		h.after(5*time.Millisecond, func() { h.submit(step) })
		return
	}
	for _, group := range h.groups {
		size := int(p.sizes[group])
		step.Submit(h.now(), group, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: size}, p.dst[:size], p.zeros[:size], func() {})
	}
	step.Seal(h.now())
	h.among = step.Members()
}

// conclude reports whether the open step has ended.
func (h *pacedHost) conclude() bool {
	p, e := h.pacer, h.core.Elastic()
	outcome, decided := h.step.Outcome()
	if !decided {
		return false
	}
	if outcome.Committed && h.commits == len(p.due)-1 {
		p.members, p.finished[h.machine] = h.step.Members(), p.now
	}
	for _, group := range h.groups {
		e.ShareState(group, e.Applied(), p.state)
	}
	h.step = nil
	return true
}
