package succession

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Mover is the first delegate's part in changing a view's panel. It stores the view at every new voter, then has
// each host require both panels, and drops the old one once all do. A sealed host of a fixed job holds that up for good.
type Mover struct {
	poll
	from      panel.Stamp // of the view that it is moving
	move      panel.View  // that view with both panels, until it is stored
	stored    answers
	heard     answers // all that have answered, whatever they said
	vouched   bool
	strangers map[panel.Voter][]panel.Voter // of each that has stored it
}

// NewMover returns one that has no move under way.
func NewMover(cfg Config) *Mover { return &Mover{poll: poll{Config: cfg}} }

// Advance returns what the view's first delegate is to require and announce. wanted has a voter at
// every member site, unless it is nil because some site is not heard. required says that every host requires view's panels.
// A run on one site also needs an old voter that has not restarted, unless its next voters are vouched for: relays that would have kept a fence have none.
func (m *Mover) Advance(now time.Time, view panel.View, wanted []panel.Voter, required bool, vouched func(next []panel.Voter) bool) panel.View {
	if view.Stamp() != m.from {
		m.from, m.move = view.Stamp(), view
	}
	if len(view.Panels) == 2 {
		if required {
			view.Panels = view.Panels[1:]
		}
		return view
	}
	if newest := m.move.Panels[len(m.move.Panels)-1]; wanted != nil && !slices.Equal(wanted, newest.Voters) {
		m.move.Panels, m.move.Revision = []panel.Panel{view.Panels[0], {Move: newest.Move + 1, Voters: wanted}}, view.Revision
		m.stored, m.heard, m.strangers = nil, nil, map[panel.Voter][]panel.Voter{}
		m.begin()
	}
	m.vouched = vouched(m.move.Panels[len(m.move.Panels)-1].Voters)
	if awaited := m.Awaited(); len(awaited) > 0 {
		if len(m.unmet()) > 0 { // they may have met by now
			awaited = m.move.Panels[1].Voters
		}
		m.repeat(now, panel.Store, panel.Question{View: m.move}, awaited)
		return view
	}
	return m.move
}

// Rest forgets a move that has yet to be announced. The view must never be moved again.
func (m *Mover) Rest() { m.from, m.move = panel.Stamp{}, panel.View{} }

func (m *Mover) storing() bool { return m.move.Stamp() != m.from }

// Awaited returns the voters that the move waits for.
func (m *Mover) Awaited() []panel.Voter {
	if !m.storing() {
		return nil
	}
	if missing := m.stored.missing(m.move.Panels[1:]); len(missing) > 0 {
		return missing
	}
	if m.Unvouched() {
		return m.move.Panels[0].Voters
	}
	return m.unmet()
}

// unmet returns the old voters of sites whose new ones may all have been added since a fence, if there are two such sites: founders fence no more.
func (m *Mover) unmet() (old []panel.Voter) {
	var trusted, doubted mesh.SiteSet
	for _, v := range m.move.Panels[1].Voters {
		if len(m.strangers[v]) == 0 {
			trusted = trusted.With(v.Site)
		}
	}
	for _, v := range m.move.Panels[1].Voters {
		if !(trusted | doubted).Has(v.Site) {
			doubted, old = doubted.With(v.Site), append(old, m.strangers[v]...)
		}
	}
	if doubted.Len() < 2 {
		return nil
	}
	return old
}

// Unvouched reports whether a run on one site has heard only relays that may have lost a fence, and nobody has vouched for it.
func (m *Mover) Unvouched() bool {
	return m.storing() && len(m.move.Seats) == 1 && !m.vouched &&
		!slices.ContainsFunc(m.move.Panels[0].Voters, func(v panel.Voter) bool { return slices.Contains(m.heard, v) })
}

// Deadline returns when Advance is next due. It may have passed, and then nothing is.
func (m *Mover) Deadline() time.Time { return m.due }

// Answered takes in a relay's answer, and ignores one that is not for this Mover.
func (m *Mover) Answered(a *panel.Answer) {
	if !m.current(a) || !m.storing() || a.Refusal != panel.Granted || a.Stamp != m.move.Stamp() {
		return
	}
	v := a.Voter
	m.heard = append(m.heard.without(v), v)
	if slices.Contains(m.move.Panels[1].Voters, v) {
		m.stored, m.strangers[v] = append(m.stored.without(v), v), a.Strangers(m.move)
	}
}
