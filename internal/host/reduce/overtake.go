package reduce

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// overtakeTime is how long an operation that every member has begun waits behind
// one that some member has not. It is well above the time that news of them can cross by.
const overtakeTime = 500 * time.Millisecond

// begunBy records, at a leader, that a member has an operation.
func (o *Op) begunBy(now time.Time, rank int) {
	o.begun = o.begun.With(mesh.Site(rank))
	if o.ready.IsZero() && o.begun == mesh.Below(len(o.attempt.job.sites)) {
		o.ready = now
	}
}

// overtake moves to the front an operation that is held up by one that cannot
// finish yet, and returns how much more may then be assigned. Members need agree
// only on the order within a group, so one may be waiting for the first to begin the second.
func (a *Attempt) overtake(now time.Time) (stuck int) {
	i := slices.IndexFunc(a.waiting, func(o *Op) bool { return !o.ready.IsZero() })
	if i < 0 || now.Sub(a.waiting[i].ready) < overtakeTime {
		return 0
	}
	o := a.waiting[i]
	copy(a.waiting[1:], a.waiting[:i])
	a.waiting[0] = o
	a.unready = slices.DeleteFunc(a.unready, func(o *Op) bool { return !o.ready.IsZero() })
	if len(a.unready) == 0 {
		return 0
	}
	for _, o := range a.unready {
		stuck += o.work(0, o.assigned)
	}
	return stuck
}
