package access

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Every relay tells its clients which of its siblings it accuses of being ill:
// see package checkup. Each node weighs that for itself, so the verdict needs
// no lead, who may be the one that is ill.

// Sick reports whether the relay is to be used only if no other will do.
func (r *Relay) Sick() bool { return r.sick }

// Shunned reports whether its lane to a site is, because of either end.
func (r *Relay) Shunned(to mesh.Site) bool { return r.sick || r.status[to].Ailing }

// Suspect reports whether any of its lanes is.
func (r *Relay) Suspect() bool {
	return r.sick || slices.ContainsFunc(r.status, func(l wire.LaneStatus) bool { return l.Ailing })
}

// SetSelf says which relay this node is. Its word counts, though it is never alive.
func (s *Set) SetSelf(id uint8) { s.self = s.Relay(id) }

// SetOwnLane records whether this relay's own lane to a site is ailing.
func (s *Set) SetOwnLane(to mesh.Site, ailing bool) {
	if s.self != nil {
		s.self.status[to].Ailing = ailing
	}
}

// SetAccused copies the list of relays that one of them accuses.
func (s *Set) SetAccused(by *Relay, accused []uint8) {
	by.accuses = append(by.accuses[:0], accused...)
	s.weighAccusations()
}

func (s *Set) setReportedSick(ids []uint8) {
	if !slices.Equal(ids, s.reported) {
		s.reported = slices.Clone(ids)
		s.weighAccusations()
	}
}

// weighAccusations takes only the word of relays that are not accused themselves.
// So a bad cable between two condemns neither, and some relay is always left.
func (s *Set) weighAccusations() {
	var doubted, condemned [mesh.MaxRelays]bool
	for _, id := range s.reported {
		doubted[id], condemned[id] = true, true
	}
	witnesses := slices.DeleteFunc(slices.Clone(s.relays), func(r *Relay) bool {
		return len(r.accuses) == 0 || (!r.alive && r != s.self)
	})
	for _, r := range witnesses {
		for _, id := range r.accuses {
			doubted[id] = true
		}
	}
	for _, r := range witnesses {
		for _, id := range r.accuses {
			condemned[id] = condemned[id] || !doubted[r.ID]
		}
	}
	for _, r := range s.relays {
		if r.sick != condemned[r.ID] {
			r.sick = condemned[r.ID]
			s.changes++
		}
	}
}

// Fittest drops from a list the relays that are sick, unless all are.
func Fittest(relays []*Relay, sick func(*Relay) bool) []*Relay {
	if !slices.ContainsFunc(relays, func(r *Relay) bool { return !sick(r) }) {
		return relays
	}
	return slices.DeleteFunc(relays, sick)
}
