package commit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Where no majority of members can settle who goes on, relays do, by the notes that they keep (package notebook).
// A delegate leaves two kinds. Its mark, at its own site, says that it has a seat: a founder finds the job by
// that (founding.go), and a delegate finds that it has been replaced. Its claim, there and at the other half's sites, says
// that its half of the members means to decide a round alone (alone.go).
//
// A process needs half of its own relays, and most of those of a process that it takes over from. So the two share one.
// That one may have restarted, so lives are counted only once they have been vouched for: see alone.go and sole.go.

// inquiryRepeat is how often relays are asked while nothing waits for them, so that one which has restarted is soon known again.
const inquiryRepeat = 2 * idleRepeat

// farAnswers is about how many answers another site is to send in that time. One with more relays is asked less often.
const farAnswers = 8

// witness is one relay's latest answer.
type witness struct {
	life   uint64
	epoch  uint64 // the post's, when that life was first heard
	number uint64
	heard  time.Time
	notes  []wire.Note
	// since has, for each note, the last inquiry that had been sent when this life first showed it.
	since   []uint64
	without mesh.SiteSet
	began   uint64 // the last inquiry that had been sent when this life was first heard
	traced  uint64 // the post's epoch since which this life has kept this delegate's trace, if it does
}

// keptAt reports whether the relay kept its present note under a key at the moment when an inquiry was sent.
func (w witness) keptAt(key, inquiry uint64) bool {
	i := w.index(key)
	return i >= 0 && w.since[i] < inquiry && inquiry <= w.number
}

func (w witness) index(key uint64) int {
	return slices.IndexFunc(w.notes, func(n wire.Note) bool { return n.Key == key })
}

func (w witness) note(key uint64) wire.Note {
	if i := w.index(key); i >= 0 {
		return w.notes[i]
	}
	return wire.Note{}
}

type relayName struct {
	site mesh.Site
	id   uint8
}

// witnesses is what a delegate has had from relays.
type witnesses struct {
	answers  map[relayName]witness
	listed   map[relayName]bool // those that the cluster file has ever had, of the sites that were asked
	number   uint64             // of the last inquiry
	asked    time.Time          // zero when one is due
	epoch    uint64             // the post's, when that was sent
	mark     wire.Note          // its own, but for the key; of round zero until it has made one
	marked   uint64             // the first inquiry that carried it
	kept     bool               // some relay has kept it
	meek     bool               // half have, and this delegate may have been replaced since
	single   bool               // see hasOneRelay
	named    mesh.SiteSet       // by the mark, when it was last sent
	before   uint64             // the highest round that it had seen when it made it
	rivalled uint64             // the post's epoch when it heard of rival
	rival    uint64             // the highest round of any other's
}

// askAgain has the relays asked at once, and returns the number of that inquiry.
func (w *witnesses) askAgain() uint64 {
	w.asked = time.Time{}
	return w.number + 1
}

// markKey is the key of the marks of any job that has listed a host first.
func markKey(first mesh.Host) uint64 { return uint64(first.Site)<<16 | uint64(first.ID) }

// claimKeys are never a mark's. Each of two halves has one, so that a relay keeps both their claims.
func claimKeys(job uint64) [2]uint64 { return [2]uint64{job<<1 | 1<<63, job<<1 | 1<<63 | 1} }

// endOf returns the note which says that a founding has no members left: a claim that no round can pass.
func endOf(job uint64) wire.Note { return wire.Note{Key: claimKeys(job)[0], Round: maxCounter + 1} }

// Answered takes in the answer of one of a site's relays.
func (e *Elastic) Answered(now time.Time, site mesh.Site, answer wire.Inquiry) {
	d, name := e.delegate, relayName{site, answer.Relay}
	if d == nil || answer.Asker != e.cfg.Incarnation || answer.Number <= d.witnesses.answers[name].number {
		return
	}
	w := &d.witnesses
	was := w.answers[name]
	is := witness{answer.Life, was.epoch, answer.Number, now, answer.Notes, nil, answer.Without, was.began, 0}
	if is.life != was.life {
		e.post.epoch++
		is.epoch, is.began = e.post.epoch, w.number
	}
	if is.life == was.life && (d.keepsTrace(is) || is.index(d.trace().Key) < 0) {
		is.traced = was.traced
	}
	if is.traced == 0 && site != e.cfg.Self.Site && d.keepsTrace(is) && d.hasOneRelay() {
		e.post.epoch++
		is.traced = e.post.epoch
	}
	for _, n := range is.notes {
		since := w.number
		if i := was.index(n.Key); i >= 0 && is.life == was.life && was.notes[i].Round == n.Round && was.notes[i].Process == n.Process {
			since = was.since[i]
		}
		is.since = append(is.since, since)
		anothers := site == e.cfg.Self.Site && n.Process != 0 && (n.Process != w.mark.Process || n.Round > w.mark.Round)
		if anothers || ((w.mark.Round == 0 || !e.Knows()) && n.Key == d.trace().Key && !d.keepsTrace(is)) {
			d.noteRival(n.Round)
		}
	}
	w.answers[name] = is
	if site == e.cfg.Self.Site && e.standing.seat != 0 {
		d.vouchAgainstClaims()
		d.vouchAgainstFounders(was, is)
		if is.life != was.life { // the next may be about to restart
			w.askAgain()
		}
	}
	if e.standing.seat != 0 && d.hasOneRelay() && !d.keepsTrace(is) {
		d.noteOvertaken(d.trace(), was, is)
	}
	first := !w.kept && w.mark.Round != 0 && site == e.cfg.Self.Site && d.keepsMark(is)
	w.kept = w.kept || first
	if first || is.life != was.life || d.awaited.exists() {
		e.Tick(now)
	}
}

