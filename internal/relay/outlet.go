package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/checkup"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	// maxWait is the longest that a chunk queues before its source is told to
	// try another way: about what the bounce and the second journey cost.
	maxWait = 400 * time.Millisecond
	// A control frame may always wait for controlAhead bytes.
	controlAhead = 16 << 10
	// maxQueued bounds the memory of one lane's queue for one class of chunks,
	// and maxControl that of its control frames.
	maxQueued  = 16 << 20
	maxControl = 4 << 20
	// collectiveWeight is how many bytes of collectives go for each of bulk
	// streams, when both wait.
	collectiveWeight = 7
	// adviceShare is the part of a lane that tables may take, and plans too.
	adviceShare = 0.04
	// returnShare is the part for tables that tell of a link's return.
	returnShare = 0.25
)

// Outlet is the queue for the lane to one site. It is that lane's lane.Source.
type Outlet struct {
	fw      *Forwarder
	to      mesh.Site
	wake    func()
	queues  [wire.Classes]fifo.Queue[entry]
	memory  [wire.Classes]int // of the queued frames' buffers
	queued  int               // bytes of chunks
	favour  int               // bytes of collectives that may go before the next of bulk; negative if more have gone
	senders int

	sidings     [wire.Classes]siding
	asideMemory int

	gossipFree, bulkyFree, planFree time.Time // until when those sent have used up their share

	bulkyAt time.Time                   // when the last bulky table went
	toldUp  [mesh.MaxSites]mesh.SiteSet // the links that were up then

	state     lane.State
	slots     []mesh.Slot // that the lead has yet to hear of
	pace      mesh.Pace
	ends      mesh.LaneEnds
	back      mesh.Link // the other direction
	width     int       // of the trunk
	active    bool      // this is one of the lanes that carry it
	probing   bool      // the lead is waiting for the result
	delivered meter
	fates     fates

	partner       uint8 // the far relay
	partnerSickAt time.Time
	comparison    checkup.Lane
	ailing        bool
	record        record
	quest         quest

	defects  mesh.Defects // of packets from the far site
	defectAt time.Time
}

type entry struct {
	frame  *wire.Frame
	client *Client // to credit, if any
	since  time.Time
}

// OnReady sets what to call when there is a frame or new advice for the lane.
// It must not block or call back.
func (o *Outlet) OnReady(wake func()) { o.wake = wake }

// State returns what the lane last reported.
func (o *Outlet) State() lane.State { return o.state }

// Capacity returns the bytes a second that the lane's part of the link carries.
func (o *Outlet) Capacity() float64 { return cmp.Or(o.pace.Capacity, mesh.AssumedCapacity) }

// Crawls reports whether a chunk takes the lane seconds.
func (o *Outlet) Crawls() bool { return o.Capacity() < access.Crawl }

func (o *Outlet) wait() time.Duration {
	return time.Duration(float64(o.queued) / o.Capacity() * float64(time.Second))
}

func (o *Outlet) status() wire.LaneStatus {
	// All hosts may begin on an idle lane in the same instant, each taking the window it was last told.
	senders := cmp.Or(o.senders, len(o.fw.hosts))
	return wire.LaneStatus{Up: o.state.Up && !o.fw.draining, Ailing: o.ailing, Senders: uint16(senders), Rate: o.Capacity(), Wait: o.wait(), Ends: o.endsWait(),
		Carrying: o.carrying(), RTT: o.trip(), Loss: o.state.Loss}
}

// beats reports whether a frame should take this lane rather than a sibling's.
func (o *Outlet) beats(sibling *access.Relay, class wire.Class) bool {
	const lanHop = 5 * time.Millisecond // not worth the two copies for less
	if shunned := o.ailing || o.fw.Sick(); shunned != sibling.Shunned(o.to) && o.status().Up {
		return !shunned
	}
	return o.active && o.status().Up &&
		(o.width == 1 || class == wire.Control || o.wait() <= sibling.Lane(o.to).Wait+lanHop)
}

// push queues a frame. c is the client that spent credit on it, or nil.
func (o *Outlet) push(now time.Time, f *wire.Frame, c *Client) {
	fw, class, limit := o.fw, f.Class(), maxControl
	if class != wire.Control {
		limit = maxQueued
		if c != nil {
			a := &c.accounts[o.to]
			if a.queued == 0 && now.Sub(a.used) >= senderLife {
				o.senders++
				a.untold = maxQueued // so that it learns its true share with its first credit
			}
			a.queued += len(f.B)
			a.used, c.sending = now, true
		}
	}
	o.noteUse(now, f)
	switch {
	case !o.state.Up:
		fw.credit(now, c, o, f)
		fw.forward(now, f)
	case patient(f) && o.asideMemory < maxQueued:
		fw.credit(now, c, o, f)
		o.pushAside(now, f)
	case o.memory[class] >= limit, class != wire.Control && f.Hop() > 0 && o.queues[class].Len() > 1 && o.wait() > maxWait:
		fw.credit(now, c, o, f)
		fw.drop(now, f, Congested)
	case !o.affords(now, f):
		f.Release()
	default:
		if class != wire.Control && o.memory[class] > maxQueued/8 { // credit counts only bytes
			f.Trim()
		}
		o.queues[class].Push(entry{f, c, now})
		o.count(f, 1)
		fw.tickBy(now.Add(busyTick))
		if o.queues[class].Len() == 1 {
			o.wake()
		}
	}
}

