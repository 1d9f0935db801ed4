package sim

import (
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/stream"
)

// A nuisance is traffic that a right program may cause, and that must not stop any other.

// allow gives a nuisance the time to send so many bytes before it is stuck.
func (s *shares) allow(bytes int) { s.run(seconds(2 * float64(bytes) / s.capacity)) }

// slowHost gives one end of a long stream a slow network.
func (s *shares) slowHost() {
	p := s.pair()
	m, rate := oneOf(s.rand, p.from, p.to), oneOf(s.rand, 125e3, 250e3, 1e6)
	s.longStream(p, false)
	s.run(2 * time.Second)
	s.slow(m, rate)
	s.draining = seconds(s.capacity / rate)
	s.stops = append(s.stops, func() { s.cure(m) })
}

func (s *shares) stalledReaders() {
	const firstWindow = 512 << 10
	p, count := s.pair(), oneOf(s.rand, 1, 20, 60)
	s.logf("%d streams %v are not read", count, p)
	for range count {
		s.sendUntilTheEnd(p, false, time.Hour)
	}
	s.allow(count * firstWindow)
}

func (s *shares) flood() {
	loops := oneOf(s.rand, 30, 200)
	s.shortStreams(s.pair(), loops, 10*time.Millisecond)
	s.rivals += loops
}

// waitingDials are more than the backlog of a listener that accepts none.
func (s *shares) waitingDials() {
	const port, count, bytesEach = 65535, 12_000, 1000
	p := s.pair()
	s.logf("%d dials %v are not accepted", count, p)
	from, to := p.from.process, p.to.process
	l, err := to.host.core.Streams.Listen(port)
	if err != nil {
		panic(err)
	}
	dials := make([]*stream.Stream, count)
	from.run(func() {
		for i := range dials {
			dials[i] = from.host.core.Streams.Dial(from.now(), p.to.host(), port)
		}
	})
	s.allow(count * bytesEach)
	s.stops = append(s.stops, func() {
		from.run(func() {
			for _, dial := range dials {
				dial.Abort(from.now())
			}
		})
		to.run(func() { l.Close(to.now()) })
	})
}

// lateReceiver has a host begin gathers that their root has no room for, and will not begin until the end.
func (s *shares) lateReceiver() {
	const size = 16 << 20
	p, groups, each := s.pair(), oneOf(s.rand, 1, 32), oneOf(s.rand, 1, 8, 64)
	s.logf("%d gathers in each of %d groups %v are early", each, groups, p)
	p.to.process.host.core.Collectives.LimitMemory(size / 4)
	j := s.pairJob("late", p, collective.Spec{Kind: collective.Gather, Size: size / groups / each}, groups, each, 0)
	late := j.trainers[p.to]
	late.resting = true
	s.allow(size)
	s.stops = append(s.stops, func() {
		late.resting = false
		late.run(late.task.wake)
	})
}

// largeStep is one that takes its link for two periods.
func (s *shares) largeStep() {
	p := s.pair()
	s.logf("a large gather goes %v", p)
	s.stepping = true
	s.pairJob("immense", p, collective.Spec{Kind: collective.Gather, Size: int(2 * sharePeriod.Seconds() * s.capacity)}, 1, 1, 0).target = 1
}
