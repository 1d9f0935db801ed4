// Package load measures what each relay's machine can carry, and shares a site's traffic among its relays by that.
//
// A machine that is full keeps a queue, whether its card, its kernel or its processors bind. Round trips on the LAN
// meet that queue, and no link's or tenant's. What the relay carries while it stands is its capacity (gauge.go).
// From those figures the site's lead gives each relay a weight, and finds what all can carry together (balance.go).
//
// Both are state machines, and not safe for concurrent use.
package load

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// A relay is full while its queue is over fullQueue and the time of burstChunks. Hosts send whole chunks, so on a slow card that many wait at any load.
	fullQueue   = 15 * time.Millisecond
	burstChunks = 2
	// It must be so for fullTime, which outlasts the burst with which a step begins.
	fullTime = 100 * time.Millisecond
	// The rate is averaged over rateMemory, and the queue over queueMemory. The capacity falls to the rate within followMemory.
	rateMemory   = 250 * time.Millisecond
	queueMemory  = 100 * time.Millisecond
	followMemory = 400 * time.Millisecond
	// The average is out of date if it is over suddenFall times the rate of the last quickMemory.
	suddenFall  = 1.25
	quickMemory = 60 * time.Millisecond

	// While a relay carries pressedShare of its capacity and has room, that grows by itself in growTime, and faster the longer it is calm.
	pressedShare = 0.6
	growTime     = 4 * time.Second
	// It is forgotten at disproved times what a queue last showed; once the relay has carried triedShare
	// of it calmly for disproved times as long as queues have ever stood; or after capacityLife with none.
	triedShare   = 0.35
	disproved    = 2
	capacityLife = 5 * time.Minute

	// LeastRate is two chunks in rateMemory. A queue at less than that is no sign of load.
	LeastRate = 8 * wire.ChunkSize
	// A relay that has had no answer for deafTime is cut off, and not full.
	deafTime = 2 * time.Second
	// Samples are at least sampleEvery apart. One after a rest counts for no more than longestSample.
	sampleEvery, longestSample = 20 * time.Millisecond, 100 * time.Millisecond
)

// Gauge measures one relay. The zero value has never been full.
type Gauge struct {
	load      mesh.RelayLoad
	taken     uint64
	quick     float64 // the rate, over quickMemory
	sampledAt time.Time
	trips     [2]time.Duration // the last two

	full, calm time.Duration // for which it has been either
	fullBytes  float64       // taken in the first of those
	shown      float64       // the capacity when a queue last bore it out
	shownAt    time.Time
	shownFor   time.Duration // in all
}

// Load returns the last measurements.
func (g *Gauge) Load() mesh.RelayLoad { return g.load }

// Rate returns what the relay is carrying: Load has that too, but is slower to see it fall.
func (g *Gauge) Rate() float64 { return min(g.load.Rate, suddenFall*g.quick) }

// Loaded reports whether the relay has a queue, or is near a load at which it has had one.
func (g *Gauge) Loaded() bool {
	return g.load.Queue > mesh.NoRelayQueue || (g.load.Capacity > 0 && g.load.Rate > pressedShare*g.load.Capacity)
}

// Timed takes the quickest answer to a question that was put to several nodes of the site.
func (g *Gauge) Timed(trip time.Duration) { g.trips = [2]time.Duration{trip, g.trips[0]} }

// Sample takes the bytes of all the frames that have ever come to the relay, and for how long a question has had no answer.
func (g *Gauge) Sample(now time.Time, taken uint64, unanswered time.Duration) {
	elapsed, bytes, l := now.Sub(g.sampledAt), float64(taken-g.taken), &g.load
	if elapsed < sampleEvery {
		return
	}
	g.quick += (bytes/elapsed.Seconds() - g.quick) * weight(elapsed, quickMemory)
	l.Rate += (bytes/elapsed.Seconds() - l.Rate) * weight(elapsed, rateMemory)
	bytes *= min(float64(longestSample)/float64(elapsed), 1)
	g.sampledAt, g.taken, elapsed = now, taken, min(elapsed, longestSample)
	if l.Rate < LeastRate || unanswered > deafTime {
		l.Queue, g.trips = 0, [2]time.Duration{}
		g.learnSpare(elapsed, 1)
		return
	}
	// A machine that was stopped is late once. A queue delays the next answer too.
	standing := min(g.trips[0], max(g.trips[1], unanswered))
	l.Queue += scale(min(g.trips[0], 2*standing+mesh.NoRelayQueue)-l.Queue, weight(elapsed, queueMemory))

	limit := fullQueue + seconds(burstChunks*wire.ChunkSize/max(l.Rate, l.Capacity))
	if standing > limit {
		g.learnFull(elapsed, bytes)
	} else {
		g.learnSpare(elapsed, max(1-float64(l.Queue)/float64(limit), 0))
	}
}

func (g *Gauge) learnFull(elapsed time.Duration, bytes float64) {
	l := &g.load
	g.full, g.fullBytes, g.calm = g.full+elapsed, g.fullBytes+bytes, 0
	if g.full < fullTime {
		return
	}
	switch since := g.fullBytes / g.full.Seconds(); {
	case g.full > rateMemory:
		l.Capacity = max(l.Capacity+(l.Rate-l.Capacity)*weight(elapsed, followMemory), l.Rate)
	case since < l.Rate/2: // the machine has just slowed, and the average is still of the time before
		l.Capacity = suddenFall * since
	default: // a short queue may be a burst's, so it shows only the least that the relay can carry
		l.Capacity = max(l.Capacity, l.Rate, since)
	}
	l.Capacity = max(l.Capacity, LeastRate)
	g.shown, g.shownAt, g.shownFor = l.Capacity, g.sampledAt, max(g.shownFor+elapsed, g.full)
}

// learnSpare takes a sample in which the queue left so much room, from 0 to 1.
func (g *Gauge) learnSpare(elapsed time.Duration, room float64) {
	const calmRoom, calmGain = 0.75, 4
	l := &g.load
	g.full, g.fullBytes = 0, 0
	if g.sampledAt.Sub(g.shownAt) > capacityLife {
		l.Capacity, g.shownFor = 0, 0
	}
	if l.Capacity == 0 || l.Rate < triedShare*l.Capacity {
		return
	}
	g.calm += elapsed
	if room < calmRoom {
		g.calm = 0
	}
	if l.Rate > pressedShare*l.Capacity {
		l.Capacity = max(l.Capacity*(1+(room*room+calmGain*g.calm.Seconds())*weight(elapsed, growTime)), l.Rate)
	}
	if (l.Capacity > disproved*g.shown && g.calm > fullTime) || g.calm > disproved*g.shownFor {
		l.Capacity = 0
	}
}

// weight returns how far something that lasted for span moves an average with the given memory.
func weight(span, memory time.Duration) float64 { return 1 - math.Exp(-float64(span)/float64(memory)) }

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
