package naming

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A founding has these stages, and begins again whenever its processes change.
//
//  1. The delegates draft the same first view, whose hash is the run's id.
//  2. Each claims the name at a quorum of its site's registrars (quorum.go). One transaction stores the claim and returns the name's
//     other runs, so of two launches at least one finds the other. An elastic one first searches every site (search.go).
//  3. They tell each other their voters, and the runs that they have found.
//  4. If there are any, all echo the whole list, and only then end them. So a founder that was
//     paused does not end its successor's run with words that its peers spoke long ago.
//  5. An elastic run's first view is stored at every site, since that run may go on without any one of them.

// Word is what a founder tells the others. The zero value says nothing.
type Word struct {
	Attempt uint64 // changes the run's id
	Run     panel.RunID
	Stage   stage
	Voters  []panel.Voter `most:"5"`
	Found   []panel.RunID `most:"128"`
}

// mostFound is the tag on Word.Found. If there are more, the founders end those, and make another attempt.
const mostFound = 128

const toFound = "a job is founded; start them, or take them out of the cluster file"

type stage uint8

const (
	claimed stage = iota + 1
	echoed
	stored
)

// Founding is one delegate's part in founding a run.
type Founding struct {
	cfg    Config
	search search
	askers uint64
	quit   map[panel.RunID]bool
	wait   Wait
	due    time.Time

	touched         time.Time // when one of its relays had last answered
	inTouch, absent bool

	legacy legacy
	word   Word
	attempt
}

// attempt is the state of a founding under one id.
type attempt struct {
	claim    *survey
	granted  grants
	refusal  panel.Refusal
	endings  map[panel.RunID]*ending
	store    asker
	vigil    vigil
	replaced bool

	inheritance inheritance
}

// NewFounding is for a job that lists these hosts first at its sites. vacant reports whether a host that had a seat in
// an earlier elastic run is known to have none now: it is one of the founders, or has been replaced, or says that it is idle.
func NewFounding(cfg Config, firsts []mesh.Host, vacant func(mesh.Host) bool) *Founding {
	f := &Founding{cfg: cfg, quit: map[panel.RunID]bool{}, absent: cfg.Paused > lapse}
	f.search = search{cfg: &f.cfg, firsts: firsts, vacant: vacant, found: findings{}}
	f.search.renew(f.newAsker())
	return f
}

func (f *Founding) newAsker() uint64 {
	f.askers++
	return f.cfg.Asker + f.askers
}

// Word returns what the other founders are to be told.
func (f *Founding) Word() Word { return f.word }

// Quit reports whether this delegate has agreed that a run be ended. It must never enter one of those.
func (f *Founding) Quit(run panel.RunID) bool { return f.quit[run] }

// Replaced reports whether other founders have ended this run before it began.
func (f *Founding) Replaced() bool { return f.replaced }

// Wait returns what the last Advance waited for, unless that was only another founder.
func (f *Founding) Wait() Wait { return f.wait }

// Deadline returns when Advance is next due.
func (f *Founding) Deadline() time.Time { return f.due }

// Running returns the views in which the elastic runs that have been found may be.
func (f *Founding) Running() (views []panel.View) {
	for _, r := range f.search.runs() {
		views = append(views, running(r)...)
	}
	return views
}

// Advance does what is due. The draft is the first view but for its number and panel; it has no seats unless every founder is ready.
// words has the latest of each seat's delegate, in the same order. Once done, the run may begin with the view that is returned.
func (f *Founding) Advance(now time.Time, draft panel.View, words []Word) (run panel.RunID, first panel.View, done bool) {
	f.wait, f.due = Wait{}, now.Add(mostGap)
	f.noteAbsence(now)
	own := slices.IndexFunc(draft.Seats, func(s panel.Seat) bool { return s.Delegate == f.cfg.Self })
	words = slices.Clone(words)
	if own >= 0 {
		f.begin(draft, words, own)
	}
	if own < 0 || (f.cfg.Elastic && f.word.Stage == 0) {
		f.search.tick(now)
		f.due = f.search.look.due
	}
	if own < 0 || f.replaced || (f.word.Stage == 0 && !f.claimName(now, draft)) {
		return run, first, false
	}
	all := func(least stage) bool {
		words[own] = f.word
		return !slices.ContainsFunc(words, func(w Word) bool { return w.Run != f.word.Run || w.Stage < least })
	}
	if !all(claimed) {
		return run, first, false
	}
	if found := f.echo(words); f.cfg.heir {
		if !f.stopAsHeir(now) {
			return run, first, false
		}
	} else if len(found) > 0 && (!all(echoed) || !f.end(now, found, draft.Sites(), words)) {
		return run, first, false
	}
	first = firstView(draft, words)
	first.Revision, _ = f.cfg.Cluster.Revisions()
	if f.cfg.heir && f.endAsHeir(now, first) {
		return f.word.Run, first, true
	}
	if f.cfg.Elastic {
		f.storeFirst(now, first)
	}
	return f.word.Run, first, !f.cfg.Elastic || (all(stored) && !f.cfg.heir)
}

