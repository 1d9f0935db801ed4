package naming

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

const (
	// farPoll is how often one of the other sites is asked. That only spreads the record, and hastens bad news.
	farPoll = time.Second
	// mostFarPoll is the longest that a thin way puts that off.
	mostFarPoll = 20 * time.Second
	// haste is patience while no voter answers in a listed life, since every step then waits for a move.
	haste = 250 * time.Millisecond
)

// Keeper keeps a run's record at the relays, and checks in every step that the run still has its name.
//
// A check passes once one of this site's voters says so, in a life that a panel lists. A relay that has restarted
// may have lost a fence with its disk, so it counts only after a move, which has asked every member site. For a job on one site, see vouch.go.
type Keeper struct {
	asker
	run      panel.RunID
	view     panel.View
	latest   map[uint8]sighting  // of this site's relays
	lives    map[uint8]life      // likewise
	sent     map[relay]time.Time // when each was last sent the record
	voters   []panel.Voter
	unsure   bool
	farAt    time.Time
	pollFree time.Time // see poll
	vouchers vouchers
	granted  grants // see Inherit
	turn     int
	// chosenByOne means that a single voter may have chosen the view of a fixed job, and that no second relay is known to have it yet.
	chosenByOne bool

	opened   uint64 // the first question of the open step's check; zero if none is open
	passed   bool
	standing panel.Standing // the highest that any relay has given
	later    panel.View
	closing  bool
}

type sighting struct {
	candidate
	fresh bool          // it has answered in this round
	at    time.Duration // when the last round ended in which it did, by asker.elapsed
}

// life is one of a relay's, which counts from its first answer even if it was then catching up.
type life struct {
	panel.Voter
	since uint64 // the last question that had been asked by then
}

// candidate is a relay that could be a voter.
type candidate struct {
	panel.Voter
	unfit bool
}

// NewKeeper returns one that keeps nothing yet.
func NewKeeper(cfg Config) *Keeper { return &Keeper{asker: asker{cfg: &cfg, id: ^cfg.Asker}} }

// Keep takes the present view, with the panels that are required. It costs nothing if they have not changed.
func (k *Keeper) Keep(now time.Time, run panel.RunID, v panel.View) {
	if run != k.run {
		*k = Keeper{asker: k.asker, granted: k.granted, run: run, latest: map[uint8]sighting{}, lives: map[uint8]life{}, sent: map[relay]time.Time{}, farAt: now}
		k.vouchers.of = map[relay]voucher{}
	} else if !v.Stamp().After(k.view.Stamp()) {
		return
	}
	sites := mesh.SetOf(k.cfg.site())
	if len(v.Seats) > 0 && v.Seats[0].Delegate == k.cfg.Self {
		sites |= k.cfg.keepers(v, k.cfg.Elastic) &^ v.Sites()
	}
	if v.Number > max(k.view.Number, 1) {
		k.chosenByOne = !k.cfg.Elastic && alone(v) && (v.Number > k.view.Number+1 || slices.ContainsFunc(k.view.Panels, hasOneVoter))
	}
	k.view = v
	for _, voter := range k.listed() {
		if _, seen := k.latest[voter.Relay]; !seen {
			k.latest[voter.Relay] = sighting{candidate{Voter: voter}, true, 0}
			k.noteLife(voter)
			k.vouchers.of[relayOf(voter)] = voucher{copy: voter.Copy}
		}
	}
	k.noteOpen(0)
	k.review()
	k.ask(sites, panel.Store, run, panel.Question{View: v})
	if len(v.Seats) == 0 {
		k.End(now)
	}
}

// Open begins the check of a step. Every host of the job must have begun that: only some sites need have the fence.
func (k *Keeper) Open(now time.Time) {
	k.opened, k.passed = k.number+1, false
	k.askNow(now)
}

// askNow begins a round before it is due.
func (k *Keeper) askNow(now time.Time) {
	if k.inTouch {
		k.elapsed += k.gap - min(max(k.due.Sub(now), 0), k.gap)
	}
	k.hurry()
	k.Tick(now)
}

// Passed reports whether the site may vote on the step that was opened last.
func (k *Keeper) Passed() bool {
	return k.standing < panel.Fenced && !k.chosenByOne && (k.passed || (len(k.cfg.Cluster.RelaysOf(k.cfg.site())) == 0 && len(k.listed()) == 0))
}

// Replaced reports whether founders have taken the run's name.
func (k *Keeper) Replaced() bool { return k.standing == panel.Fenced || k.standing == panel.Ended }