func (d *delegate) noteRival(round uint64) {
	if w, p := &d.witnesses, d.host.post; round > w.rival {
		p.epoch++
		w.rival, w.rivalled = round, p.epoch
	}
}

// isCurrent reports whether most of several members have answered this delegate since it last heard of another's mark. That they are
// audible is not enough: a process that wakes reads what they sent before it was replaced.
func (d *delegate) isCurrent(a *assembly) bool {
	p, w := d.host.post, &d.witnesses
	answered := a.where(func(m attendee) bool {
		return m.seat.delegate == p.incarnation || w.rival < w.mark.Round || p.vouchers[m.seat.delegate].acked >= w.rivalled
	})
	return a.all.Len() > 1 && 2*(a.audible&answered).Len() > a.all.Len()
}

// relays is some of one site's, and how many of them are needed.
type relays struct {
	site mesh.Site
	ids  []uint8
	need share
}

// share is how many of some relays are enough.
type share uint8

const (
	anyOne share = iota
	half
	most
	every
)

func (s share) of(count int) int {
	return min([...]int{1, (count + 1) / 2, count/2 + 1, count}[s], count)
}

func (s share) String() string { return [...]string{"one", "half", "more than half", "each"}[s] }

func (d *delegate) halfOfOwn() relays {
	site := d.host.cfg.Self.Site
	return relays{site, d.host.cfg.Cluster.RelaysOf(site), half}
}

func (d *delegate) mostOf(site mesh.Site) relays {
	return relays{site, d.host.cfg.Cluster.RelaysOf(site), most}
}

// answers returns the latest of each. One that has never answered has no life.
func (d *delegate) answers(r relays) (all []witness) {
	for _, id := range r.ids {
		all = append(all, d.witnesses.answers[relayName{r.site, id}])
	}
	return all
}

// enough reports whether something is true of as many as are needed. It is of none at all.
func (d *delegate) enough(r relays, match func(witness) bool) bool {
	return len(r.ids)-len(slices.DeleteFunc(d.answers(r), match)) >= r.need.of(len(r.ids))
}

// lackAtOnce is lack, for relays that must all have kept a note at one moment. Otherwise each could forget
// it in turn, and have its new life vouched for by one that had yet to get it.
func (d *delegate) lackAtOnce(keyAt func(mesh.Site) uint64, keeps func(witness) bool, purpose string, sets ...relays) Fault {
	lack := func(match func(a witness, key uint64) bool) (f Fault) {
		for _, r := range sets {
			f = f.or(d.lack(r, func(a witness) bool { return keeps(a) && match(a, keyAt(r.site)) }, purpose))
		}
		return f
	}
	if f := lack(func(a witness, key uint64) bool { return a.index(key) >= 0 }); f.exists() {
		return f
	}
	w := &d.witnesses
	lackAt := func(inquiry uint64) Fault {
		return lack(func(a witness, key uint64) bool { return a.keptAt(key, inquiry) })
	}
	if slices.ContainsFunc(d.answers(sets[0]), func(a witness) bool { return !lackAt(a.number).exists() }) {
		return Fault{}
	}
	if lack(func(a witness, key uint64) bool { return a.since[a.index(key)] < w.number }).exists() {
		w.askAgain()
	}
	return lackAt(w.number)
}

func everywhere(key uint64) func(mesh.Site) uint64 { return func(mesh.Site) uint64 { return key } }

func (w witness) answered() bool { return w.life != 0 }

