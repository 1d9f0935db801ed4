package panel

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// MaxStored is the size at which a store takes no more claims: some four million finished runs.
	MaxStored = 1 << 30
	// lateEnds is how many ended processes are kept in mind, for views that reach the relay after their delegates have ended.
	lateEnds = 1024
)

// Acceptor is one life of one relay, as hosts' questions see it. It has no clock, and is not safe for concurrent use.
//
// While its disk cannot be written it goes on in memory, over what the disk has, and marks its answers Unsaved. So a site's only
// relay can still pass checks and take claims. But a restart would bring back the disk's copy of a run without the votes
// given since. So those answers name no copy, and count only as an empty relay's do.
type Acceptor struct {
	// Limit is MaxStored, unless it is changed.
	Limit int64
	// Anchor, if it is set before the first use, lets this life follow the last (anchor.go).
	Anchor Anchor

	self     Voter
	storage  Storage
	rand     *rand.Rand
	examiner examiner // of what it pulls
	shelf    shelf
	gone     []Process
	synced   bool    // in this life: until then, what is read may have been written by the last and never synced
	fault    error   // why the disk cannot be written
	unsaved  unsaved // since it could not; nil without a fault
	anchored anchorage
}

// NewAcceptor begins a life. Its random numbers must differ from those of every other.
func NewAcceptor(site mesh.Site, relay uint8, storage Storage, random *rand.Rand) *Acceptor {
	return &Acceptor{Limit: MaxStored, self: Voter{Site: site, Relay: relay, Life: random.Uint64() | 1}, storage: storage, rand: random}
}

// Answer does as a host asks, and waits for the disk. It keeps the question's slices.
func (a *Acceptor) Answer(q Question) (answer Answer) {
	a.update(func(x index) { answer = a.answer(x, q) })
	return answer
}

// HostEnded records that the lifeline of a process at this site has ended, in every run that it is a delegate of.
func (a *Acceptor) HostEnded(p Process) {
	a.update(func(x index) { a.hostEnded(x, p) })
}

// Sync tries the disk, and saves all that is unsaved if it works.
func (a *Acceptor) Sync() {
	a.fail(a.transact(func(tx Tx) {
		a.unsaved.saveTo(tx)
		x := index{tx: tx}
		x.setPulled(x.pulled()) // so that there is something to write
	}))
	a.synced = true
}

func (a *Acceptor) fail(err error) {
	a.fault = err
	switch {
	case err == nil:
		a.unsaved = nil
	case a.unsaved == nil:
		a.unsaved = unsaved{}
	}
}

// update runs a transaction, more than once if it must.
func (a *Acceptor) update(do func(index)) {
	if !a.synced {
		a.Sync()
	}
	if a.fault == nil {
		found := a.shelf
		a.fail(a.transact(func(tx Tx) { do(a.index(tx)) }))
		if a.fault != nil {
			a.shelf = found // all that it read is void
		}
	}
	if a.fault != nil {
		_ = a.transact(func(tx Tx) { do(a.index(overlay{tx, a.unsaved})) }) // it writes nothing, so cannot fail
	}
}

// transact is Storage.Update. If the contents are swapped, it begins a new life, and tries again.
func (a *Acceptor) transact(do func(Tx)) error {
	for {
		err := a.updateAnchored(do)
		if !errors.Is(err, ErrSwapped) {
			return err
		}
		a.self.Life, a.anchored = a.rand.Uint64()|1, anchorage{}
		clear(a.unsaved)
	}
}

func (a *Acceptor) hostEnded(x index, p Process) {
	if !slices.Contains(a.gone, p) {
		a.gone = append(a.gone[max(len(a.gone)+1-lateEnds, 0):], p)
	}
	for _, e := range slices.Collect(x.under(delegateKey(p), RunID{})) {
		a.keep(x, e, e, nil)
	}
}