// Ended reports whether they have done more than fence it.
func (k *Keeper) Ended() bool { return k.standing == panel.Ended }

// Closed reports whether the run's own hosts have ended it.
func (k *Keeper) Closed() bool { return k.standing == panel.Closed }

// Later returns a view that a relay has stored, if that is after the one that is kept.
func (k *Keeper) Later() (v panel.View, ok bool) { return k.later, k.later.Number > k.view.Number }

// End tells the relays that the run is over. No host may still be in it.
func (k *Keeper) End(now time.Time) {
	if !k.closing {
		k.closing = true
		k.askNow(now)
	}
}

// Ending reports whether End has been called, and no relay has answered yet.
func (k *Keeper) Ending() bool {
	return k.closing && !k.standing.Finished() && len(k.listed())+len(k.latest) > 0
}

// Wait returns what the open step's check waits for, once that is more than a moment.
func (k *Keeper) Wait() Wait {
	if k.opened == 0 || k.Passed() || k.number < k.opened+2 {
		return Wait{}
	}
	const toCommit = "a step commits; start one of them"
	return k.vouchersWait().or(k.awaitWord(toCommit, k.unshared())).or(awaitRelays(toCommit, k.ownRelays()))
}

// Tick does what is due.
func (k *Keeper) Tick(now time.Time) {
	gap := mostGap
	if k.Ending() || (k.opened != 0 && !k.Passed()) {
		gap, k.gap = leastGap, min(k.gap, wideGap/2) // a step waits for it, so it is repeated as often as a vote
	}
	if !k.round(now, gap) || k.run == (panel.RunID{}) || k.standing.Finished() {
		return
	}
	for id, s := range k.latest {
		if s.fresh {
			k.latest[id] = sighting{s.candidate, false, k.elapsed}
		}
	}
	k.review()
	sites := mesh.SetOf(k.cfg.site())
	if k.closing {
		k.ask(k.cfg.keepers(k.view, k.cfg.Elastic), panel.Close, k.run, panel.Question{})
		return
	}
	if since := now.Sub(k.farAt); since >= farPoll || (since >= haste && k.needed() != 0) {
		k.farAt = now
		sites |= k.poll(now) | k.needed()
	}
	own, seated := mesh.SetOf(k.cfg.site()), slices.ContainsFunc(k.view.Seats, func(s panel.Seat) bool { return s.Delegate == k.cfg.Self })
	k.ask(own, panel.Check, k.run, panel.Question{Stamp: k.view.Stamp(), Uncounted: !seated})
	k.ask(sites&^own, panel.Check, k.run, panel.Question{Stamp: k.view.Stamp(), Uncounted: true})
}

// poll returns the other site whose turn it is. After one whose way is thin, it returns none for a while.
func (k *Keeper) poll(now time.Time) mesh.SiteSet {
	far := (k.cfg.keepers(k.view, k.cfg.Elastic) &^ mesh.SetOf(k.cfg.site())).Sites()
	if now.Before(k.pollFree) {
		return 0
	}
	k.turn++
	if len(far) == 0 {
		return 0
	}
	site := far[(k.turn+int(k.cfg.site()))%len(far)]
	if gap := k.cfg.Cluster.PollGap(now, site); gap > farPoll {
		k.pollFree = now.Add(min(gap, mostFarPoll))
	}
	return mesh.SetOf(site)
}

// needed returns the other sites whose answers the job may have to wait for.
func (k *Keeper) needed() mesh.SiteSet {
	sites := sitesOf(k.unspread(k.view)) | sitesOf(k.unshared())
	if k.needsVouchers() {
		sites |= sitesOf(k.vouchers.far) | sitesOf(k.cfg.vouchersOf(k.view))
	}
	return sites &^ mesh.SetOf(k.cfg.site())
}

// Deadline returns when Tick is next due.
func (k *Keeper) Deadline() time.Time { return k.due }

