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
// settlement. They differ only in when they want one, and whom it seats: see fixed/reform.go and elastic/regroup.go.

// ViewNews is what a host says of its view.
type ViewNews struct {
	Run     panel.RunID
	Stamp   panel.Stamp
	Sealed  bool // it will never vote or accept in this view again
	Sealing bool // a quorum has promised, so all are to seal
	Fenced  bool // a relay has said that another run has taken the name

	// Between delegates only.
	Required uint64        // the newest panel that all the site's hosts require
	Voters   []panel.Voter `most:"5"` // the site's live relays, unless its newest panel lists just those

	// See Config.Told.
	Secret   Secret
	Revision uint32 // of the cluster file that lists those voters
}

// Told completes news that this host is about to send. Until there is a run, it tells the secret that it would found one with.
func (c *Config) Told(n ViewNews) ViewNews {
	if n.Run == (panel.RunID{}) {
		n.Secret = c.Secret
	}
	n.Revision, _ = c.Cluster.Revisions()
	return n
}

func (n *ViewNews) SameView(other *ViewNews) bool {
	return n.Run == other.Run && n.Stamp.View == other.Stamp.View
}

// Lacks reports whether the host needs to be sent another's whole view. Most messages have only its stamp.
func (n *ViewNews) Lacks(other *ViewNews) bool {
	return other.Stamp.View != 0 && (n.Run != other.Run || other.Stamp.After(n.Stamp))
}

// AppendView adds the last part of a message, which is a whole view or none.
func AppendView(b []byte, v *panel.View) []byte {
	if v == nil || v.Number == 0 {
		return append(b, 0)
	}
	return wire.Append(append(b, 1), *v)
}

// ReadView reads what AppendView wrote, in a message that has given this stamp.
func ReadView(r *wire.Reader, stamp panel.Stamp) *panel.View {
	if r.Number(1) == 0 {
		return nil
	}
	v := wire.Read[panel.View](r)
	r.Require(v.Stamp() == stamp && possibleView(&v))
	return &v
}

func possibleView(v *panel.View) bool {
	impossible := func(p panel.Panel) bool {
		return p.Move > MaxCounter || slices.ContainsFunc(p.Voters, func(v panel.Voter) bool { return v.Site >= mesh.MaxSites })
	}
	return v.Number != 0 && v.Number <= MaxCounter && (len(v.Panels) == 0) == (len(v.Seats) == 0) && !slices.ContainsFunc(v.Panels, impossible)
}

// Views is one host's part in keeping and changing those of one run. The zero value knows of no run.
type Views struct {
	ViewNews
	Present   panel.View
	widest    uint32 // the newest cluster file from which it has taken voters that its own lacks
	site      mesh.Site
	elastic   bool
	cluster   Cluster
	wished    Wish
	Keeper    *naming.Keeper
	Proposer  *succession.Proposer
	mover     *succession.Mover
	notes     notes
	FencedAt  time.Time
	ReachedAt time.Time // since when it has known of the fence, and had a path to every member
}

// Enter takes up a view, with no seal. The secret counts only if the run is new to it.
func (v *Views) Enter(cfg *Config, run panel.RunID, secret Secret, view panel.View) {
	if run != v.Run {
		// A delegate that has yet to join may come back to a run, and must not use a ballot twice.
		cfg.RenewAskers()
		keeping := cfg.Naming(asKeeper)
		keeping.Ask = func(to mesh.Site, q panel.Question) { cfg.Ask(to, secret.signViews(q)) }
		asking := func(role uint64) succession.Config {
			return succession.Config{Run: run, Asker: Mix(Mix(cfg.Incarnation, role), cfg.runs), Ask: keeping.Ask,
				Removed: func(voter panel.Voter) bool { return naming.RelayRemoved(cfg.Cluster, v.Present, voter) }}
		}
		*v = Views{site: cfg.Self.Site, elastic: cfg.Elastic, cluster: cfg.Cluster, Keeper: naming.NewKeeper(keeping),
			Proposer: succession.NewProposer(asking(AsProposer)), mover: succession.NewMover(asking(asMover))}
		v.Secret = secret
	}
	v.Present, v.ViewNews = view, ViewNews{Run: run, Stamp: view.Stamp(), Fenced: v.Fenced, Secret: v.Secret}
	v.notes = notes{ask: cfg.Ask, view: view.Number, heard: map[panel.Voter]panel.Note{}, restarted: map[panel.Voter]bool{},
		ticket: panel.Ticket{Run: run, Verb: panel.Check, Asker: cfg.Naming(asNoter).Asker, Number: view.Number}}
	v.Proposer.Rest()
	v.mover.Rest()
}

// Hear takes in what another host says of the same run, and the view that it has sent, if any.
func (v *Views) Hear(n *ViewNews, sent *panel.View) {
	if n.Run != v.Run || v.Keeper == nil {
		return
	}
	v.Fenced = v.Fenced || n.Fenced
	if !n.SameView(&v.ViewNews) {
		return
	}
	if sent != nil && n.Stamp.After(v.Stamp) {
		v.require(*sent)
	}
	if n.Sealing {
		v.Sealed, v.Sealing = true, true
	}
}

