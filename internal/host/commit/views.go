package commit

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/host/succession"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Both kinds of job change their view in the same way. A delegate gets the panel's promises, and then calls on the hosts
// to seal. From their seals it settles the open step (settlement.go), and has the panel accept a successor that holds the
// settlement. They differ only in when they want one, and whom it seats: see reform.go and regroup.go.

// viewNews is what a host says of its view.
type viewNews struct {
	run     panel.RunID
	stamp   panel.Stamp
	sealed  bool // it will never vote or accept in this view again
	sealing bool // a quorum has promised, so all are to seal
	fenced  bool // a relay has said that another run has taken the name

	// Between delegates only.
	required uint64        // the newest panel that all the site's hosts require
	voters   []panel.Voter `most:"5"` // the site's live relays, unless its newest panel lists just those

	// These travel at the end of the message: see postscript.
	secret   Secret `wire:"-"` // none once the run has met a host of protocol 2
	revision uint32 `wire:"-"` // of the cluster file that lists those voters; zero in protocol 2
}

// postscript is what protocol 3 has added to viewNews.
type postscript struct {
	secret   Secret
	revision uint32
}

func (c *Config) postscriptTo(n *viewNews) postscript {
	own, _ := c.Cluster.Revisions()
	return postscript{c.secretFor(n), own}
}

func (n *viewNews) sameView(other *viewNews) bool {
	return n.run == other.run && n.stamp.View == other.stamp.View
}

// lacks reports whether the host needs to be sent another's whole view. Most messages have only its stamp.
func (n *viewNews) lacks(other *viewNews) bool {
	return other.stamp.View != 0 && (n.run != other.run || other.stamp.After(n.stamp))
}

// appendView adds the last part of a message, which is a whole view or none.
func appendView(b []byte, p wire.Protocol, v *panel.View) []byte {
	if v == nil || v.Number == 0 {
		return append(b, 0)
	}
	return wire.Append(append(b, 1), p, *v)
}

// readView reads what appendView wrote, in a message that has given this stamp.
func readView(r *wire.Reader, stamp panel.Stamp) *panel.View {
	if r.Number(1) == 0 {
		return nil
	}
	v := wire.Read[panel.View](r)
	r.Require(v.Stamp() == stamp && possibleView(&v))
	return &v
}

func possibleView(v *panel.View) bool {
	impossible := func(p panel.Panel) bool {
		return p.Move > maxCounter || slices.ContainsFunc(p.Voters, func(v panel.Voter) bool { return v.Site >= mesh.MaxSites })
	}
	return v.Number != 0 && v.Number <= maxCounter && (len(v.Panels) == 0) == (len(v.Seats) == 0) && !slices.ContainsFunc(v.Panels, impossible)
}

// views is one host's part in keeping and changing those of one run. The zero value knows of no run.
type views struct {
	viewNews
	present   panel.View
	signing   Secret // the run's, even if it is no longer told
	widest    uint32 // the newest cluster file from which it has taken voters that its own lacks
	site      mesh.Site
	elastic   bool
	cluster   Cluster
	wished    wish
	keeper    *naming.Keeper
	proposer  *succession.Proposer
	mover     *succession.Mover
	notes     notes
	fencedAt  time.Time
	reachedAt time.Time // since when it has known of the fence, and had a path to every member
}

func (c *Config) naming(role uint64) naming.Config {
	self := panel.Process{Host: c.Self, ID: c.Process}
	return naming.Config{Self: self, Elastic: c.elastic, Asker: mix(mix(c.Incarnation, role), c.runs), Ask: c.Ask, Cluster: c.Cluster, Paused: c.Paused}
}

// The roles in which a host asks its questions.
const (
	asFounder = iota
	asKeeper
	asProposer
	asMover
	asNoter
	asWatcher
)

