package access

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Passage is one direction of a connection, in bytes.
type Passage struct {
	Passed  uint64 // since it was made
	Waiting int
}

// Progress is how far a connection has got: Out with reaching the far machine, and In with being read at this one.
type Progress struct{ Out, In Passage }

// Sample is what a node's connections have done since the last one. The waits are 0 unless they are notable.
type Sample struct {
	Carried int           // bytes that have reached the relays
	Waiting int // and that have yet to
	Sending time.Duration // how long chunks wait to reach them
	Reading time.Duration // and how long those that have come wait to be read
}

// sampleLife is how long a sample says anything of the present.
const sampleLife = 300 * time.Millisecond

// queue is what was waiting at one sample, and how much of that had passed by the next.
type queue struct{ waiting, passed int }

func queueOf(before, after Passage) queue {
	return queue{before.Waiting, min(int(after.Passed-before.Passed), before.Waiting)}
}

func (q queue) plus(other queue) queue {
	return queue{q.waiting + other.waiting, q.passed + other.passed}
}

// wait is Little's law. It shows a queue as soon as that forms, where the age of its oldest byte would show it only afterwards.
// Less than a chunk may be only waiting for a delayed acknowledgement.
func (q queue) wait(elapsed time.Duration) time.Duration {
	if q.waiting < wire.ChunkSize || q.passed == q.waiting {
		return 0
	}
	if wait := timeAt(float64(max(q.passed, wire.ChunkSize/8))/elapsed.Seconds(), q.waiting); wait >= NotableWait {
		return wait
	}
	return 0
}

// Sample asks every connection how it is doing. The one with most waiting to leave is left out
// of that wait, unless it is the only one, so that no one relay is the cause.
func (s *Set) Sample(now time.Time) Sample {
	var out, worst, in queue
	carried, waiting, ports, full := 0, 0, 0, 0
	for _, r := range s.relays {
		port, ok := r.port.(Gauged)
		if !ok {
			continue
		}
		before, after := r.progress, port.Progress()
		if after.Out.Passed < before.Out.Passed { // it has closed
			continue
		}
		r.progress, carried, in = after, carried+int(after.Out.Passed-before.Out.Passed), in.plus(queueOf(before.In, after.In))
		if r.sick {
			continue
		}
		q := queueOf(before.Out, after.Out)
		if q.waiting-q.passed > worst.waiting-worst.passed {
			q, worst = worst, q
		}
		out, ports, waiting = out.plus(q), ports+1, waiting+after.Out.Waiting
		if port.Full(wire.Collective) {
			full++
		}
	}
	if ports == 1 {
		out = out.plus(worst)
	}
	elapsed := now.Sub(s.sampledAt)
	s.sampled, s.sampledAt = Sample{Carried: carried, Waiting: waiting}, now
	if elapsed <= sampleLife {
		s.sampled.Sending, s.sampled.Reading = out.wait(elapsed), in.wait(elapsed)
	}
	if full > 0 && full >= min(ports, 2) { // the rest of the queue is then the sender's
		s.sampled.Sending = max(s.sampled.Sending, NotableWait)
	}
	return s.sampled
}
