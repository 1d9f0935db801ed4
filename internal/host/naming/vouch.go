package naming

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A job on one site may come to hear only a relay that has restarted, and so may have lost a fence with its disk. Then the other
// sites vouch for it: founders fence half of the relays of any one of them, and the job asks most of the relays of each.

// alone reports whether a view is such a job's.
func alone(v panel.View) bool { return len(v.Seats) == 1 }

// others returns the sites with relays that have no seat in a view.
func (c *Config) others(v panel.View) []mesh.Site {
	return slices.DeleteFunc((c.everySite() &^ v.Sites()).Sites(), func(site mesh.Site) bool { return len(c.Cluster.RelaysOf(site)) == 0 })
}

// farRelays counts those of the other sites.
func (k *Keeper) farRelays() (count int) {
	for _, site := range k.cfg.others(k.view) {
		count += len(k.cfg.Cluster.RelaysOf(site))
	}
	return count
}

// lackOfOther wants half of the relays of some other site, if there is any.
func (c *Config) lackOfOther(v panel.View, absent func(mesh.Site) []uint8) (wait Wait) {
	for _, site := range c.others(v) {
		missing := absent(site)
		if 2*len(missing) <= len(c.Cluster.RelaysOf(site)) {
			return Wait{}
		}
		wait = wait.or(awaitRelays(site, toEnd, missing))
	}
	return wait
}

// vouchers follows which relays have kept their copies. Its times are the numbers of the keeper's questions.
type vouchers struct {
	far     map[relay]voucher
	kept    uint64 // the last that a voter answered with its listed copy
	relays  int    // at other sites, as of kept. One that has left since may be the one that founders fenced
	doubted uint64 // the first after one of this site's relays was last found in a new life; zero if none has been
	open    uint64 // the last that a voter answered in a listed life
}

type voucher struct{ copy, since, last uint64 }

func (k *Keeper) noteCopy(a *panel.Answer) {
	v, from := &k.vouchers, relayOf(a.Voter)
	switch {
	case from.site != k.cfg.site() && v.far[from].copy == a.Voter.Copy:
		v.far[from] = voucher{a.Voter.Copy, v.far[from].since, max(v.far[from].last, a.Number)}
	case from.site != k.cfg.site():
		v.far[from] = voucher{a.Voter.Copy, k.number, a.Number}
	case k.cfg.Elastic && (!alone(k.view) || slices.ContainsFunc(k.listed(), func(l panel.Voter) bool { return l.Copy == a.Voter.Copy })):
		v.kept, v.relays = max(v.kept, a.Number), k.farRelays()
	}
}

func (k *Keeper) noteLife(v panel.Voter) {
	if k.lives[v.Relay].Voter != v {
		k.lives[v.Relay] = life{v, k.number}
	}
}

// Unbroken reports whether a job on one site may take a relay's word as a voter's, since it has run from before the job was last known to have its name.
func (k *Keeper) Unbroken(v panel.Voter) bool {
	s := k.lives[v.Relay]
	return alone(k.view) && s.Voter == v && s.since < k.vouchers.open
}

// doubt makes all that other sites have said so far count for nothing.
func (k *Keeper) doubt() {
	k.vouchers.doubted = k.number + 1
	if alone(k.view) {
		k.farAt = k.farAt.Add(-farPoll)
	}
}

// needsVouchers reports whether every site is to be asked: no voter is left in a listed life, or one lost disk would make it so
// for an elastic job, which must by then know the others' copies.
func (k *Keeper) needsVouchers() bool {
	return alone(k.view) && (!slices.ContainsFunc(k.voters, k.inListedLife) || (k.cfg.Elastic && len(k.listed()) == 1))
}

// unvouched returns a site that has no majority of relays which have answered since; and those that may yet.
// An elastic job believes only copies that are older than its own loss. A fixed one believes any, as it does on several sites.
func (k *Keeper) unvouched(since uint64) (site mesh.Site, silent []uint8, found bool) {
	for _, site := range k.cfg.others(k.view) {
		listed := k.cfg.Cluster.RelaysOf(site)
		silent = slices.DeleteFunc(slices.Clone(listed), func(id uint8) bool {
			v := k.vouchers.far[relay{site, id}]
			return v.last >= since && (!k.cfg.Elastic || (v.copy != 0 && v.since < k.vouchers.kept))
		})
		if 2*len(silent) >= len(listed) {
			return site, silent, true
		}
	}
	return 0, nil, false
}

// MayBeVouched reports whether other sites can stand in for this one's disks.
func (k *Keeper) MayBeVouched() bool {
	if !alone(k.view) {
		return false
	}
	_, _, lacking := k.unvouched(0)
	return !lacking && k.farRelays() >= max(k.vouchers.relays, 1)
}

// Vouched reports whether they have, for every life of this site's relays that has been seen.
func (k *Keeper) Vouched() bool {
	return k.vouchers.doubted != 0 && k.standing < panel.Fenced && k.MayBeVouched() && !k.vouchersWait().Exists()
}

func (k *Keeper) vouchersWait() Wait {
	if k.vouchers.doubted == 0 || !k.MayBeVouched() {
		return Wait{}
	}
	if site, silent, lacking := k.unvouched(k.vouchers.doubted); lacking {
		return Wait{site, "the job's relays have lost their disks, so most relays of every other site must answer", silent}
	}
	return Wait{}
}