// lack returns why enough is false, if it is, and names the relays of which it is not true.
func (d *delegate) lack(r relays, match func(witness) bool, purpose string) Fault {
	if d.enough(r, match) {
		return Fault{}
	}
	lacking := slices.DeleteFunc(slices.Clone(r.ids), func(id uint8) bool { return match(d.witnesses.answers[relayName{r.site, id}]) })
	return Fault{r.site, Silent, clip(fmt.Sprintf("%s of its relays must answer before %s: %v", r.need, purpose, lacking))}
}

// anyLife ends the purpose of a wait that a relay's restart or removal can end too.
const anyLife = "; start those that do not, or take them out of the cluster file"

// sameLife ends that of a wait for relays that remember.
const sameLife = "; mend the way to those that do not, since the job is lost if they have stopped"

// removed reports whether a relay has left the cluster file. One that is just not in it may be new.
func (d *delegate) removed(site mesh.Site, id uint8) bool {
	return d.witnesses.listed[relayName{site, id}] && !slices.Contains(d.mostOf(site).ids, id)
}

// setMark makes or ends this delegate's mark. Only a new one goes above another's, unless this delegate is known to be current.
func (d *delegate) setMark(holds, current bool) {
	w := &d.witnesses
	switch held := w.mark.Round != 0 && !w.mark.Over; {
	case holds && (!held || (current && w.rival >= w.mark.Round)):
		w.mark = wire.Note{Round: roundAbove(d.host.post.now, max(w.mark.Round, w.rival)), Host: d.host.cfg.Self.ID, Process: d.host.cfg.Process}
		w.before = w.rival
		w.marked, w.kept, w.meek = w.askAgain(), held && w.kept, false
	case held && !holds:
		w.mark.Over, w.marked = true, w.askAgain()
	}
	// Rounds begin again at a relay that has forgotten, so an old process's may be the higher.
	w.meek = !current && (w.meek || d.enough(d.halfOfOwn(), d.keepsMark))
}

// keepsEarlier reports whether one of this site's relays has missed this delegate's mark, and keeps one from before it.
func (d *delegate) keepsEarlier(w witness) bool {
	own := d.ownMark()
	n := w.note(own.Key)
	vouched := !d.hasOneRelay() && w.epoch <= d.reign.vouched
	return n.Round != 0 && n.Process != own.Process && n.Round < own.Round && (n.Round <= d.witnesses.before || vouched)
}

// roundAbove returns a new mark's round. The clock helps it above an earlier mark that has not been seen, or that the relays have forgotten.
func roundAbove(now time.Time, seen uint64) uint64 { return max(seen, uint64(max(now.Unix(), 0))) + 1 }

func (d *delegate) ownMark() wire.Note {
	mark := d.witnesses.mark
	mark.Key = markKey(d.host.ownFirst())
	return mark
}

func (d *delegate) keepsMark(w witness) bool {
	n := w.note(d.ownMark().Key)
	n.Sites, n.Founding, n.Panel, n.Progress = 0, 0, "", 0
	return n.Round != 0 && n == d.ownMark()
}

// displaced reports whether one of this site's relays has refused this delegate's mark for a later one.
func (d *delegate) displaced(w witness) bool {
	own := d.ownMark()
	n := w.note(own.Key)
	return w.number >= d.witnesses.marked && n.Process != own.Process && n.Round >= own.Round
}

// members returns the sites that a mark names: those that may still run the job when this one no longer knows of it.
func (d *delegate) members() mesh.SiteSet {
	if r := &d.host.record; !d.witnesses.mark.Over || !r.steps.finished() {
		return r.sites() | d.acceptor.value.sites()
	}
	return 0
}

// superseded reports whether most of the site's relays keep another's mark in place of this delegate's.
func (d *delegate) superseded() bool {
	own := d.ownMark()
	return own.Round != 0 && !d.enough(d.halfOfOwn(), func(w witness) bool {
		if d.hasOneRelay() { // it has no other, to vouch for this one's life
			return w.number < d.witnesses.marked || w.note(own.Key).Process == own.Process || d.keepsEarlier(w)
		}
		return !d.displaced(w)
	})
}

// endsMark reports whether this delegate has given up its seat, and no relay has said that it knows. A later founder would wait for it.
func (d *delegate) endsMark() bool {
	w := &d.witnesses
	told := slices.ContainsFunc(d.answers(d.halfOfOwn()), func(a witness) bool { return a.number >= w.marked })
	return w.mark.Over && !told && len(w.answers) > 0 && d.host.cfg.Cluster.Attached()
}

// witnessed reports whether this delegate's site may vote: some relay could tell an earlier process of it.
func (d *delegate) witnessed() bool { return d.witnesses.kept || len(d.halfOfOwn().ids) == 0 }

