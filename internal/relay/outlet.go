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
	// maxQueued bounds the memory of one party's queue at a lane, and twice
	// that all of them. maxControl bounds that of its control frames.
	maxQueued  = 16 << 20
	maxControl = 4 << 20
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
	shares  shares
	memory  int // of the queued chunks' buffers
	queued  int // and their bytes
	senders int

	control                    fifo.Queue[entry]
	controlMemory, asideMemory int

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

// statusFor is status, with what concerns one client.
func (o *Outlet) statusFor(c *Client) wire.LaneStatus {
	s, a := o.status(), &c.accounts[o.to]
	s.Released, s.Queued, s.Parts = a.released, uint32(a.queued), o.shares.partOf(a)
	return s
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
	fw := o.fw
	o.noteUse(now, f)
	switch {
	case f.Class() != wire.Control:
		o.pushChunk(now, f, c)
	case !o.state.Up:
		fw.forward(now, f)
	case o.controlMemory >= maxControl:
		fw.drop(now, f, Congested)
	case !o.affords(now, f):
		f.Release()
	default:
		o.controlMemory += cap(f.B)
		o.enqueue(&o.control, entry{f, c, now})
	}
}

func (o *Outlet) pushChunk(now time.Time, f *wire.Frame, c *Client) {
	fw, p := o.fw, o.shares.admit(now, f.Badge(), o.Capacity())
	if c != nil {
		c.spend(now, o, p, f)
	}
	switch {
	case !o.state.Up:
		fw.credit(now, c, o, f)
		fw.forward(now, f)
	case patient(f) && o.asideMemory < maxQueued:
		fw.credit(now, c, o, f)
		o.pushAside(now, p, f)
	case p.memory >= maxQueued, o.memory >= 2*maxQueued, f.Hop() > 0 && p.queue.Len() > 1 && float64(p.queued) > o.Capacity()*maxWait.Seconds():
		fw.credit(now, c, o, f)
		fw.drop(now, f, Congested)
	default:
		if p.memory > maxQueued/8 { // credit counts only bytes
			f.Trim()
		}
		o.count(p, f, 1)
		o.enqueue(&p.queue, entry{f, c, now})
	}
}

func (o *Outlet) enqueue(q *fifo.Queue[entry], e entry) {
	q.Push(e)
	o.fw.tickBy(e.since.Add(busyTick))
	if q.Len() == 1 {
		o.wake()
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

func (o *Outlet) count(p *party, f *wire.Frame, sign int) {
	p.memory, p.queued = p.memory+sign*cap(f.B), p.queued+sign*len(f.B)
	o.memory, o.queued = o.memory+sign*cap(f.B), o.queued+sign*len(f.B)
	o.fw.stats.Queued += sign * len(f.B)
}

// leave returns the frame of an entry that has left its queue.
func (e entry) leave(now time.Time) *wire.Frame {
	if e.frame.Hop() > 0 {
		e.frame.AddWait(now.Sub(e.since))
	}
	return e.frame
}

func (o *Outlet) pop(now time.Time, p *party) *wire.Frame {
	e := p.queue.Pop()
	o.count(p, e.frame, -1)
	o.fw.credit(now, e.client, o, e.frame)
	return e.leave(now)
}

func (o *Outlet) popControl(now time.Time) *wire.Frame {
	e := o.control.Pop()
	o.controlMemory -= cap(e.frame.B)
	return e.leave(now)
}

// Next implements lane.Source.
func (o *Outlet) Next(now time.Time, controlOnly bool) *wire.Frame {
	var f *wire.Frame
	switch p := o.shares.next(); {
	case p != nil && !controlOnly:
		f = o.take(now, p)
		o.shares.charge(p, len(f.B))
	case o.control.Len() > 0:
		f = o.popControl(now)
	default:
		return nil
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
	o.delivered.add(now, s.Delivered)
	o.fates.report(s)
	o.keep(now, s.Feedback)
	o.judge(now, s)
	o.beginTrial(now)
	o.state = s
	if changed {
		o.fw.lanesChanged(now)
	}
	for !s.Up && o.control.Len() > 0 {
		o.fw.forward(now, o.popControl(now))
	}
	for !s.Up && o.shares.next() != nil {
		o.fw.forward(now, o.take(now, o.shares.next()))
	}
	advice := lane.Advice{Pace: o.pace, Cap: o.policy().Cap / float64(o.width), Clock: o.fw.clock.read(now), Back: o.back.Capacity,
		Crowded: o.asideMemory > 0, Thrifty: o.policy().Thrifty()}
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

	from, to time.Time // the last report before at, and the last of all
}

func (m *meter) add(now time.Time, bytes int) { m.bytes, m.to = m.bytes+bytes, now }

func (m *meter) read(now time.Time) float64 {
	const shortest = 30 * time.Millisecond
	if elapsed := now.Sub(m.at); elapsed >= shortest {
		if covered := m.to.Sub(m.from); covered > 2*elapsed && !m.from.IsZero() { // a lane that reports seldom would seem to carry several times its link
			elapsed = covered
		}
		*m = meter{at: now, rate: float64(m.bytes) / elapsed.Seconds(), from: m.to, to: m.to}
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
	// On a very slow link, the loss of one acknowledgement costs half a minute.
	limit := max(maxWait, time.Duration(controlAhead/o.Capacity()*float64(time.Second)))
	for o.control.Len() > 1 && now.Sub(o.control.At(0).since) > limit {
		o.fw.drop(now, o.popControl(now), Congested)
	}
	for _, p := range o.shares.parties {
		o.tickSiding(now, p)
		q := &p.queue
		for i := kept(q); q.Len() > i && now.Sub(q.At(i).since) > maxWait; i = kept(q) {
			for ; i > 0; i-- {
				*q.At(i), *q.At(i - 1) = *q.At(i - 1), *q.At(i)
			}
			o.fw.drop(now, o.pop(now, p), Congested)
		}
	}
}

// kept returns how many of a party's oldest chunks keep their places, however long they wait. One does, or a slow lane would carry a stream
// backwards. So does another host's that has been sent again, or it would never get past a host that always has two waiting.
func kept(q *fifo.Queue[entry]) int {
	if q.Len() > 1 && q.At(1).client != nil && q.At(1).client != q.At(0).client && q.At(1).frame.Has(wire.Again) {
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