// affords keeps tables and plans, each of which the next replaces, to a share of
// a lane. They go ahead of chunks, and would leave a very slow link no room for any.
func (o *Outlet) affords(now time.Time, f *wire.Frame) bool {
	const burst, longest = 200 * time.Millisecond, time.Second
	var free *time.Time
	most := longest
	switch f.Kind() {
	case wire.KindGossip:
		free = &o.gossipFree
		if gap := o.bulkyGap(f.Body()); gap > 0 {
			free, most = &o.bulkyFree, gap
			o.hastenReturns(now, len(f.B))
		}
	case wire.KindPlan:
		free = &o.planFree
	default:
		return true
	}
	ahead := max(free.Sub(now), 0)
	if ahead > burst {
		return false
	}
	takes := max(float64(len(f.B))/o.Capacity(), mesh.AnswerBytes/o.back.CapacityOrAssumed())
	*free = now.Add(ahead + min(time.Duration(takes/adviceShare*float64(time.Second)), most))
	if free == &o.bulkyFree {
		o.bulkyAt, o.toldUp = now, linksUp(o.fw.rows)
	}
	return true
}

// hastenReturns ends the gap after a bulky table early, if a link that it had as down is up again.
// Until they hear so, the sites beyond may have no way to others, and every thin link would add its gap.
func (o *Outlet) hastenReturns(now time.Time, size int) {
	if now.Sub(o.bulkyAt).Seconds()*o.Capacity()*returnShare < float64(size) {
		return
	}
	for from, up := range linksUp(o.fw.rows) {
		if up&^o.toldUp[from] != 0 {
			o.bulkyFree = now
		}
	}
}

func linksUp(table mesh.Table) (up [mesh.MaxSites]mesh.SiteSet) {
	for from := range table {
		for to, link := range table[from].Links {
			if link.Up {
				up[from] = up[from].With(mesh.Site(to))
			}
		}
	}
	return up
}

func (o *Outlet) count(f *wire.Frame, sign int) {
	o.memory[f.Class()] += sign * cap(f.B)
	if f.Class() != wire.Control {
		o.queued += sign * len(f.B)
		o.fw.stats.Queued += sign * len(f.B)
	}
}

func (o *Outlet) pop(now time.Time, class wire.Class) *wire.Frame {
	e := o.queues[class].Pop()
	o.count(e.frame, -1)
	o.fw.credit(now, e.client, o, e.frame)
	if e.frame.Hop() > 0 {
		e.frame.AddWait(now.Sub(e.since))
	}
	return e.frame
}

// Next implements lane.Source.
func (o *Outlet) Next(now time.Time, controlOnly bool) *wire.Frame {
	var f *wire.Frame
	collective, bulk := o.holds(wire.Collective), o.holds(wire.Bulk)
	switch {
	case controlOnly || (!collective && !bulk):
		if o.queues[wire.Control].Len() == 0 {
			return nil
		}
		f = o.pop(now, wire.Control)
	case collective && (o.favour > 0 || !bulk):
		f = o.take(now, wire.Collective)
		o.favour -= len(f.B)
		if !bulk {
			o.favour = max(o.favour, 0)
		}
	default:
		f = o.take(now, wire.Bulk)
		o.favour = min(o.favour, 0) + collectiveWeight*len(f.B)
	}
	o.fw.stats.Sent[o.to] += uint64(len(f.B))
	return f
}

// Return implements lane.Source. Where the link crawls or is overfull, a chunk goes back to its source,
// which knows which one is needed first. On another lane it would only slow that one.
func (o *Outlet) Return(now time.Time, f *wire.Frame) {
	if f.Class() != wire.Control && (o.Crawls() || (o.state.Up && o.state.Queued())) {
		o.fw.drop(now, f, Congested)
		return
	}
	f.Set(wire.Again)
	o.fw.forward(now, f)
}

// Report implements lane.Source.
func (o *Outlet) Report(now time.Time, s lane.State) lane.Advice {
	changed := s.Up != o.state.Up
	o.fw.stats.Link.Add(s.Sent)
	o.fw.stats.Spent += float64(s.Sent.Total()) / mesh.Gigabyte * o.policy().Price
	o.delivered.bytes += s.Delivered
	o.fates.report(s)
	o.keep(now, s.Feedback)
	o.judge(now, s)
	o.beginTrial(now)
	o.state = s
	if changed {
		o.fw.lanesChanged(now)
	}
	for class := range wire.Class(wire.Classes) {
		for !s.Up && o.holds(class) {
			o.fw.forward(now, o.take(now, class))
		}
	}
	advice := lane.Advice{Pace: o.pace, Cap: o.policy().Cap / float64(o.width), Clock: o.fw.clock.read(now), Back: o.back.Capacity,
		Crowded: o.asideMemory > 0}
	if !o.active {
		advice.Standby = len(o.fw.cfg.Relays)
	}
	return advice
}

