package naming

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A job on one site may come to hear only relays that have restarted, and any one of those may have lost a fence with its disk.
// So a second relay of that site must vouch for the job, or else most of a few at other sites (quorum.go).
// One of them must also remember the run, so that the loss of every disk is not taken for the lack of a fence.
// A fixed job does not ask that of other sites, as it would not if it ran on them.
// Where no relay could vouch, as in a cluster of one, a life that follows a listed one speaks for itself (panel.Voter.Follows).

// vouchers follows what relays have said of a run. Its times are the numbers of the keeper's questions.
type vouchers struct {
	of      map[relay]voucher
	open    uint64  // the last that a voter answered in a listed life: the job then had its name
	far     []relay // those at other sites, as of then. One that has left the cluster file since may be the one that founders fenced
	doubted uint64  // the first after one of this site's relays was last found in a new life; zero if none has been
}

type voucher struct {
	copy   uint64
	wiped  uint64 // when it was last found to have lost a copy; zero if it never was
	last   uint64 // that it answered, with a copy, and having caught up
	stamp  panel.Stamp
	lost   uint64   // the copy that it had when the job was last known to have its name, if it has lost that
	copied []uint64 // see panel.Answer
	unread bool     // likewise
	added  bool     // see panel.Answer.Strangers
}

// sole reports whether this site is the job's only one.
func (k *Keeper) sole() bool { return k.view.Sites() == mesh.SetOf(k.cfg.site()) }

func (k *Keeper) noteCopy(a *panel.Answer) {
	v := k.vouchers.of[relayOf(a.Voter)]
	if v.copy != 0 && v.copy != a.Voter.Copy {
		if k.keeps(relayOf(a.Voter)) {
			v.lost = v.copy
		}
		v.wiped, v.last = k.number, 0
	}
	if v.lost != 0 && v.lost == a.Voter.Copy { // it could not read that for a time
		v.wiped = 0
	}
	v.copied, v.unread = a.Copied, a.Unread
	v.copy, v.stamp, v.added = a.Voter.Copy, a.Stamp, len(a.Strangers(k.view)) > 0
	if v.copy != 0 && !a.CatchingUp {
		v.last = max(v.last, a.Number)
	}
	k.vouchers.of[relayOf(a.Voter)] = v
}

// noteOpen takes in that the job had its name when a question was asked.
func (k *Keeper) noteOpen(number uint64) {
	k.vouchers.open = max(k.vouchers.open, number)
	if k.sole() {
		k.vouchers.far = k.cfg.vouchersOf(k.view)
	}
}

func (k *Keeper) noteLife(v panel.Voter) {
	if k.lives[v.Relay].Voter != v {
		k.lives[v.Relay] = life{v, k.number}
	}
}

// unbroken reports whether a job on one site may take a relay's word as a voter's, since it has run from before the job was last known to have its name.
func (k *Keeper) unbroken(v panel.Voter) bool {
	s := k.lives[v.Relay]
	return (s.Voter == v && s.since < k.vouchers.open) || k.granted[relayOf(v)].Voter == v
}

// doubt makes all that relays have said so far count for nothing.
func (k *Keeper) doubt() {
	k.vouchers.doubted = k.number + 1
	if k.sole() {
		k.farAt = k.farAt.Add(-farPoll)
	}
}

// needsVouchers reports whether they are to be asked: no voter is left in a listed life, or one lost disk would make it so
// for an elastic job, which must by then know their copies.
func (k *Keeper) needsVouchers() bool {
	return k.sole() && (!slices.ContainsFunc(k.voters, k.inListedLife) || (k.cfg.Elastic && len(k.listed()) == 1))
}

// wordOf returns what a relay has said, unless founders with a newer cluster file may have other vouchers.
func (k *Keeper) wordOf(r relay) voucher {
	if !k.view.Sites().Has(r.site) && k.cfg.Cluster.RelaysOutdated() {
		return voucher{}
	}
	return k.vouchers.of[r]
}

func (k *Keeper) hasVouched(r relay) bool {
	return k.vouchers.doubted != 0 && k.wordOf(r).last >= k.vouchers.doubted
}

// remembers reports whether a relay has kept its copy, or has taken in one that any founders must have fenced:
// that of a relay of this site, or those of most vouchers.
func (k *Keeper) remembers(r relay) bool {
	own, far := k.ownRelays(), k.vouchers.far
	forgetful := without(slices.Concat(own, far, []relay{r}), k.keeps)
	for before := 0; len(forgetful) != before; { // one may have it from another
		before, forgetful = len(forgetful), without(forgetful, func(heir relay) bool {
			source := func(other relay) bool {
				v, copied := k.vouchers.of[other], k.vouchers.of[heir].copied
				return (!k.keeps(other) && slices.Contains(copied, v.lost)) || (!slices.Contains(forgetful, other) && slices.Contains(copied, v.copy))
			}
			return slices.ContainsFunc(own, source) || isMost(len(far)-len(without(far, source)), far)
		})
	}
	return !slices.Contains(forgetful, r)
}

// keeps is true of a relay that has never been heard: only an answer shows a disk to be lost.
func (k *Keeper) keeps(r relay) bool {
	wiped := k.vouchers.of[r].wiped
	return wiped == 0 || wiped < k.vouchers.open
}

func (k *Keeper) ownRelays() []relay { return k.cfg.relaysOf(mesh.SetOf(k.cfg.site())) }

