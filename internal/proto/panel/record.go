package panel

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// RunID names one run of a job, from its founding to its end. No run has the zero value.
type RunID [16]byte

func (id RunID) String() string { return hex.EncodeToString(id[:]) }

// MaxVoters is how many of one site's relays a panel lists at most.
const MaxVoters = 5

// Voter is a relay, in one life and with one copy of a run.
type Voter struct {
	Site  mesh.Site
	Relay uint8
	Copy  uint64 // zero if it has no record of the run, or cannot save this vote
	Life  uint64 // never zero
}

// Panel is the relays that vote on a view's successor.
type Panel struct {
	Move   uint64  // rises with each panel of one view
	Voters []Voter `most:"160"`
}

// Weight returns a voter's. Sites weigh the same, and a site's voters share that.
func (p Panel) Weight(v Voter) int {
	const siteWeight = 60 // which any number up to MaxVoters divides
	sharers := 0
	for _, other := range p.Voters {
		if other.Site == v.Site {
			sharers++
		}
	}
	return siteWeight / sharers
}

// Process is one process of a host.
type Process struct {
	Host mesh.Host
	ID   uint32 // as in mesh.Ended
}

// Seat is one site's place in a view.
type Seat struct {
	Delegate Process
	Roster   uint64 // a hash of all the site's processes
}

// View is all that a relay knows of one view. Views share their slices, which are therefore never modified.
type View struct {
	Number uint64      // from 1; a run that has only been claimed has view 0, with no panel
	Firsts []mesh.Host `most:"96"` // every host that has been listed first at a site: see Record.Related
	Seats  []Seat      `most:"32"`
	Panels []Panel     `most:"2"` // those that are required, the older first
	State  []byte      // the hosts' own: relays never read it
	// Revision is that of a cluster file which lists every seat and voter; zero if that is not known.
	Revision uint32 `format:"3"`
	// Noted is never set or read now. Disks have views with it, and their warrants cover it.
	Noted bool `format:"3"`
}

// Stamp orders all that is stored of one run: by view, then by move, and then by the older panel's dropping.
type Stamp struct{ View, Newest, Oldest uint64 }

// Stamp returns the view's.
func (v View) Stamp() Stamp {
	if len(v.Panels) == 0 {
		return Stamp{View: v.Number}
	}
	return Stamp{v.Number, v.Panels[len(v.Panels)-1].Move, v.Panels[0].Move}
}

// After reports whether s is the later.
func (s Stamp) After(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.View, other.View), cmp.Compare(s.Newest, other.Newest), cmp.Compare(s.Oldest, other.Oldest)) > 0
}

// Sites returns those that have seats.
func (v View) Sites() (sites mesh.SiteSet) {
	for _, s := range v.Seats {
		sites = sites.With(s.Delegate.Host.Site)
	}
	return sites
}

// Ballot is one attempt to choose a view's successor. The zero value is before all others.
type Ballot struct {
	Round    uint64
	Proposer uint64 // which no two processes share
}

// After reports whether b is the later.
func (b Ballot) After(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Proposer, other.Proposer)) > 0
}

// Standing is what has become of a run at one relay. It only rises, while the relay keeps its disk.
type Standing uint8

// Of a run that is Closed or Ended, a relay keeps nothing else.
const (
	Unknown Standing = iota
	Claimed          // it has no view yet
	Open
	Fenced // a founder is taking its name
	Closed // by its own hosts
	Ended  // by a founder
)

// Valid implements wire.Limited.
func (s Standing) Valid() bool { return s <= Ended }

// Finished reports whether s is Closed or Ended.
func (s Standing) Finished() bool { return s >= Closed }

func (s Standing) String() string {
	return [...]string{"unknown", "claimed", "open", "fenced", "closed", "ended"}[s]
}

// Record is all that one relay keeps of one run.
type Record struct {
	Run      RunID
	Name     uint64 // the hash of its job's
	Elastic  bool
	Standing Standing
	View     View `wire:"message"` // the latest that has been stored

	// The decree on View's successor. A later view clears it, and a move does not.
	Promised, Accepted Ballot
	Successor          View `wire:"message"` // as accepted; its Number is zero if none was

	Gone []Process `most:"64"` // delegates of View or Successor that have been seen to end
}

// Related reports whether founders that list these hosts first would be founding this run's job again: the two list the same
// host first at some site, and if the run is elastic, at every site that both list. Any other job just has the same name.
func (r *Record) Related(firsts []mesh.Host) bool {
	listed := func(h mesh.Host) bool { return slices.Contains(r.View.Firsts, h) }
	differs := func(h mesh.Host) bool {
		return !listed(h) && slices.ContainsFunc(r.View.Firsts, func(own mesh.Host) bool { return own.Site == h.Site })
	}
	return slices.ContainsFunc(firsts, listed) && (!r.Elastic || !slices.ContainsFunc(firsts, differs))
}

// delegates returns those of the view and of its accepted successor.
func (r *Record) delegates() (all []Process) {
	for _, s := range slices.Concat(r.View.Seats, r.Successor.Seats) {
		if !slices.Contains(all, s.Delegate) {
			all = append(all, s.Delegate)
		}
	}
	return all
}

// standing returns the least of a run that has the view.
func (v View) standing() Standing {
	if v.Number > 0 {
		return Open
	}
	return Claimed
}

// lacks reports whether a view would be news.
func (r *Record) lacks(v View) bool {
	return r.Standing == Unknown || (!r.Standing.Finished() && v.Stamp().After(r.View.Stamp()))
}

// advance takes in another record's view, unless the entry has a later one.
func (e *entry) advance(other Record, w Warrant) {
	v := other.View
	if !e.lacks(v) {
		return
	}
	if e.Standing == Unknown || len(w) > 0 { // a warrant is for these too
		e.Name, e.Elastic = other.Name, other.Elastic
	}
	if v.Number > e.View.Number {
		e.Promised, e.Accepted, e.Successor = Ballot{}, Ballot{}, View{}
	}
	e.View, e.warrants.View, e.Standing = v, w, max(e.Standing, v.standing())
}

// raise takes in a fence or an end, unless the entry stands as high.
func (e *entry) raise(s Standing, w Warrant) {
	if s >= Fenced && s > e.Standing {
		e.Standing, e.warrants.Standing = s, w
	}
}

// learn takes in the ends of processes, and keeps those of its delegates.
func (r *Record) learn(gone []Process) {
	r.Gone = among(r.delegates(), r.Gone, gone)
}

// witness is learn for ends that are known at first hand.
func (e *entry) witness(gone []Process) {
	e.learn(gone)
	e.witnessed = among(e.Gone, e.witnessed, gone)
}

// among returns those of some processes that are in either list.
func among(all, a, b []Process) []Process {
	return slices.DeleteFunc(slices.Clone(all), func(p Process) bool { return !slices.Contains(a, p) && !slices.Contains(b, p) })
}
