package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A slice's trees may name an adder at any site: a sibling that takes the member's place in them.
//
//	children's sums ─► adder ─► parent      result ─► adder ─► children
//	                     ▲                              ▼
//	            the member's input                   the member
//
// The member then sends its input once and gets the result once. The input travels exactly, and the adder does
// just what the member would have, with the same slots and checks. So the bits are the same.
//
// An adder needs no step of its own. Each chunk for it begins with a brief, which has all that a member
// would know from its caller and its leader. It keeps slots until the step is decided or the view changes, as a member does, and only
// for slices that some leader's window has let out. Nothing that it holds outlives it: a process that takes its place is in another view.

// addedOp tells an adder's operations apart. Those of members that disagree never meet there, and their leader finds them out.
type addedOp struct {
	Name
	spec Spec
	past uint32
}

// sibling returns the host that is so many places after a rank's member of a group.
func (j *Job) sibling(group uint32, rank int, places uint8) mesh.Host {
	member := j.placement.Host(group, rank)
	if places == 0 {
		return member
	}
	hosts := j.placement.Hosts[rank]
	return hosts[(slices.Index(hosts, member)+int(places))%len(hosts)]
}

// adder returns a rank's, or 0. A lossy codec has none: to round the input on its way would break the codec's bound, and not to would send more than it saved.
func (o *Op) adder(t *schedule.Trees, rank int) uint8 {
	if len(t.Adders) == 0 || o.spec.Kind != AllReduce || o.spec.Size == 0 || o.codec().Lossy() {
		return 0
	}
	return uint8(int(t.Adders[rank]) % len(o.attempt.job.placement.Hosts[rank]))
}

// relieved returns the ranks that have adders.
func (o *Op) relieved(sl *slice) (ranks mesh.SiteSet) {
	for rank := range sl.trees.Adders {
		if o.adder(sl.trees, rank) != 0 {
			ranks = ranks.With(mesh.Site(rank))
		}
	}
	return ranks
}

// addsElsewhere reports whether this site's sum is made by an adder. A leaf has none to make.
func (o *Op) addsElsewhere(sl *slice) bool {
	rank := o.attempt.job.rank
	if o.adder(sl.trees, rank) == 0 {
		return false
	}
	children, _ := sl.trees.Children(rank)
	return children > 0
}

// toAdder addresses a chunk to a rank's adder, if it has one.
func (o *Op) toAdder(now time.Time, m *Message, rank int) {
	a, sl := o.attempt, o.slice(int(m.slice))
	m.adder = o.adder(sl.trees, rank)
	if m.adder != 0 {
		age := max(a.job.host.age(now)-sl.priority, 0)
		m.brief = append(sl.modes.append(sl.trees.Append(make([]byte, 0, 3*len(sl.trees.Adders)+32))), o.shift)
		m.brief = wire.AppendNumbers(m.brief, uint64(age), uint64(sl.perHop), uint64(a.untilTail()))
	}
}

// handOver sends this member's input to its adder.
func (o *Op) handOver(now time.Time, i int) {
	sl, t := &o.slices[i], o.sliceTask(now, i, (*Task).pack, (*Task).sendInput)
	sl.summed = true
	t.read(sl.offset, sl.size)
	t.queue()
}

func (t *Task) sendInput(now time.Time) {
	o, i := t.op, t.sum.Number
	a, j, sl := o.attempt, o.attempt.job, &o.slices[i]
	if t.err != nil {
		o.damaged(now, j.host.sender.Self(), i, t.err)
		return
	}
	if sl.trees.Root != j.rank {
		*a.backlog(j.sites[sl.trees.Reduce[j.rank]], sl.modes.reduce) -= uint64(sl.expected)
	}
	m := o.chunk(kindInput, i)
	o.toAdder(now, &m, j.rank)
	a.sendChunk(now, j.rank, m, &t.out, sl.sending(transport.Direct, 0))
}

// handBack sends an adder's member its result.
func (o *Op) handBack(now time.Time, i int, out *parcel) {
	rank, m := o.attempt.job.rank, o.chunk(kindResult, i)
	m.ranks = mesh.SetOf(mesh.Site(rank))
	o.attempt.sendChunk(now, rank, m, out, o.adding[i].sending(transport.Direct, 0))
}

// takeFault hears from this member's adder that a check has failed there.
func (o *Op) takeFault(now time.Time, m Message) transport.Verdict {
	r := wire.NewReader(m.Body)
	rank, detail := int(r.U8()), r.Text()
	if r.Err() != nil || rank >= len(o.attempt.job.sites) {
		return transport.Invalid
	}
	o.attempt.spoilt = true
	o.diverge(now, rank, detail)
	return transport.Used
}

