package rate

import "time"

const (
	// A pulse is two slots: in one the rate is higher by pulseDepth, and in the other lower.
	pulseTime  = 2 * slot
	pulseDepth = 0.5

	// A lane that hears pulses move the queue by heardSwing, over hearingMemory, joins in for joinTime.
	heardSwing = 2 * time.Millisecond
	// They must explain heardLikeness of all its movement.
	heardLikeness = 0.05
	hearingMemory = 500 * time.Millisecond
	joinTime      = 3 * time.Second
)

func (c *Control) slotOf(t time.Duration) int64 { return int64((t + c.clock) / slot) }

// pulseOf returns 1 for a high slot and -1 for a low one.
//
// Which half comes first is random, but the same for all whose clocks agree. TCP
// repeats one round trip later whatever gap it was left, so a regular beat would
// be filled in exactly, on some links, and seem to have no effect.
func pulseOf(slot int64) int8 {
	n := uint64(slot)
	x := (n/2 + 1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xbf58476d1ce4e5b9
	return int8((x>>63^n)&1)*2 - 1
}

// pulse returns 1 or -1 in a high or a low slot, and 0 if the lane is not pulsing.
func (c *Control) pulse(now time.Duration) int8 {
	pulsing := c.share.on || now < c.hearing.joinUntil
	if !pulsing || c.draining(now) {
		return 0
	}
	return pulseOf(c.slotOf(now))
}

// NewSlot reports whether a pulse has turned between two times. The lane then
// asks for an acknowledgement, so that its samples end where the slots do.
func (c *Control) NewSlot(before, now time.Duration) bool {
	return c.pulse(now) != 0 && c.slotOf(before) != c.slotOf(now)
}

// hearing is how the queue moves with pulses that the lane itself is not sending.
//
// Those are another lane's, which believes the link shared. If this lane stayed
// still it would pass for a tenant, and the other would keep half of the link to itself.
type hearing struct {
	delay          time.Duration // the mean
	moved, weights float64       // decaying sums: of the delay times the expected shape, and of that shape squared
	power          float64       // and of the delay squared
	joinUntil      time.Duration
}

func (c *Control) listen(now time.Duration, m Mark) {
	h, gap := &c.hearing, m.Sent-c.sample.to.Sent
	if m.pulse != 0 || gap > pulseTime {
		// Silence counts for a while, so that the first few packets cannot seem to be a pulse.
		*h = hearing{delay: m.delay(), weights: hearingMemory.Seconds() / 3, joinUntil: h.joinUntil}
		return
	}
	// The queue that a pulse makes rises or falls for one slot, and comes back in the next.
	phase := float64((m.Sent+c.clock)%pulseTime) / float64(slot)
	shape := min(phase, 2-phase) * float64(pulseOf(c.slotOf(m.Sent)&^1))
	excess := min(max(m.delay()-h.delay, -targetQueue), targetQueue)
	keep := 1 - weight(gap, hearingMemory)
	h.moved = keep*h.moved + shape*float64(excess)*gap.Seconds()
	h.weights = keep*h.weights + shape*shape*gap.Seconds()
	h.power = keep*h.power + square(float64(excess))*gap.Seconds()
	h.delay += scale(m.delay()-h.delay, weight(gap, 2*pulseTime))
	swing, likeness := time.Duration(h.moved/h.weights), square(h.moved)/(h.weights*h.power)
	// Pulses would overflow a short queue, and mean nothing on a very slow link.
	bearable := c.room == 2*targetQueue && c.capacity > leastClaim/2
	if swing > heardSwing && likeness > heardLikeness && !c.empty() && bearable {
		h.joinUntil = now + joinTime
	}
}
