package reduce

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// lookahead is how much work a leader keeps assigned beyond twice the delay of
	// a slice from leaf to leaf. With less, the slices that one stalled link holds up
	// starve all the others; more commits slices to a plan that will be out of date.
	lookahead = 300 * time.Millisecond
	// A large step begins with firstWindow of that. Where hosts are the limit it then takes openTime to reach the whole: see slowStart.
	firstWindow = 0.3
	openTime    = time.Second
	// There it is for at most hostsAhead times their pace, since chunks then queue at every hop, or stragglerAhead times, if they do so only at the slowest.
	// It is never under firstWindow of the whole, or a host that was measured while it stalled could not show that it had recovered.
	hostsAhead     = 3
	stragglerAhead = 1.5
	// Beside other parties it is for shareAhead times the job's share of the links, so that it can take what they leave.
	shareAhead = 1.5
	// After calmAfter such steps in which no host lagged, there is no slow start.
	calmAfter = 4
	// Work is little if it is under littleBytes, or the links move it in littleTime.
	littleBytes = 128 << 10
	littleTime  = 10 * time.Millisecond
	// assignBatches is how many messages a leader takes to refill its window.
	assignBatches = 24
	// assignSoon is how long acknowledgements gather before they make room in it.
	assignSoon = 5 * time.Millisecond
	maxRun     = 64 // slices in one message
	// mostAtOnce bounds what a leader assigns before it lets the news leave, and the
	// workers begin. A window can be twenty thousand slices.
	mostAtOnce = 8 << 20
	// TableLag is how long the table may take to show that a step has begun.
	TableLag = 200 * time.Millisecond
)

// modes says how a slice's chunks find their paths, up and down.
type modes struct{ reduce, spread transport.Mode }

func (m modes) append(b []byte) []byte { return append(b, byte(m.reduce), byte(m.spread)) }

// lead takes a new operation at its group's leader.
func (a *Attempt) lead(now time.Time, o *Op) {
	switch {
	case o.name.Index == 0 && a.job.usesOpenings():
		o.offerOpening(now)
	case o.assigned > 0 && !o.addedEverywhere(): // or members that have no such operation might never hear of it
		o.tellMembers(now, kindAssign, 0, modes{}.append(nil))
	}
	if o.spec.Size == 0 || (o.spec.Kind != AllReduce && a.job.cfg.Schedule == Ring) {
		o.assign(now, len(o.slices))
		return
	}
	if o.onlyFeeds() {
		a.unheard += o.work(0, len(o.slices))
	}
	o.begunBy(now, 0)
	a.unready = append(a.unready, o)
	if o.assigned < len(o.slices) {
		a.waiting = append(a.waiting, o)
	}
	a.unassigned += o.work(o.assigned, len(o.slices))
}

// onlyFeeds reports whether this is a leader that gets none of the results, and so must go by acknowledgements.
func (o *Op) onlyFeeds() bool {
	j := o.attempt.job
	return j.rank == 0 && o.spec.Kind == Reduce && o.spec.Root != 0 && j.cfg.Schedule != Ring
}

// work returns what some slices, by their turns, ask of the links, in bytes of all-reduce. Any other has one tree, and not two.
func (o *Op) work(from, to int) (bytes int) {
	for turn := from; turn < to; turn++ {
		bytes += o.spec.work(o.slices[o.inTurn(turn)].size)
	}
	return bytes
}

// inTurn returns the slice that gets its trees in some turn. Where members have parts, those advance together.
func (o *Op) inTurn(turn int) int {
	if o.turns == nil {
		return turn
	}
	return o.turns[turn]
}

// partOfSite returns this host's part of its site's work for the job. Other jobs' does not count: relays divide the links among jobs.
func (a *Attempt) partOfSite(now time.Time) float64 {
	j := a.job
	if now.Sub(a.begun) > TableLag {
		own := j.travelling(a.missing)
		for _, w := range j.host.access.Table[j.sites[0]].Work.Motions {
			if w.Job == uint16(j.id) && w.Outstanding >= uint64(own) && w.Outstanding > 0 {
				return float64(own) / float64(w.Outstanding)
			}
		}
	}
	return j.listedPart()
}

