// Package rate decides how fast a lane sends, and what its link can carry.
//
// The model: a link is one queue, served in order. While that queue is not
// empty, packets arrive at exactly the rate that the link gives them, so a lane
// sends at the rate at which its packets arrive, a little faster or slower to
// keep the queue short. If the queue stays long though the lane gives way, it
// is someone else's. The lane then pulses its rate, and the answer of the queue
// tells it how large the whole link is; it sends no less than its share of that.
// Every lane of every Braid pulses in step, by the clock, so what each measures
// is the share of them all: together they take half, and never fight each other.
//
//	control.go   the rate, from samples of the packets' journeys (sample.go)
//	delay.go     how much of a delay is queue, and how much the path and its jitter
//	loss.go      how much of the loss is overflow, and how much chance
//	yield.go     whose queue it is, if giving way does not shorten it
//	share.go     the pulses, and the share of a link that others fill
//	probe.go     measuring a link that has no work
//	trunk.go     adding up the lanes of one link
//
// Times are durations since any start that is well before the first packet.
// Rates are bytes a second as the link counts them, headers included. Nothing
// here is safe for concurrent use.
package rate
