package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// script is a world in which a test chooses the faults. The same judges watch it as watch a random run.
type script struct {
	*world
	t *testing.T
}

// cluster is a full mesh of like sites: 2 MB/s, 40 ms round trips and 0.5% loss.
func cluster(sites, relays, hosts int) config {
	return config{relays: slices.Repeat([]int{relays}, sites), hosts: slices.Repeat([]int{hosts}, sites), laneRate: 60e6,
		link: func(int, int) linkSpec {
			return linkSpec{capacity: 2e6, delay: 20 * time.Millisecond, queue: 100 * time.Millisecond, defects: defects{loss: 0.005}}
		}}
}

// scriptSeed is 1, unless -seed asks whether a script passes only by luck.
func scriptSeed() uint64 { return max(*oneSeed, 1) }

// begin starts a cluster, and waits until every host is ready.
func begin(t *testing.T, cfg config) *script {
	t.Helper()
	s := &script{newWorld(scriptSeed(), cfg), t}
	s.bootUntilReady()
	return s
}

func (s *script) bootUntilReady() {
	s.t.Helper()
	s.boot(10 * time.Millisecond)
	s.wait(100 * time.Millisecond)
	s.until("every host is ready", func() bool {
		return !slices.ContainsFunc(s.live(hostRole), func(p *process) bool { return !p.host.core.Reaches() })
	})
}

func (s *script) check() {
	s.t.Helper()
	if s.violation != nil {
		s.log = s.t.Output()
		s.describe()
		s.t.Fatal(s.violation)
	}
}

func (s *script) expect(ok bool, format string, args ...any) {
	s.t.Helper()
	if !ok {
		s.violate(format, args...)
	}
	s.check()
}

func (s *script) wait(d time.Duration) {
	s.t.Helper()
	s.run(d)
	s.check()
}

// until stops within a millisecond of the condition coming true.
func (s *script) until(what string, done func() bool) {
	s.t.Helper()
	for end := s.now + patience; !done(); s.wait(time.Millisecond) {
		s.expect(s.now < end, "it never came about that %s", what)
	}
}

// end demands that all work ends as things stand, and that nothing is left behind.
func (s *script) end() {
	s.t.Helper()
	s.calm = true
	for _, j := range s.jobs {
		j.setTarget(j.commits + 2)
	}
	s.settling.finish()
	s.check()
}

// stream starts a stream with size bytes to carry each way.
func (s *script) stream(from, to *machine, size int) *flow {
	b := behaviour{size: size, piece: 64 << 10}
	return s.addFlow(from, to, 0, b, b, false)
}

func (s *script) delivered(f *flow) {
	s.t.Helper()
	s.until(f.String()+" is delivered", func() bool { return f.ends[0].sawEOF && f.ends[1].sawEOF })
}

// train starts a job of every host, with one all-reduce for each in every step.
func (s *script) train(size int, t training) *job {
	t.groups = slices.Max(s.hosts)
	t.work = func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}}
	}
	return s.addJob(collective.JobConfig{Name: "train", Hosts: s.everyHost(), Schedule: collective.Trees, SliceSize: 8 << 10}, t, math.MaxUint64)
}

func (s *script) commits(j *job, more uint64) {
	s.t.Helper()
	want := j.commits + more
	s.until("more steps commit", func() bool { return j.commits >= want })
}

// stats sums the hosts' counters.
func (s *script) stats() (sum transport.Stats) {
	for _, p := range s.live(hostRole) {
		stats := p.host.core.Stats()
		sum.Resent, sum.Duplicates, sum.Rejected = sum.Resent+stats.Resent, sum.Duplicates+stats.Duplicates, sum.Rejected+stats.Rejected
	}
	return sum
}

// sentVia returns the bytes that a host has sent along exactly these sites.
func sentVia(m *machine, sites ...mesh.Site) uint64 {
	for _, use := range m.process.host.core.Paths() {
		if slices.Equal(use.Sites, sites) {
			return use.Bytes
		}
	}
	return 0
}

// loadedRelay waits until one of a site's relays holds chunks, and returns it.
func (s *script) loadedRelay(site mesh.Site) *machine {
	s.t.Helper()
	i := -1
	s.until("a relay holds chunks", func() bool {
		i = slices.IndexFunc(s.relayAt[site], func(m *machine) bool { return m.process.relay.core.Stats().Queued > 0 })
		return i >= 0
	})
	return s.relayAt[site][i]
}

// stall imitates a crowded machine, for ever.
func (s *script) stall(m *machine, mean time.Duration) {
	draw := func() time.Duration { return time.Duration(s.rand.ExpFloat64() * float64(mean)) }
	s.after(4*draw(), func() {
		m.process.paused = true
		s.after(draw(), func() {
			s.resume(m)
			s.stall(m, mean)
		})
	})
}