// enter takes up a view, with no seal. The secret counts only if the run is new to it.
func (v *views) enter(cfg *Config, run panel.RunID, secret Secret, view panel.View) {
	if run != v.run {
		// A delegate that has yet to join may come back to a run, and must not use a ballot twice.
		cfg.runs++
		keeping := cfg.naming(asKeeper)
		keeping.Ask = func(to mesh.Site, q panel.Question) { cfg.Ask(to, secret.signViews(q)) }
		asking := func(role uint64) succession.Config {
			return succession.Config{Run: run, Asker: mix(mix(cfg.Incarnation, role), cfg.runs), Ask: keeping.Ask,
				Removed: func(voter panel.Voter) bool { return naming.RelayRemoved(cfg.Cluster, v.present, voter) }}
		}
		*v = views{site: cfg.Self.Site, elastic: cfg.elastic, cluster: cfg.Cluster, keeper: naming.NewKeeper(keeping),
			proposer: succession.NewProposer(asking(asProposer)), mover: succession.NewMover(asking(asMover))}
		v.signing, v.secret = secret, secret
	}
	v.present, v.viewNews = view, viewNews{run: run, stamp: view.Stamp(), fenced: v.fenced, secret: v.secret}
	v.notes = notes{ask: cfg.Ask, view: view.Number, heard: map[panel.Voter]panel.Note{},
		ticket: panel.Ticket{Run: run, Verb: panel.Check, Asker: cfg.naming(asNoter).Asker, Number: view.Number}}
	v.proposer.Rest()
	v.mover.Rest()
}

// hear takes in what another host says of the same run, and the view that it has sent, if any.
func (v *views) hear(n *viewNews, sent *panel.View) {
	if n.run != v.run || v.keeper == nil {
		return
	}
	v.fenced = v.fenced || n.fenced
	if !n.sameView(&v.viewNews) {
		return
	}
	if sent != nil && n.stamp.After(v.stamp) {
		v.require(*sent)
	}
	if n.sealing {
		v.sealed, v.sealing = true, true
	}
}

// require follows a move of the panel.
//
// In an elastic job a sealed host does too, or relays that failed just after the seals would stop the job for good. Only the view's
// own delegates propose there, so once all have followed, no ballot is left that asks the old panel alone.
// In a fixed job a new process may be proposing with the panels of any sealed host.
func (v *views) require(moved panel.View) {
	if !v.sealed || (v.elastic && v.proposer.Follow(moved)) {
		v.present, v.stamp = moved, moved.Stamp()
	}
}

// answered takes in a relay's answer, and reports whether there may be something to do about it. Most checks' answers say nothing new.
func (v *views) answered(now time.Time, a *panel.Answer) bool {
	if v.keeper == nil || !v.genuine(a) {
		return false
	}
	if a.Asker == v.notes.ticket.Asker {
		return v.notes.answered(a)
	}
	v.proposer.Answered(now, a)
	v.mover.Answered(a)
	return v.keeper.Answered(now, a) || a.Verb != panel.Check
}

// keep has the site's relays hold the view, and returns any later one that a relay has shown.
func (v *views) keep(now time.Time) (later panel.View, ok bool) {
	v.notes.overdue = nil
	v.keeper.Keep(now, v.run, v.present)
	v.keeper.Tick(now)
	v.fenced = v.fenced || v.keeper.Replaced()
	v.voters = v.keeper.Voters()
	if slices.Equal(v.voters, v.listed(v.site)) {
		v.voters = nil
	}
	later, ok = v.keeper.Later()
	return later, ok && later.Number > v.present.Number && possibleView(&later)
}

// listed returns a site's voters in the newest panel.
func (v *views) listed(site mesh.Site) []panel.Voter {
	if len(v.present.Panels) == 0 {
		return nil
	}
	voters := v.present.Panels[len(v.present.Panels)-1].Voters
	bound := func(site mesh.Site) int {
		i, _ := slices.BinarySearchFunc(voters, site, func(v panel.Voter, s mesh.Site) int { return int(v.Site) - int(s) })
		return i
	}
	return voters[bound(site):max(bound(site), bound(site+1))]
}