// assign gives trees to as many slices as keep the links busy.
func (a *Attempt) assign(now time.Time) {
	if len(a.waiting) == 0 {
		return
	}
	j := a.job
	room := a.unassigned + 1
	if j.cfg.Schedule != Ring && len(j.sites) > 1 {
		rate, latency := j.scheduler.Pace(now)
		pace := min(a.partOfSite(now), shareAhead*j.host.sender.Share(j.Party, j.sites)) * rate
		c := a.column(now, a.waiting[0].name.Group)
		if c.limited != 0 {
			pace = min(pace, max(c.ahead()*c.pace, firstWindow*pace))
		}
		onLinks := pace * (2*latency + lookahead + j.scheduler.Ahead(now)).Seconds() * a.slowStart(now, c.pace < c.linkPace, latency)
		window := max(int(min(onLinks/j.shrinkage.ratio(), math.MaxInt32)), 2*littleBytes)
		if free := window + a.overtake(now) - (a.missing + a.unheard - a.unassigned); free < a.unassigned {
			room = free
			if room < window/assignBatches {
				return
			}
		}
	}
	if room > mostAtOnce {
		room = mostAtOnce
		j.host.sender.TickBy(now)
	}
	for len(a.waiting) > 0 && room > 0 {
		o := a.waiting[0]
		upTo := o.assigned
		for ; upTo < len(o.slices) && room > 0; upTo++ {
			work := o.work(upTo, upTo+1)
			room, a.unassigned = room-work, a.unassigned-work
		}
		o.assign(now, upTo)
		if upTo == len(o.slices) {
			a.waiting = a.waiting[1:]
		}
	}
}

// ahead returns how many times its pace a column's window is for.
func (c *column) ahead() float64 {
	if c.straggles {
		return stragglerAhead
	}
	return hostsAhead
}

// slowStart returns the part of its window that a leader may use. The whole is over half of a usual step, and sums cannot be called
// back. So it gives out only enough to fill the links, until every member has said how it is doing. One that is slow is also slow to say so.
// If hosts are then the limit it goes on by degrees, since first measures are rough, and a host that has had little to do has yet to find its own.
// That is done in a job's first large step, and for a while after any host has lagged.
func (a *Attempt) slowStart(now time.Time, hostsBind bool, latency time.Duration) float64 {
	j, o := a.job, a.waiting[0]
	if a.surged.IsZero() {
		if len(j.sites) <= 2 || j.calmSteps >= calmAfter || a.endsWithin(2*trialWork) || o.spec.Kind != AllReduce {
			return 1
		}
		a.surged = now
	}
	since := now.Sub(a.surged)
	a.opened = a.opened || a.allTried(o.name.Group) || since >= latency+lookahead
	if a.opened && (!hostsBind || since >= openTime) {
		return 1
	}
	j.host.sender.TickBy(now.Add(meterEvery))
	if !a.opened {
		return firstWindow
	}
	return firstWindow + (1-firstWindow)*since.Seconds()/openTime.Seconds()
}

// deferral returns how long a slice yields to newer ones. A ring's slices, and those that need no trees, all start at
// once, and would keep every other job waiting until the last had gone. So they go in stages, which allow for links far slower than they are thought.
func (o *Op) deferral(now time.Time, sl *slice) time.Duration {
	const stage, slack = 2 * time.Second, 10
	a, j := o.attempt, o.attempt.job
	if j.cfg.Schedule != Ring && !(o.spec.pairwise() && sl.owner == j.rank) {
		return 0
	}
	rate, _ := j.scheduler.Pace(now)
	ahead := slack * float64(a.unwindowed) / max(rate, 1)
	a.unwindowed += sl.size
	return time.Duration(min(ahead, 1e6) * float64(time.Second)).Truncate(stage)
}

// assign chooses the trees of the slices whose turns are before upTo, and tells every member.
func (o *Op) assign(now time.Time, upTo int) {
	choose, how := o.treesFor(now)
	for o.assigned < upTo {
		first, chosen := o.assigned, []*schedule.Trees(nil)
		body := how.append(nil)
		for ; o.assigned < min(upTo, first+maxRun); o.assigned++ {
			t := choose(&o.slices[o.inTurn(o.assigned)])
			chosen, body = append(chosen, t), t.Append(body)
		}
		o.tellMembers(now, kindAssign, first, body)
		for i, t := range chosen {
			o.setTrees(now, o.inTurn(first+i), t, how)
		}
	}
}

