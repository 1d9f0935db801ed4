package udp

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

// The network may choose a packet's route, a bond's member or a policer by its ports. So a lane deals its batches to
// several source ports, and moves weight from those that queue or lose more than the rest. Their queues come level,
// and the lead sees one link. The rate is still the lead's alone, so more ports take no more of a queue that others share.

const (
	// With maxPorts, a bond of four has a member left out once in 25 times. A lane has a port for each portRate bytes a second.
	maxPorts = 16
	portRate = lane.Slow / 4
	// portPatience is how long a pair of ports may go unanswered before another is tried.
	// A broken route or a firewall's stale entry can swallow one pair and no other.
	portPatience = 2 * time.Second
	// Where only the answers are lost, it must also have sent mostUnanswered batches.
	mostUnanswered = 8
	// A port is closed when it has not been used for portLife, which outlasts the usual gap between steps.
	portLife = 30 * time.Second

	// Weights have a mean of 1. The least keeps a bad port measured.
	leastWeight = 1.0 / 32
	// A port's queue beyond the mean, in feedback times, lowers its part at once by promptGain, and its
	// weight by lastingGain in each such time. With these the loop is well damped.
	promptGain  = 0.5
	lastingGain = 0.12
	// A port that meets no queue while the rest do may have any amount of room, so it gains spareGain in each.
	spareGain = 0.3
	noQueue   = 3 * time.Millisecond
	// Weights that nothing holds apart come level over levelTime.
	levelTime = 10 * time.Second
	// A route that has not been timed may be longer by untimedLag.
	untimedLag = 40 * time.Millisecond
)

// ports is the source ports of a lane. With a most of 1 it changes nothing.
type ports struct {
	all         [maxPorts]port
	most, count int
	home        int // carries pings and control frames
	last        int // carried the last batch

	mean      time.Duration // of the last few delays
	noise     time.Duration // the mean error of that and a port's excess, as a forecast of its delay
	shortest  time.Duration // of the ports' least delays
	nearest   time.Duration // of their excesses
	weighedAt time.Duration
}

// port is one pair of ports. Its delays are one way, and so include the difference of two clocks.
type port struct {
	life   uint8         // changes when the pair is given up
	usedAt time.Duration // 0 if it has not been
	// Not every batch is answered, so an answer may also come by another port.
	unheardAt, unansweredAt time.Duration // when the first batch went since one arrived, and since an answer came by this port; else 0
	unanswered              int           // batches since then

	weight, part float64
	due          float64 // the bytes that it is ahead by, over its part

	timed   uint64 // no packet up to this is to be timed
	delays  rate.Base
	delay   time.Duration // the last
	excess  time.Duration // the mean of its delays beyond the others' of the moment
	times   int
	timedAt time.Duration

	// Since it was last weighed.
	weighedAt  time.Duration
	sent, lost float64
	queued     time.Duration // the sum of timings
	timings    int
}

// renew puts another pair in the port's place, from the packet after newest.
func (p *port) renew(newest uint64, weight float64) {
	*p = port{life: p.life + 1, timed: newest, weight: weight, part: weight}
}

// choose returns the port for a batch that follows the packet newest. Unless it is to be spread, that is the home.
func (ps *ports) choose(now time.Duration, newest uint64, bytes int, capacity float64, spread bool) int {
	count := 1 + int(min(capacity/portRate, float64(ps.most-1)))
	for ; ps.count < count; ps.count++ {
		ps.all[ps.count].renew(newest, 1)
	}
	ps.count = count
	if ps.home >= count {
		ps.home = 0
	}
	ps.last = ps.home
	if spread {
		ps.last = ps.deal(bytes)
	}
	for i := range ps.most {
		if p := &ps.all[i]; p.usedAt != 0 && (now-p.usedAt > portLife || (i == ps.last && p.swallowed(now))) {
			p.renew(newest, p.weight)
		}
	}
	p := &ps.all[ps.last]
	p.usedAt, p.unheardAt, p.unansweredAt = now, cmp.Or(p.unheardAt, now), cmp.Or(p.unansweredAt, now)
	p.unanswered++
	return ps.last
}

// swallowed reports whether its packets, or the answers to them, do not arrive.
func (p *port) swallowed(now time.Duration) bool {
	return (p.unheardAt != 0 && now-p.unheardAt > portPatience) || (p.unanswered > mostUnanswered && now-p.unansweredAt > portPatience)
}

// answered notes that an acknowledgement has come by a port.
func (ps *ports) answered(i int, life uint8) {
	if p := &ps.all[i]; p.life == life {
		p.unheardAt, p.unansweredAt, p.unanswered = 0, 0, 0
	}
}

// choice is the port of the last batch, and which pair each port now stands for.
type choice struct {
	port, home int
	lives      [maxPorts]uint8
}

func (ps *ports) chosen() choice {
	c := choice{port: ps.last, home: ps.home}
	for i := range c.lives {
		c.lives[i] = ps.all[i].life
	}
	return c
}

