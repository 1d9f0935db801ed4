package access

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Passage is one direction of a connection, in bytes.
type Passage struct {
	Passed  uint64 // since it was made. It may fall back a little, or to 0 once it has closed
	Waiting int
}

// Progress is how far a connection has got: Out with reaching the far machine, and In with being read at this one.
type Progress struct{ Out, In Passage }

// Sample is what a node's connections have done since the last one. The waits are 0 unless they are notable.
type Sample struct {
	Carried int           // bytes that have reached the relays
	Waiting int           // and that have yet to
	Sending time.Duration // how long chunks wait to reach them
	Reading time.Duration // and how long those that have come wait to be read
}

const (
	// sampleLife is how long a sample says anything of the present.
	sampleLife = 300 * time.Millisecond
	// A connection with less than leastUse bytes has no chunk.
	leastUse = 8 << 10
)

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

// Sample asks every connection how it is doing. Chunks count as waiting to leave only if they do so in most
// of the connections that are in use, and never for the worst of several, so that a few slow or dead relays are not the cause.
func (s *Set) Sample(now time.Time) Sample {
	var sample Sample
	var out, worst, in queue
	ports, used, stuck, full := 0, 0, 0, 0
	for _, r := range s.relays {
		port, ok := r.port.(Gauged)
		if !ok {
			continue
		}
		before, after := r.progress, port.Progress()
		after.Out.Passed, after.In.Passed = max(after.Out.Passed, before.Out.Passed), max(after.In.Passed, before.In.Passed)
		carried, q := int(after.Out.Passed-before.Out.Passed), queueOf(before.Out, after.Out)
		r.progress, sample.Carried, in = after, sample.Carried+carried, in.plus(queueOf(before.In, after.In))
		if r.sick || !r.alive {
			continue
		}
		ports, sample.Waiting = ports+1, sample.Waiting+after.Out.Waiting
		if max(carried, q.waiting) < leastUse {
			continue
		}
		used++
		if q.passed < q.waiting {
			stuck++
		}
		if fullOfCollectives(port) {
			full++
		}
		if q.waiting-q.passed > worst.waiting-worst.passed {
			q, worst = worst, q
		}
		out = out.plus(q)
	}
	if ports == 1 {
		out = out.plus(worst)
	}
	if elapsed := now.Sub(s.sampledAt); elapsed <= sampleLife {
		sample.Reading = in.wait(elapsed)
		if 2*stuck > used {
			sample.Sending = out.wait(elapsed)
		}
	}
	if 2*full > used && full >= min(ports, 2) { // the rest of the queue is then the sender's
		sample.Sending = max(sample.Sending, NotableWait)
	}
	if sample.Sending > 0 && out.passed > 0 {
		s.crowdedAt = now
	}
	s.reading, s.sampledAt = sample.Reading, now
	return sample
}
