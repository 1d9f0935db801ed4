package naming

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

const (
	// lapse is more than two polls.
	lapse = 1250 * time.Millisecond
	// vigilTime is enough for peers to have dismissed an old process that has woken.
	vigilTime = 4 * time.Second
)

// vigil keeps a founder that was paused or cut off from ending the run of the launch that has replaced it. Such a founder
// first watches the runs that it has found, and gives way to one whose delegate goes on checking. One that is only claimed
// has no checks to show yet, and gets vigilTime to begin. Nothing but that run's life rests on it.
type vigil struct {
	asker
	checks   map[checkedAt]uint32
	liveAt   time.Duration // by asker.elapsed
	sawClaim bool
}

type checkedAt struct {
	run   panel.RunID
	relay uint8
}

func (v *vigil) take(a *panel.Answer) {
	at := checkedAt{a.Run, a.Voter.Relay}
	if before, seen := v.checks[at]; seen && a.Checks > before && a.Standing == panel.Open {
		v.liveAt = v.elapsed
	}
	v.checks[at] = a.Checks
}

// noteAbsence finds whether this founder has ever been out of touch with its relays.
func (f *Founding) noteAbsence(now time.Time) {
	f.absent = f.absent || (!f.touched.IsZero() && now.Sub(f.touched) > lapse)
	if f.inTouch || f.touched.IsZero() {
		f.touched, f.inTouch = now, false
	}
}

// keepsVigil reports whether it must go on watching.
func (f *Founding) keepsVigil(now time.Time, found []panel.RunID) bool {
	site, v := f.cfg.site(), &f.vigil
	rival := func(s panel.Seat) bool { return s.Delegate.Host.Site == site && s.Delegate != f.cfg.Self }
	found = slices.DeleteFunc(slices.Clone(found), func(run panel.RunID) bool {
		r := f.search.found[run]
		return (r.Standing != panel.Open && r.Standing != panel.Claimed) || len(r.Gone) > 0 || !slices.ContainsFunc(r.View.Seats, rival)
	})
	v.sawClaim = v.sawClaim || slices.ContainsFunc(found, func(run panel.RunID) bool { return f.search.found[run].Standing == panel.Claimed })
	mayBegin := v.sawClaim && v.elapsed < vigilTime
	if !f.absent || len(found) == 0 || (v.elapsed-v.liveAt >= lapse && !mayBegin) {
		return false
	}
	if v.round(now, wideGap) {
		for _, run := range found {
			v.ask(mesh.SetOf(site), panel.Read, run, panel.Question{})
		}
	}
	f.wait, f.due, f.replaced = Wait{Site: site, For: "another process there may be running this job"}, v.due, v.liveAt >= vigilTime
	return true
}
