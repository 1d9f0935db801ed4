package reduce

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Digest is the same at two members only if their results are.
type Digest [2]uint64

// Fault is why an attempt cannot give a right result.
type Fault struct {
	Site     mesh.Site // that is to blame
	Mismatch bool      // the members' callers asked for different things; otherwise a check has failed
	Detail   string
}

// Owner hears what becomes of an attempt. Only Worked may call back.
type Owner interface {
	Failed(now time.Time, f Fault)
	// Worked says that a task has finished, so that Advance is due.
	Worked(now time.Time)
	// Sent and Arrived tell of each message. begun means that it only says that its sender has the operation.
	Sent(bytes int)
	Arrived(now time.Time, from mesh.Site, bytes int, begun bool)
}

// Attempt is one host's part in running a step once. Nothing of it is kept for another, unless it commits.
type Attempt struct {
	job        *Job
	owner      Owner
	view, step uint64
	begun      time.Time
	now        time.Time // of the last input
	groups     map[uint32]*strand
	dealt      int // of those
	ops        []*Op
	pending    int // operations without their whole result
	unopened   int // groups whose next opening has yet to come
	digest     Digest
	sealed     bool
	spoilt     bool // a check has failed here
	lease      Lease
	batches    batches

	unacked      map[*outgoing]bool
	unsent       mesh.Work
	inside       uint64 // the bytes for siblings, which are in no link's backlog
	work         int    // of all its operations
	missing      int    // the work whose results this host lacks: see Op.work
	treeless     int    // and that for which it has no trees yet
	large        bool   // it has had more than a tail
	unreviewed   []finished
	earlyReviews []earlyReview
	reviewing    int       // tasks that read results
	lagged       bool      // some host of the job's sites has
	firstSent    time.Time // a chunk
	tried        bool      // see keepsUp
	told         telling
	diversions   diversions
	asking       asking
	handing      handing
	strain       strain

	// At an adder.
	adding map[addedOp]*Op
	tail   time.Time // see untilTail

	// At a leader.
	loads      loads
	offered    loads           // the same, of the next step's openings
	surged     time.Time       // when it first had more to assign than its first window
	opened     bool            // and it may since use the whole
	draft      *schedule.Draft // that its tasks are working on; may be nil
	foreseen   bool            // see foresee
	waiting    []*Op           // with slices that have no trees yet
	unready    []*Op           // that some member may not have begun
	ring       []int           // its order, once chosen
	unassigned int
	unwindowed int // bytes of slices that have had trees with no regard to the links' pace
	unheard    int // work that its own results say nothing of, until its chunks are acknowledged
}

// Begin returns an attempt with no operations. No two of a job's that send anything may have the same view and step.
func (j *Job) Begin(now time.Time, view, step uint64, owner Owner) *Attempt {
	j.latest = j.newAttempt(now, view, step, owner)
	return j.latest
}

func (j *Job) newAttempt(now time.Time, view, step uint64, owner Owner) *Attempt {
	return &Attempt{job: j, owner: owner, view: view, step: step, begun: now, now: now, groups: map[uint32]*strand{},
		unacked: map[*outgoing]bool{}, unsent: mesh.NewWork(len(j.host.sender.Hosts()))}
}

// Request asks for an operation. Its buffers have passed Spec.Check, and are borrowed until the attempt stops.
type Request struct {
	Group uint32
	Spec  Spec
	Dst   []byte
	Src   *Input
	Shift uint8           // of a sum of floats: the input is Src times 2^Shift. Members need not agree on that
	Done  func(time.Time) // called when Dst has the whole result; it must not call back
}

// Add makes a group's next operation, and has its input hashed. It is pending, and sends nothing until it is started.
func (a *Attempt) Add(r Request) *Op {
	g := cmp.Or(a.groups[r.Group], new(strand))
	o := &Op{attempt: a, name: Name{a.view, a.step, r.Group, uint32(len(g.ops))}, spec: r.Spec,
		dst: r.Dst, src: r.Src.src, input: r.Src, shift: r.Shift, done: r.Done}
	a.groups[r.Group], g.ops, a.ops = g, append(g.ops, o), append(a.ops, o)
	a.pending++
	if o.name.Index == 0 && a.job.IsDealt(r.Group) {
		a.dealt++
	}
	o.takeInput()
	return o
}

// Op returns the operation with a name's group and index, or nil.
func (a *Attempt) Op(name Name) *Op {
	if g := a.groups[name.Group]; g != nil && int(name.Index) < len(g.ops) {
		return g.ops[name.Index]
	}
	return nil
}