// tellMembers is for a leader.
func (o *Op) tellMembers(now time.Time, kind uint8, slice int, body []byte) {
	m := o.message(kind, slice)
	m.Body = body
	for rank := 1; rank < len(o.attempt.job.sites); rank++ {
		o.attempt.notify(now, rank, m)
	}
}

// modes returns how chunks find their paths: those that follow routes, and those on the edges of planned trees.
func (j *Job) modes() (routed, edge transport.Mode) {
	if !j.planned { // the routes of a controller that died before the job began were made for other work
		return transport.Direct, transport.Direct
	}
	return transport.Planned, transport.Edge
}

// plannedModes are those of a slice whose trees were made for the links.
func (j *Job) plannedModes() modes {
	routed, edge := j.modes()
	if j.cfg.Reproducible {
		return modes{routed, edge}
	}
	return modes{edge, edge}
}

// treesFor decides what kind of trees an operation's next slices get.
func (o *Op) treesFor(now time.Time) (choose func(*slice) *schedule.Trees, how modes) {
	a, j := o.attempt, o.attempt.job
	n, cfg := len(j.sites), j.cfg
	rate, _ := j.scheduler.Pace(now)
	little := max(littleBytes, int(rate*littleTime.Seconds())/len(j.placement.Hosts[0]))
	routed, _ := j.modes()
	how = modes{routed, routed}
	rooted := func(sl *slice, otherwise int) int {
		if sl.owner == anyRoot {
			return otherwise
		}
		return sl.owner
	}
	inTurn := func() int { j.turn++; return j.turn % n }
	ring := func(sl *slice) *schedule.Trees { return schedule.Chain(rooted(sl, inTurn()), a.ringOrder()) }
	stars := func(sl *slice) *schedule.Trees { return schedule.Star(rooted(sl, inTurn()), n) }
	switch {
	case cfg.Schedule == Auto && j.travelling(a.missing+a.unheard) <= little, o.spec.Size == 0, n == 1:
		centre := j.scheduler.Centre()
		return func(sl *slice) *schedule.Trees { return schedule.Star(rooted(sl, centre), n) }, how
	case o.spec.multipliesFloats():
		return stars, how
	case o.spec.Kind == AllReduce && cfg.Schedule != Ring:
		f := a.fitter(now, o.name.Group, &a.loads)
		return func(sl *slice) *schedule.Trees {
			return o.nameAdders(f, f.fit(j.scheduler.Next(now, cfg.Reproducible), float64(sl.size)), float64(sl.size))
		}, j.plannedModes()
	case cfg.Reproducible && o.spec.reduces():
		return stars, how
	case cfg.Schedule == Ring:
		return ring, how
	}
	flow := schedule.Flow{Inward: o.spec.reduces(), Root: int(o.spec.Root)}
	if o.turns != nil {
		flow.Root = schedule.EveryRoot
	}
	return func(sl *slice) *schedule.Trees {
		if flow.Root != schedule.EveryRoot && sl.owner != flow.Root { // an empty part of a reduce
			return schedule.Star(sl.owner, n)
		}
		return j.scheduler.NextRooted(now, flow, sl.owner)
	}, j.plannedModes()
}

func (o *Op) takeAssignment(now time.Time, m Message) transport.Verdict {
	j := o.attempt.job
	r := wire.NewReader(m.Body)
	how := modes{transport.Mode(r.U8()), transport.Mode(r.U8())}
	if m.from != 0 || how.reduce >= transport.Modes || how.spread >= transport.Modes {
		return transport.Invalid
	}
	for turn := int(m.slice); r.Len() > 0; turn++ {
		t := schedule.ReadTrees(&r, len(j.sites))
		if t == nil || turn >= len(o.slices) {
			return transport.Invalid
		}
		i := o.inTurn(turn)
		if o.slices[i].owner != anyRoot && o.slices[i].owner != t.Root {
			return transport.Invalid
		}
		if o.slices[i].trees == nil {
			o.setTrees(now, i, t, how)
		}
	}
	return transport.Used
}

// ringOrder is the same for all of a step's slices.
func (a *Attempt) ringOrder() []int {
	if a.ring == nil {
		a.ring = a.job.scheduler.Ring(a.job.planned && a.job.host.sender.Multipath())
	}
	return a.ring
}
