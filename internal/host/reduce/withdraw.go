package reduce

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Half of a step may have its trees before a host finds that it is slow. So that host may withdraw from a slice that it has not summed.
// The slice's first trees can then never give a result, since they lack its input. The leader gives it others, and every member
// starts it again from its own input. That happens to a slice at most once, and each message says which trees it is for.

// shed withdraws from the newest slices, until this host could take in the sums that it is owed by the time that it has its results.
func (a *Attempt) shed(now time.Time, rate float64) {
	j := a.job
	var owed int
	var newest *Op
	for _, o := range a.ops {
		if o.mayRedo() {
			for i := range o.slices {
				owed += o.extraSums(i) * o.slices[i].size
			}
			newest = o
		}
	}
	if owed == 0 {
		return
	}
	c := a.column(now, newest.name.Group)
	if c.limited == 0 {
		return
	}
	excess := owed - int((c.rates[j.rank]/c.pace-1)*float64(a.missing))
	if float64(j.travelling(max(excess, 0))) < xSlack*rate {
		return
	}
	for _, o := range slices.Backward(a.ops) {
		for to := len(o.slices); to > 0 && excess > 0 && o.mayRedo(); to-- {
			from := to
			for ; from > 0 && to-from < maxRun && excess > 0 && o.mayWithdraw(from-1); from-- {
				excess -= o.extraSums(from-1) * o.slices[from-1].size
			}
			if from < to {
				o.withdraw(now, from, to)
				to = from + 1
			}
		}
	}
}

// mayRedo reports whether the operation's slices may be started again. With error feedback, two tasks would write one residual.
func (o *Op) mayRedo() bool {
	return o.fitted() && !o.complete && o.residual == nil
}

// extraSums returns how many more chunks of a slice this member waits for than a leaf would.
func (o *Op) extraSums(i int) (count int) {
	sl, self := &o.slices[i], o.attempt.job.rank
	if sl.trees == nil || sl.summed {
		return 0
	}
	for rank, parent := range sl.trees.Reduce {
		if rank != self && int(parent) == self && (sl.partials == nil || sl.partials[rank].frame == nil) {
			count++
		}
	}
	if sl.trees.Root == self {
		count--
	}
	return max(count, 0)
}

func (o *Op) mayWithdraw(i int) bool { return !o.slices[i].again && o.extraSums(i) > 0 }

func (o *Op) withdraw(now time.Time, from, to int) {
	j := o.attempt.job
	m := o.message(kindWithdraw, from)
	m.Body = []byte{byte(to - from)}
	if j.rank == 0 {
		o.reassign(now, from, to)
		return
	}
	for i := from; i < to; i++ {
		o.redo(now, i)
	}
	for rank := range j.sites {
		if rank == 0 || (rank != j.rank && xAll > 0) {
			o.attempt.send(now, rank, m, transport.Message{Class: wire.Control})
		}
	}
}

func (o *Op) takeWithdrawal(now time.Time, m Message) transport.Verdict {
	from := int(m.slice)
	if len(m.Body) != 1 || from+int(m.Body[0]) > len(o.slices) || !o.fitted() || o.residual != nil {
		return transport.Invalid
	}
	to := from + int(m.Body[0])
	if o.attempt.job.rank != 0 {
		for i := from; i < to; i++ {
			o.redo(now, i)
		}
		return transport.Used
	}
	if to > o.assigned {
		return transport.Invalid
	}
	o.reassign(now, from, to)
	return transport.Used
}

// reassign is for a leader. Another member may have withdrawn from some of the slices already.
func (o *Op) reassign(now time.Time, from, to int) {
	a := o.attempt
	choose, how := o.treesFor(now)
	f := a.fitter(now, o.name.Group, &a.loads)
	for from < to {
		var chosen []*schedule.Trees
		for i := from; i < to && !o.slices[i].again; i++ {
			sl := &o.slices[i]
			f.count(sl.trees, -float64(sl.size))
			if !o.redo(now, i) {
				return
			}
			chosen = append(chosen, choose(sl))
		}
		if len(chosen) > 0 {
			o.giveTrees(now, from, chosen, how)
		}
		from += len(chosen) + 1
	}
}

// redo forgets all that a slice has done by its first trees, unless it has already. It reports false if the attempt has failed.
func (o *Op) redo(now time.Time, i int) bool {
	a, sl := o.attempt, &o.slices[i]
	switch {
	case sl.again:
		return true
	case sl.finished || sl.result != nil:
		o.broken(now, a.job.rank, i, "it has a result, though a member has withdrawn from it")
		return false
	}
	if sl.trees != nil {
		a.treeless += o.spec.work(sl.size)
		o.expect(sl, -sl.expected)
	}
	if sl.up != nil {
		sl.up.cancel()
	}
	sl.release()
	o.redone++ //DBG1
	*sl = slice{owner: sl.owner, offset: sl.offset, size: sl.size, again: true}
	return true
}