// Search is Advance for a delegate that may only join a run. It reports whether so many relays have answered that
// Running lacks none, and whether founders could end those that it has.
func (f *Founding) Search(now time.Time) (answered, vacant bool) {
	f.search.tick(now)
	look := f.search.look
	var missing []relay
	for _, site := range f.cfg.everySite().Sites() {
		missing = append(missing, look.complete.awaited(&look.asker, site)...)
	}
	if len(missing) == 0 {
		missing = f.cfg.lackOfRegistrars(look.complete.has)
	}
	f.wait, f.due = awaitRelays("the job is found", missing).or(f.search.lack(0)), look.due
	return len(missing) == 0 && !f.cfg.Cluster.RelaysOutdated(), !f.wait.Exists()
}

// begin starts afresh if the draft and the words give the run another id.
func (f *Founding) begin(draft panel.View, words []Word, own int) {
	words[own] = f.word
	run := idOf(draft, words)
	for ; f.quit[run]; run = idOf(draft, words) {
		words[own].Attempt++
	}
	if run != f.word.Run {
		f.word = Word{Attempt: words[own].Attempt, Run: run}
		f.attempt = attempt{granted: grants{}, endings: map[panel.RunID]*ending{}, store: asker{cfg: &f.cfg, id: f.newAsker()}}
		f.vigil = vigil{asker: asker{cfg: &f.cfg, id: f.newAsker()}, checks: map[checkedAt]uint32{}}
		f.search.firsts = draft.Firsts
		f.search.renew(f.newAsker())
	}
}

func idOf(draft panel.View, words []Word) panel.RunID {
	b := wire.AppendStored(nil, wire.Format2, draft)
	for _, w := range words {
		b = wire.AppendU64s(b, w.Attempt)
	}
	return panel.RunID(xxh3.Hash128(b).Bytes()).AsSigned()
}

func firstView(draft panel.View, words []Word) panel.View {
	var voters []panel.Voter
	for _, w := range words {
		voters = append(voters, w.Voters...)
	}
	draft.Number, draft.Panels = 1, []panel.Panel{{Voters: voters}}
	return draft
}

// claimName reports whether enough relays have the claim, and if so puts what they said in the word.
func (f *Founding) claimName(now time.Time, draft panel.View) bool {
	site := f.cfg.site()
	if f.cfg.Elastic {
		f.wait = f.search.lack(draft.Sites())
		if f.wait.Exists() {
			return false
		}
	}
	if f.claim == nil {
		revision, _ := f.cfg.Cluster.Revisions()
		f.claim = newSurvey(&f.cfg, f.newAsker(), panel.Claim, f.word.Run, panel.View{Firsts: draft.Firsts, Seats: draft.Seats, Revision: revision})
	}
	own, missing := f.granted.at(site), f.cfg.lackOfClaim(f.granted)
	if len(own) == 0 { // it needs a voter too
		missing = f.cfg.relaysOf(mesh.SetOf(site))
	}
	f.wait = f.cfg.lackOfRelayList().or(awaitRelays(toFound, without(missing, f.claim.complete.has))).
		or(awaitRelays(toFound, f.claim.complete.awaited(&f.claim.asker, site)))
	if len(missing) > 0 {
		f.wait = f.wait.or(Wait{Site: missing[0].site, For: "its relays take no new job: " + f.refusal.String()})
	}
	asked := sitesOf(f.cfg.registrars(site))
	if f.cfg.heir {
		asked, f.wait = f.cfg.everySite().With(site), f.wait.or(awaitRelays(toInherit, f.cfg.lackOfMostSites(f.granted.has)))
	}
	if f.wait.Exists() {
		f.claim.tick(now, asked, leastGap)
		f.due = earlier(f.due, f.claim.due)
		return false
	}
	found := slices.DeleteFunc(f.search.abandoned(), func(run panel.RunID) bool { return run == f.word.Run })
	f.wait = f.yield()
	if f.wait.Exists() || f.keepsVigil(now, found) {
		return false
	}
	f.word.Stage, f.word.Found = claimed, found[:min(len(found), mostFound)]
	f.word.Voters, f.inheritance = elect(own, nil), inheritance{found: found, keepers: attendance{}}
	return true
}