// Answered takes in a relay's answer, and reports whether the caller may have something to do about it.
func (k *Keeper) Answered(now time.Time, a *panel.Answer) (news bool) {
	if a.Run != k.run || k.latest == nil {
		return false
	}
	news = a.Standing > max(k.standing, panel.Open)
	k.standing = max(k.standing, a.Standing)
	if r, ok := a.Record(); ok && r.View.Number > max(k.view.Number, k.later.Number) {
		k.later, news = r.View, true
		k.later.Panels = r.View.Panels[:min(len(r.View.Panels), 1)] // a move may have been stored, and never announced
	}
	if a.Voter.Site == k.cfg.site() {
		sameRelay := func(v panel.Voter) bool { return v.Relay == a.Voter.Relay && v.Life != a.Voter.Life }
		k.unsure = (k.unsure || slices.ContainsFunc(k.voters, sameRelay)) && !slices.Contains(k.voters, a.Voter)
	}
	if !k.takes(a) || a.Standing > panel.Open {
		return news
	}
	k.noteCopy(a)
	if k.chosenByOne && len(k.unshared()) == 0 {
		k.chosenByOne, news = false, true
	}
	if from := relayOf(a.Voter); k.view.Stamp().After(a.Stamp) && now.Sub(k.sent[from]) >= wideGap {
		k.sent[from] = now
		k.ask(mesh.SetOf(from.site), panel.Store, k.run, panel.Question{View: k.view, Relays: []uint8{from.id}})
	}
	if a.Voter.Site != k.cfg.site() || a.Voter.Copy == 0 {
		return news
	}
	k.noteLife(a.Voter)
	if a.CatchingUp && !k.inListedLife(a.Voter) {
		return news
	}
	was, is := k.latest[a.Voter.Relay], candidate{a.Voter, a.Unfit}
	k.latest[a.Voter.Relay] = sighting{is, true, 0}
	if k.inListedLife(is.Voter) {
		k.noteOpen(a.Number)
	} else if is.Voter != was.Voter {
		k.doubt()
	}
	if is != was.candidate {
		k.review()
		news = true
	}
	return k.check(now, a) || news
}

// check reports whether an answer of this site's makes the open step pass.
func (k *Keeper) check(now time.Time, a *panel.Answer) bool {
	switch {
	case k.opened == 0 || k.passed || a.Stamp.View != k.view.Number || !k.inListedLife(a.Voter):
	case a.Number >= k.opened:
		k.passed = true
		k.due, k.gap = k.due.Add(mostGap-k.gap), mostGap
		return true
	case a.Verb == panel.Store: // the check has overtaken it
		k.askNow(now)
	}
	return false
}

func (k *Keeper) inListedLife(v panel.Voter) bool {
	return slices.ContainsFunc(k.view.Panels, func(p panel.Panel) bool { return slices.Contains(p.Voters, v) })
}

// listed returns this site's voters in the newest panel.
func (k *Keeper) listed() []panel.Voter {
	if len(k.view.Panels) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(k.view.Panels[len(k.view.Panels)-1].Voters), func(v panel.Voter) bool { return v.Site != k.cfg.site() })
}

// Voters returns those that a panel should list for this site, by ascending relay.
func (k *Keeper) Voters() []panel.Voter { return k.voters }

// Unsure reports whether those may all have restarted: one has, and no other has answered since.
func (k *Keeper) Unsure() bool { return k.unsure }

func (k *Keeper) review() {
	within := func(limit time.Duration) (live []candidate) {
		for _, s := range k.latest {
			if s.fresh || k.elapsed-s.at < limit {
				live = append(live, s.candidate)
			}
		}
		return live
	}
	live := within(haste)
	if len(live) == 0 || slices.ContainsFunc(live, func(c candidate) bool { return k.inListedLife(c.Voter) }) {
		live = within(patience)
	}
	k.voters = k.listed()
	if len(live) > 0 {
		k.voters = elect(live, k.voters)
	}
}

// elect returns the best voters among a site's relays: those that are fit, if any is, and first those that are listed already.
// The rest have ids as far apart as can be, since relays with close ones tend to share a rack.
func elect(live []candidate, listed []panel.Voter) (voters []panel.Voter) {
	someFit := slices.ContainsFunc(live, func(c candidate) bool { return !c.unfit })
	live = slices.DeleteFunc(live, func(c candidate) bool { return c.unfit && someFit })
	merit := func(c candidate) int {
		distance := mesh.MaxRelays
		if slices.Contains(listed, c.Voter) {
			return distance + 1
		}
		for _, v := range voters {
			distance = min(distance, int(max(v.Relay, c.Relay)-min(v.Relay, c.Relay)))
		}
		return distance
	}
	for len(live) > 0 && len(voters) < panel.MaxVoters {
		best := slices.MaxFunc(live, func(a, b candidate) int { return cmp.Or(merit(a)-merit(b), cmp.Compare(b.Relay, a.Relay)) })
		voters, live = append(voters, best.Voter), slices.DeleteFunc(live, func(c candidate) bool { return c == best })
	}
	slices.SortFunc(voters, func(a, b panel.Voter) int { return cmp.Compare(a.Relay, b.Relay) })
	return voters
}