// liveVoters returns a panel's worth, from what the sites' delegates have said. A site that has said nothing keeps those
// that it has. It returns nil if some site would have none.
func (v *views) liveVoters(sites mesh.SiteSet, newsOf func(mesh.Site) *viewNews) (all []panel.Voter) {
	own, _ := v.cluster.Revisions()
	for _, site := range sites.Sites() {
		voters := v.listed(site)
		if n := newsOf(site); n != nil && n.run == v.run && len(n.voters) > 0 {
			known := slices.DeleteFunc(slices.Clone(n.voters), v.unlisted)
			if len(known) < len(n.voters) && n.revision > own { // the others have been added since
				voters, v.widest = n.voters, max(v.widest, n.revision)
			} else if len(known) > 0 {
				voters = known
			}
		}
		if len(voters) == 0 || slices.ContainsFunc(voters, func(v panel.Voter) bool { return v.Site != site }) {
			return nil
		}
		all = append(all, voters...)
	}
	return all
}

// unlisted reports whether this host's cluster file lacks a relay.
func (v *views) unlisted(voter panel.Voter) bool {
	return !slices.Contains(v.cluster.RelaysOf(voter.Site), voter.Relay)
}

// move keeps the panel to the live relays, at the view's first delegate. newsOf is nil for a member that is not heard.
// A member that requires the new panel has told of its commits too. So the state that goes with that panel alone has all that were noted only on the old.
func (v *views) move(now time.Time, newsOf func(mesh.Site) *viewNews, draft func() panel.View) {
	required, stale := !v.keeper.DropWait(v.present).Exists(), false
	for _, seat := range v.present.Seats {
		n := newsOf(seat.Delegate.Host.Site)
		if n == nil || !n.sameView(&v.viewNews) || n.sealed != v.sealed {
			return
		}
		required = required && n.required >= v.stamp.Newest
		stale = stale || len(n.voters) > 0
	}
	var wanted []panel.Voter
	if required && (stale || len(v.mover.Awaited()) > 0) {
		wanted = v.liveVoters(v.present.Sites(), newsOf)
	}
	moved := v.mover.Advance(now, v.dated(v.present), wanted, required, v.keeper.Vouched())
	if moved.Stamp().Oldest != v.stamp.Oldest {
		moved.State = draft().State
	}
	v.require(moved)
}

// dated returns a view that is about to get voters or seats from this host's cluster file.
func (v *views) dated(view panel.View) panel.View {
	own, _ := v.cluster.Revisions()
	view.Revision = max(v.present.Revision, own, v.widest)
	return view
}

// wiped reports whether no relay is left that could say whether a job on one site has been replaced.
func (v *views) wiped() bool { return v.keeper.Lost() }

// wish is how far a delegate would go towards the next view.
type wish uint8

const (
	stay    wish = iota
	persist      // it may want one again, so it goes on with a ballot that it has begun
	prepare      // it may soon want one, so it saves the time that the promises take
	change
)

// pursue works towards the next view, after so many other delegates have had their turns. Once a host has sealed, there must be one.
func (v *views) pursue(now time.Time, w wish, turn int) {
	if v.sealing {
		w = change
	}
	v.wished = w
	if w != change && v.proposer.Renew(now, v.present, turn, v.keeper.CopyOf) {
		return
	}
	if w == stay || (w == prepare && turn > 0) || (w == persist && !v.proposer.Begun()) {
		v.proposer.Rest()
		return
	}
	v.proposer.Pursue(now, v.present, turn)
	if w == change && v.maySeal() {
		v.sealed, v.sealing = true, true
	}
}

// maySeal reports whether nothing is known to keep this host from having a successor chosen. A seal stops every step until then.
func (v *views) maySeal() bool {
	return v.proposer.Promised() && !v.keeper.SuccessorWait(v.present).Exists()
}

