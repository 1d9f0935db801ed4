package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/deal"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A fixed job's dealt groups move between steps. Each site's first host is its dealer.
//
//	host ── report, with its vote ──► dealer ── its site's deal ──► every dealer ── all the deals ──► its hosts
//
// A step runs under the deals that were made in the last step of its view to commit, or as listed if none has. A site's deal for a view and
// a step is made once, by one process, so nothing needs to be agreed: if that process dies, the view ends. No host begins a step before it has
// them all. They travel beside the votes, and so arrive a wide-area delay before the outcome does.

// dealing is one host's part in that.
type dealing struct {
	job    *Job
	sites  []deal.Site  // by rank
	dealer *deal.Dealer // at a site's first host

	view    uint64
	pinned  bool // for the rest of that: see Pin
	present *layout
	awaited *round            // of the last commit, while some of its deals are missing
	wanted  bool              // and the caller has asked for the next step
	rounds  map[uint64]*round // by step: that one, and those of steps that are open or to come
	sent    []dealMessage     // that their receivers may lack
	watched map[mesh.Host]bool

	recall *transfer.Download // see Recall
	past   *layout            // what that has brought
}

// layout is where a step's groups are. It is never modified.
type layout struct {
	deals     []deal.Deal // by rank
	placement mesh.Placement
	own       []uint32 // this host's dealt groups
}

// round is the dealing that goes with one step.
type round struct {
	step    uint64
	reports map[mesh.Host]deal.Report // at a dealer
	pace    float64
	deals   map[int]deal.Deal // by rank
	next    *layout           // once all are here
}

type dealMessage struct {
	*transport.Message
	step uint64
}

func newDealing(j *Job) *dealing {
	d := &dealing{job: j, rounds: map[uint64]*round{}, watched: map[mesh.Host]bool{}}
	for rank, hosts := range j.placement.Hosts {
		d.sites = append(d.sites, deal.Site{Hosts: hosts, Listed: j.placement.Dealt[rank], First: uint32(j.cfg.FirstDealt), Groups: j.cfg.Dealt, Sites: len(j.sites)})
	}
	if j.cfg.Hosts[j.rank][0] == j.engine.transport.Self() {
		d.dealer = deal.NewDealer(d.sites[j.rank])
	}
	d.adopt(j.now, d.listed())
	return d
}

func (d *dealing) listed() *layout { return d.lay(make([]deal.Deal, len(d.sites))) }

func (d *dealing) lay(deals []deal.Deal) *layout {
	j := d.job
	if d.present != nil && slices.EqualFunc(deals, d.present.deals, deal.Deal.Equal) {
		return d.present
	}
	l := &layout{deals: deals, placement: deal.Apply(j.placement, deals)}
	for group := uint32(j.cfg.FirstDealt); j.IsDealt(group); group++ {
		if l.placement.Host(group, j.rank) == j.engine.transport.Self() {
			l.own = append(l.own, group)
		}
	}
	return l
}

// adopt is for a host with no open step. It meets its new peers at once, so that the next does not wait for their keys.
func (d *dealing) adopt(now time.Time, l *layout) {
	j := d.job
	if l == d.present {
		return
	}
	d.present, j.placement = l, l.placement
	j.reduction.Move(l.placement)
	d.watch(now, l.own)
}

// watch keeps sessions open with the other members of these groups, and no longer of any others.
func (d *dealing) watch(now time.Time, groups []uint32) {
	j, old := d.job, d.watched
	d.watched = map[mesh.Host]bool{}
	for _, group := range groups {
		for rank := range j.sites {
			if h := j.Member(group, rank); rank != j.rank && !d.watched[h] {
				d.watched[h] = true
				j.engine.transport.Watch(now, h)
			}
		}
	}
	for h := range old {
		j.engine.transport.Unwatch(h)
	}
}

// follow acts on the ledger and on the deals that have come. It reports whether a step that had to wait for those can now begin.
func (d *dealing) follow(now time.Time) (ready bool) {
	j := d.job
	if j.step != nil {
		return false
	}
	if view, ok := j.ledger.View(); ok && view != d.view {
		d.view, d.awaited, d.pinned = view, nil, false
		d.forget(func(uint64) bool { return true })
		clear(d.rounds)
		d.adopt(now, d.listed())
		return true
	}
	r := d.awaited
	if r == nil || r.next == nil {
		return false
	}
	d.awaited = nil
	delete(d.rounds, r.step)
	d.adopt(now, r.next)
	return true
}

