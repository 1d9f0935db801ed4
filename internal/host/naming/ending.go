package naming

import (
	"reflect"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// ending stops an earlier run, by fencing it at every relay in reach. For the latest view that any has
// stored, and each successor of it that any has accepted, three things must hold (quorum.go):
//
//   - it has no panel that has gone on unknown to the founders;
//   - it gets no other successor, since half of each of its panels is fenced; and
//   - it commits no new step, since one of its processes has quit, or every relay of two of its sites is fenced.
//
// Over half of a panel would not do alone: a step needs only one relay at each site. Nor would one whole site, since that one
// relay may lose its disk. A run on one site has other sites' relays in place of the second (vouch.go).
type ending struct {
	asker
	record     panel.Record // with the latest stored view
	successors []panel.View
	heard      attendance
	told       attendance         // those that know it to be over
	saved      map[relay][]uint64 // the copies of those whose fences are on their disks
	holds      map[relay]hold
	onlyFence  bool // it leaves the end to others
	done       bool

	testimony []testimony
}

// hold is a life in which a relay is known to have had the fence: when each question was asked, after one number and up to another.
type hold struct {
	life, after, upTo uint64
	saved             bool
}

func newEnding(cfg *Config, id uint64, known panel.Record) *ending {
	known.Gone = append(slices.Clip(known.Gone), cfg.Self) // a founder is in no earlier run
	return &ending{asker: asker{cfg: cfg, id: id}, record: known, heard: attendance{}, told: attendance{}, saved: map[relay][]uint64{}, holds: map[relay]hold{}}
}

func (e *ending) take(a *panel.Answer) {
	if a.Standing.Finished() {
		e.told.note(&e.asker, a.Voter)
	}
	if a.Verb != panel.Fence || a.Standing < panel.Fenced {
		return
	}
	e.record.Standing = max(e.record.Standing, a.Standing)
	r, ok := a.Record()
	if !ok {
		return
	}
	if !e.known() || r.View.Stamp().After(e.record.View.Stamp()) {
		e.record.View, e.record.Elastic = r.View, r.Elastic
	}
	e.record.Gone = mesh.Merge(e.record.Gone, r.Gone, len(e.record.Gone)+len(r.Gone))
	from := relayOf(a.Voter)
	e.noteTestimony(from, a.Witnessed)
	if h := e.holds[from]; h.life == a.Voter.Life && (h.saved || a.Unsaved) {
		e.holds[from] = hold{h.life, h.after, max(h.upTo, a.Number), h.saved}
	} else if !a.CatchingUp {
		e.holds[from] = hold{a.Voter.Life, e.number, a.Number, !a.Unsaved}
	}
	if slices.Contains(e.saved[from], a.Voter.Copy) {
		return
	}
	if !slices.ContainsFunc(e.successors, func(v panel.View) bool { return reflect.DeepEqual(v, r.Successor) }) {
		e.successors = append(e.successors, r.Successor)
	}
	if !a.CatchingUp {
		e.heard.note(&e.asker, a.Voter)
		if !a.Unsaved {
			e.saved[from] = append(e.saved[from], a.Voter.Copy)
		}
	}
}

// known reports whether any record of the run has been seen. At first only another founder may have.
func (e *ending) known() bool { return len(e.record.View.Firsts) > 0 }

// views returns those in which the run may be.
func (e *ending) views() []panel.View {
	e.successors = slices.DeleteFunc(e.successors, func(v panel.View) bool { return v.Number <= e.record.View.Number })
	return append(slices.Clip(e.successors), e.record.View)
}

// advance returns what it is waiting for, unless the run has ended. Some relay of the founders' sites has named that.
func (e *ending) advance(now time.Time, founders mesh.SiteSet) Wait {
	if e.done {
		return e.confirm(now)
	}
	r, sites := &e.record, founders
	var wait Wait
	for _, v := range e.views() {
		sites, wait = sites|e.cfg.keepers(v, r.Elastic || e.cfg.Elastic), wait.or(e.lack(v))
	}
	wait = wait.or(awaitRelays(toInherit, e.cfg.lackOfMostSites(e.heard.has)))
	if !e.known() {
		wait = Wait{Site: e.cfg.site(), For: "an earlier run of this name is being ended"}
	}
	switch {
	case r.Standing == panel.Closed:
		e.ask(sites, panel.Close, r.Run, panel.Question{})
	case e.onlyFence && r.Standing != panel.Ended && !wait.Exists():
		return wait
	case r.Standing == panel.Ended || !wait.Exists():
		e.ask(sites|e.cfg.everySite(), panel.End, r.Run, panel.Question{}) // a relay that loses its fence may learn it again from any
	default:
		if e.round(now, wideGap) {
			e.fence(sites)
		}
		return wait
	}
	e.done = true
	return e.confirm(now)
}

// fence only reads the record at first, if it has none: a relay that was fenced with no view would hide the run from later founders.
func (e *ending) fence(sites mesh.SiteSet) {
	if r := &e.record; e.known() {
		e.ask(sites, panel.Fence, r.Run, panel.Question{Elastic: r.Elastic, View: r.View, Gone: []panel.Process{e.cfg.Self}})
	} else {
		e.ask(sites, panel.Read, r.Run, panel.Question{})
	}
}

// read takes in the answer to that.
func (e *ending) read(a *panel.Answer) {
	if a.Standing.Finished() {
		e.record.Standing = a.Standing
	}
	if r, ok := a.Record(); ok && !e.known() {
		e.record.View, e.record.Elastic = r.View, r.Elastic
		e.hurry()
	}
}

const toEnd = "an earlier run of this name is ended; start them, mend their disks, or take them out of the cluster file"

// lack returns what is still needed to stop one view.
func (e *ending) lack(v panel.View) (wait Wait) {
	staying := slices.DeleteFunc(slices.Clone(v.Seats), func(s panel.Seat) bool { return slices.Contains(e.record.Gone, s.Delegate) })
	quit := len(staying) < len(v.Seats) && e.corroborated(v)
	wait = e.cfg.lackOfFile(v).or(awaitRelays(toEnd, e.cfg.lackOfLatest(v, e.record.Elastic, e.heard)))
	for _, p := range v.Panels {
		wait = wait.or(awaitRelays(toEnd, e.lackOfPanel(p, len(staying) == 0)))
	}
	if !quit {
		wait = wait.or(e.lackOfMoment(v))
	} else if alone(v) && !e.record.Elastic {
		wait = wait.or(awaitRelays(toEnd, e.cfg.lackOfSecond(v, e.heard.has)))
	}
	// Any other that can be heard may know of a later view, which those have missed or lost.
	for _, site := range v.Sites().With(e.cfg.site()).Sites() {
		awaited := e.heard.awaited(&e.asker, site)
		silent := site != e.cfg.site() && len(awaited) == len(e.cfg.Cluster.RelaysOf(site)) && e.elapsed >= patience
		if !silent {
			wait = wait.or(awaitRelays(toEnd, awaited))
		}
	}
	return wait
}

// lackOfMoment wants enough relays to have had the fence all at once. Otherwise the run could move to one that has lost it, while the rest have yet to get it.
func (e *ending) lackOfMoment(v panel.View) Wait {
	at := func(number uint64) Wait {
		return e.unfenced(v, func(h hold) bool { return h.after < number && number <= h.upTo })
	}
	if wait := e.unfenced(v, func(h hold) bool { return h.life != 0 }); wait.Exists() {
		return wait
	}
	for _, h := range e.holds {
		if !at(h.upTo).Exists() {
			return Wait{}
		}
	}
	return at(e.number)
}

// unfenced returns what is lacking, if only some of the fences count.
func (e *ending) unfenced(v panel.View, counts func(hold) bool) Wait {
	fenced := func(r relay) bool { return counts(e.holds[r]) }
	return awaitRelays(toEnd, e.cfg.lackOfSites(v, func(r relay) bool { return fenced(r) && e.holds[r].saved }, fenced))
}