// vouchedBy reports whether the word of some relays would be enough.
func (k *Keeper) vouchedBy(speaks func(relay) bool) bool {
	near := without(k.ownRelays(), func(r relay) bool { return !speaks(r) })
	remembered := slices.ContainsFunc(near, k.remembers)
	most := func(far []relay) bool {
		mute := without(far, func(r relay) bool {
			return speaks(r) && slices.Contains(k.cfg.Cluster.RelaysOf(r.site), r.id) && (remembered || !k.cfg.Elastic || k.remembers(r))
		})
		return isMost(len(far)-len(mute), far)
	}
	senior := slices.ContainsFunc(near, func(r relay) bool { return !k.vouchers.of[r].added })
	return (len(near) > 1 && remembered && senior) || (most(k.vouchers.far) && most(k.cfg.vouchersOf(k.view)))
}

// Vouched reports whether a job on one site is known to have had its name in every life of its site's relays that has been seen,
// or in that of one of its next voters, where nobody else could say.
func (k *Keeper) Vouched(next []panel.Voter) bool {
	return k.sole() && k.standing < panel.Fenced && (slices.ContainsFunc(k.voters, k.unbroken) || k.vouchedBy(k.hasVouched) ||
		(slices.ContainsFunc(next, k.followsListedLife) && k.lacksVouchers()))
}

func (k *Keeper) followsListedLife(v panel.Voter) bool {
	return slices.ContainsFunc(k.view.Panels, func(p panel.Panel) bool { return slices.ContainsFunc(p.Voters, v.Follows) })
}

// lacksVouchers reports whether the word of every relay of the cluster would not be enough.
func (k *Keeper) lacksVouchers() bool {
	return !k.cfg.Cluster.RelaysOutdated() && !k.vouchedBy(func(relay) bool { return true })
}

// doubtful reports whether a job on one site hears only relays that may have lost its fence.
func (k *Keeper) doubtful() bool {
	return k.sole() && len(k.voters) > 0 && !slices.ContainsFunc(k.voters, k.inListedLife) && !k.Vouched(k.voters)
}

// Lost reports whether it would stay so even if every relay of the cluster answered, had read its file, and had caught up.
func (k *Keeper) Lost() bool {
	return k.standing < panel.Fenced && k.doubtful() && k.lacksVouchers() &&
		!slices.ContainsFunc(k.cfg.witnesses(k.view), func(r relay) bool {
			return k.vouchers.of[r].unread || (r.site == k.cfg.site() && k.followsListedLife(k.lives[r.id].Voter))
		})
}

// awaitWord is awaitRelays for some whose word may not count.
func (k *Keeper) awaitWord(purpose string, relays []relay) Wait {
	if len(relays) == 0 {
		return Wait{}
	}
	return k.cfg.lackOfRelayList().or(awaitRelays(purpose, relays))
}

func (k *Keeper) vouchersWait() Wait {
	if !k.doubtful() {
		return Wait{}
	}
	return k.awaitWord("one that has restarted can speak for the job", without(k.cfg.witnesses(k.view), k.hasVouched))
}

// unspread returns the relays of which more must store a view's panels.
func (k *Keeper) unspread(v panel.View) []relay {
	return k.cfg.lackOfSpread(v, func(r relay) bool { return !v.Stamp().After(k.wordOf(r).stamp) })
}

const toChange = "the job's hosts change; start them, even with new disks"

// SuccessorWait returns why a view may not get a successor yet, if it may not: a single old disk could choose it, or founders could miss the panel that did.
func (k *Keeper) SuccessorWait(v panel.View) Wait {
	wait := k.awaitWord(toChange, k.unspread(v))
	switch {
	case !slices.ContainsFunc(v.Panels, hasOneVoter):
	case k.unsure || k.doubtful():
		return k.vouchersWait().or(k.awaitWord(toChange, k.ownRelays()))
	case !k.cfg.Elastic && k.vouchers.doubted != 0 && !slices.ContainsFunc(k.voters, k.inListedLife): // it may have chosen for another process
		return wait.or(k.awaitWord(toChange, without(k.cfg.witnesses(v), k.hasVouched)))
	}
	return wait
}

// DropWait returns why an elastic run may not drop the older of a view's two panels yet, if it may not.
// An heir that heard of no move would read the old voters' notes alone, and so miss every commit since. A cluster of one site has no heirs.
func (k *Keeper) DropWait(v panel.View) Wait {
	if !k.cfg.Elastic || len(v.Panels) < 2 || k.cfg.everySite().Len() < 2 {
		return Wait{}
	}
	knows := func(old panel.Voter) bool {
		stays := slices.ContainsFunc(v.Panels[1].Voters, func(voter panel.Voter) bool { return relayOf(voter) == relayOf(old) })
		return stays || !v.Stamp().After(k.wordOf(relayOf(old)).stamp)
	}
	if slices.ContainsFunc(v.Panels[0].Voters, knows) {
		return Wait{}
	}
	return k.awaitWord("the job moves to other relays; start them", k.unspread(v))
}

// unshared returns the relays of which one must store the view before it commits anything, if only one disk may know that it was chosen.
func (k *Keeper) unshared() []relay {
	if !k.chosenByOne {
		return nil
	}
	return k.cfg.lackOfSecond(k.view, func(r relay) bool { return k.wordOf(r).stamp.View >= k.view.Number })
}

// CopyOf returns the last that a voter has answered with, or zero.
func (k *Keeper) CopyOf(v panel.Voter) uint64 { return k.vouchers.of[relayOf(v)].copy }

// Inherit takes in the relays that granted the run's claim to this host. While they run they can have lost no fence.
func (k *Keeper) Inherit(f *Founding) { k.granted = f.granted }