// ended is for a step that has been decided.
func (d *dealing) ended(now time.Time, s *Step) {
	if !s.outcome.Committed {
		d.wanted = false
		d.forget(func(step uint64) bool { return step == s.number })
		delete(d.rounds, s.number)
		return
	}
	d.forget(func(step uint64) bool { return step < s.number }) // every host has had those
	d.awaited, d.wanted = d.round(s.number), false
	d.propose(now, d.awaited) // if a report is still on its way
}

func (d *dealing) forget(over func(step uint64) bool) {
	d.sent = slices.DeleteFunc(d.sent, func(m dealMessage) bool {
		if over(m.step) {
			d.job.engine.transport.Cancel(m.Message)
		}
		return over(m.step)
	})
}

func (d *dealing) close() {
	d.forget(func(uint64) bool { return true })
	d.watch(d.job.now, nil)
	if d.recall != nil {
		d.recall.Cancel()
	}
}

func (d *dealing) round(step uint64) *round {
	if d.rounds[step] == nil {
		d.rounds[step] = &round{step: step, reports: map[mesh.Host]deal.Report{}, deals: map[int]deal.Deal{}}
	}
	return d.rounds[step]
}

func (d *dealing) send(now time.Time, to mesh.Host, kind uint8, step uint64, body []byte) {
	j := d.job
	if j.engine.knows(to) {
		m := reduce.Message{Kind: kind, Job: j.id, Name: reduce.Name{View: d.view, Step: step}}
		out := &transport.Message{To: to, Type: transport.TypeCollective, Class: wire.Control, Head: m.AppendHead(nil), Body: body,
			Lasting: true} // its view says which process it is for
		d.sent = append(d.sent, dealMessage{out, step})
		j.engine.transport.Send(now, out)
	}
}

// report is for a host that is about to vote.
func (d *dealing) report(now time.Time, s *Step) {
	j, report := d.job, s.attempt.Report(s.layout.own)
	if d.dealer == nil {
		d.send(now, j.cfg.Hosts[j.rank][0], reduce.KindReport, s.number, report.Append(nil))
		return
	}
	r := d.round(s.number)
	r.pace = s.attempt.Pace()
	d.takeReport(now, r, j.engine.transport.Self(), report)
}

func (d *dealing) takeReport(now time.Time, r *round, from mesh.Host, report deal.Report) {
	r.reports[from] = report
	if len(r.reports) == len(d.sites[d.job.rank].Hosts) {
		d.propose(now, r)
	}
}

// propose has a dealer make its site's deal, unless it has.
func (d *dealing) propose(now time.Time, r *round) {
	j := d.job
	if _, made := r.deals[j.rank]; made || d.dealer == nil {
		return
	}
	site, next := d.sites[j.rank], d.present.deals[j.rank]
	if d.pinned {
		next = deal.Deal{}
	} else if draw := j.engine.DrawPlace; draw != nil {
		next = site.Drawn(next, draw)
	} else if len(r.reports) == len(site.Hosts) {
		reports := make([]deal.Report, len(site.Hosts))
		for place, h := range site.Hosts {
			reports[place] = r.reports[h]
		}
		next = d.dealer.Next(next, reports, r.pace)
	}
	body := site.Append(nil, next)
	for rank, hosts := range j.cfg.Hosts {
		if rank != j.rank {
			d.send(now, hosts[0], reduce.KindDeal, r.step, body)
		}
	}
	d.takeDeal(now, r, j.rank, next)
}

// takeDeal is for a dealer, which passes them on once it has all.
func (d *dealing) takeDeal(now time.Time, r *round, rank int, made deal.Deal) {
	r.deals[rank] = made
	if len(r.deals) < len(d.sites) || r.next != nil {
		return
	}
	deals := make([]deal.Deal, len(d.sites))
	for rank := range deals {
		deals[rank] = r.deals[rank]
	}
	r.next = d.lay(deals)
	body := d.encode(r.next)
	for _, h := range d.sites[d.job.rank].Hosts[1:] {
		d.send(now, h, reduce.KindDeals, r.step, body)
	}
}

func (d *dealing) encode(l *layout) (b []byte) {
	for rank, site := range d.sites {
		b = site.Append(b, l.deals[rank])
	}
	return b
}

// decode returns nil unless b is sound.
func (d *dealing) decode(b []byte) *layout {
	r, deals := wire.NewReader(b), make([]deal.Deal, len(d.sites))
	for rank, site := range d.sites {
		deals[rank] = site.Read(&r)
	}
	if r.Err() != nil {
		return nil
	}
	return d.lay(deals)
}