// Add takes a message that Admit has passed, for a group that this host does not own, in a step that may be open.
// If the verdict is Kept it has taken the frame too.
func (j *Job) Add(now time.Time, m Message) transport.Verdict {
	o := j.addedOp(now, &m)
	if m.Kind == kindAskRoom {
		o.sayRoom(now)
		return transport.Used
	}
	r := wire.NewReader(m.Body)
	t, how, shift := schedule.ReadTrees(&r, len(j.sites)), modes{transport.Mode(r.U8()), transport.Mode(r.U8())}, r.U8()
	age, perHop, untilTail := r.Number(math.MaxInt64/2), r.Number(uint64(time.Hour)), r.Number(uint64(time.Hour))
	m.Body = r.Rest()
	i, size := int(m.slice), evenSize(m.spec.Size, j.cfg.SliceSize)
	if r.Err() != nil || t.Hash != m.trees || max(how.reduce, how.spread) >= transport.Modes || shift > codec.MaxInputShift ||
		i*size >= m.spec.Size || m.spec.Check(0, 1, m.spec.Size, m.spec.Size) != nil || j.sibling(m.Group, j.rank, o.adder(t, j.rank)) != j.host.sender.Self() {
		return transport.Invalid
	}
	sl := o.adding[i]
	if sl == nil {
		sl = &slice{owner: anyRoot, size: min(size, m.spec.Size-i*size), trees: t, modes: how, onward: mesh.Below(len(j.sites)),
			priority: j.host.age(now) - int64(age), perHop: time.Duration(perHop)}
		o.adding[i] = sl
	}
	if t.Hash != sl.trees.Hash || (m.Kind != kindResult && !o.addsElsewhere(sl)) {
		o.broken(now, m.from, i, "a chunk came by another tree")
		return transport.Used
	}
	if m.Kind == kindInput {
		o.shift = shift
	}
	if a, tail := o.attempt, now.Add(time.Duration(untilTail)); a.tail.IsZero() || tail.Before(a.tail) {
		a.tail = tail
	}
	j.host.meter.in.add(now, len(m.Body))
	return o.takeChunk(now, m)
}

func (j *Job) addedOp(now time.Time, m *Message) *Op {
	at := slices.IndexFunc(j.adding, func(a *Attempt) bool { return a.view == m.View && a.step == m.Step })
	if at < 0 {
		at, j.adding = len(j.adding), append(j.adding, j.newAttempt(now, m.View, m.Step, nobody{}))
		j.adding[at].adding = map[addedOp]*Op{}
	}
	a, name := j.adding[at], addedOp{m.Name, m.spec, m.past}
	if a.adding[name] == nil {
		o := &Op{attempt: a, name: m.Name, spec: m.spec, past: m.past, adding: map[int]*slice{}}
		a.adding[name], a.ops = o, append(a.ops, o)
	}
	a.now = now
	return a.adding[name]
}

// nobody owns an adder's attempt, which is never done and tells its faults to members.
type nobody struct{}

func (nobody) Failed(time.Time, Fault)                 {}
func (nobody) Worked(time.Time)                        {}
func (nobody) Sent(int)                                {}
func (nobody) Arrived(time.Time, mesh.Site, int, bool) {}

// StopAdding ends this host's work for its siblings in the steps that are over.
func (j *Job) StopAdding(over func(Name) bool) {
	j.adding = slices.DeleteFunc(j.adding, func(a *Attempt) bool {
		if !over(Name{View: a.view, Step: a.step}) {
			return false
		}
		a.Stop()
		return true
	})
}

// Adding reports whether another host still lacks something that this one has made for a sibling.
func (j *Job) Adding() bool { return slices.ContainsFunc(j.adding, (*Attempt).Busy) }

// AddSiblingsWork adds what this host has yet to send for its siblings.
func (j *Job) AddSiblingsWork(w *mesh.Work) {
	for _, a := range j.adding {
		w.Add(a.unsent)
	}
}

// runForSibling runs a task in buffers of its own. If it adds, the last of its inputs is the member's, which is held to its hash before and after.
func (t *Task) runForSibling(w *codec.Worker) {
	dst := wire.Alloc(t.borrows)
	t.dst = dst.B
	if t.ranks == 0 {
		t.run(t, w)
	} else {
		t.addWithInput(w)
	}
	if t.out.Borrowed {
		t.out.frame, dst, t.out.Borrowed = dst, t.out.frame, false
	}
	dst.Release()
}

func (t *Task) addWithInput(w *codec.Worker) {
	own, last := wire.Alloc(t.borrows), len(t.inputs)-1
	defer own.Release()
	input, err := w.Unpack(own.B, t.inputs[last].body, t.sum.Slice)
	if err != nil {
		t.err, t.culprit = err, last
		return
	}
	t.sum.Own = own.B
	t.run(t, w)
	if t.err == nil && codec.Hash(t.sum.Number, own.B) != input.Hash {
		t.err, t.culprit = codec.ErrSum, codec.Here
	}
}
