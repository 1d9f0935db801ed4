// Package catchup keeps the hosts of an elastic job level with each other.
//
// A Replica knows how many commits its caller's state includes. At a member it keeps what others will need: a state and the results
// since, for a site that is returning (archive.go); results alone, for one that was only late (arrears.go); and, once it has been left
// out, its own last state (reserve.go). At a host that is behind it fetches those (fetch.go), and hands out the steps
// that were missed, in order (replay.go). Nothing is served across foundings. Founders checks that the first members began alike.
//
// The ledger decides who is a member and what is kept. This package only moves and counts the bytes.
//
// It is a state machine, and not safe for concurrent use.
package catchup

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The kinds of a job's blobs, and what their numbers count.
const (
	BlobResult    = iota + 1 // of one operation, in the step of that number; only a fixed job serves it
	blobState                // a group's, after so many commits
	blobResults              // all of a group's, in the last of so many commits
	BlobFirstHash            // of a group's state after the first commit
	BlobDeals                // where a fixed job's dealt groups were, in the step of that number
)

// Job is what a replica needs of the job that it serves.
type Job interface {
	Member() bool // whether this host is one, by what the job has acted on
	InStep() bool
	Knows(mesh.Host) bool // whether the cluster file names it
	// FallBehind gives up the caller's state and any open step. It calls Drop.
	FallBehind(now time.Time)
	Notify() // tells the caller to look again
	Wake()   // asks for a tick
}

// Ledger is the part of an *elastic.Member that a replica uses.
type Ledger interface {
	Founding() uint64
	Commits() uint64
	Seats() []elastic.Seat
	Err() error
	LastAborts() []commit.Fault

	Kept() (commits uint64, ok bool)
	Owed() (commits uint64, ok bool)

	InReserve() bool
	KeepReserve()
	DropReserve()
	Sources() [][]mesh.Host

	Learn(now time.Time, commits uint64)
	Fetched(now time.Time)
	SkipReplay(now time.Time) bool
	Hold(now time.Time, commits uint64)
	Held() (commits uint64, ok bool)
}

// Replica follows one host's copy of a job's state. The caller has the state itself.
type Replica struct {
	id        uint64 // the job's
	job       Job
	ledger    Ledger
	transport *transport.Transport
	transfers *transfer.Service
	names     *mesh.Numbering // for errors

	// current says that the caller's state is the job's after applied commits.
	current bool
	applied uint64

	archive *archive // while a site is catching up
	reserve *archive // see reserve.go
	arrears arrears
	owing   bool // the last commit lacked a site that is owed its results

	fetch  *fetch // until this host is a member again
	states States // that it has fetched, until the caller takes them
	// leastState is the fewest commits that a state must include to be worth fetching.
	leastState uint64
	overruns   int // since it was last a member, or told
}

// New returns a replica with no state.
func New(id uint64, job Job, ledger Ledger, t *transport.Transport, transfers *transfer.Service, names *mesh.Numbering) *Replica {
	return &Replica{id: id, job: job, ledger: ledger, transport: t, transfers: transfers, names: names}
}

// Founding tells this job from an earlier one of the same name.
func (r *Replica) Founding() uint64 { return r.ledger.Founding() }

// Behind reports whether the caller must catch up before it begins a step.
func (r *Replica) Behind() bool { return !r.current || r.states != nil }

// Applied returns how many commits the caller's state is to include.
func (r *Replica) Applied() uint64 { return r.applied }

// Members returns the sites that the next step would run among.
func (r *Replica) Members() mesh.SiteSet {
	var set mesh.SiteSet
	for _, seat := range r.ledger.Seats() {
		set = set.With(seat.Site())
	}
	return set
}

// IsAt reports whether the caller's state is the job's after so many commits.
func (r *Replica) IsAt(commits uint64) bool { return r.current && r.applied == commits }

// Begin is for a host that has just heard of the job. A founder's state is the job's.
func (r *Replica) Begin(founder bool) { r.current = founder }

