package naming

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// An heir founds a run that goes on from the last commit of another, its forerunner. Of all the heirs of a run, only one may begin.
//
// Two heirs need not share a site, as two launches do. So an heir does each of these at most of the cluster's sites, in turn:
//
//  1. It claims the name, and so finds its rivals.
//  2. It fences those, and then its forerunner. A rival that has begun by then has left that ended, and the heir gives up.
//  3. It stores its first view, once its caller has found that the forerunner has committed nothing more.
//  4. It ends the forerunner and the rivals, and only then begins.
//
// So a run is ended only once relays can name its heir, and any run that has a stored view will do as a later heir's forerunner.
// See commit/model/revival.pml.

const toInherit = "the job is revived; start them, or take them out of the cluster file"

// legacy is what an heir's attempts share.
type legacy struct {
	forerunner panel.RunID
	forfeit    bool // others have ended the forerunner

	contends func(mesh.Site) bool
	rivals   map[panel.RunID]time.Duration // when each one's claim was first waited for, by the search's time
}

// inheritance is how far one attempt of an heir has come.
type inheritance struct {
	found   []panel.RunID
	alone   bool // the rivals are fenced
	views   []LastView
	cleared bool
	keepers attendance // those that have stored its first view
}

// LastView is one in which a run may be, or may have been.
type LastView struct {
	panel.View
	// Idle means that it is only a successor that has been accepted. It may have been chosen, but no site has voted in it.
	Idle bool
	// Rival means that it is of another run than the forerunner. Had that begun since, the forerunner would be found ended.
	Rival bool
}

// Follow makes this an heir's founding. It must come before the first Advance. attempt is past any that this heir has withdrawn.
// contends reports whether another site's delegate may be at work as an heir too.
func (f *Founding) Follow(run panel.RunID, attempt uint64, contends func(mesh.Site) bool) {
	f.word.Attempt = attempt
	f.cfg.heir, f.legacy = true, legacy{forerunner: run, contends: contends, rivals: map[panel.RunID]time.Duration{}}
}

// yield returns the rival that is still given time to begin. Two that fenced each other would both have to try again.
// Two that wait for each other give unequal times. Only the job's progress rests on these.
func (f *Founding) yield() Wait {
	l, now := &f.legacy, f.search.look.elapsed
	if !f.cfg.heir {
		return Wait{}
	}
	for _, r := range f.search.runs() {
		if r.Standing > panel.Open || r.Run == l.forerunner || !alone(r.View) || len(r.Gone) > 0 {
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
func (f *Founding) LastViews() []LastView { return f.inheritance.views }

// Clear says that nothing has committed in those that the caller does not know of. Advance goes no further until then.
func (f *Founding) Clear() { f.inheritance.cleared = true }

// Forfeit reports whether others have ended the run that it was to follow.
func (f *Founding) Forfeit() bool { return f.legacy.forfeit }

// Unfinished returns the runs that Search has found, and that have a view.
func (f *Founding) Unfinished() []panel.Record {
	return slices.DeleteFunc(f.search.runs(), func(r panel.Record) bool { return r.View.Number == 0 || r.Standing.Finished() })
}

// LikelyViews is Running for an heir. Only LastViews can say for sure which are idle.
func (f *Founding) LikelyViews() (views []LastView) {
	for _, r := range f.search.runs() {
		for _, v := range running(r) {
			views = append(views, LastView{v, v.Number > r.View.Number, r.Run != f.legacy.forerunner})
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
		f.inheritance.views = e.lastViews()
	}
}

// stopAsHeir reports whether the rivals and the forerunner are fenced, and the caller has cleared what that has shown.
func (f *Founding) stopAsHeir(now time.Time) bool {
	l, i := &f.legacy, &f.inheritance
	if i.views != nil {
		return i.cleared
	}
	l.forfeit = l.forfeit || !slices.Contains(i.found, l.forerunner) || f.search.found[l.forerunner].Standing.Finished()
	if l.forfeit {
		return false
	}
	rivals := slices.DeleteFunc(slices.Clone(i.found), func(run panel.RunID) bool { return run == l.forerunner })
	i.alone = i.alone || f.stop(now, rivals, mesh.SetOf(f.cfg.site()), true)
	if !i.alone {
		return false
	}
	fenced := f.stop(now, []panel.RunID{l.forerunner}, mesh.SetOf(f.cfg.site()), true)
	if e := f.endings[l.forerunner]; e.done {
		l.forfeit = true
	} else if fenced {
		i.views, f.due = e.lastViews(), now.Add(leastGap)
	}
	return false
}

// endAsHeir reports whether enough relays have its first view, and then the ends of the runs that it has fenced.
func (f *Founding) endAsHeir(now time.Time, first panel.View) bool {
	i := &f.inheritance
	missing := f.cfg.lackOfMostSites(i.keepers.has)
	if len(missing) == 0 {
		return f.word.Stage == stored && f.stop(now, i.found, mesh.SetOf(f.cfg.site()), false)
	}
	if f.store.round(now, wideGap) {
		f.store.ask(f.cfg.everySite().With(f.cfg.site()), panel.Store, f.word.Run, panel.Question{View: first})
	}
	f.wait, f.due = awaitRelays(toInherit, missing), f.store.due
	return false
}

func (e *ending) lastViews() (views []LastView) {
	for _, v := range e.views() {
		views = append(views, LastView{View: v, Idle: e.idle(v)})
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
