package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/control/controller"
	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// These are measurements, not checks: journal/scale-simulated.md has their results.
var (
	scaleSites   = flag.Int("sites", 0, "measure a cluster of this many sites")
	scaleRelays  = flag.Int("relays", 40, "in each site")
	scaleHosts   = flag.Int("hosts", 64, "in each site")
	scaleLarge   = flag.Int("large", 0, "if not 0, only so many sites have -relays and -hosts, and the rest one of each")
	scaleStep    = flag.Float64("gb", 3, "gigabytes in each site's gradient, or in all streams together")
	scaleSteps   = flag.Int("steps", 2, "how many steps to take")
	scaleStreams = flag.Int("streams", 0, "carry this many plain streams in place of steps")
	scaleLane    = flag.Float64("lane", 500, "lane_mbps")
	scaleCodec   = flag.String("codec", "raw", "how a step's values travel")
	scaleType    = flag.String("dtype", "bf16", "their type")
	scaleDealt   = flag.Bool("dealt", false, "a scenario's groups are dealt, whatever it says")
	scalePackets = flag.Bool("packets", false, "use real lanes in busy runs too, which is much slower")
)

const ranksPerHost = 8

// beginScale starts a cluster, within one second, on steady links of 1 to 10
// Gbit/s, 30 to 180 ms and 0.1 to 2% loss. More sites keep the links of fewer.
func beginScale(t *testing.T, coarse bool) *script {
	if *scaleSites == 0 {
		t.Skip("give -sites to measure")
	}
	debug.SetGCPercent(30)
	runtime.LockOSThread() // for threadTime
	cfg := cluster(*scaleSites, *scaleRelays, *scaleHosts)
	for site := *scaleLarge; site > 0 && site < *scaleSites; site++ {
		cfg.relays[site], cfg.hosts[site] = 1, 1
	}
	cfg.coarse, cfg.steady, cfg.laneRate = coarse && !*scalePackets, true, *scaleLane*1e6/8
	cfg.link = func(from, to int) linkSpec {
		r := rand.New(rand.NewPCG(mix(1, uint64(min(from, to)), uint64(max(from, to))), 0))
		return linkSpec{capacity: (1 + 9*r.Float64()*r.Float64()) * 1e9 / 8, delay: seconds(0.015 + 0.075*r.Float64()),
			queue: 50 * time.Millisecond, defects: defects{loss: 0.001 + 0.019*r.Float64()}}
	}
	s := &script{newWorld(1, cfg), t}
	s.boot(time.Second)
	s.wait(time.Second)
	t.Logf("%d sites of %d relays and %d hosts: %d nodes", *scaleSites, *scaleRelays, *scaleHosts, len(s.machines)-1)
	return s
}

func threadTime() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
	return time.Duration(ts.Nano())
}

// meter returns a function that logs what each role has used since now, by the virtual second.
func (s *script) meter() func(what string) {
	start := s.now
	for _, m := range s.machines {
		if m.running() {
			m.process.usage = usage{}
		}
	}
	return func(what string) {
		span := (s.now - start).Seconds()
		for i, name := range []string{"relay", "host", "controller"} {
			var sum, most usage
			live := s.live(role(i))
			for _, p := range live {
				u := p.usage
				sum = usage{sum.cpu + u.cpu, 0, sum.lanIn + u.lanIn, sum.lanOut + u.lanOut, sum.wanOut + u.wanOut, sum.frames + u.frames}
				most = usage{max(most.cpu, u.cpu), max(most.longest, u.longest), 0, max(most.lanOut, u.lanOut), max(most.wanOut, u.wanOut), 0}
			}
			each := span * float64(len(live))
			s.t.Logf("%s, %s: CPU %.2f%% (most %.2f%%, longest event %v), LAN in %.1f kB/s in %.0f frames, out %.1f kB/s (most %.1f), WAN out %.2f kB/s (most %.2f)",
				what, name, 100*sum.cpu.Seconds()/each, 100*most.cpu.Seconds()/span, most.longest.Round(100*time.Microsecond),
				float64(sum.lanIn)/each/1e3, float64(sum.frames)/each, float64(sum.lanOut)/each/1e3, float64(most.lanOut)/span/1e3,
				float64(sum.wanOut)/each/1e3, float64(most.wanOut)/span/1e3)
		}
	}
}