// deal is a weighted round robin, which follows a change of weights at once.
func (ps *ports) deal(bytes int) (next int) {
	var whole float64
	for i := range ps.count {
		p := &ps.all[i]
		whole += p.part
		p.due += p.part * float64(bytes)
		if p.due > ps.all[next].due {
			next = i
		}
	}
	ps.all[next].due -= whole * float64(bytes)
	return next
}

// time takes the delay of a port's packet.
func (ps *ports) time(now time.Duration, i int, number uint64, delay time.Duration) {
	const meanOf, excessOf = 8, 16
	p := &ps.all[i]
	if number <= p.timed {
		return
	}
	if (delay-ps.mean).Abs() > packetLife || ps.mean == 0 {
		ps.mean = delay
	}
	ps.mean += (delay - ps.mean) / meanOf
	p.timed, p.timedAt, p.delay, p.times = number, now, delay, min(p.times+1, excessOf)
	p.excess += (delay - ps.mean - p.excess) / time.Duration(p.times)
	ps.noise += ((delay - ps.mean - p.excess).Abs() - ps.noise) / (meanOf * excessOf)
	p.delays.Add(now, delay)
	p.queued, p.timings = p.queued+delay-p.delays.Least(), p.timings+1

	ps.shortest, ps.nearest = p.delays.Least(), p.excess
	for i := range ps.count {
		if other := &ps.all[i]; other.times > 0 {
			ps.shortest, ps.nearest = min(ps.shortest, other.delays.Least()), min(ps.nearest, other.excess)
		}
	}
}

// longer returns how much longer a port's route is than the shortest. Its least delay may only have missed the
// moment when a common queue was empty, so it must also have been slower than others that were timed beside it,
// by more than the swings of that queue explain.
func (ps *ports) longer(i int) time.Duration {
	p := &ps.all[i]
	if by := p.delays.Least() - ps.shortest; p.times > 0 && by > noQueue/2 && p.excess-ps.nearest > max(by/2, 2*ps.noise) {
		return by
	}
	return 0
}

// lag returns for how long a packet of one port may be overtaken by one of another. Unless packets have been reordered,
// their delays differ only by the swings of a common queue, and waiting for those would hold up the news of its losses.
func (ps *ports) lag(now time.Duration, i, by int, reordered bool) time.Duration {
	const fresh = time.Second / 2
	p := &ps.all[i]
	switch {
	case i == by:
		return 0
	case p.times == 0 && reordered:
		return untimedLag
	case !reordered || now-p.timedAt > fresh:
		return ps.longer(i) * 5 / 4
	}
	return min(max(p.delay-ps.all[by].delay, 0)*5/4+noQueue/2, 4*untimedLag)
}

// note takes a packet whose fate is known, and says something of the route.
func (p *port) note(bytes int, arrived bool) {
	p.sent += float64(bytes)
	if arrived {
		p.unheardAt = 0
	} else {
		p.lost += float64(bytes)
	}
}

// weigh moves the weights, twice in each time that it takes to hear of a change.
func (ps *ports) weigh(now, feedback time.Duration) {
	if ps.count < 2 || now-ps.weighedAt < feedback/2 {
		return
	}
	ps.weighedAt = now
	all := ps.all[:ps.count]
	var sent, lost, timed, queued float64
	for i := range all {
		p := &all[i]
		sent, lost = sent+p.sent, lost+p.lost
		if p.timings > 0 {
			timed, queued = timed+p.weight, queued+p.weight*p.queue()
		}
	}
	if lost == sent { // at rest, or in an outage
		for i := range all {
			all[i].sent, all[i].lost = 0, 0
		}
		return
	}
	var whole float64
	for i := range all {
		if all[i].sent > 0 {
			all[i].weigh(now, feedback, queued/max(timed, leastWeight), lost/sent)
		}
		whole += all[i].weight
	}
	heaviest := ps.home
	for i := range all {
		p := &all[i]
		prompt := p.part / p.weight
		p.weight = max(p.weight*float64(len(all))/whole, leastWeight)
		p.part = p.weight * prompt
		if p.weight > all[heaviest].weight {
			heaviest = i
		}
	}
	if all[ps.home].weight < 0.5 {
		ps.home = heaviest
	}
}

// queue returns the mean of its timings, in seconds.
func (p *port) queue() float64 { return p.queued.Seconds() / float64(p.timings) }

// weigh takes the lane's mean queue and loss.
func (p *port) weigh(now, feedback time.Duration, queue, loss float64) {
	const mostChange = 4 // in one feedback time
	elapsed := min(now-p.weighedAt, feedback)
	gain, beyond := math.Log(min(max((1-p.lost/p.sent)/(1-loss), 1.0/mostChange), mostChange)), 0.0
	if p.timings > 0 {
		beyond = min(max((p.queue()-queue)/feedback.Seconds(), -1), 1)
		if p.queue() < noQueue.Seconds() && queue > 2*noQueue.Seconds() {
			gain += spareGain
		}
	}
	gain -= lastingGain * beyond
	p.weight *= math.Exp(gain*float64(elapsed)/float64(feedback) - math.Log(p.weight)*float64(elapsed)/float64(levelTime))
	p.part = p.weight * math.Exp(-promptGain*beyond)
	p.weighedAt, p.sent, p.lost, p.queued, p.timings = now, 0, 0, 0, 0
}
