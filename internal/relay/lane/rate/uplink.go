package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// An uplink is one queue before all of a site's links, or after them. Each link keeps its own queue short,
// so a long one that they all meet is the uplink's, and what then arrives over all of them is its capacity.

const (
	// What arrives is averaged over quickMemory, and that again over steadyMemory. The capacity follows it within followMemory.
	quickMemory  = 80 * time.Millisecond
	steadyMemory = 3 * quickMemory
	followMemory = 700 * time.Millisecond
	// A burst's rate is remembered until news of its queue has come, with much to spare.
	burstMemory = 4 * time.Second
	// Only burstShare of it counts, since acknowledgements come in bunches.
	burstShare = 0.9
	// A queue is an uplink's once leastWitnesses have met a long one for foundTime. Two independent links often do.
	leastWitnesses = 3
	// So many do not, so the limit is told even if their capacities add up to little more. They would take each other for tenants.
	sureWitnesses = 8
	// Links that carry less than leastLoad of their capacities have made no queue: they have all met tenants.
	leastLoad = 0.05
	foundTime = 150 * time.Millisecond
	// Links often meet the queue before anyone has heard of it, and each takes its part for its own capacity.
	// Their sum is then the limit, if it has fallen to commonFall within fallMemory. Independent links do not all shrink at once.
	commonFall, fallMemory = 0.7, 2 * time.Second
	// A limit is forgotten once disproved times as much has passed as last met a queue, and one that no probe has agreed with sooner.
	disproved, doubtDisproved = 1.25, 1.1
	// So that more can pass, one that has held chunks back for unshownTime with no queue is told as larger.
	// Over relentTime that grows to half as much again, and then it is forgotten.
	unshownTime, relentTime = 2 * time.Second, 1500 * time.Millisecond
)

// uplink is one direction of what a site's links share. Rates are chunk bytes a second. The zero value knows of no limit.
type uplink struct {
	capacity float64 // 0 if no limit is known
	shown    float64 // the capacity when a queue last bore it out
	probed   float64 // what the site's links have been offered together, and were not much slowed
	doubted  bool    // no probe has agreed yet, nor have links met its queue while far from full
	idle     bool    // and it is not needed to explain anything, so it is not told

	widest   float64 // the sum of the links' capacities, at its most over fallMemory
	fellFrom float64 // the same when the limit was found, if they had just fallen to it together

	quick, steady  float64       // what arrives
	burst, highest float64       // the most of each, lately
	queued         time.Duration // for which the queue has been long
	unshown        time.Duration // for which it has held chunks back since there was one
}

func (u *uplink) believe(capacity float64) { u.capacity, u.shown = capacity, capacity }

// observe takes the load that there has been for some time, and whether the site's relays explain its queue.
func (u *uplink) observe(load mesh.Load, elapsed time.Duration, relays bool) {
	if load.Rate > u.quick { // the first look of a rest shows the last moment of the work, which must not count for the whole rest
		elapsed = min(elapsed, 2*decideTime)
	}
	u.quick += (load.Rate - u.quick) * weight(elapsed, quickMemory)
	u.steady += (u.quick - u.steady) * weight(elapsed, steadyMemory)
	u.steady = min(u.steady, load.Capacity) // after an overflow, frames are completed in bunches, faster than the links carry them
	u.burst = max(u.burst*(1-weight(elapsed, burstMemory)), u.quick)
	u.highest = max(u.highest*(1-weight(elapsed, longMemory)), u.steady)
	// Links that are independent may all overshoot at once. Their own capacities then explain what they carried.
	u.idle = u.doubted && u.capacity > slowedShare*max(load.Capacity, u.fellFrom)
	u.widest = max(u.widest*(1-weight(elapsed, fallMemory)), load.Capacity)
	u.queued = lasted(u.queued, elapsed, load, u.capacity)
	switch {
	case relays && (u.capacity == 0 || (u.doubted && u.queued > 0)):
		u.believe(0)
	case u.capacity == 0:
		u.fellFrom = 0
		fallen := load.Capacity < commonFall*u.widest // then the queue is gone the sooner
		if (u.queued >= foundTime || (fallen && u.queued >= foundTime/2)) && u.queued <= quietTime && u.quick > u.highest/2 {
			u.believe(max(u.highest, burstShare*u.burst))
			if fallen {
				u.believe(load.Capacity)
				u.fellFrom = u.widest
			}
			u.doubted, u.idle = true, u.capacity > slowedShare*max(load.Capacity, u.fellFrom)
			if load.Witnesses >= sureWitnesses { // what has arrived is too little, since an overflow delays nearly every frame
				u.believe(max(u.capacity, min(u.probed, load.Capacity)*burstShare))
				u.doubted = false
			}
		}
	// The site has given way by half and the queue stays, so it is other tenants'. Each link is left to claim its share.
	case u.queued > quietTime && u.capacity < mesh.DefaultShare*u.highest:
		u.believe(0)
	// As a step ends, news of its queue outlasts its traffic.
	case max(load.Queue, load.Met) > targetQueue && u.quick > u.capacity/2, u.queued > 2*foundTime && u.quick > restShare*u.capacity:
		u.believe(u.capacity + (u.quick-u.capacity)*weight(elapsed, followMemory))
		if u.doubted {
			u.believe(min(u.capacity, load.Capacity))
		}
		u.doubted = u.doubted && load.Capacity < checkGain*u.capacity
	case u.steady > disproved*u.shown, u.doubted && u.fellFrom == 0 && u.steady > doubtDisproved*u.shown:
		u.believe(0)
	default:
		u.capacity = max(u.capacity, u.steady)
	}
}

// relent overstates a limit that no queue bears out. Links that are idle keep a part of it, so the others alone would never exceed it.
func (u *uplink) relent(holds bool, queue, elapsed time.Duration) {
	switch {
	case queue > noQueue || u.capacity == 0:
		u.unshown = 0
	case !holds:
		u.unshown = min(u.unshown, max(u.unshown-4*elapsed, unshownTime))
	case u.unshown > unshownTime+relentTime:
		u.believe(0)
	default:
		u.unshown += elapsed
	}
}

// lasted returns for how long a queue has been long, given how long it had been.
func lasted(before, elapsed time.Duration, load mesh.Load, known float64) time.Duration {
	if load.Queue <= longQueue || (known == 0 && (load.Witnesses < leastWitnesses || load.Rate < leastLoad*load.Capacity)) {
		return 0
	}
	return before + min(elapsed, decideTime) // one look after a rest is not for long
}

// within returns the capacity, or what the cluster file states if that is less; 0 if neither is known.
func (u *uplink) within(stated float64) float64 {
	told := u.capacity * (1 + float64(max(u.unshown-unshownTime, 0))/float64(2*relentTime))
	if told == 0 || (u.doubted && u.idle) || (stated > 0 && stated < told) {
		return stated
	}
	return told
}

// resume starts from what the table says, unless that only repeats the cluster file.
func (u *uplink) resume(known, stated float64, load mesh.Load) {
	// A lead that takes over in mid-step would otherwise take the first of its averages for the limit.
	u.quick, u.steady = load.Rate, load.Rate
	const rounding = 0.99 // of the table's numbers
	if stated == 0 || known < rounding*stated {
		u.believe(known)
	}
}
