package catchup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// An elastic job's founders must begin with one state. Callers share a state only after a step, so it is wanted after the
// first commit, and after each later one until it has matched every other founder's of the same date. A host serves the hashes
// of those states, and fetches its peers' before it votes. If it finds a difference it aborts the step, which tells every host.
// A late site does so before it replays a step too. It can abort none, so it gives up its state, and tells them once it is a member.

const (
	// A founder is refused if it has none of so many states that a peer has shared over so long. That leaves it time to write one.
	maxUnmatched  = 16
	unmatchedTime = 5 * time.Second

	refusalPrefix = "the founders are refused: " // of the abort's detail
)

// exemptHash is served by a host that takes no part: it skips the check, or has fetched its state from the members.
var exemptHash = transfer.NewBlob(nil)

// Founders compares the first states of one host with those of its peers.
type Founders struct {
	replica *Replica
	skipped bool
	others  mesh.SiteSet // the sites of the first commit, while this host has its own state
	groups  map[uint32]*firstStates
	pending []comparison
	found   commit.Fault // by this host, which aborts every step for it
	refusal string       // the detail of such an abort, by any host
}

// NewFounders returns those of a replica.
func NewFounders(r *Replica) *Founders { return &Founders{replica: r} }

// firstStates are those that a caller has shared for one group.
type firstStates struct {
	hashes  []datedHash // the first, and the latest up to maxUnmatched
	since   time.Time
	matched mesh.SiteSet
	asked   mesh.SiteSet // for all of hashes
}

type datedHash struct {
	commits uint64
	hash    []byte
}

func (g *firstStates) after(commits uint64) []byte {
	if i := slices.IndexFunc(g.hashes, func(h datedHash) bool { return h.commits == commits }); i >= 0 {
		return g.hashes[i].hash
	}
	return nil
}

// comparison is that of one state with one other site's.
type comparison struct {
	group  *firstStates
	peer   mesh.Host
	own    []byte
	theirs *transfer.Download
}

// SkipFounderCheck makes FirstStateWanted false for good.
func (f *Founders) SkipFounderCheck() { f.skipped, f.others = true, 0 }

// FoundersRefusal says why the job must take no more steps, if its founders may have begun with different states.
// A site that was away reads that from the job's last record.
func (f *Founders) FoundersRefusal() string {
	if f.refusal == "" && f.replica.ledger.Err() == commit.ErrLost {
		for _, fault := range f.replica.ledger.LastAborts() {
			if refusesFounders(fault) {
				return fault.Detail
			}
		}
	}
	return f.refusal
}

func refusesFounders(f commit.Fault) bool {
	return f.Cause == commit.Mismatch && strings.HasPrefix(f.Detail, refusalPrefix)
}

// StepEnded is told of every step, after its replica.
func (f *Founders) StepEnded(outcome commit.Outcome, members mesh.SiteSet) {
	if outcome.Committed && f.replica.applied == 1 && !f.skipped {
		f.others = members &^ mesh.SetOf(f.replica.transport.Self().Site)
	}
	if refusesFounders(outcome.Fault) {
		f.refusal = outcome.Fault.Detail
	}
}

// Exempt is for a host that has given up its own state.
func (f *Founders) Exempt() { f.others = 0 }

// Exempted reports whether this host has no state of its own to compare.
func (f *Founders) Exempted() bool { return f.others == 0 }

// FirstStateWanted reports whether a group's present state should be given to CompareFirstState.
func (f *Founders) FirstStateWanted(group uint32) bool { return f.Compares(group, f.replica.applied) }

// Compares reports whether CompareFirstState has any use for a group's state after so many commits.
func (f *Founders) Compares(group uint32, commits uint64) bool {
	g := f.groups[group]
	if f.others == 0 || commits == 0 || commits > f.replica.applied {
		return false
	}
	return g == nil || (f.replica.job.Member() && f.others&f.replica.Members()&^g.matched != 0 && g.after(commits) == nil)
}

// CompareFirstState has the hash of a group's state compared with the other founders', before this host next votes.
func (f *Founders) CompareFirstState(now time.Time, group uint32, commits uint64, hash []byte) {
	if !f.Compares(group, commits) {
		return
	}
	if f.groups == nil {
		f.groups = map[uint32]*firstStates{}
	}
	g := cmp.Or(f.groups[group], &firstStates{since: now})
	if len(g.hashes) == maxUnmatched {
		g.hashes = slices.Delete(g.hashes, 1, 2)
	}
	f.groups[group], g.hashes, g.asked = g, append(g.hashes, datedHash{commits, hash}), 0
}

