package collective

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
	if o.ready.IsZero() && o.begun == mesh.Below(len(o.step.job.sites)) {
		o.ready = now
	}
}

// overtake moves to the front an operation that is held up by one that cannot
// finish yet, and returns how much more may then be assigned. Members need agree
// only on the order within a group, so one may be waiting for the first to begin the second.
func (s *Step) overtake(now time.Time) (stuck int) {
	i := slices.IndexFunc(s.waiting, func(o *Op) bool { return !o.ready.IsZero() })
	if i < 0 || now.Sub(s.waiting[i].ready) < overtakeTime {
		return 0
	}
	o := s.waiting[i]
	copy(s.waiting[1:], s.waiting[:i])
	s.waiting[0] = o
	s.unready = slices.DeleteFunc(s.unready, func(o *Op) bool { return !o.ready.IsZero() })
	if len(s.unready) == 0 {
		return 0
	}
	for _, o := range s.unready {
		stuck += o.work(0, o.assigned)
	}
	return stuck
}