// echo returns the runs that any founder has found, and quits them.
func (f *Founding) echo(words []Word) (found []panel.RunID) {
	for _, w := range words {
		for _, run := range w.Found {
			found, f.quit[run], f.word.Stage = append(found, run), true, max(f.word.Stage, echoed)
		}
	}
	slices.SortFunc(found, compareRuns)
	return slices.Compact(found)
}

// end reports whether every earlier run has ended.
func (f *Founding) end(now time.Time, found []panel.RunID, founders mesh.SiteSet, words []Word) bool {
	if slices.ContainsFunc(words, func(w Word) bool { return w.Stage == stored }) {
		return true
	}
	f.stop(now, found, founders, false)
	more := slices.ContainsFunc(words, func(w Word) bool { return len(w.Found) == mostFound })
	if !f.wait.Exists() && len(f.word.Found) == mostFound {
		f.word, f.due = Word{Attempt: f.word.Attempt + 1}, now.Add(leastGap)
	}
	return !f.wait.Exists() && !more
}

// stop reports whether some runs have all ended, or been fenced if that is all that is wanted.
func (f *Founding) stop(now time.Time, runs []panel.RunID, founders mesh.SiteSet, onlyFence bool) bool {
	for _, run := range runs {
		if f.endings[run] == nil {
			known := f.search.found[run]
			known.Run = run
			f.endings[run] = newEnding(&f.cfg, f.newAsker(), known)
		}
		e := f.endings[run]
		e.onlyFence = onlyFence
		if wait := e.advance(now, founders); wait.Exists() {
			f.wait, f.due = f.wait.or(wait), earlier(f.due, e.due)
		} else if e.done {
			delete(f.search.found, run)
		}
	}
	return !f.wait.Exists()
}

func (f *Founding) storeFirst(now time.Time, first panel.View) {
	site := f.cfg.site()
	if len(f.word.Voters) == 0 {
		f.word.Stage = stored
	}
	if f.word.Stage == stored {
		return
	}
	if f.store.round(now, leastGap) {
		f.store.ask(mesh.SetOf(site), panel.Store, f.word.Run, panel.Question{View: first})
	}
	f.wait, f.due = awaitRelays(toFound, f.cfg.relaysOf(mesh.SetOf(site))), f.store.due
}

// Answered takes in a relay's answer, and reports whether Advance is due.
func (f *Founding) Answered(a *panel.Answer) bool {
	f.inTouch = f.inTouch || a.Voter.Site == f.cfg.site()
	switch e := f.endings[a.Run]; {
	case f.vigil.cfg != nil && f.vigil.takes(a):
		f.vigil.take(a)
		return true
	case f.search.take(a):
		return true
	case e != nil && e.takes(a):
		e.read(a)
		e.take(a)
		return true
	case f.claim != nil && f.claim.takes(a):
		if f.claim.take(a, f.search.found) && a.Refusal == panel.Granted {
			f.granted.note(a, f.claim.number)
		}
		f.refusal = max(f.refusal, a.Refusal)
	case f.store.cfg != nil && f.store.takes(a):
		f.noteStored(a)
	default:
		return false
	}
	switch {
	case a.Standing < panel.Fenced || a.Run != f.word.Run:
	case f.cfg.Elastic && len(f.claim.view.Seats) > 1: // some of them may have gone ahead without the rest, who are then to join
		f.word = Word{Attempt: f.word.Attempt + 1}
	default:
		f.replaced = true
	}
	return true
}

// noteStored begins another attempt if a voter has lost its disk since the claim, or all have fallen silent. A run that began so could be lost at once.
func (f *Founding) noteStored(a *panel.Answer) {
	i := slices.IndexFunc(f.word.Voters, func(v panel.Voter) bool { return v.Relay == a.Voter.Relay })
	if f.cfg.heir && a.Standing == panel.Open && a.Run == f.word.Run {
		f.inheritance.keepers.note(&f.store, a.Voter)
	}
	switch {
	case a.Standing != panel.Open || f.word.Stage == stored || a.Run != f.word.Run || a.Voter.Site != f.cfg.site():
	case i >= 0 && f.word.Voters[i].Copy != a.Voter.Copy, i < 0 && f.store.elapsed >= 2*patience:
		f.word = Word{Attempt: f.word.Attempt + 1}
	case i >= 0:
		f.word.Stage = stored
	}
}
