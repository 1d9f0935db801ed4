package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// An elastic job needs a new view to change its seats, and to end a step when restarts have left no majority.
// Only delegates seal: no other host's vote counts but through them.

// regroup does a member's work on its view, and returns the next once that is chosen.
func (d *delegate) regroup(a *assembly, g *agenda) (next panel.View, chosen bool) {
	e, v := d.host, &d.host.views
	if a.members[0].seat.Site() == a.Self {
		v.Move(a.now, d.memberNews(a), e.record.draft)
	}
	wished := g.wish(a)
	if v.NoteRefused(e.Commits()) {
		wished = commit.Change
	}
	v.Pursue(a.now, wished, (a.Audible & (1<<a.Self - 1)).Len())
	d.site.prepared = v.MaySeal()
	if g.imminent && a.Audible&a.where(func(m attendee) bool { return m.prepared }) != 0 { // its seal then goes with its accusation
		v.Sealed, v.Sealing = true, true
	}
	if d.site.Sealed { // as it was when the agenda was drawn up
		v.Propose(a.now, func() (panel.View, bool) {
			r, ok := g.successor(a, func() commit.Testimony { return d.readNotes(a) })
			if !ok || (len(r.seats) == 1 && v.Keeper.Unsure()) { // a sole member is lost if its voters have no copies
				return panel.View{}, false
			}
			d.revival.proposed = true
			return v.Successor(r.draft(), func(site mesh.Site) *commit.ViewNews {
				seat, _ := r.seatOf(site)
				return e.newsFrom(seat.Hosts[0])
			})
		})
	}
	return v.Proposer.Chosen()
}

func (m attendee) hasAccepted() bool { return m.acceptor.Accepted != 0 }

// ReadNotes asks the voters of the members that have not sealed, or have accepted, if the step cannot end without that.
func (d *delegate) readNotes(a *assembly) commit.Testimony {
	if !a.outnumbered() {
		return commit.Unread
	}
	unsealed := a.where(func(m attendee) bool { return !m.Sealed })
	said := d.host.views.ReadNotes(a.now, unsealed&^a.Audible|a.where(attendee.hasAccepted)&^unsealed, d.host.Commits())
	if unsealed&a.Audible != 0 {
		return min(said, commit.Unread)
	}
	return said
}

func (d *delegate) memberNews(a *assembly) func(mesh.Site) *commit.ViewNews {
	return func(site mesh.Site) *commit.ViewNews {
		if seat, _ := a.record.seatOf(site); a.Audible.Has(site) {
			return d.host.newsFrom(seat.Hosts[0])
		}
		return nil
	}
}

// newsFrom returns what a delegate last said of its view, or nil.
func (e *Member) newsFrom(h mesh.Host) *commit.ViewNews {
	if h == e.cfg.Self {
		return &e.views.ViewNews
	}
	if c := e.post.remote(h); c != nil && c.latest != nil {
		return &c.latest.ViewNews
	}
	return nil
}

func (g *agenda) wish(a *assembly) commit.Wish {
	switch {
	case a.outnumbered():
		return commit.Change
	case !a.enough(a.Audible):
		return commit.Stay
	case g.reseats(), g.due() && !a.Quorum(a.Audible):
		return commit.Change
	case g.wary && len(a.members) > 1: // a seal on promises that have grown stale then holds up no step that could commit
		return commit.Prepare
	case g.near: // slow disks may take longer to promise than the members pause for it
		return commit.Persist
	}
	return commit.Stay
}

