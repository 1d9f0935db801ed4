package elastic

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Seat is one site's place among the members of an elastic job. It belongs to the
// processes that were admitted to it: a site that comes back gets a new one.
type Seat struct {
	Hosts  hostList // by place, the delegate first; never modified
	Weight int

	listed   uint16 // the host that was listed first: the delegate, or the one that it stands in for
	delegate uint64 // its incarnation
	process  uint32 // and its process
	id       uint64 // a hash of all the hosts' incarnations
	round    uint64 // the first in which it counts
	step     uint64 // the first that it takes part in
	mends    mend
}

// Site returns whose seat it is.
func (s Seat) Site() mesh.Site { return s.Hosts[0].Site }

// exit says how many steps had committed when a site last lost its seat. A host
// that was cut off after its vote reads in it whether that step was among them.
type exit struct {
	hosts         hostList
	seat, commits uint64
	round         uint64 // the seat's
	step          uint64 // that was then open
	mends         mend
}

func (e exit) site() mesh.Site { return e.hosts[0].Site }

// maxDelegates bounds a record's list of them: all the founders, and many more.
const maxDelegates = 3 * mesh.MaxSites

// record is all that an elastic job has decided. Each round ends with a ruling on
// the open step, or with a new view. Only a view changes the seats.
// Records share their slices, which are therefore never modified.
type record struct {
	job    uint64 // a hash of the founders' incarnations; zero in the empty record
	round  uint64
	view   uint64 // counts the changes of members
	reruns uint64 // and the trials that came to nothing: see trial.go
	steps  commit.Ledger
	roster
	// kept, unless zero, is one more than a number of commits. Members keep the state as
	// it was after so many, and every result since, for the sites that are catching up.
	kept uint64
	// owed has the sites that have kept their states, and for which members keep every result since their exits: see grace.go.
	owed mesh.SiteSet
}

// roster is the part of a record that changes only with the members.
type roster struct {
	seats []Seat `most:"32"` // by ascending site; none once the job has ended
	exits []exit `most:"32"`
	// delegates are the hosts that have ever been listed first for a seat. Only a job that shares one with this
	// is a second founding of it: any other just has the same name, even if it runs on one of this job's old spares.
	delegates []mesh.Host `most:"96"`
}

func (r *record) exists() bool { return r.job != 0 }

func (r *record) sites() mesh.SiteSet {
	var set mesh.SiteSet
	for _, s := range r.seats {
		set = set.With(s.Site())
	}
	return set
}

func (r *record) seatOf(site mesh.Site) (seat Seat, ok bool) {
	i := slices.IndexFunc(r.seats, func(s Seat) bool { return s.Site() == site })
	if i < 0 {
		return Seat{}, false
	}
	return r.seats[i], true
}

// idlesTo reports whether a later record has the same seats and commits. A revival always changes the seats.
func (r *record) idlesTo(later *record) bool {
	return r.job == later.job && r.view == later.view && r.steps.Commits == later.steps.Commits && !commit.Jumps(r.round, later.round) && !later.steps.Finished()
}

// displaces reports whether a host's site has been seated without it, since the round of its own last seat.
func (r *record) displaces(h mesh.Host, seated uint64) bool {
	last, ok := r.seatOf(h.Site)
	if i := slices.IndexFunc(r.exits, func(e exit) bool { return e.site() == h.Site }); !ok && i >= 0 {
		last.Hosts, last.round = r.exits[i].hosts, r.exits[i].round
	}
	return seated != 0 && last.round > seated && !slices.Contains(last.Hosts, h)
}

// ruling is what a step's decree chooses.
type ruling struct {
	fault   commit.Fault // none for a commit
	kept    uint64
	forgone mesh.SiteSet // no longer owed anything
	again   bool         // or else the step stays open, and is run again
}

func (v ruling) commits() bool { return !v.again && !v.fault.Exists() }

// ruled returns the next record, in which the open step has ended, or is to be run again.
func (r record) ruled(v ruling) record {
	if v.again {
		r.reruns++
		return r.undecided()
	}
	r.round, r.kept, r.owed = r.round+1, v.kept, r.owed&^v.forgone
	if v.fault.Exists() {
		r.steps = r.steps.Aborted(v.fault, false)
	} else {
		r.steps = r.steps.Committed()
	}
	return r
}

// abandoned returns a record beyond any that a majority can have reached, and forgotten, with no commit.
func (r record) abandoned(f commit.Fault) record {
	r.round, r.steps = commit.NextEra(r.round), r.steps.Abandoned(f)
	return r
}

// undecided returns the next record, in which the step is still open.
func (r record) undecided() record {
	r.round++
	return r
}

// reseated returns r without some sites, and with new seats. A member that gets one loses its old.
func (r record) reseated(leave mesh.SiteSet, enter []Seat) record {
	if leave == 0 && len(enter) == 0 {
		return r
	}
	for _, s := range enter {
		leave |= r.sites() & mesh.SetOf(s.Site())
		r.owed &^= mesh.SetOf(s.Site())
	}
	r.view++
	r.exits = slices.DeleteFunc(slices.Clone(r.exits), func(e exit) bool { return leave.Has(e.site()) })
	var seats []Seat
	for _, s := range r.seats {
		if leave.Has(s.Site()) {
			r.exits = append(r.exits, exit{s.Hosts, s.id, r.steps.Commits, s.round, r.steps.Next, s.mends})
		} else {
			seats = append(seats, s)
		}
	}
	for _, s := range enter {
		s.round, s.step = r.round, r.steps.Next
		seats = append(seats, s)
		if first := (mesh.Host{Site: s.Site(), ID: s.listed}); len(r.delegates) < maxDelegates && !slices.Contains(r.delegates, first) {
			r.delegates = append(slices.Clip(r.delegates), first)
		}
	}
	slices.SortFunc(seats, func(a, b Seat) int { return cmp.Compare(a.Site(), b.Site()) })
	r.seats = seats
	return r
}
