package naming

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// watchGap is the time between a Watch's questions. The wait may be long, and each answer has a whole record.
const watchGap = 2 * time.Second

// Watch finds whether a run's silent delegates are still to be waited for. As for founders, only a relay's word ends that wait.
// It only reads. When to give up rests on it, and when to try a revival, but never whether that may go on.
type Watch struct {
	asker
	run    panel.RunID
	record panel.Record
}

// NewWatch returns one that has asked nothing.
func NewWatch(cfg Config) *Watch { return &Watch{asker: asker{cfg: &cfg, id: cfg.Asker}} }

// Ask has some sites' relays, and this one's, asked about a run now and then. What they have said of another is forgotten.
func (w *Watch) Ask(now time.Time, run panel.RunID, sites mesh.SiteSet) {
	if run != w.run {
		*w = Watch{asker: asker{cfg: w.cfg, id: w.id, number: w.number}, run: run}
	}
	if !now.Before(w.due) {
		w.number, w.due = w.number+1, now.Add(watchGap)
		w.ask(sites.With(w.cfg.site()), panel.Read, run, panel.Question{})
	}
}

// Answered takes in a relay's answer.
func (w *Watch) Answered(a *panel.Answer) {
	if a.Run != w.run || !w.takes(a) {
		return
	}
	known := &w.record
	known.Standing = max(known.Standing, a.Standing)
	if r, ok := a.Record(); ok {
		known.Gone = mesh.Merge(known.Gone, r.Gone, len(known.Gone)+len(r.Gone))
	}
}

// SawEnd reports whether a relay has seen a delegate of the run end.
func (w *Watch) SawEnd(p panel.Process) bool { return slices.Contains(w.record.Gone, p) }

// Awaits reports whether a delegate of the run may still be in it. The view is the latest that the caller knows of.
func (w *Watch) Awaits(h mesh.Host, v panel.View) bool {
	ended := func(s panel.Seat) bool { return s.Delegate.Host == h && w.SawEnd(s.Delegate) }
	return !w.record.Standing.Finished() && !slices.ContainsFunc(v.Seats, ended) && !HostRemoved(w.cfg.Cluster, v, h)
}