// Committed counts a step, whose results the caller is about to apply, and keeps them for sites that need them.
// It was replayed, or has copies by group, or neither. At least so many bytes are kept before a site is too far behind.
func (r *Replica) Committed(head Head, replayed *Replay, copies map[uint32]*transfer.Copy, least int) {
	r.applied, r.owing = r.applied+1, r.owes()
	if replayed != nil {
		r.keepReplayed(replayed, least)
	}
	if copies != nil { // or it voted before it knew that they were wanted
		r.keepResults(head, copies, least)
	}
}

// FollowLedger begins to keep what the members have decided to, and drops what nobody needs.
func (r *Replica) FollowLedger() {
	r.followKept()
	r.followOwed()
	r.followReserve()
}

// FetchState starts to fetch these groups' states, for a replica that has been dropped.
func (r *Replica) FetchState(groups []uint32) { r.fetch = &fetch{replica: r, groups: groups, ahead: 1} }

// FetchMissed starts to fetch these groups' results, from the caller's own state on.
func (r *Replica) FetchMissed(groups []uint32) {
	r.fetch = &fetch{replica: r, groups: slices.Clone(groups), loaded: true, own: true, commits: r.applied, asked: r.applied, ahead: 1}
}

// Advance asks for whatever is needed next.
func (r *Replica) Advance(now time.Time) {
	if r.fetch != nil {
		r.fetch.advance(now)
	}
}

// Fetching returns the groups that it is catching up on.
func (r *Replica) Fetching() []uint32 {
	if r.fetch == nil {
		return nil
	}
	return r.fetch.groups
}

// HasInHand reports whether these groups' states are on their way, or some wait to be taken.
func (r *Replica) HasInHand(groups []uint32) bool {
	return r.states != nil || (r.fetch != nil && !r.fetch.loaded && slices.Equal(groups, r.fetch.groups))
}

// Offered reports whether the site's other hosts have been told that this one has a state, which its caller has yet to take.
func (r *Replica) Offered() bool {
	return r.states != nil || (r.fetch != nil && r.fetch.offered && !r.fetch.loaded)
}

// Replaying reports whether the caller has a state, and is to take its steps from Due.
func (r *Replica) Replaying() bool { return r.fetch != nil && !r.Behind() }

// HasReplayed reports whether a caller that kept its own state has got past the step that it was late for.
func (r *Replica) HasReplayed() bool {
	return r.fetch != nil && r.fetch.own && r.applied > r.fetch.commits
}

// Seated stops catching up, because this host is a member.
func (r *Replica) Seated() {
	r.overruns = 0
	r.stopFetching()
}

func (r *Replica) stopFetching() {
	if r.fetch != nil {
		r.fetch.cancel()
		r.fetch = nil
	}
}

// NeedNextStep is for a caller that cannot replay it. The next state that is fetched includes it, if it has committed.
func (r *Replica) NeedNextStep() { r.leastState = min(r.applied+1, r.ledger.Commits()) }

// Lost is for a caller that has lost its state. Drop must follow.
func (r *Replica) Lost() {
	r.states = nil
	r.DropReserve()
	if r.current { // an older state could lead it the same way again
		r.leastState = max(r.leastState, r.applied)
	}
	if c := r.fetch; c != nil && c.loaded && r.applied == c.commits { // the caller has no use for this one
		r.leastState = max(r.leastState, r.ledger.Commits())
	}
}

// Drop gives up the caller's state, and all that was kept for others but the reserve.
func (r *Replica) Drop() {
	r.current, r.archive, r.arrears = false, nil, arrears{}
	r.stopFetching()
}

// Close forgets every blob. The transfer service must forget the job too.
func (r *Replica) Close() {
	r.DropReserve()
	r.archive, r.fetch, r.states, r.arrears = nil, nil, nil, arrears{}
}

func (r *Replica) blobName(kind uint8, group uint32) transfer.Name {
	return r.nameAfter(r.applied, kind, group)
}

// nameAfter names the founding too: another of the same name counts the same commits.
func (r *Replica) nameAfter(commits uint64, kind uint8, group uint32) transfer.Name {
	return transfer.Name{Job: r.id, Kind: kind, Number: commits, Group: group, Index: uint32(r.Founding())}
}