// Compare is for a step among some sites that lacks nothing else. It returns any difference that this
// host has ever found, and whether it waits for a peer's hash. With neither, the step may have its vote.
func (f *Founders) Compare(now time.Time, groups []uint32, summing mesh.SiteSet) (found commit.Fault, pending bool) {
	if f.others == 0 && f.found.Cause == 0 {
		return commit.Fault{}, false
	}
	for _, group := range groups {
		f.ask(now, group, summing)
	}
	f.pending = slices.DeleteFunc(f.pending, func(c comparison) bool { return f.conclude(c, summing) })
	if len(f.pending) == 0 {
		f.findUnmatched(now, groups, summing)
	}
	return f.found, len(f.pending) > 0
}

// unmatched returns the founders in the open step whose states are not known to be the same as these.
func (f *Founders) unmatched(g *firstStates, summing mesh.SiteSet) mesh.SiteSet {
	return f.others & summing &^ g.matched
}

func (f *Founders) ask(now time.Time, group uint32, summing mesh.SiteSet) {
	r, g := f.replica, f.groups[group]
	if g == nil {
		return
	}
	unasked := f.unmatched(g, summing) &^ g.asked
	for _, seat := range r.ledger.Seats() {
		site, peer := seat.Site(), mesh.HostOf(seat.Hosts, group)
		if !unasked.Has(site) {
			continue
		}
		peers := func() []mesh.Host {
			return slices.DeleteFunc([]mesh.Host{peer}, func(h mesh.Host) bool { return !r.job.Knows(h) })
		}
		request := transfer.Request{Peers: peers, Urgent: true, Ended: r.job.Wake}
		for _, own := range g.hashes {
			theirs := r.transfers.Get(now, f.replica.nameAfter(own.commits, BlobFirstHash, group), request)
			f.pending = append(f.pending, comparison{g, peer, own.hash, theirs})
		}
		g.asked = g.asked.With(site)
	}
}

// conclude reports whether a comparison is over, and if so notes what has come of it.
func (f *Founders) conclude(c comparison, summing mesh.SiteSet) bool {
	r, site := f.replica, c.peer.Site
	done, err := c.theirs.Result()
	switch {
	case !summing.Has(site) && (!done || err != nil):
		c.theirs.Cancel()
		c.group.asked &^= mesh.SetOf(site)
	case !done:
		return false
	case err == nil:
		if theirs := c.theirs.Take(); len(theirs) > 0 && !bytes.Equal(theirs, c.own) {
			f.refuse(site, fmt.Sprintf("%s and %s began with different states", r.names[r.transport.Self().Site], r.names[site]))
		}
		c.group.matched = c.group.matched.With(site)
	}
	return true
}

// findUnmatched refuses a founder whose caller does not share its state when the others do.
func (f *Founders) findUnmatched(now time.Time, groups []uint32, summing mesh.SiteSet) {
	for _, group := range groups {
		if g := f.groups[group]; g != nil && f.unmatched(g, summing) != 0 && len(g.hashes) == maxUnmatched && now.Sub(g.since) >= unmatchedTime {
			site := f.unmatched(g, summing).Sites()[0]
			f.refuse(site, fmt.Sprintf("%s has shared none of the last %d states that were wanted", f.replica.names[site], maxUnmatched))
		}
	}
}

func (f *Founders) refuse(site mesh.Site, why string) {
	f.found = cmp.Or(f.found, commit.Fault{Site: site, Cause: commit.Mismatch, Detail: refusalPrefix + why})
}

// Find serves a BlobFirstHash. It has the asker wait until this host has sealed the step that the asker is in, which that needs anyway.
func (f *Founders) Find(name transfer.Name, sealed bool) (blob *transfer.Blob, coming bool) {
	switch g := f.groups[name.Group]; {
	case name != f.replica.nameAfter(name.Number, BlobFirstHash, name.Group):
		return nil, false
	case g != nil && g.after(name.Number) != nil:
		return transfer.NewBlob(g.after(name.Number)), false
	case f.skipped || (f.replica.applied > 0 && f.others == 0):
		return exemptHash, false
	}
	return nil, f.replica.current && (f.replica.applied < name.Number || (f.replica.applied == name.Number && !sealed))
}