// bulkJob is a job of every host, whose steps are too large for a trainer's
// buffers. All ranks of a site share one src and one dst; every byte still
// travels, is checked and is added.
type bulkJob struct {
	*script
	members []mesh.Site
	hosts   []*process
	cores   []*collective.Job
	codec   codec.Codec
	dtype   tensor.DType
	kind    collective.Kind
	root    uint8 // of a broadcast
	dealt   int
	// backward is the time over which a step's groups become ready, one after another.
	backward time.Duration
	summed   time.Duration   // when the last result came
	held     []time.Duration // and each host's
}

// joinBulk starts a job at all sites but some.
func (s *script) joinBulk(without ...mesh.Site) *bulkJob { return s.joinDealt(0, without...) }

// joinDealt is joinBulk for a job with so many dealt groups. Unless that is 0, its steps have just those.
func (s *script) joinDealt(groups int, without ...mesh.Site) *bulkJob {
	b := &bulkJob{script: s, dealt: groups, kind: collective.AllReduce}
	b.hosts = slices.DeleteFunc(s.live(hostRole), func(p *process) bool { return slices.Contains(without, p.site) })
	hosts := slices.DeleteFunc(s.everyHost(), func(site []mesh.Host) bool { return slices.Contains(without, site[0].Site) })
	for _, site := range hosts {
		b.members = append(b.members, site[0].Site)
	}
	var codecErr, typeErr error
	b.codec, codecErr = codec.Parse(*scaleCodec)
	b.dtype, typeErr = tensor.Parse(*scaleType)
	s.expect(codecErr == nil && typeErr == nil, "%v", errors.Join(codecErr, typeErr))
	for _, p := range b.hosts {
		p.run(func() {
			core, err := p.host.core.Collectives.Join(p.now(), collective.JobConfig{Name: "bulk", Hosts: hosts, Codec: b.codec, Dealt: groups})
			s.expect(err == nil, "%v", err)
			b.cores = append(b.cores, core)
		})
	}
	s.until("every host has joined", func() bool {
		return !slices.ContainsFunc(b.cores, func(j *collective.Job) bool { return !j.Joined() })
	})
	return b
}

// step puts in size bytes a site, and returns how long after the last group was ready the
// last host knew it committed. Every group's buffers are a prefix of the largest's.
func (b *bulkJob) step(size, groups int, skew float64) time.Duration {
	sizes := scenario.Sizes(int64(size), groups, skew, int64(b.dtype.Size()))
	op := &operation{name: b.rand.Uint64(), ranks: len(b.members), codec: b.codec,
		spec: collective.Spec{Kind: b.kind, Root: b.root, Size: int(slices.Max(sizes))}}
	if op.adds() {
		op.spec.Type = b.dtype
	}
	dst := make([][]byte, op.ranks)
	for rank := range dst {
		dst[rank] = make([]byte, len(op.result(rank)))
	}
	largest := slices.Index(sizes, slices.Max(sizes))
	start, steps := b.now+b.backward, make([]*collective.Step, len(b.hosts))
	b.held = make([]time.Duration, len(b.hosts))
	for i, p := range b.hosts {
		rank := slices.Index(b.members, p.site)
		var begin func()
		begin = func() {
			for group := p.id; group < groups; group += b.config.hosts[p.site] {
				b.cores[i].Prepare(p.now(), uint32(group))
			}
			steps[i] = b.cores[i].Begin(p.now())
			if steps[i] == nil { // a deal is on its way
				p.after(time.Millisecond, begin)
				return
			}
			for group := range groups {
				if steps[i].Member(uint32(group), rank) != p.machine.host() {
					continue
				}
				spec := op.spec
				spec.Size = int(sizes[group])
				result := dst[rank][:spec.ResultSize(rank, op.ranks)]
				if (b.codec.Lossy() || b.kind != collective.AllReduce) && group != largest { // groups then round or cut differently
					result = make([]byte, len(result))
				}
				src := op.input(rank)
				src = src[:len(src)/max(op.spec.Size, 1)*spec.Size] // some kinds have a part for each rank
				p.once(b.backward*time.Duration(group+1)/time.Duration(groups), func() {
					steps[i].Submit(p.now(), uint32(group), spec, result, src, func() { b.summed, b.held[i] = b.now, b.now-start })
				})
			}
			p.once(b.backward, func() { steps[i].Seal(p.now()) })
		}
		p.run(begin)
	}
	b.until("the step commits", func() bool {
		return !slices.ContainsFunc(steps, func(s *collective.Step) bool {
			if s == nil { // its host is stalled
				return true
			}
			o, decided := s.Outcome()
			b.expect(!decided || o.Committed, "the step aborted: %v", o.Fault)
			return !decided
		})
	})
	for rank := range dst {
		b.expect(op.right(rank, dst[rank]), "site %d has a wrong result", rank)
	}
	return b.now - start
}