// require follows a move of the panel.
//
// In an elastic job a sealed host does too, or relays that failed just after the seals would stop the job for good. Only the view's
// own delegates propose there, so once all have followed, no ballot is left that asks the old panel alone.
// In a fixed job a new process may be proposing with the panels of any sealed host.
func (v *Views) require(moved panel.View) {
	if !v.Sealed || (v.elastic && v.Proposer.Follow(moved)) {
		v.Present, v.Stamp = moved, moved.Stamp()
	}
}

// Answered takes in a relay's answer, and reports whether there may be something to do about it. Most checks' answers say nothing new.
func (v *Views) Answered(now time.Time, a *panel.Answer) bool {
	if v.Keeper == nil || !v.genuine(a) {
		return false
	}
	if a.Asker == v.notes.ticket.Asker {
		return v.notes.answered(a)
	}
	v.Proposer.Answered(now, a)
	v.mover.Answered(a)
	return v.Keeper.Answered(now, a) || a.Verb != panel.Check
}

// Keep has the site's relays hold the view, and returns any later one that a relay has shown.
func (v *Views) Keep(now time.Time) (later panel.View, ok bool) {
	v.notes.overdue = nil
	v.Keeper.Keep(now, v.Run, v.Present)
	v.Keeper.Tick(now)
	v.Fenced = v.Fenced || v.Keeper.Replaced()
	v.Voters = v.Keeper.Voters()
	if slices.Equal(v.Voters, v.listed(v.site)) {
		v.Voters = nil
	}
	later, ok = v.Keeper.Later()
	return later, ok && later.Number > v.Present.Number && possibleView(&later)
}

// listed returns a site's voters in the newest panel.
func (v *Views) listed(site mesh.Site) []panel.Voter {
	if len(v.Present.Panels) == 0 {
		return nil
	}
	voters := v.Present.Panels[len(v.Present.Panels)-1].Voters
	bound := func(site mesh.Site) int {
		i, _ := slices.BinarySearchFunc(voters, site, func(v panel.Voter, s mesh.Site) int { return int(v.Site) - int(s) })
		return i
	}
	return voters[bound(site):max(bound(site), bound(site+1))]
}

