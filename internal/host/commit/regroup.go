package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// An elastic job needs a new view to change its seats, and to end a step when restarts have left no majority.
// Only delegates seal: no other host's vote counts but through them.

// regroup does a member's work on its view, and returns the next once that is chosen.
func (d *delegate) regroup(a *assembly, g *agenda) (next panel.View, chosen bool) {
	e, v := d.host, &d.host.views
	if a.members[0].seat.Site() == a.self {
		v.move(a.now, d.memberNews(a), e.record.draft)
	}
	wished := g.wish(a)
	if v.noteRefused(e.Commits()) {
		wished = change
	}
	v.pursue(a.now, wished, (a.audible & (1<<a.self - 1)).Len())
	d.site.prepared = v.maySeal()
	if g.imminent && a.audible&a.where(func(m attendee) bool { return m.prepared }) != 0 { // its seal then goes with its accusation
		v.sealed, v.sealing = true, true
	}
	if d.site.sealed { // as it was when the agenda was drawn up
		v.propose(a.now, func() (panel.View, bool) {
			r, ok := g.successor(a, func() testimony { return d.readNotes(a) })
			if !ok || (len(r.seats) == 1 && v.keeper.Unsure()) { // a sole member is lost if its voters have no copies
				return panel.View{}, false
			}
			d.revival.proposed = true
			return v.successor(e.cfg.marked(r.draft()), func(site mesh.Site) *viewNews {
				seat, _ := r.seatOf(site)
				return e.newsFrom(seat.Hosts[0])
			})
		})
	}
	return v.proposer.Chosen()
}

func (m attendee) hasAccepted() bool { return m.acceptor.accepted != 0 }

// readNotes asks the voters of the members that have not sealed, or have accepted, if the step cannot end without that.
func (d *delegate) readNotes(a *assembly) testimony {
	if !a.outnumbered() {
		return unread
	}
	unsealed := a.where(func(m attendee) bool { return !m.sealed })
	said := d.host.views.readNotes(a.now, unsealed&^a.audible|a.where(attendee.hasAccepted)&^unsealed, d.host.Commits())
	if unsealed&a.audible != 0 {
		return min(said, unread)
	}
	return said
}

func (d *delegate) memberNews(a *assembly) func(mesh.Site) *viewNews {
	return func(site mesh.Site) *viewNews {
		if seat, _ := a.record.seatOf(site); a.audible.Has(site) {
			return d.host.newsFrom(seat.Hosts[0])
		}
		return nil
	}
}

// newsFrom returns what a delegate last said of its view, or nil.
func (e *Elastic) newsFrom(h mesh.Host) *viewNews {
	if h == e.cfg.Self {
		return &e.views.viewNews
	}
	if c := e.post.remote(h); c != nil && c.latest != nil {
		return &c.latest.viewNews
	}
	return nil
}

func (g *agenda) wish(a *assembly) wish {
	switch {
	case a.outnumbered():
		return change
	case !a.enough(a.audible):
		return stay
	case g.reseats(), g.due() && !a.quorum(a.audible):
		return change
	case g.wary && len(a.members) > 1: // a seal on promises that have grown stale then holds up no step that could commit
		return prepare
	case g.near: // slow disks may take longer to promise than the members pause for it
		return persist
	}
	return stay
}

