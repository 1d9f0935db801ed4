package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// All that may move must do so in each of sharePeriods periods.
	sharePeriod  = 20 * time.Second
	sharePeriods = 3
	// A long stream is owed one part in shareSlack of what an equal division would give it.
	shareSlack = 4
	// Beside a job that fills a link, all the streams together are owed one part in jobPrecedence.
	jobPrecedence = 8
)

// shares is the judge of progress: whatever has a path advances, whatever the rest of the traffic does.
type shares struct {
	*world
	capacity float64 // of every link
	claims   []claim
	rivals   int           // how many streams may be sending at once. What cannot be delivered does not count
	stepping bool          // a job fills the link
	draining time.Duration // for a slow host to take what was sent before that was known
	stops    []func()
}

// claim is something that must advance.
type claim struct {
	name  string
	count func() int
	least func() int // in a period
}

// RunShares draws a cluster whose links all work, some ordinary traffic and some nuisances, and demands that each part of the traffic gets its share.
func RunShares(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 11))
	spec := linkSpec{capacity: oneOf(r, 1e6, 2e6, 4e6), delay: oneOf[time.Duration](r, 5, 30, 80) * time.Millisecond, queue: 100 * time.Millisecond}
	cfg := config{laneRate: 60e6, coarse: r.IntN(6) > 0, memory: oneOf(r, 0, 4<<20), link: func(int, int) linkSpec { return spec }}
	for range oneOf(r, 2, 2, 3) {
		cfg.relays, cfg.hosts = append(cfg.relays, oneOf(r, 1, 2, 2, 6)), append(cfg.hosts, oneOf(r, 1, 2, 2))
	}
	s := &shares{world: newWorld(seed, cfg), capacity: spec.capacity}
	s.log = log
	s.logf("relays %v, hosts %v, links %+v, coarse %v, memory %d", s.relays, s.hosts, spec, s.coarse, s.memory)
	s.boot(10 * time.Millisecond)
	s.run(3 * time.Second)

	s.longStream(s.pair(), s.chance(0.3))
	s.shortStreams(s.pair(), 1, time.Second)
	s.smallSteps(s.pair())
	s.run(2 * time.Second)
	// First those that get stuck. Beside the others they would be rivals for minutes.
	nuisances := []func(){s.stalledReaders, s.waitingDials, s.lateReceiver, s.flood, s.slowHost, s.largeStep}
	drawn := s.rand.Perm(len(nuisances))[:oneOf(s.rand, 1, 1, 2, 3)]
	slices.Sort(drawn)
	for _, i := range drawn {
		nuisances[i]()
	}
	s.run(10*time.Second + s.draining)
	for i := 0; i < sharePeriods && s.violation == nil; i++ {
		s.judgePeriod()
	}
	s.end()
	return s.result(), s.violation
}

func (s *shares) judgePeriod() {
	before := make([]int, len(s.claims))
	for i, c := range s.claims {
		before[i] = c.count()
	}
	s.run(sharePeriod)
	for i, c := range s.claims {
		got, least := c.count()-before[i], c.least()
		s.logf("%s: %d, of at least %d", c.name, got, least)
		if got < least {
			s.violate("less than a share: %s: %d in %v, and not %d", c.name, got, sharePeriod, least)
		}
	}
}

// end stops all the traffic, and demands that nothing is left behind.
func (s *shares) end() {
	s.calm = true
	for _, stop := range s.stops {
		s.after(0, stop)
	}
	s.run(0)
	s.settling.finish()
	if s.violation != nil && s.log != nil {
		s.describe()
	}
}

// pair is a sender and a receiver.
type pair struct{ from, to *machine }

func (p pair) String() string { return fmt.Sprintf("from %v to %v", p.from, p.to) }

// pair draws one, most often so that its traffic meets the others'.
func (s *shares) pair() pair {
	p := pair{oneOf(s.rand, s.hostAt[0]...), oneOf(s.rand, s.hostAt[1]...)}
	if s.chance(0.15) {
		p.from, p.to = oneOf(s.rand, s.hostAt[s.sites()-1]...), p.from
	}
	return p
}

