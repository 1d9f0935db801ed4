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

// inquiryRepeat is how often relays are asked while nothing waits for them, so that one which has restarted is soon known again.
const inquiryRepeat = 2 * idleRepeat

// farAnswers is about how many answers another site is to send in that time. One with more relays is asked less often.
const farAnswers = 8

// witness is one relay's latest answer.
type witness struct {
	life   uint64
	epoch  uint64 // the post's, when that life was first heard
	number uint64
	notes  []wire.Note
}

func (w witness) note(key uint64) wire.Note {
	if i := slices.IndexFunc(w.notes, func(n wire.Note) bool { return n.Key == key }); i >= 0 {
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
	answers map[relayName]witness
	listed  map[relayName]bool // those that the cluster file has ever had, of the sites that were asked
	number  uint64             // of the last inquiry
	asked   time.Time          // zero when one is due
	mark    wire.Note          // its own, but for the key; of round zero until it has made one
	marked  uint64             // the first inquiry that carried it
	kept    bool               // some relay has kept it
	meek    bool               // half have, and this delegate may have been replaced since
	named   mesh.SiteSet       // by the mark, when it was last sent
	rival   uint64             // the highest round of any other's
}

// askAgain has the relays asked at once, and returns the number of that inquiry.
func (w *witnesses) askAgain() uint64 {
	w.asked = time.Time{}
	return w.number + 1
}

// markKey is the key of the marks of any job that has listed a host first.
func markKey(first mesh.Host) uint64 { return uint64(first.Site)<<16 | uint64(first.ID) }

// claimKey is never a mark's.
func claimKey(job uint64) uint64 { return job | 1<<63 }

// Answered takes in the answer of one of a site's relays.
func (e *Elastic) Answered(now time.Time, site mesh.Site, answer wire.Inquiry) {
	d, name := e.delegate, relayName{site, answer.Relay}
	if d == nil || answer.Asker != e.cfg.Incarnation || answer.Number <= d.witnesses.answers[name].number {
		return
	}
	w := &d.witnesses
	was := w.answers[name]
	is := witness{answer.Life, was.epoch, answer.Number, answer.Notes}
	if is.life != was.life {
		e.post.epoch++
		is.epoch = e.post.epoch
	}
	w.answers[name] = is
	for _, n := range is.notes {
		if site == e.cfg.Self.Site && n.Process != 0 && (n.Process != w.mark.Process || n.Round > w.mark.Round) {
			w.rival = max(w.rival, n.Round)
		}
	}
	first := !w.kept && w.mark.Round != 0 && site == e.cfg.Self.Site && d.keepsMark(is)
	w.kept = w.kept || first
	if first || is.life != was.life || d.awaited.exists() {
		e.Tick(now)
	}
}

// relays is some of one site's, and how many of them are needed.
type relays struct {
	site       mesh.Site
	ids        []uint8
	halfWillDo bool // otherwise it takes more than half
}

func (d *delegate) halfOfOwn() relays {
	site := d.host.cfg.Self.Site
	return relays{site, d.host.cfg.Cluster.RelaysOf(site), true}
}

func (d *delegate) mostOf(site mesh.Site) relays {
	return relays{site, d.host.cfg.Cluster.RelaysOf(site), false}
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
	against := 2 * len(slices.DeleteFunc(d.answers(r), match))
	return against < len(r.ids) || against == 0 || (against == len(r.ids) && r.halfWillDo)
}

func (w witness) answered() bool { return w.life != 0 }

// lack returns why enough is false, if it is, and names the relays of which it is not true.
func (d *delegate) lack(r relays, match func(witness) bool, purpose string) Fault {
	if d.enough(r, match) {
		return Fault{}
	}
	share := "more than half"
	if r.halfWillDo {
		share = "half"
	}
	lacking := slices.DeleteFunc(slices.Clone(r.ids), func(id uint8) bool { return match(d.witnesses.answers[relayName{r.site, id}]) })
	return Fault{r.site, Silent, clip(fmt.Sprintf("%s of its relays must answer before %s: %v", share, purpose, lacking))}
}

// anyLife ends the purpose of a wait that a relay's restart or removal can end too.
const anyLife = "; start those that do not, or take them out of the cluster file"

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
		w.marked, w.kept, w.meek = w.askAgain(), held && w.kept, false
	case held && !holds:
		w.mark.Over, w.marked = true, w.askAgain()
	}
	// Rounds begin again at a relay that has forgotten, so an old process's may be the higher.
	w.meek = !current && (w.meek || d.enough(d.halfOfOwn(), d.keepsMark))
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
	n.Sites = 0
	return n == d.ownMark()
}

// members returns the sites that a mark names: those that may still run the job when this one no longer knows of it.
func (d *delegate) members() mesh.SiteSet {
	if r := &d.host.record; !d.witnesses.mark.Over || !r.steps.finished() {
		return r.sites()
	}
	return 0
}

// superseded reports whether most of the site's relays keep another's mark in place of this delegate's.
func (d *delegate) superseded() bool {
	own := d.ownMark()
	return own.Round != 0 && !d.enough(d.halfOfOwn(), func(w witness) bool {
		return w.number < d.witnesses.marked || w.note(own.Key).Process == own.Process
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
	w.asked, w.named = e.post.now, d.members()
	w.number++
	sites, notes := mesh.SetOf(own), []wire.Note(nil)
	switch {
	case !e.Knows():
		notes = []wire.Note{{Key: markKey(e.ownFirst())}}
		if len(d.unasked) > 0 {
			sites = 1<<len(e.cfg.Cluster.Hosts()) - 1
		}
	case d.bid.round == e.record.round:
		sites, notes = sites|(e.record.sites()&^d.bid.half), []wire.Note{d.claimNote()}
	case e.standing.seat != 0: // should its own relays forget, the other members' may do
		for _, site := range e.record.sites().Sites() {
			far := d.answers(d.mostOf(site))
			if (w.number+uint64(site))%uint64(1+len(far)/farAnswers) == 0 || !slices.ContainsFunc(far, witness.answered) {
				sites = sites.With(site)
			}
		}
	}
	for _, site := range sites.Sites() {
		for _, id := range d.mostOf(site).ids {
			w.listed[relayName{site, id}] = true
		}
		q := wire.Inquiry{Asker: e.cfg.Incarnation, Number: w.number, Notes: notes}
		if site == own {
			q.Notes = append(d.marks(), notes...)
		}
		e.cfg.Inquire(site, q)
	}
}

// marks returns this delegate's, under the key of every host that might found the job again.
func (d *delegate) marks() []wire.Note {
	mark := d.ownMark()
	mark.Sites, mark.Meek = d.members(), d.witnesses.meek
	marks := []wire.Note{mark}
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
		if order := cmp.Compare(n.Round, last.Round); order > 0 || (order == 0 && n.Over && n.Process == last.Process) {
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
