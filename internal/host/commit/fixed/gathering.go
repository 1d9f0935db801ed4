package fixed

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The hosts of a fixed job's next view gather in two exchanges among the delegates. Each says that its site is
// ready: all its hosts are free. Each that sees all sites ready has its hosts note the view that their reports
// add up to, and then proposes it. So a host knows by its id whether a view names it, whoever tells it of that.
//
// If any host has a past, the view becomes that run's next by a decree (reform.go). If none has, the delegates found a run.

// gathering is one host's part in that.
type gathering struct {
	*neighbourhood
	offers
	named map[uint64]bool // the views that would name this host
	noted uint64          // the one that is on offer now

	// A delegate's.
	proposal  view // that one, once all its hosts have noted it
	founding  *naming.Founding
	isFounder bool
}

// review finds what a delegate proposes, given whether it is free, and what it knows of the job's past.
func (g *gathering) review(free bool, past *memory) {
	var v view
	if free && allReady(g.neighbours, past) {
		v = g.candidate(past)
	}
	g.noteOffer(v)
	g.note(v.id)
	g.proposal, g.isFounder = view{}, !past.hasJoined
	unaware := func(p *peer) bool { return p.state.proposal != v.id || (!p.state.hasJoined && !p.state.covers(v)) }
	if v.id != 0 && !slices.ContainsFunc(g.locals, unaware) {
		g.proposal = v
	}
}

// candidate returns the view that the sites' reports add up to.
func (g *gathering) candidate(past *memory) view {
	v := view{id: past.view.id, first: past.ledger.Next}
	if !past.hasJoined {
		v = view{id: commit.Mix(g.settings, g.leastStep), first: g.leastStep}
	}
	for _, p := range g.remotes {
		s := entry{g.cfg.Incarnation, g.rosterHash(), g.cfg.Process}
		if p != nil {
			s = entry{p.Incarnation, p.state.roster, p.state.process}
		}
		v.entries = append(v.entries, s)
		v.id = commit.Mix(commit.Mix(v.id, s.delegate), s.roster)
	}
	v.id = max(v.id, 1)
	return v
}

// agreed returns the proposal, if every delegate has made it.
func (g *gathering) agreed() view {
	v := g.proposal
	if v.id == 0 || slices.ContainsFunc(g.remotes, func(p *peer) bool { return p != nil && (p.state == nil || p.state.proposal != v.id) }) {
		return view{}
	}
	return v
}

// found works towards a new run, and returns its first view once that may begin.
func (g *gathering) found() (run panel.RunID, first panel.View, done bool) {
	words := make([]naming.Word, len(g.remotes))
	for i, p := range g.remotes {
		if p != nil && p.state != nil {
			words[i] = p.state.word
		}
	}
	run, first, done = g.founding.Advance(g.now, g.draft(g.proposal, g.firstLedger()), words)
	g.wakeAt(g.founding.Deadline())
	return run, first, done
}

// firstSecret returns the one that the first of the founders tells.
func (g *gathering) firstSecret() commit.Secret {
	if p := g.remotes[0]; p != nil {
		return p.state.Secret
	}
	return g.cfg.Secret
}

func allReady(peers []*peer, past *memory) bool {
	return !slices.ContainsFunc(peers, func(p *peer) bool {
		return p.state == nil || !p.state.ready || (p.state.hasJoined && !p.state.SameView(&past.ViewNews))
	})
}

// note takes in that a view with this id, if it is not zero, would name this host.
func (g *gathering) note(id uint64) {
	g.noted = id
	if id != 0 {
		g.named[id] = true
	}
}

// draft returns a view as relays are to keep it, but for its number and panel.
func (g *gathering) draft(v view, l commit.Ledger) panel.View {
	draft := panel.View{Firsts: g.informants(), State: wire.AppendStored(nil, wire.Format2, stored{v, l})} // founders hash it
	for i, e := range v.entries {
		draft.Seats = append(draft.Seats, panel.Seat{Delegate: panel.Process{Host: g.cfg.Hosts[i][0], ID: e.process}, Roster: commit.Mix(e.delegate, e.roster)})
	}
	return draft
}

func (g *gathering) suspect() commit.Fault {
	for _, p := range g.neighbours {
		if p.state == nil || g.quiet(p) {
			return commit.Absent.Fault(p.host)
		}
	}
	for _, p := range g.neighbours {
		if !p.state.ready {
			return commit.Fault{Site: p.host.Site, Cause: commit.Late, Detail: "a host has not joined"}
		}
	}
	f := g.foundingWait()
	for _, p := range g.remotes {
		if p != nil && g.isFounder {
			f = f.Or(p.state.suspect)
		}
	}
	return f.Or(commit.Finished.Fault(g.cfg.Self))
}

// foundingWait returns the relays that this delegate waits for, if it is founding a run.
func (g *gathering) foundingWait() commit.Fault {
	if !g.isFounder {
		return commit.Fault{}
	}
	return g.cfg.FaultOf(g.founding.Wait())
}