// narrowest returns the least capacity between a pair.
func (s *shares) narrowest(p pair) float64 {
	rate := s.capacity
	for _, card := range []*link{p.from.ill.out, p.to.ill.in} {
		if card != nil {
			rate = min(rate, card.capacity)
		}
	}
	return rate
}

// owed returns the bytes that a stream is owed in a period.
func (s *shares) owed(p pair) int {
	bytes := int(s.narrowest(p)*sharePeriod.Seconds()) / s.rivals / shareSlack
	if s.stepping {
		return bytes / jobPrecedence
	}
	return bytes
}

// send begins a stream whose far end only reads.
func (s *shares) send(p pair, writer behaviour, stall time.Duration) *flow {
	writer.piece = 64 << 10
	return s.addFlow(p.from, p.to, 0, writer, behaviour{piece: 64 << 10, stall: stall}, false)
}

// sendUntilTheEnd is send, with a writer that always has more.
func (s *shares) sendUntilTheEnd(p pair, background bool, stall time.Duration) *flow {
	f := s.send(p, behaviour{size: math.MaxInt, ending: abort, background: background}, stall)
	s.stops = append(s.stops, func() {
		for i := range f.ends {
			if e := &f.ends[i]; e.process != nil {
				e.size = e.written
				e.process.run(e.unstall)
			}
		}
	})
	return f
}

func (s *shares) longStream(p pair, background bool) {
	f := s.sendUntilTheEnd(p, background, 0)
	s.rivals++
	s.claims = append(s.claims, claim{fmt.Sprintf("bytes of %v, background %v", f, background), func() int { return f.ends[1].read }, func() int {
		if background && s.rivals > 1 {
			return min(s.owed(p)/wire.ChunkSize, 1)
		}
		return s.owed(p) / wire.ChunkSize * wire.ChunkSize
	}})
}

// shortStreams keeps so many going, each followed by the next after a rest.
func (s *shares) shortStreams(p pair, loops int, rest time.Duration) {
	flows, delivered := make([]*flow, loops), 0
	var renew func()
	renew = func() {
		if s.calm {
			return
		}
		for i, f := range flows {
			if f != nil && !f.ends[1].sawEOF {
				continue
			}
			if f != nil {
				delivered++
			}
			flows[i] = s.send(p, behaviour{size: 5000 + s.rand.IntN(40_000)}, 0)
		}
		s.after(rest, renew)
	}
	renew()
	s.claims = append(s.claims, claim{fmt.Sprintf("short streams in %d loops %v", loops, p), func() int { return delivered }, func() int {
		return min(loops*s.owed(p)/wire.ChunkSize, 1)
	}})
}

// pairJob begins a job of two hosts, whose steps each have so many like operations.
func (s *shares) pairJob(name string, p pair, spec collective.Spec, groups, each int, compute time.Duration) *job {
	hosts := [][]mesh.Host{{p.from.host()}, {p.to.host()}}
	if p.from.site > p.to.site {
		hosts[0], hosts[1] = hosts[1], hosts[0]
	} else if spec.Kind == collective.Gather {
		spec.Root = 1
	}
	specs := slices.Repeat([]collective.Spec{spec}, each)
	t := training{groups: groups, compute: compute, work: func(uint64, uint32) []collective.Spec { return specs }}
	j := s.addJob(collective.JobConfig{Name: name, Hosts: hosts}, t, math.MaxUint64)
	s.stops = append(s.stops, func() { j.setTarget(min(j.target, j.commits+1)) })
	return j
}

func (s *shares) smallSteps(p pair) {
	j := s.pairJob("small", p, collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: oneOf(s.rand, 16, 16<<10)}, 1, 1, 4*time.Second)
	s.claims = append(s.claims, claim{fmt.Sprintf("commits of %v %v", j, p), func() int { return int(j.commits) }, func() int { return 1 }})
}