// propose is succession.Proposer.Propose, once later founders would be sure to hear of the choice.
func (v *views) propose(now time.Time, successor func() (panel.View, bool)) {
	if !v.keeper.SuccessorWait(v.present).Exists() {
		v.proposer.Propose(now, successor)
	}
}

// successor returns the view after this one, unless some site has yet to name its voters.
func (v *views) successor(draft panel.View, newsOf func(mesh.Site) *viewNews) (panel.View, bool) {
	draft.Number = v.present.Number + 1
	if voters := v.liveVoters(draft.Sites(), newsOf); voters != nil {
		draft.Panels = []panel.Panel{{Voters: voters}}
	}
	return v.dated(draft), possibleView(&draft)
}

// deadline returns the earlier of limit and the time when something is next due.
func (v *views) deadline(now, limit time.Time) time.Time {
	if v.keeper == nil {
		return limit
	}
	for _, t := range [...]time.Time{v.keeper.Deadline(), v.proposer.Deadline(), v.mover.Deadline(), v.notes.write.due, v.notes.read.due} {
		if t.After(now) && t.Before(limit) {
			limit = t
		}
	}
	return limit
}

// changeWait returns the relays that a change of view has long been waiting for, if it has.
func (v *views) changeWait(cfg *Config) Fault {
	noted := cfg.awaiting(v.notes.overdue, "relays may know if the last step committed; if they are dead, start or remove them")
	if len(v.present.Seats) > 0 && v.present.Seats[0].Delegate.Host == cfg.Self {
		noted = noted.or(cfg.faultOf(v.keeper.DropWait(v.present)))
	}
	if v.wished != change {
		return noted
	}
	return noted.or(cfg.awaiting(v.proposer.Stalled(), "the job's hosts cannot change until more of its relays answer; start these, even with new disks")).
		or(cfg.faultOf(v.keeper.SuccessorWait(v.present)))
}

// checkWait returns why the site cannot vote, though its hosts have.
func (v *views) checkWait(cfg *Config) Fault {
	if len(v.present.Seats) == 0 || v.sealed || v.keeper.Passed() {
		return Fault{}
	}
	if mover := v.present.Seats[0].Delegate.Host; len(v.voters) > 0 && mover.Site != v.site { // this site's relays are well, but not on the panel
		return hostFault(mover, Silent, "has yet to take restarted relays back, for which it must hear every host")
	}
	var f Fault
	if !v.mover.Unvouched() { // or else the keeper knows who can help
		f = cfg.awaiting(v.mover.Awaited(), "a relay that has restarted counts again once these have stored the job")
	}
	return f.or(cfg.faultOf(v.keeper.Wait()))
}

func (c *Config) faultOf(w naming.Wait) Fault {
	if !w.Exists() {
		return Fault{}
	}
	if len(w.Relays) > 0 {
		return c.awaiting(w.Relays, w.For)
	}
	return Fault{w.Site, Silent, clip(w.For)}
}

// awaiting names relays, and blames the first one's site.
func (c *Config) awaiting(voters []panel.Voter, text string) Fault {
	if len(voters) == 0 {
		return Fault{}
	}
	separator := ": "
	for _, v := range voters {
		text, separator = fmt.Sprintf("%s%srelay %d of %s", text, separator, v.Relay, c.Cluster.SiteName(v.Site)), ", "
		if naming.RelayRemoved(c.Cluster, panel.View{}, v) {
			text += " (put it back in the cluster file)"
		} else if v.Copy == 0 && v.Life != 0 {
			text += " (its disk has failed)"
		}
	}
	return Fault{c.blamed(voters[0].Site), Silent, clip(text)}
}

// blamed returns the site to name for a wait at one. A fixed job's hosts take no message that names a site outside it.
func (c *Config) blamed(site mesh.Site) mesh.Site {
	if c.elastic || slices.ContainsFunc(c.Hosts, func(hosts []mesh.Host) bool { return hosts[0].Site == site }) {
		return site
	}
	return c.Self.Site
}
