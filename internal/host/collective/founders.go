package collective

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
	"github.com/braid-net/braid/internal/proto/wire"
)

// An elastic job's founders must begin with one state. Callers share a state only after a step, so it is wanted after the
// first commit, and after each later one until it has matched every other founder's of the same date. A host serves the hashes
// of those states, and fetches its peers' before it votes. If it finds a difference it aborts the step, which tells every host.
// A late site does so before it replays a step too. It can abort none, so it gives up its state, and tells them once it is a member.

const (
	// A founder is refused if it has none of so many states that a peer has shared over so long. That leaves it time to write one.
	maxUnmatched  = 16
	unmatchedTime = 5 * time.Second

	withoutHashes wire.Protocol = 2 // its nodes serve none, and are not compared

	refusalPrefix = "the founders are refused: " // of the abort's detail
)

// exemptHash is served by a host that takes no part: it skips the check, or has fetched its state from the members.
var exemptHash = transfer.NewBlob(nil)

type founders struct {
	skipped bool
	others  mesh.SiteSet // the sites of the first commit, while this host has its own state
	groups  map[uint32]*firstStates
	pending []comparison
	found   commit.Fault // by this host, which aborts every step for it
	refusal string       // the detail of such an abort, by any host
}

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
func (e *Elastic) SkipFounderCheck() { e.founders.skipped, e.founders.others = true, 0 }

// FoundersRefusal says why the job must take no more steps, if its founders may have begun with different states.
// A site that was away reads that from the job's last record.
func (e *Elastic) FoundersRefusal() string {
	if e.founders.refusal == "" && e.ledger.Err() == commit.ErrLost {
		for _, fault := range e.ledger.LastAborts() {
			if refusesFounders(fault) {
				return fault.Detail
			}
		}
	}
	return e.founders.refusal
}

func refusesFounders(f commit.Fault) bool {
	return f.Cause == commit.Mismatch && strings.HasPrefix(f.Detail, refusalPrefix)
}

// noteFounders is told of every step that has ended.
func (e *Elastic) noteFounders(s *Step) {
	f, fault := &e.founders, s.outcome.Fault
	if s.outcome.Committed && e.applied == 1 && !f.skipped {
		f.others = s.members &^ mesh.SetOf(e.job.engine.transport.Self().Site)
	}
	if refusesFounders(fault) {
		f.refusal = fault.Detail
	}
}

// FirstStateWanted reports whether a group's present state should be given to CompareFirstState.
func (e *Elastic) FirstStateWanted(group uint32) bool { return e.Compares(group, e.applied) }

// Compares reports whether CompareFirstState has any use for a group's state after so many commits.
func (e *Elastic) Compares(group uint32, commits uint64) bool {
	f, g := &e.founders, e.founders.groups[group]
	if f.others == 0 || commits == 0 || commits > e.applied {
		return false
	}
	return g == nil || (e.seen.member && f.others&e.Members()&^g.matched != 0 && g.after(commits) == nil)
}

// CompareFirstState has the hash of a group's state compared with the other founders', before this host next votes.
func (e *Elastic) CompareFirstState(now time.Time, group uint32, commits uint64, hash []byte) {
	if !e.Compares(group, commits) {
		return
	}
	f := &e.founders
	if f.groups == nil {
		f.groups = map[uint32]*firstStates{}
	}
	g := cmp.Or(f.groups[group], &firstStates{since: now})
	if len(g.hashes) == maxUnmatched {
		g.hashes = slices.Delete(g.hashes, 1, 2)
	}
	f.groups[group], g.hashes, g.asked = g, append(g.hashes, datedHash{commits, hash}), 0
}

// foundersAgree reports whether a step that lacks nothing else may have this host's vote.
func (s *Step) foundersAgree(now time.Time) bool {
	e := s.job.elastic
	if e == nil || (e.founders.others == 0 && e.founders.found.Cause == 0) {
		return true
	}
	f := &e.founders
	for _, group := range s.job.groups {
		e.askFounders(now, group)
	}
	f.pending = slices.DeleteFunc(f.pending, e.concludeComparison)
	if len(f.pending) == 0 {
		e.findUnmatched(now)
	}
	switch {
	case s.replay != nil && f.others == 0: // it has fetched the members' state since
		return true
	case s.replay != nil && f.found.Cause != 0:
		s.failReplay(now)
	case s.replay != nil:
		return len(f.pending) == 0
	case f.found.Cause != 0:
		s.spoilt = true
		e.ledger.Abort(now, s.number, f.found)
	case len(f.pending) > 0:
		e.ledger.Open(now, s.number) // so that a silent peer is left out, though the step has no operation
	default:
		return true
	}
	return false
}