// successor returns the next view's first record, once the seals allow.
func (g *agenda) successor(a *assembly, notes func() testimony) (record, bool) {
	var s seals[ruling]
	for _, m := range a.members {
		if m.sealed {
			s.add(m.seat.Site(), &m.acceptor, m.hasVoted)
		}
	}
	r := *a.record
	if g.unripe && !g.reseats() {
		return r, false
	}
	switch settled := s.settle(len(a.members), notes); settled {
	case unknown:
		return r, false
	case abandoned, noted:
		if !a.outnumbered() || !(g.reseats() || g.due()) { // those may keep their seats while a survivor is mended
			return r, false
		}
		f := Fault{a.gone.Sites()[0], TooFew, "most of the members have restarted"}
		if settled == noted {
			return r.ruled(ruling{kept: r.kept}).abandoned(f).reseated(g.leave&a.resigned(), nil), true
		}
		r.kept = g.kept
		return r.abandoned(f).reseated(g.leave, g.enter), true
	case decided:
		r = r.ruled(s.latest.value)
	case undecided:
		if g.due() {
			r = r.ruled(g.ruling)
		}
	}
	if r.steps.commits > a.record.steps.commits { // no applicant holds that state, and nobody has held the step up
		return r.undecided().reseated(g.leave&a.resigned(), nil), true
	}
	r.owed |= g.leave & g.owed
	return r.undecided().reseated(g.leave, g.enter), true
}

// stuck reports whether the relays have shown that the job can never go on. While no delegate has gone, they may yet move the panel.
func (d *delegate) stuck(a *assembly) bool {
	v := &d.host.views
	return v.keeper.Closed() || v.wiped() || (v.proposer.Wiped() && a.gone != 0)
}

// draft returns the view that begins with this record as relays are to keep it, but for its number and panel.
func (r *record) draft() panel.View {
	draft := panel.View{Firsts: r.delegates, State: wire.Append(nil, wire.Oldest, *r)} // founders hash it
	for _, s := range r.seats {
		draft.Seats = append(draft.Seats, panel.Seat{Delegate: panel.Process{Host: s.Hosts[0], ID: s.process}, Roster: s.id})
	}
	return draft
}

// learn takes in a later view as relays keep it, and reports whether that has changed anything.
func (e *Elastic) learn(run panel.RunID, secret Secret, whole panel.View) bool {
	r, err := wire.Decode[record](whole.State)
	if err != nil || r.round <= e.record.round {
		return false
	}
	e.views.enter(&e.cfg.Config, run, secret, whole)
	e.views.keeper.Keep(e.post.now, run, whole) // now, since a view with no seats stops this host
	e.adopt(r)
	return true
}

// follow takes in the record of a notice, and its view.
func (e *Elastic) follow(n *notice) {
	v := &e.views
	switch {
	case n.record.round <= e.record.round || (n.run == v.run && n.stamp.View < v.stamp.View):
	case e.Knows() && n.run != v.run && (n.record.job != e.record.job || !Jumps(e.record.round, n.record.round)): // it is no revival
	case n.sameView(&v.viewNews):
		e.adopt(n.record)
	case n.whole != nil:
		v.enter(&e.cfg.Config, n.run, n.secret, *n.whole)
		e.adopt(n.record)
	}
	v.hear(&n.viewNews, n.whole)
}

// heedFence stops this host if another run has taken the name. One that has no seat, or has lost its delegate, may join that instead.
// But another process may be running as this host, which only the other hosts can say. So they get time to answer first.
func (e *Elastic) heedFence() {
	head := e.post.locals[0]
	switch {
	case !e.views.fenced || e.failure != healthy:
	case e.orphaned: // it is a revival's, which may take any time
		e.views.fencedAt, e.views.reachedAt = time.Time{}, time.Time{}
	case e.own.voted && e.decided == e.Next() && !e.views.heardOut(e.post.now, e.cfg.Reading):
	case e.standing.seat == 0 || e.site.team != e.standing.seat || (head != nil && head.latest != nil && head.latest.team != e.standing.seat):
		now := e.post.now
		if slices.ContainsFunc(e.record.seats, func(s Seat) bool { return !e.cfg.Cluster.Reaches(s.Site()) }) {
			e.views.reachedAt = now
		}
		if now.Sub(firstTime(&e.views.fencedAt, now)) >= keepTime || now.Sub(firstTime(&e.views.reachedAt, now)) >= askTime {
			e.failure = second
		}
	default:
		e.Dismiss()
	}
}