// keep replaces an entry, given the certificates of any new warrants, and returns it as it then is.
func (a *Acceptor) keep(x index, old, e entry, cs Certificates) (kept entry, fits bool) {
	e.witness(a.gone)
	switch {
	case e.Standing == Unknown || e.Standing.Finished():
		e = entry{Record: Record{Run: e.Run, Elastic: e.Elastic, Standing: e.Standing}, warrants: Warrants{Standing: e.warrants.Standing}}
	case e.copy == 0:
		e.copy = a.rand.Uint64() | 1
	}
	if !x.put(old, e) {
		return old, false
	}
	x.keepCertificates(&e, cs)
	return e, true
}

func (a *Acceptor) answer(x index, q Question) Answer {
	a.guardAnchor(q.Verb)
	answer, e := Answer{Ticket: q.Ticket, Voter: a.self, Pulled: x.pulled(), Unfit: a.fault != nil, Unsaved: a.fault != nil}, x.get(q.Run)
	switch {
	case q.Verb == Read && q.Run == RunID{}:
		answer.Wills = x.archived(q.Wills)
	case q.Verb < Claim:
	case q.Verb == Claim && e.Standing == Unknown && x.tx.Size() >= a.Limit:
		answer.Refusal = Full
	case q.Verb == Claim && e.Standing == Unknown && len(a.unsaved) >= maxUnsaved:
		answer.Refusal = DiskFailed
	default:
		next, fits := e, false
		answer.Refusal = next.apply(q)
		e, fits = a.keep(x, e, next, Certificates{q.Certificate})
		if !fits {
			answer.Refusal = Invalid
		}
	}
	answer.Voter.Copy, answer.Copied, answer.Standing, answer.Stamp = e.copy, e.copied, e.Standing, e.View.Stamp()
	if answer.Unsaved && (q.Verb == Prepare || q.Verb == Accept || q.Verb == Fence) && (x.onDisk(q.Run) || errors.Is(a.fault, ErrUnread)) {
		answer.Voter.Copy = 0
	}
	if q.Verb == Fence {
		answer.Witnessed = e.witnessed
	}
	p := page{room: MaxRecord - answerRoom}
	p.fits(x, 0, e.warrants.Standing)
	switch {
	case q.Verb == Look || q.Verb == Claim:
		answer.More = p.addOthers(x, q)
	case (q.Verb == Store || q.Verb == Accept) && answer.Refusal == Granted:
	case e.copy != 0 && (q.Verb != Check || answer.Stamp.After(q.Stamp)):
		p.add(x, e)
	}
	answer.Records, answer.Warrant, answer.Warrants, answer.Certificates = p.records, e.warrants.Standing, p.warrants, p.certificates
	return answer
}

// apply is the rule for every verb that writes.
func (e *entry) apply(q Question) Refusal {
	switch {
	case !q.sensible():
		return Invalid
	case q.Verb >= Fence:
		if e.Standing == Unknown {
			e.advance(q.record(), q.Warrants.View)
		}
		e.raise(q.Verb.standing(), q.Warrants.Standing)
	case e.Standing >= Fenced:
		return Over
	default:
		e.advance(q.record(), q.Warrants.View)
	}
	e.witness(q.Gone)
	switch {
	case q.Verb == Store && e.View.Stamp().After(q.View.Stamp()):
		return Superseded
	case q.Verb != Prepare && q.Verb != Accept:
		return Granted
	case e.View.Number > q.View.Number || e.Promised.After(q.Ballot):
		return Superseded
	case q.Verb == Accept:
		e.Accepted, e.Successor = q.Ballot, q.Successor
	}
	e.Promised = q.Ballot
	return Granted
}

func (q *Question) sensible() bool {
	switch {
	case q.Run == RunID{}:
		return false
	case q.Verb == Claim:
		return q.View.Number == 0
	case q.Verb == Store:
		return q.View.Number > 0
	case q.Verb == Prepare || q.Verb == Accept:
		return q.View.Number > 0 && q.Ballot.After(Ballot{}) && (q.Verb == Prepare || q.Successor.Number > q.View.Number)
	}
	return true
}