// unmatched returns the founders in the open step whose states are not known to be the same as these.
func (e *Elastic) unmatched(g *firstStates) mesh.SiteSet {
	return e.founders.others & e.summing() &^ g.matched
}

// summing returns the sites among which the members run the open step.
func (e *Elastic) summing() mesh.SiteSet {
	if e.seen.member {
		return e.job.set
	}
	return e.Members()
}

func (e *Elastic) askFounders(now time.Time, group uint32) {
	j, g := e.job, e.founders.groups[group]
	if g == nil {
		return
	}
	unasked := e.unmatched(g) &^ g.asked
	for _, seat := range e.Seats() {
		site, peer := seat.Site(), mesh.HostOf(seat.Hosts, group)
		if !unasked.Has(site) {
			continue
		}
		peers := func() []mesh.Host {
			return slices.DeleteFunc([]mesh.Host{peer}, func(h mesh.Host) bool { return !j.engine.knows(h) })
		}
		request := transfer.Request{Peers: peers, Urgent: true, Ended: func() { j.engine.transport.TickBy(j.now) }}
		for _, own := range g.hashes {
			theirs := j.engine.transfers.Get(now, e.nameAfter(own.commits, blobFirstHash, group), request)
			e.founders.pending = append(e.founders.pending, comparison{g, peer, own.hash, theirs})
		}
		g.asked = g.asked.With(site)
	}
}

// concludeComparison reports whether a comparison is over, and if so notes what has come of it.
func (e *Elastic) concludeComparison(c comparison) bool {
	engine, site := e.job.engine, c.peer.Site
	done, err := c.theirs.Result()
	switch {
	case !e.summing().Has(site) && (!done || err != nil):
		c.theirs.Cancel()
		c.group.asked &^= mesh.SetOf(site)
	case !done:
		return false
	case err == nil:
		if theirs := c.theirs.Take(); len(theirs) > 0 && !bytes.Equal(theirs, c.own) {
			e.refuseFounders(site, fmt.Sprintf("%s and %s began with different states", engine.names[engine.transport.Self().Site], engine.names[site]))
		}
		c.group.matched = c.group.matched.With(site)
	case engine.knows(c.peer) && engine.transport.Protocol(c.peer) == withoutHashes:
		c.group.matched = c.group.matched.With(site)
	}
	return true
}

// findUnmatched refuses a founder whose caller does not share its state when the others do.
func (e *Elastic) findUnmatched(now time.Time) {
	for _, group := range e.job.groups {
		if g := e.founders.groups[group]; g != nil && e.unmatched(g) != 0 && len(g.hashes) == maxUnmatched && now.Sub(g.since) >= unmatchedTime {
			site := e.unmatched(g).Sites()[0]
			e.refuseFounders(site, fmt.Sprintf("%s has shared none of the last %d states that were wanted", e.job.engine.names[site], maxUnmatched))
		}
	}
}

func (e *Elastic) refuseFounders(site mesh.Site, why string) {
	e.founders.found = cmp.Or(e.founders.found, commit.Fault{Site: site, Cause: commit.Mismatch, Detail: refusalPrefix + why})
}

// findFirstHash has the asker wait until this host has sealed the step that the asker is in, which that needs anyway.
func (e *Elastic) findFirstHash(name transfer.Name) (blob *transfer.Blob, coming bool) {
	f, s := &e.founders, e.job.step
	switch g := f.groups[name.Group]; {
	case name != e.nameAfter(name.Number, blobFirstHash, name.Group):
		return nil, false
	case g != nil && g.after(name.Number) != nil:
		return transfer.NewBlob(g.after(name.Number)), false
	case f.skipped || (e.applied > 0 && f.others == 0):
		return exemptHash, false
	}
	return nil, e.current && (e.applied < name.Number || (e.applied == name.Number && (s == nil || !s.sealed)))
}
