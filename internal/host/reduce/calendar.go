package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/schedule"
)

// A step of middling size is all start and end, so its opening covers the whole of it, with trees from a calendar (schedule/calendar.go).
// A leader expects such a step after it has had one. Its workers draft the calendar meanwhile, and no step waits for that.

// forecast is the step that a leader expects: the largest of the last few. Its bytes are those of all-reduces that need trees.
type forecast struct {
	bytes  int
	groups map[uint32]int
	until  uint64 // the first step that no longer expects it
}

// expects returns about how many bytes each site's step will put on the links.
func (j *Job) expects() float64 {
	return float64(j.travelling(j.forecast.bytes)) / j.listedPart()
}

// foresee notes a leader's step once that is sealed, and begins a calendar for the next like it.
func (a *Attempt) foresee(now time.Time) {
	j := a.job
	if a.foreseen || !a.sealed || j.rank != 0 || !j.usesOpenings() {
		return
	}
	f := forecast{groups: map[uint32]int{}, until: a.step + largeMemory}
	var last *Op
	for _, o := range a.ops {
		if o.slices == nil { // it has yet to start
			return
		}
		if o.takesOpening() {
			f.bytes, f.groups[o.name.Group], last = f.bytes+o.spec.Size, f.groups[o.name.Group]+o.spec.Size, o
		}
	}
	a.foreseen = true
	if last == nil || (2*f.bytes < j.forecast.bytes && a.step < j.forecast.until) {
		return
	}
	j.forecast = f
	if j.scheduler.WantsCalendar(now, j.expects()) {
		a.draft = j.scheduler.Draft(now, j.expects(), j.cfg.Reproducible)
		if a.draft != nil {
			last.draft()
		}
	}
}

// draft has a little more of a calendar made, after the step's own tasks.
func (o *Op) draft() {
	d := o.attempt.draft
	o.newTask(func(*Task, *codec.Worker) { d.Work() }, func(_ *Task, now time.Time) {
		if d.Done() {
			d.Adopt(now)
			o.attempt.draft = nil
		} else {
			o.draft()
		}
	}).queue()
}

// fromCalendar returns the bytes that the group is expected to have in the next step, and trees for them; or no trees, if it is not to have a calendar.
func (o *Op) fromCalendar(now time.Time) (bytes int, trees []*schedule.Trees) {
	j := o.attempt.job
	bytes = j.forecast.groups[o.name.Group]
	if bytes == 0 || o.attempt.step >= j.forecast.until || !j.scheduler.WantsCalendar(now, j.expects()) {
		return 0, nil
	}
	return bytes, j.scheduler.FromCalendar(now, (bytes+j.cfg.SliceSize-1)/j.cfg.SliceSize)
}
