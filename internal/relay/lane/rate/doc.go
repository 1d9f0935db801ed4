// Package rate decides how fast a link is sent on, and what it can carry.
//
// A link has one rate, decided in one place. Each lane's Meter counts what became of its
// packets. The site's lead adds those counts up in a Link, which tells every lane its part.
//
// The model: a link is a token bucket and then one queue. While that queue is not empty,
// or overflows, packets arrive at exactly the link's capacity:
//
//	capacity = bytes served / (time spent sending them + growth of the queue)
//	rate     = capacity x (1 + (target - queue) / (1.5 x time to hear of it) + haste)
//
// Haste is added only while the link is not full. What it then passes beyond its capacity is first put down to tokens.
//
// A long queue at rest makes a link shared at once, from any mode.
// When capacity falls, either the link has shrunk or another tenant has come. Pulses tell which
// (share.go). Beside tenants the rate is at least the operator's share of the whole link.
//
//	     the probes end, or full        fell by a quarter, and still full
//	starting ----------------> own -----------------------------------------> testing
//	                           ^ ^      the pulses find nobody else             | |
//	                           | +----------------------------------------------+ |
//	                           |        the tenants have gone                     | they find tenants
//	                           +------------------------------------- shared <----+
//
// A site's links may also share an uplink, in each direction. The Site finds it, and holds each link to its part.
// A link that is held does not take the uplink's queue for its own, or for a tenant's.
//
//	meter.go    one lane's packets: their queue, their loss, and the pace that it was told
//	link.go     the modes, the capacity and the rate
//	ends.go     what is put down to the relays at its two ends
//	slots.go    adding up the lanes' reports
//	loss.go     how much of the loss is overflow, and how much chance
//	squeeze.go  a link that has just shrunk, by the rate at which packets arrive
//	rise.go     a link that has just grown, by the queue that vanishes
//	flood.go    a link whose queue has grown to seconds
//	share.go    the pulses
//	way.go      whether TCP gets past a limit on UDP
//	probe.go    measuring a link that has no work, and the budget for that
//	proof.go    how far to believe a probe that nothing slowed
//	level.go    a steady link whose measures waver
//	site.go     what the links have in common
//	uplink.go   finding an uplink by the work that passes it
//	joint.go    finding one before there is work
//	allot.go    dividing all sites' uplinks among their links
//	haul.go     links of several sites that share a queue in mid-path
//	trial.go    finding which do
//
// Rates are bytes a second as the link counts them, headers included. Times are durations
// since any start. Nothing here is safe for concurrent use.
package rate
