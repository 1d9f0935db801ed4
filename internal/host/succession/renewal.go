package succession

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

// A panel cannot move while a host is down, so each disk that is replaced meanwhile would leave one voter fewer that remembers.
// But a ballot that finds nothing accepted shows that no earlier one can choose anything. A disk that was there before that ballot
// began has then forgotten nothing that matters, and its proposer may count it as the one that is listed.

// moveTime is how long a new disk is left to a move, which serves every host.
const moveTime = 2 * time.Second

// renewal is a Proposer's work on that, for one list of panels.
type renewal struct {
	of      panel.Stamp
	since   time.Time // when the pending disks were first seen
	pending answers   // every ballot from now on began after these were there
	renewed answers
}

// Renew pursues a ballot only for the sake of voters that have new disks, and reports whether it is doing so. copyOf returns the last that a voter has shown, or zero.
func (p *Proposer) Renew(now time.Time, view panel.View, turn int, copyOf func(panel.Voter) uint64) bool {
	r := &p.renewal
	if r.of != view.Stamp() {
		*r = renewal{of: view.Stamp()}
	}
	var fresh answers
	for _, listed := range r.panelsOf(view) {
		for _, v := range listed.Voters {
			if c := copyOf(v); c != 0 && c != v.Copy {
				fresh = append(fresh, panel.Voter{Site: v.Site, Relay: v.Relay, Copy: c})
			}
		}
	}
	if len(fresh) == 0 || r.since.IsZero() {
		r.since = now
	}
	if now.Sub(r.since) < moveTime || p.phase >= accepting {
		return false
	}
	if !slices.Equal(fresh, r.pending) {
		r.pending = fresh
		p.Rest()
	}
	p.Pursue(now, view, turn)
	if p.phase == prepared && p.latest == (panel.Ballot{}) {
		r.renewed, r.pending = slices.Concat(fresh, r.renewed), nil
		p.Rest()
	}
	return true
}

// panelsOf returns a view's, with the copies that have been renewed.
func (r *renewal) panelsOf(view panel.View) []panel.Panel {
	if r.of != view.Stamp() || len(r.renewed) == 0 {
		return view.Panels
	}
	panels := slices.Clone(view.Panels)
	for i, p := range panels {
		panels[i].Voters = slices.Clone(p.Voters)
		for j, v := range p.Voters {
			if k := r.renewed.index(v); k >= 0 {
				panels[i].Voters[j].Copy = r.renewed[k].Copy
			}
		}
	}
	return panels
}
