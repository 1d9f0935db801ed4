package naming

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/panel"
)

// testimony is one relay's own word that a process has ended.
type testimony struct {
	by relay
	of panel.Process
}

func (e *ending) noteTestimony(by relay, ended []panel.Process) {
	for _, p := range ended {
		if t := (testimony{by, p}); !slices.Contains(e.testimony, t) {
			e.testimony = append(e.testimony, t)
		}
	}
}

// corroborated reports whether some delegate of a view has ended even if one relay lies: a founder was it, or two relays have each seen one end.
// One relay is believed where it could hide the run in any case: if that is not signed, or is on one site, which goes on with that relay alone.
func (e *ending) corroborated(v panel.View) bool {
	seated := func(p panel.Process) bool {
		return slices.ContainsFunc(v.Seats, func(s panel.Seat) bool { return s.Delegate == p })
	}
	said := slices.DeleteFunc(slices.Clone(e.testimony), func(t testimony) bool { return !seated(t.of) })
	return alone(v) || !e.record.Run.Signed() || seated(e.cfg.Self) || slices.ContainsFunc(said, func(t testimony) bool { return t.by != said[0].by })
}
