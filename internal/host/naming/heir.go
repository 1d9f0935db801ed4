package naming

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// An heir founds a run that goes on from the last commit of another, its forerunner. Of all the heirs of a run, only one may begin.
//
// Two heirs need not share a site, as two launches do. So an heir claims, fences and ends at most of the cluster's sites,
// and begins only once those have the ends. It fences its forerunner last: a rival that has begun by then has left that ended.

const toInherit = "the job is revived; start them, or take them out of the cluster file"

// legacy is what an heir's attempts share.
type legacy struct {
	forerunner panel.RunID
	holder     panel.RunID // its last attempt to have stopped that, which the next must stop in turn
	views      []panel.View
	forfeit    bool // others have ended the forerunner
}

// Follow makes this an heir's founding. It must come before the first Advance.
func (f *Founding) Follow(run panel.RunID) { f.cfg.heir, f.legacy.forerunner = true, run }

// LastViews returns those in which the run that it follows may have been, once it has stopped that.
func (f *Founding) LastViews() []panel.View { return f.legacy.views }

// Fence is Advance for a delegate that only needs LastViews. Any heir may still follow the run.
func (f *Founding) Fence(now time.Time) {
	l := &f.legacy
	if f.endings == nil {
		if answered, vacant := f.Search(now); !answered || !vacant {
			return
		}
		known, found := f.search.found[l.forerunner]
		if !found {
			l.forfeit = true
			return
		}
		f.endings = map[panel.RunID]*ending{l.forerunner: newEnding(&f.cfg, f.newAsker(), known)}
	}
	e := f.endings[l.forerunner]
	e.onlyFence = true
	f.wait = e.advance(now, mesh.SetOf(f.cfg.site()))
	f.due, l.forfeit = e.due, e.done
	if !f.wait.Exists() {
		l.views = e.views()
	}
}

// endAsHeir reports whether the forerunner and all other runs have ended.
func (f *Founding) endAsHeir(now time.Time, found []panel.RunID, founders mesh.SiteSet, words []Word) bool {
	l := &f.legacy
	if f.endings[l.forerunner] == nil && (!slices.Contains(found, l.forerunner) || f.search.found[l.forerunner].Standing.Finished()) {
		l.forfeit = true
	}
	others := slices.DeleteFunc(found, func(run panel.RunID) bool { return run == l.forerunner })
	if l.forfeit || !f.end(now, others, founders, words) {
		return false
	}
	ended := f.end(now, []panel.RunID{l.forerunner}, founders, words)
	switch e := f.endings[l.forerunner]; {
	case e.fenced && l.views == nil:
		l.holder, l.views = f.word.Run, e.views()
	case e.fenced:
		l.holder = f.word.Run
	case e.done:
		l.forfeit = true
	}
	return ended && !l.forfeit
}

// confirm repeats an heir's word that the run has ended, until enough relays have it.
func (e *ending) confirm(now time.Time) Wait {
	wait := awaitRelays(toInherit, e.cfg.lackOfMostSites(e.told.has))
	if wait.Exists() && e.round(now, wideGap) {
		e.ask(e.cfg.everySite(), panel.End, e.record.Run, panel.Question{})
	}
	return wait
}
