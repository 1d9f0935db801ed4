package panel

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Relays that are added to a cluster may be a quorum by themselves, and know nothing that was stored before. So a new disk notes
// its *elders*, the relays that may have been in such a quorum before it, and pulls from each once. Its answers name those that it has yet to meet.

// Borrowed is how many relays of other sites stand in, at most, for those that a small one lacks. They are among each site's first so many.
const Borrowed = 3

// SetFile takes the revision of the relay's cluster file, and its relays by site.
func (d *Desk) SetFile(revision uint32, relays [][]uint8) {
	d.edition, d.elders = EditionOf(revision, relays), nil
	if revision <= 1 { // no file came before
		return
	}
	for site, ids := range relays {
		for place, id := range ids {
			if a := (Address{mesh.Site(site), id}); a != d.address() && (a.Site == d.self.Site || place < Borrowed) {
				d.elders = append(d.elders, a)
			}
		}
	}
}

// unmet returns the elders that the disk has never pulled from. If it is new, they are those that are given.
func (x index) unmet(elders []Address) []Address {
	if len(elders) > 0 && x.tx.Get(keyUnmet) == nil && x.pulled() == 0 {
		x.tx.Put(keyUnmet, wire.AppendStored(nil, wire.Format3, elders))
	}
	return setting[[]Address](x, keyUnmet)
}

func (x index) meet(elder Address) {
	x.tx.Put(keyUnmet, wire.AppendStored(nil, wire.Format3, slices.DeleteFunc(x.unmet(nil), func(a Address) bool { return a == elder })))
}

// unmetAmong returns the elders among some relays of a site that have yet to be met.
func (d *Desk) unmetAmong(site mesh.Site, ids []uint8) []uint8 {
	return slices.DeleteFunc(ids, func(id uint8) bool { return !slices.Contains(d.unmet, Address{site, id}) })
}

// Address returns the voter's.
func (v Voter) Address() Address { return Address{v.Site, v.Relay} }

// Strangers returns the voters that a view has had at the answering relay's site, and that it has never met, unless it is one itself.
// It may have been added since they took a fence.
func (a *Answer) Strangers(view View) (voters []Voter) {
	if len(a.Unmet) == 0 || len(view.Panels) == 0 {
		return nil
	}
	for _, v := range view.Panels[0].Voters {
		if v.Address() == a.Voter.Address() {
			return nil
		}
		if v.Site == a.Voter.Site && slices.Contains(a.Unmet, v.Address()) {
			voters = append(voters, v)
		}
	}
	return voters
}