func (o *Outlet) policy() mesh.Policy {
	if policies := o.fw.cfg.Policies; int(o.to) < len(policies) {
		return policies[o.to]
	}
	return mesh.Policy{}
}

// keep holds a lane's slots until the relay's next report. At rest that is hurried for the result of a probe.
func (o *Outlet) keep(now time.Time, f mesh.Feedback) {
	for _, s := range f.Slots {
		o.slots = mesh.AddSlot(o.slots, s)
	}
	if excess := len(o.slots) - mesh.MaxSlots; excess > 0 {
		o.slots = slices.Delete(o.slots, 0, excess)
	}
	if slot := o.pace.Probe.Slot; o.probing && len(f.Slots) > 0 && f.Slots[len(f.Slots)-1].Number >= slot && cmp.Or(f.Through, math.MaxInt64) > slot {
		o.probing = false
		o.fw.control.hurry(now)
	}
}

// takeFeedback returns what the lead is to hear of the lane.
func (o *Outlet) takeFeedback(now time.Time) mesh.Feedback {
	f := o.state.Feedback
	f.Partner = o.partner
	f.Through = cmp.Or(f.Through, mesh.SlotAt(o.fw.clock.read(now)))
	f.Slots, o.slots = mesh.SplitSlots(o.slots, f.Through)
	return f
}

// meter measures the rate at which bytes come.
type meter struct {
	bytes int // since at
	at    time.Time
	rate  float64
}

func (m *meter) read(now time.Time) float64 {
	const shortest = 30 * time.Millisecond
	if elapsed := now.Sub(m.at); elapsed >= shortest {
		*m = meter{0, now, float64(m.bytes) / elapsed.Seconds()}
	}
	return m.rate
}

// follow takes the lead's word on the trunk.
func (o *Outlet) follow(width int, pace mesh.Pace) {
	fw := o.fw
	o.width, o.active = max(width, 1), false
	carries := func(s *access.Relay) bool { return s.ID == fw.cfg.ID || (s.Alive() && s.Lane(o.to).Up) }
	for n, s := range fw.siblings.Trunk(o.to, carries) {
		o.active = o.active || (n < o.width && s.ID == fw.cfg.ID)
	}
	if !o.active {
		pace.Probe = mesh.Probe{}
	}
	asked := pace.Probe.Slot > o.pace.Probe.Slot
	o.pace = pace
	if asked {
		o.probing = true
		o.wake()
	}
}

func (o *Outlet) tick(now time.Time) {
	for class := range wire.Class(wire.Classes) {
		o.tickSiding(now, class)
		q, limit := &o.queues[class], maxWait
		if class == wire.Control { // on a very slow link, the loss of one acknowledgement costs half a minute
			limit = max(limit, time.Duration(controlAhead/o.Capacity()*float64(time.Second)))
		}
		for i := o.kept(class); q.Len() > max(i, 1) && now.Sub(q.At(i).since) > limit; i = o.kept(class) {
			for ; i > 0; i-- {
				*q.At(i), *q.At(i - 1) = *q.At(i - 1), *q.At(i)
			}
			o.fw.drop(now, o.pop(now, class), Congested)
		}
	}
}

// kept returns how many of a class's oldest frames keep their places, however long they wait. One chunk does, or a slow lane would carry a stream
// backwards. So does another host's that has been sent again, or it would never get past a host that always has two waiting.
func (o *Outlet) kept(class wire.Class) int {
	switch q := &o.queues[class]; {
	case class == wire.Control:
		return 0
	case q.Len() > 1 && q.At(1).client != nil && q.At(1).client != q.At(0).client && q.At(1).frame.Has(wire.Again):
		return 2
	}
	return 1
}

// shuns reports whether traffic avoids a relay's lane to the outlet's site. That may be this relay.
func (o *Outlet) shuns(lane *access.Relay) bool {
	if lane.ID == o.fw.cfg.ID {
		return o.fw.Sick() || o.status().Ailing
	}
	return lane.Shunned(o.to)
}

// noticed records what the link from the far site has just done to packets.
func (o *Outlet) noticed(now time.Time, defects mesh.Defects) {
	if len(o.fw.rows[o.to].Sick) > 0 {
		return // a late relay's packets overtake each other as it recovers, and the link is innocent
	}
	if now.Sub(o.defectAt) >= defectLife {
		o.defects = 0
	}
	o.defects, o.defectAt = o.defects|defects, now
}

// endsWait returns about how long a chunk spends in the lane's two relays, or 0 unless one of them has been full.
func (o *Outlet) endsWait() time.Duration {
	if o.ends.Capacity == 0 {
		return 0
	}
	return o.ends.Queue/2 + time.Duration(wire.ChunkSize/o.ends.Capacity*float64(time.Second))
}