// liveVoters returns a panel's worth, from what the sites' delegates have said. A site that has said nothing keeps those
// that it has. It returns nil if some site would have none.
func (v *Views) liveVoters(sites mesh.SiteSet, newsOf func(mesh.Site) *ViewNews) (all []panel.Voter) {
	own, _ := v.cluster.Revisions()
	for _, site := range sites.Sites() {
		voters := v.listed(site)
		if n := newsOf(site); n != nil && n.Run == v.Run && len(n.Voters) > 0 {
			known := slices.DeleteFunc(slices.Clone(n.Voters), v.unlisted)
			if len(known) < len(n.Voters) && n.Revision > own { // the others have been added since
				voters, v.widest = n.Voters, max(v.widest, n.Revision)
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
func (v *Views) unlisted(voter panel.Voter) bool {
	return !slices.Contains(v.cluster.RelaysOf(voter.Site), voter.Relay)
}

// Move keeps the panel to the live relays, at the view's first delegate. newsOf is nil for a member that is not heard.
// A member that requires the new panel has told of its commits too. So the state that goes with that panel alone has all that were noted only on the old.
func (v *Views) Move(now time.Time, newsOf func(mesh.Site) *ViewNews, draft func() panel.View) {
	required, stale := !v.Keeper.DropWait(v.Present).Exists(), false
	for _, seat := range v.Present.Seats {
		n := newsOf(seat.Delegate.Host.Site)
		if n == nil || !n.SameView(&v.ViewNews) || n.Sealed != v.Sealed {
			return
		}
		required = required && n.Required >= v.Stamp.Newest
		stale = stale || len(n.Voters) > 0
	}
	var wanted []panel.Voter
	if required && (stale || len(v.mover.Awaited()) > 0) {
		wanted = v.liveVoters(v.Present.Sites(), newsOf)
	}
	moved := v.mover.Advance(now, v.dated(v.Present), wanted, required, v.Keeper.Vouched)
	if moved.Stamp().Oldest != v.Stamp.Oldest {
		moved.State = draft().State
	}
	v.require(moved)
}

// dated returns a view that is about to get voters or seats from this host's cluster file.
func (v *Views) dated(view panel.View) panel.View {
	own, _ := v.cluster.Revisions()
	view.Revision = max(v.Present.Revision, own, v.widest)
	return view
}

// Wiped reports whether no relay is left that could say whether a job on one site has been replaced.
func (v *Views) Wiped() bool { return v.Keeper.Lost() }

// Wish is how far a delegate would go towards the next view.
type Wish uint8

const (
	Stay    Wish = iota
	Persist      // it may want one again, so it goes on with a ballot that it has begun
	Prepare      // it may soon want one, so it saves the time that the promises take
	Change
)

// Pursue works towards the next view, after so many other delegates have had their turns. Once a host has sealed, there must be one.
func (v *Views) Pursue(now time.Time, w Wish, turn int) {
	if v.Sealing {
		w = Change
	}
	v.wished = w
	if w != Change && v.Proposer.Renew(now, v.Present, turn, v.Keeper.CopyOf) {
		return
	}
	if w == Stay || (w == Prepare && turn > 0) || (w == Persist && !v.Proposer.Begun()) {
		v.Proposer.Rest()
		return
	}
	v.Proposer.Pursue(now, v.Present, turn)
	if w == Change && v.MaySeal() {
		v.Sealed, v.Sealing = true, true
	}
}

// MaySeal reports whether nothing is known to keep this host from having a successor chosen. A seal stops every step until then.
func (v *Views) MaySeal() bool {
	return v.Proposer.Promised() && !v.Keeper.SuccessorWait(v.Present).Exists()
}

// Propose is succession.Proposer.Propose, once later founders would be sure to hear of the choice.
func (v *Views) Propose(now time.Time, successor func() (panel.View, bool)) {
	if !v.Keeper.SuccessorWait(v.Present).Exists() {
		v.Proposer.Propose(now, successor)
	}
}

// Successor returns the view after this one, unless some site has yet to name its voters.
func (v *Views) Successor(draft panel.View, newsOf func(mesh.Site) *ViewNews) (panel.View, bool) {
	draft.Number = v.Present.Number + 1
	if voters := v.liveVoters(draft.Sites(), newsOf); voters != nil {
		draft.Panels = []panel.Panel{{Voters: voters}}
	}
	return v.dated(draft), possibleView(&draft)
}

// Deadline returns the earlier of limit and the time when something is next due.
func (v *Views) Deadline(now, limit time.Time) time.Time {
	if v.Keeper == nil {
		return limit
	}
	for _, t := range [...]time.Time{v.Keeper.Deadline(), v.Proposer.Deadline(), v.mover.Deadline(), v.notes.write.due, v.notes.read.due} {
		if t.After(now) && t.Before(limit) {
			limit = t
		}
	}
	return limit
}

// ChangeWait returns the relays that a change of view has long been waiting for, if it has.
func (v *Views) ChangeWait(cfg *Config) Fault {
	noted := cfg.awaiting(v.notes.overdue, "relays may know if the last step committed; if they are dead, start or remove them")
	if len(v.Present.Seats) > 0 && v.Present.Seats[0].Delegate.Host == cfg.Self {
		noted = noted.Or(cfg.FaultOf(v.Keeper.DropWait(v.Present)))
	}
	if v.wished != Change {
		return noted
	}
	return noted.Or(cfg.awaiting(v.Proposer.Stalled(), "the job's hosts cannot change until more of its relays answer; start these, even with new disks")).
		Or(cfg.FaultOf(v.Keeper.SuccessorWait(v.Present)))
}

// CheckWait returns why the site cannot vote, though its hosts have.
func (v *Views) CheckWait(cfg *Config) Fault {
	if len(v.Present.Seats) == 0 || v.Sealed || v.Keeper.Passed() {
		return Fault{}
	}
	if mover := v.Present.Seats[0].Delegate.Host; len(v.Voters) > 0 && mover.Site != v.site { // this site's relays are well, but not on the panel
		return HostFault(mover, Silent, "has yet to take restarted relays back, for which it must hear every host")
	}
	var f Fault
	if !v.mover.Unvouched() { // or else the keeper knows who can help
		f = cfg.awaiting(v.mover.Awaited(), "a relay that has restarted counts again once these have stored the job")
	}
	return f.Or(cfg.FaultOf(v.Keeper.Wait()))
}

func (c *Config) FaultOf(w naming.Wait) Fault {
	if !w.Exists() {
		return Fault{}
	}
	if len(w.Relays) > 0 {
		return c.awaiting(w.Relays, w.For)
	}
	return Fault{w.Site, Silent, Clip(w.For)}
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
	return Fault{c.blamed(voters[0].Site), Silent, Clip(text)}
}

// blamed returns the site to name for a wait at one. A fixed job's hosts take no message that names a site outside it.
func (c *Config) blamed(site mesh.Site) mesh.Site {
	if c.Elastic || slices.ContainsFunc(c.Hosts, func(hosts []mesh.Host) bool { return hosts[0].Site == site }) {
		return site
	}
	return c.Self.Site
}

// Stranded reports whether a view has several members, and all of this site's relays have lost it. Then it cannot leave out
// a site that has gone over to another founding, and for that one to give way would lose both.
func (n *ViewNews) Stranded(view *panel.View) bool {
	return len(view.Seats) > 1 && len(n.Voters) > 0 && !slices.ContainsFunc(n.Voters, func(live panel.Voter) bool {
		return slices.ContainsFunc(view.Panels[0].Voters, func(listed panel.Voter) bool { return listed.Copy == live.Copy })
	})
}