// inquire asks the relays that matter, when that is due.
func (d *delegate) inquire() {
	e, w := d.host, &d.witnesses
	own, repeat := e.cfg.Self.Site, inquiryRepeat
	if e.failure != healthy || e.post.leaving || (e.Knows() && e.standing.seat == 0) {
		d.setMark(false, false)
	}
	if len(w.answers) == 0 || d.endsMark() || (d.awaited.exists() && e.Knows()) {
		repeat = e.post.interval(false)
	}
	if e.cfg.Inquire == nil || (e.post.now.Sub(w.asked) < repeat && d.members() == w.named) {
		return
	}
	d.reviewPanel()
	d.strikeOutBygones()
	w.asked, w.named, w.epoch = e.post.now, d.members(), e.post.epoch
	w.number++
	sites, notes := mesh.SetOf(own), []wire.Note(nil)
	switch {
	case !e.Knows():
		notes = d.foundersQuestions()
		if len(d.unasked) > 0 || d.tracedAt()|d.partners != 0 {
			sites = 1<<len(e.cfg.Cluster.Hosts()) - 1
		}
	case len(e.record.seats) == 0:
		sites, notes = sites|sitesOf(e.record.delegates), []wire.Note{endOf(e.record.job)}
	case d.bid.round == e.record.round:
		sites, notes = sites|(e.record.sites()&^d.bid.half), append(d.claimQuestions(), wire.Note{Key: d.ownMark().Key}, wire.Note{Key: d.trace().Key})
		notes[slices.IndexFunc(notes, func(n wire.Note) bool { return n.Key == d.claimNote().Key })] = d.claimNote()
	case e.standing.seat != 0: // should its own relays forget, the other members' may do
		notes = d.claimQuestions()
		sites |= d.farSitesDue()
	}
	for _, site := range sites.Sites() {
		for _, id := range d.mostOf(site).ids {
			w.listed[relayName{site, id}] = true
		}
		q := wire.Inquiry{Asker: e.cfg.Incarnation, Number: w.number, Notes: notes}
		switch {
		case site == own:
			q.Notes = append(d.marks(), notes...)
		case !e.Knows() && !w.mark.Over && (d.tracedAt() | d.partners).Has(site):
			q.Notes = append([]wire.Note{d.trace()}, notes...)
		case e.standing.seat == 0 || d.bid.round == e.record.round:
		default:
			q.Notes = []wire.Note{d.trace()}
		}
		e.cfg.Inquire(site, q)
	}
}

// farSitesDue returns the other sites whose relays a member is to ask this time.
func (d *delegate) farSitesDue() (due mesh.SiteSet) {
	sites, traces := d.host.record.sites(), d.hasOneRelay()
	if traces {
		sites |= 1<<len(d.host.cfg.Cluster.Hosts()) - 1
	}
	for _, site := range sites.Sites() {
		far := d.answers(d.mostOf(site))
		inTurn := (d.witnesses.number+uint64(site))%uint64(1+len(far)/farAnswers) == 0
		if inTurn || !slices.ContainsFunc(far, witness.answered) || (traces && (d.leavesTrace(site) || (d.isSole() && !d.vouchedBy(d.mayVouch)))) {
			due = due.With(site)
		}
	}
	return due
}

// marks returns this delegate's, under the key of every host that might found the job again.
func (d *delegate) marks() []wire.Note {
	mark := d.ownMark()
	mark.Sites, mark.Meek = d.members(), d.witnesses.meek && !slices.ContainsFunc(d.answers(d.halfOfOwn()), d.keepsEarlier)
	if d.host.post.claim.seated != 0 {
		mark.Founding, mark.Progress = d.host.record.job, d.host.record.round
	}
	marks := []wire.Note{mark}
	marks[0].Panel = d.declaredPanel()
	for _, first := range d.host.record.delegates {
		if mark.Round != 0 && first != d.host.ownFirst() {
			mark.Key = markKey(first)
			marks = append(marks, mark)
		}
	}
	return marks
}

// lastMark returns the latest that a site's relays keep of a job of this name and first host. It is of round zero if they keep none.
func (d *delegate) lastMark(site mesh.Site) (last wire.Note) {
	for _, w := range d.answers(d.mostOf(site)) {
		n := w.note(markKey(d.host.ownFirst()))
		switch revised := n.Round == last.Round && n.Process == last.Process; {
		case revised && n.Over == last.Over: // there is no telling which is the later
			last.Sites, last.Founding, last.Progress = last.Sites|n.Sites, cmp.Or(last.Founding, n.Founding), max(last.Progress, n.Progress)
		case n.Round > last.Round, revised && n.Over:
			last = n
		}
	}
	return last
}

func sitesOf(hosts []mesh.Host) (sites mesh.SiteSet) {
	for _, h := range hosts {
		sites = sites.With(h.Site)
	}
	return sites
}