// successor returns the next view's first record, once the seals allow.
func (g *agenda) successor(a *assembly, notes func() commit.Testimony) (record, bool) {
	var s commit.Seals[ruling]
	for _, m := range a.members {
		if m.Sealed {
			s.Add(m.seat.Site(), &m.acceptor, m.hasVoted)
		}
	}
	r := *a.record
	if (g.unripe && !g.reseats()) || g.partial {
		return r, false
	}
	switch settled := s.Settle(len(a.members), notes); settled {
	case commit.Unknown:
		return r, false
	case commit.Abandoned, commit.Noted:
		if !a.outnumbered() || !(g.reseats() || g.due()) { // those may keep their seats while a survivor is mended
			return r, false
		}
		f := commit.Fault{Site: a.gone.Sites()[0], Cause: commit.TooFew, Detail: "most of the members have restarted"}
		if settled == commit.Noted {
			return r.ruled(ruling{kept: r.kept}).abandoned(f).reseated(g.leave&a.resigned(), nil), true
		}
		r.kept = g.kept
		return r.abandoned(f).reseated(g.leave, g.enter), true
	case commit.Decided:
		r = r.ruled(s.Latest.Value)
	case commit.Undecided:
		if g.due() {
			r = r.ruled(g.ruling)
		}
	}
	if r.steps.Commits > a.record.steps.Commits { // no applicant holds that state, and nobody has held the step up
		return r.undecided().reseated(g.leave&a.resigned(), nil), true
	}
	r.owed |= g.leave & g.owed
	return r.undecided().reseated(g.leave, g.enter), true
}

// stuck reports whether the relays have shown that the job can never go on. While no delegate has gone, they may yet move the panel.
func (d *delegate) stuck(a *assembly) bool {
	v := &d.host.views
	return v.Keeper.Closed() || v.Wiped() || (v.Proposer.Wiped() && a.gone != 0)
}

// draft returns the view that begins with this record as relays are to keep it, but for its number and panel.
func (r *record) draft() panel.View {
	draft := panel.View{Firsts: r.delegates, State: wire.AppendStored(nil, wire.Format2, *r)} // founders hash it
	for _, s := range r.seats {
		draft.Seats = append(draft.Seats, panel.Seat{Delegate: panel.Process{Host: s.Hosts[0], ID: s.process}, Roster: s.id})
	}
	return draft
}

// learn takes in a later view as relays keep it, and reports whether that has changed anything.
func (e *Member) learn(run panel.RunID, secret commit.Secret, whole panel.View) bool {
	r, err := wire.DecodeStored[record](whole.State)
	if err != nil || r.round <= e.record.round {
		return false
	}
	e.views.Enter(&e.cfg.Config, run, secret, whole)
	e.views.Keeper.Keep(e.post.now, run, whole) // now, since a view with no seats stops this host
	e.adopt(r)
	return true
}

// follow takes in the record of a notice, and its view.
func (e *Member) follow(n *notice) {
	v, revived := &e.views, e.delegate != nil && e.Knows() && n.Run != e.views.Run
	switch {
	case revived && e.founding() != nil && e.founding().Word().Run == n.Run: // others have found its first view, but it may not begin yet
	case n.record.round <= e.record.round || (n.Run == v.Run && n.Stamp.View < v.Stamp.View):
	case e.Knows() && n.Run != v.Run && (n.record.job != e.record.job || !commit.Jumps(e.record.round, n.record.round)): // it is no revival
	case n.SameView(&v.ViewNews):
		e.adopt(n.record)
	case n.whole != nil:
		if revived {
			e.delegate.disclaim(&n.record)
		}
		v.Enter(&e.cfg.Config, n.Run, n.Secret, *n.whole)
		e.adopt(n.record)
	}
	v.Hear(&n.ViewNews, n.whole)
}

// heedFence stops this host if another run has taken the name. One that has no seat, or has lost its delegate, may join that instead.
// But another process may be running as this host, which only the other hosts can say. So they get time to answer first.
func (e *Member) heedFence() {
	head := e.post.locals[0]
	switch {
	case !e.views.Fenced || e.failure != commit.Healthy:
	case e.orphaned: // it is a revival's, which may take any time
		e.views.FencedAt, e.views.ReachedAt = time.Time{}, time.Time{}
	case e.own.Voted && e.decided == e.Next() && !e.views.HeardOut(e.post.now, e.cfg.Reading):
	case e.standing.seat == 0 || e.site.team != e.standing.seat || (head != nil && head.latest != nil && head.latest.team != e.standing.seat):
		now := e.post.now
		if slices.ContainsFunc(e.record.seats, func(s Seat) bool { return !e.cfg.Cluster.Reaches(s.Site()) }) {
			e.views.ReachedAt = now
		}
		if now.Sub(commit.FirstTime(&e.views.FencedAt, now)) >= keepTime || now.Sub(commit.FirstTime(&e.views.ReachedAt, now)) >= askTime {
			e.failure = commit.Second
		}
	default:
		e.Dismiss()
	}
}