// Seal says that there will be no more operations.
func (a *Attempt) Seal() { a.sealed = true }

// Advance assigns and reviews what is due. It must follow every other input, and the passing of time.
func (a *Attempt) Advance(now time.Time) {
	if a.lease.ended {
		return
	}
	a.now = now
	a.followCapacity(now)
	a.divert(now)
	a.askSiblings(now)
	a.assign(now)
	a.foresee(now)
	a.review(now)
	a.sendBatches(now)
}

// Done reports whether a sealed attempt holds all its results and has checked them, and then returns their digest.
func (a *Attempt) Done() (Digest, bool) {
	return a.digest, a.sealed && a.pending == 0 && a.unopened == 0 && a.reviewing == 0 && !a.spoilt
}

// Spoilt reports whether a check has failed here, so that it will never be done.
func (a *Attempt) Spoilt() bool { return a.spoilt }

// Pending reports whether some operation lacks its result.
func (a *Attempt) Pending() bool { return a.pending > 0 }

// Busy reports whether this host or another still lacks something of it.
func (a *Attempt) Busy() bool { return a.pending > 0 || len(a.unacked) > 0 }

// Missing returns a measure of the results that have yet to come.
func (a *Attempt) Missing() int { return a.missing }

// Receiving reports whether a site has sent anything for an operation that lacks its result.
func (a *Attempt) Receiving(from mesh.Site) bool {
	return slices.ContainsFunc(a.ops, func(o *Op) bool { return !o.complete && o.heard.Has(from) })
}

// AddWork adds what it has yet to send, and returns the bytes of a mesh.JobWork.
func (a *Attempt) AddWork(w *mesh.Work) (unassigned, outstanding uint64) {
	j := a.job
	w.Add(a.unsent)
	w.AddMotion(mesh.Motion{Job: uint16(j.id), Chunks: j.chunks, Outstanding: uint64(j.travelling(a.missing))})
	return uint64(j.travelling(a.unassigned)), uint64(j.travelling(a.missing))
}

// Stop ends all its work. When it returns no worker and no port is touching its buffers, and none will.
func (a *Attempt) Stop() {
	if a.job.latest == a {
		a.job.latest = nil
	}
	a.waiting, a.unreviewed, a.earlyReviews, a.handing = nil, nil, nil, handing{}
	a.lease.End()
	a.diversions = diversions{}
	a.job.host.tasks.dropEnded()
	if a.draft != nil {
		a.draft.Shelve()
		a.draft = nil
	}
	for out := range a.unacked { // in any order
		a.job.host.sender.Cancel(&out.Message)
		out.release()
	}
	for _, o := range a.ops {
		o.stop()
	}
}

// Commit passes on to the job's later attempts what this one has left for them. Every member must do so, or none.
func (a *Attempt) Commit() {
	a.advanceResiduals()
	a.adoptOpenings()
	if a.large {
		a.job.siblings.lastWork = a.work
	}
	if !a.surged.IsZero() && !a.lagged {
		a.job.calmSteps++
	}
}

// Lacks fails a sealed attempt, because another member has sent a message for an operation that it does not have.
func (a *Attempt) Lacks(now time.Time, m Message) { a.disagree(now, m, "no such operation") }

// disagree fails because another member's operation is not this one's.
// Of the two, the later rank is blamed, so that both ends name the same site.
func (a *Attempt) disagree(now time.Time, m Message, mine string) {
	j := a.job
	a.owner.Failed(now, Fault{Site: j.sites[max(m.from, j.rank)], Mismatch: true,
		Detail: fmt.Sprintf("operation %d of group %d: %s has %v, but %s has %s",
			m.Index, m.Group, j.host.names[j.sites[m.from]], m.spec, j.host.names[j.sites[j.rank]], mine)})
}

// diverge fails because of a check. An adder may have voted, or not yet begun the step. So it leaves that to its member, which still lacks the result.
func (o *Op) diverge(now time.Time, rank int, detail string) {
	a := o.attempt
	if o.adding == nil {
		a.owner.Failed(now, Fault{Site: a.job.sites[rank], Detail: detail})
		return
	}
	m := o.message(kindFault, 0)
	m.Body = wire.AppendText([]byte{byte(rank)}, detail)
	a.send(now, a.job.rank, m, transport.Message{Class: wire.Control})
}