// moved returns how many groups are not at their listed hosts, for the next step.
func (b *bulkJob) moved() (count int) {
	for i, p := range b.hosts {
		for _, group := range b.cores[i].Dealt() {
			if int(group)%b.config.hosts[p.site] != p.id {
				count++
			}
		}
	}
	return count
}

// once is after, but does at once what is due at once.
func (p *process) once(d time.Duration, do func()) {
	if d == 0 {
		do()
	} else {
		p.after(d, do)
	}
}

// TestScaleColdAndIdle runs production UDP lanes.
func TestScaleColdAndIdle(t *testing.T) {
	s := beginScale(t, false)
	start := s.now
	b := s.joinBulk()
	b.step(1<<20, *scaleHosts*ranksPerHost, 0)
	t.Logf("a first step of 1 MiB committed %v after the last process started", s.now-start)
	s.wait(45 * time.Second) // until the probes that it earned are spent
	s.hooks.stopwatch, s.hooks.timed = threadTime, func(*process) bool { return true }
	report := s.meter()
	s.wait(10 * time.Second)
	report("idle")
}

// TestScaleLeadAndDelegate times the second site's lead and first host, in steps of little data that follow without a pause.
func TestScaleLeadAndDelegate(t *testing.T) {
	s := beginScale(t, true)
	b, lead, delegate := s.joinBulk(), s.relayAt[1][0].process, s.hostAt[1][0].process
	b.step(1<<20, *scaleHosts, 0)
	s.hooks.stopwatch, s.hooks.timed = threadTime, func(p *process) bool { return p == lead || p == delegate }
	report := s.meter()
	for range *scaleSteps {
		b.step(1<<20, *scaleHosts, 0)
	}
	report("small steps")
}

// TestScaleBusy runs coarse lanes.
func TestScaleBusy(t *testing.T) {
	s := beginScale(t, true)
	s.hooks.stopwatch, s.hooks.timed = threadTime, func(p *process) bool { return p.role == controllerRole }
	if *scaleStreams > 0 {
		s.carryStreams()
	} else {
		s.takeSteps()
	}
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc) / 1e6
	}
	with := heap()
	*s.controllers[0].process.controller.core = controller.Controller{}
	t.Logf("the controller holds %.2f MB", with-heap())
	runtime.KeepAlive(s)
}

func (s *script) takeSteps() {
	b, size := s.joinBulk(), int(*scaleStep*1e9)
	var local, wide int
	s.hooks.toHost = func(_ *process, f *wire.Frame) {
		if carries(f, transport.TypeCommit) {
			local, wide = local+1-min(f.Hop(), 1), wide+min(f.Hop(), 1)
		}
	}
	for step := range *scaleSteps {
		s.wait(4 * time.Second)
		report, before := s.meter(), s.stats()
		local, wide = 0, 0
		took := b.step(size, *scaleHosts*ranksPerHost, 0)
		rate := s.controllers[0].process.controller.core.Plan().Packings[0].Rate
		s.t.Logf("step %d: %.2f s; %.2f s at the planned rate; commit messages: %d within sites, %d between; %d resent",
			step, took.Seconds(), float64(size)/rate, local, wide, s.stats().Resent-before.Resent)
		report(fmt.Sprint("step ", step))
		s.t.Logf("step %d: a host is attached to %.1f relays", step, s.meanAttached())
	}
}

func (s *script) carryStreams() {
	s.wait(4 * time.Second)
	report, start := s.meter(), s.now
	for i := range *scaleStreams {
		site, id := i%*scaleSites, i / *scaleSites % *scaleHosts
		s.addFlow(s.hostAt[site][id], s.hostAt[(site+1)%*scaleSites][id], 0,
			behaviour{size: int(*scaleStep * 1e9 / float64(*scaleStreams)), piece: maxPiece}, behaviour{piece: maxPiece}, false)
	}
	s.await(patience, s.settling.workPending)
	s.check()
	peak := 0
	for _, p := range s.live(hostRole) {
		_, most := p.host.core.Streams.Reorder()
		peak = max(peak, most)
	}
	s.t.Logf("%d streams: %.2f s; at most %.1f MB out of order at a host; %d resent", *scaleStreams, (s.now - start).Seconds(), float64(peak)/1e6, s.stats().Resent)
	report("streams")
}
