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
	views      []LastView
	forfeit    bool // others have ended the forerunner

	contends func(mesh.Site) bool
	rivals   map[panel.RunID]time.Duration // when each one's claim was first waited for, by the search's time
}

// LastView is one in which a run may be, or may have been.
type LastView struct {
	panel.View
	// Idle means that it is only a successor that has been accepted. It may have been chosen, but no site has voted in it.
	Idle bool
}

// Follow makes this an heir's founding. It must come before the first Advance. attempt is past any that this heir has withdrawn.
// contends reports whether another site's delegate may be at work as an heir too.
func (f *Founding) Follow(run panel.RunID, attempt uint64, contends func(mesh.Site) bool) {
	f.word.Attempt = attempt
	f.cfg.heir, f.legacy = true, legacy{forerunner: run, contends: contends, rivals: map[panel.RunID]time.Duration{}}
}

// yield returns the rival that is still given time to begin. To end its claim just as it ends the forerunner would stop both.
// Two that wait for each other give unequal times. Only the job's life rests on these.
func (f *Founding) yield() Wait {
	l, now := &f.legacy, f.search.look.elapsed
	if !f.cfg.heir || l.views != nil {
		return Wait{}
	}
	for _, r := range f.search.runs() {
		if r.Standing != panel.Claimed || r.Run == l.forerunner || !alone(r.View) || len(r.Gone) > 0 {
			continue
		}
		if _, seen := l.rivals[r.Run]; !seen {
			l.rivals[r.Run] = now
		}
		site, given := r.View.Seats[0].Delegate.Host.Site, passOver
		if f.cfg.site() < site {
			given /= 2
		}
		if site != f.cfg.site() && l.contends(site) && now-l.rivals[r.Run] < given {
			return Wait{Site: site, For: "it may be reviving the job"}
		}
	}
	return Wait{}
}

// LastViews returns those in which the run that it follows may have been, once it has stopped that.
func (f *Founding) LastViews() []LastView { return f.legacy.views }

// LikelyViews is Running for an heir. Only LastViews can say for sure which are idle.
func (f *Founding) LikelyViews() (views []LastView) {
	for _, r := range f.search.runs() {
		for _, v := range running(r) {
			views = append(views, LastView{v, v.Number > r.View.Number})
		}
	}
	return views
}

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
		l.views = e.lastViews()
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
		l.holder, l.views = f.word.Run, e.lastViews()
	case e.fenced:
		l.holder = f.word.Run
	case e.done:
		l.forfeit = true
	}
	return ended && !l.forfeit
}

func (e *ending) lastViews() (views []LastView) {
	for _, v := range e.views() {
		views = append(views, LastView{v, e.idle(v)})
	}
	return views
}

// idle reports whether each of a view's voters took the fence in its listed life, before it had stored that view.
// A site votes only on the word of one that has (Keeper.check). A sole member may have moved to any of its relays, and told no other.
func (e *ending) idle(v panel.View) bool {
	unheard := without(e.cfg.relaysOf(v.Sites()), func(r relay) bool { return e.holds[r].life != 0 })
	mayHaveStored := func(p panel.Panel) bool {
		return slices.ContainsFunc(p.Voters, func(voter panel.Voter) bool { return e.holds[relayOf(voter)].life != voter.Life })
	}
	return v.Number > e.record.View.Number && !slices.ContainsFunc(v.Panels, mayHaveStored) && !(alone(v) && len(unheard) > 0)
}

// confirm repeats an heir's word that the run has ended, until enough relays have it.
func (e *ending) confirm(now time.Time) Wait {
	wait := awaitRelays(toInherit, e.cfg.lackOfMostSites(e.told.has))
	if wait.Exists() && e.round(now, wideGap) {
		e.ask(e.cfg.everySite(), panel.End, e.record.Run, panel.Question{})
	}
	return wait
}