// deliver takes a report, a deal or all of them. It accepts a nil dealing.
func (d *dealing) deliver(now time.Time, from mesh.Host, m reduce.Message) transport.Verdict {
	if d == nil || !d.job.has(from) {
		return transport.Invalid
	}
	j := d.job
	j.now = now
	next, rank := j.ledger.Next(), slices.Index(j.sites, from.Site)
	switch {
	case m.Step < next && (d.awaited == nil || d.awaited.step != m.Step) && (j.step == nil || j.step.number != m.Step):
		return transport.Repeated
	case m.View != d.view || m.Step > next+1:
		return transport.Refused
	}
	r, local, fromDealer := wire.NewReader(m.Body), rank == j.rank, from == j.cfg.Hosts[rank][0]
	switch {
	case m.Kind == reduce.KindReport && d.dealer != nil && local && !fromDealer:
		if report := deal.ReadReport(&r); r.Err() == nil {
			d.takeReport(now, d.round(m.Step), from, report)
			return transport.Used
		}
	case m.Kind == reduce.KindDeal && d.dealer != nil && !local && fromDealer:
		if made := d.sites[rank].Read(&r); r.Err() == nil {
			d.takeDeal(now, d.round(m.Step), rank, made)
			return transport.Used
		}
	case m.Kind == reduce.KindDeals && d.dealer == nil && local && fromDealer:
		if l := d.decode(m.Body); l != nil {
			d.round(m.Step).next = l
			return transport.Used
		}
	}
	return transport.Invalid
}

// judges reports whether this host knows that a dealt group's members in some step are its present ones. A message may be a step ahead.
func (d *dealing) judges(name reduce.Name) bool {
	s := d.job.step
	switch {
	case name.View != d.view || d.awaited != nil:
		return false
	case s == nil || !s.voted || name.Step <= s.number: // nothing commits before then
		return true
	}
	r := d.rounds[s.number]
	return r != nil && r.next != nil && r.next.placement.Alike(d.present.placement, name.Group)
}

func (j *Job) awaitsDeals() bool { return j.dealing != nil && j.dealing.awaited != nil }

// Pin has a dealer deal its site's groups as they are listed, for the rest of the view.
func (j *Job) Pin() {
	if j.dealing != nil {
		j.dealing.pinned = true
	}
}

// IsDealt reports whether a group may move.
func (j *Job) IsDealt(group uint32) bool { return j.reduction.IsDealt(group) }

// Dealt returns the dealt groups that this host has in the open step, or else is likely to have in the next. The caller must not modify them.
func (j *Job) Dealt() []uint32 {
	if j.dealing == nil {
		return nil
	}
	return j.dealing.present.own
}

// Dealt returns the dealt groups that this host has in the step. The caller must not modify them.
func (s *Step) Dealt() []uint32 {
	if s.layout == nil {
		return nil
	}
	return s.layout.own
}

// Member returns the host of a rank in one of the step's groups.
func (s *Step) Member(group uint32, rank int) mesh.Host {
	if s.layout == nil {
		return s.job.Member(group, rank)
	}
	return s.layout.placement.Host(group, rank)
}

// Recall finds where the dealt groups were in the last step that committed, and returns those that this host had. One that has
// restarted must ask the others: call again at each Notify, until it is done.
func (j *Job) Recall(now time.Time) (own []uint32, done bool, err error) {
	d := j.dealing
	step, any := j.ledger.LastCommit()
	if d == nil || !any {
		return nil, true, nil
	}
	if l := d.last(); l != nil {
		return l.own, true, nil
	}
	if d.recall == nil {
		peers := slices.DeleteFunc(slices.Concat(j.cfg.Hosts...), func(h mesh.Host) bool { return h == j.engine.transport.Self() })
		name := transfer.Name{Job: j.id, Kind: catchup.BlobDeals, Number: step}
		d.recall = j.engine.transfers.Get(now, name, transfer.Request{Peers: func() []mesh.Host { return peers }, Urgent: true, Ended: j.Notify})
	}
	done, err = d.recall.Result()
	if !done {
		return nil, false, nil
	}
	if err == nil {
		d.past = d.decode(d.recall.Take())
	}
	d.recall = nil
	if d.past == nil {
		return nil, true, transfer.ErrUnavailable
	}
	return d.past.own, true, nil
}

// last returns the layout of the last step that committed, or nil if this host does not know it.
func (d *dealing) last() *layout {
	if s := d.job.last; s != nil {
		return s.layout
	}
	return d.past
}
