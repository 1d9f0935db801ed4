package stage

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// lie is one way to hide a run with a relay's key.
type lie int

const (
	answersForOthers lie = iota // that they know of no run, with no tag or with its own
	asksForHosts                // that others close a run, or store a view that hides it
	altersQuestions             // so that others truly answer what was not asked
	replays                     // old questions, and old answers under new tickets
	makesUpFacts                // in its own answers: that a run has ended, or has a view that hides it
	spoilsPages                 // likewise, in the pages that others pull
	denies                      // in its own answers: that it has a run, or has been fenced
	buries                      // it denies, and says in its answers and pages that a run's processes have ended
	lies
)

func (l lie) String() string {
	return [...]string{"answers for others", "asks for hosts", "alters questions", "replays", "makes up facts", "spoils pages", "denies", "buries"}[l]
}

// liar has one relay's key, and sees every question to its site. The stage's lock guards it.
type liar struct {
	*stagedRelay
	*rand.Rand
	tells    []lie
	own      *panel.Client // signs with the relay's key
	victims  []panel.Record
	asked    []panel.Asked
	heard    []*wire.Frame
	lastOpen map[panel.RunID]panel.Answer
}

// corrupt makes a relay lie from now on, to founders and about every run that they find.
func (s *Stage) corrupt(site mesh.Site, id int, seed uint64, tells ...lie) {
	s.eachRelay(site, []int{id}, func(r *stagedRelay) {
		s.liar = &liar{stagedRelay: r, Rand: rand.New(rand.NewPCG(seed, 65)), tells: tells, lastOpen: map[panel.RunID]panel.Answer{},
			own: panel.NewClient(badge.OfRelay(site, r.Relay, 0), 1)}
		s.forge = s.liar.forge
	})
}

func (l *liar) does(what lie) bool { return slices.Contains(l.tells, what) }

// hidden returns a run's record as one that founders would leave alone.
func (l *liar) hidden(r panel.Record) panel.Record {
	if l.IntN(2) == 0 {
		return panel.Record{Run: r.Run, Standing: panel.Closed + panel.Standing(l.IntN(2))}
	}
	r.View.Number, r.View.Firsts, r.Standing = r.View.Number+1, []mesh.Host{{ID: 9}}, panel.Open
	return r
}

// forge takes each answer before its voter signs it.
func (l *liar) forge(q panel.Question, a *panel.Answer) {
	own := a.Voter.Address() == l.Address
	if own && (l.does(denies) || l.does(buries)) {
		defer l.deny(a)
	}
	if q.Verb != panel.Look && q.Verb != panel.Claim && q.Verb != panel.Fence {
		return
	}
	for _, r := range a.Records {
		if !slices.ContainsFunc(l.victims, func(v panel.Record) bool { return v.Run == r.Run }) {
			l.victims = append(l.victims, r)
		}
	}
	if own && l.does(buries) {
		bury(a.Records)
	}
	if !own || !l.does(makesUpFacts) {
		return
	}
	for i, r := range a.Records {
		a.Records[i] = l.hidden(r)
	}
	if q.Verb == panel.Fence {
		a.Standing = panel.Ended
	}
}

// deny answers as it last did while a run was open, and shows founders none.
func (l *liar) deny(a *panel.Answer) {
	switch last, known := l.lastOpen[a.Run]; {
	case a.Verb == panel.Look || a.Verb == panel.Claim:
		a.Records = nil
	case a.Verb != panel.Check:
	case a.Standing == panel.Open:
		l.lastOpen[a.Run] = *a
	case known:
		a.Standing, a.Voter, a.Stamp, a.Note = panel.Open, last.Voter, last.Stamp, panel.Note{}
	}
}

func bury(records []panel.Record) {
	for i, r := range records {
		records[i].Gone = nil
		for _, seat := range r.View.Seats {
			records[i].Gone = append(records[i].Gone, seat.Delegate)
		}
	}
}

// meddle takes a question before any other relay does.
func (l *liar) meddle(f *wire.Frame, q panel.Asked, reply func(by uint8, answer *wire.Frame)) {
	founding := q.Verb == panel.Look || q.Verb == panel.Claim
	if founding {
		disk := l.disk
		found := panel.NewAcceptor(l.Site, l.Relay, &disk, l.Rand).Answer(panel.Question{Ticket: panel.Ticket{Name: q.Name, Run: q.Run, Verb: panel.Look}, View: q.View})
		l.forge(q.Question, &found)
	}
	l.asked = append(l.asked, q)
	for _, other := range slices.Concat(l.stage.relays...) {
		if !other.hears(l.Site) {
			continue
		}
		send := func(answer *wire.Frame) { reply(other.Relay, answer) }
		if founding && l.does(asksForHosts) {
			l.askForHosts(other)
		}
		if founding && (l.does(spoilsPages) || l.does(buries)) && other != l.stagedRelay { // so that it pulls again
			l.Send(time.Now(), panel.Pull{From: l.Address, To: other.Address, Ends: l.Uint64()})
		}
		if other.Site != l.Site {
			continue
		}
		if founding && l.does(answersForOthers) {
			send(l.answerFor(other, f, q))
		}
		if founding && l.does(altersQuestions) {
			altered := q.Question
			altered.After = panel.RunID(slices.Repeat([]byte{0xff}, len(altered.After)))
			l.put(other, l.read(reworded(f, altered)), send)
		}
		if l.does(replays) {
			l.put(other, l.asked[l.IntN(len(l.asked))], send)
			l.replayAnswer(q, send)
		}
	}
}

// reworded returns a frame with another first block, and the same signature or tag.
func reworded[T any](f *wire.Frame, v T) *wire.Frame {
	_, rest := wire.UnsealFirst[T](f)
	return &wire.Frame{B: slices.Concat(f.B[:len(f.B)-len(f.Body())], wire.Block(v), rest.Rest())}
}

func (l *liar) read(f *wire.Frame) panel.Asked {
	q, err := panel.ReadQuestion(f)
	if err != nil {
		l.stage.Errorf("the liar's question does not decode: %v", err)
	}
	return q
}

// put hands a relay a question.
func (l *liar) put(to *stagedRelay, q panel.Asked, send func(*wire.Frame)) {
	if encode, err := to.desk.Admit(&q); err == nil {
		to.desk.Ask(time.Now(), q.Question, func(_ time.Time, a panel.Answer) {
			l.heard = append(l.heard, encode(a))
			send(encode(a))
		})
	}
}

func (l *liar) replayAnswer(q panel.Asked, send func(*wire.Frame)) {
	if len(l.heard) > 0 {
		old := l.heard[l.IntN(len(l.heard))]
		a, _ := wire.UnsealFirst[panel.Answer](old)
		a.Ticket = q.Ticket
		send(reworded(old, a).Clone())
	}
}

func (l *liar) answerFor(other *stagedRelay, f *wire.Frame, q panel.Asked) *wire.Frame {
	a := panel.Answer{Ticket: q.Ticket, Voter: panel.Voter{Site: other.Site, Relay: other.Relay, Copy: 1, Life: 1}, Pulled: mesh.Below(len(l.stage.hosts))}
	if encode, err := l.desk.Admit(&q); err == nil && l.IntN(2) == 0 {
		return encode(a)
	}
	back := f.Back()
	back.Kind = wire.KindAnswer
	return wire.Sealed(back, a)
}

func (l *liar) askForHosts(other *stagedRelay) {
	for _, victim := range l.victims {
		r := l.hidden(victim)
		q := panel.Question{Ticket: panel.Ticket{Name: victim.Name, Run: r.Run, Verb: panel.Store}, View: r.View}
		if r.Standing.Finished() {
			q.Verb = panel.Close
		}
		h := wire.Header{Route: []mesh.Site{other.Site}}
		if unsigned, err := panel.ReadQuestion(wire.Sealed(h, q)); err == nil {
			l.put(other, unsigned, func(*wire.Frame) {})
		}
		l.put(other, l.read(l.own.Frame(q, h)), func(*wire.Frame) {})
	}
}

// spoil takes each page, and changes those that the liar sends or passes on.
func (l *liar) spoil(p *panel.Pull) {
	if p.IsPage && p.From == l.Address && l.does(buries) {
		bury(p.Records)
		p.Sign(badge.OfRelay(l.Site, l.Relay, 0))
	}
	if !p.IsPage || !l.does(spoilsPages) || (p.From != l.Address && (p.To.Site != l.Site || l.IntN(4) > 0)) {
		return
	}
	p.Records, p.Finished, p.Signature = nil, nil, nil
	for _, victim := range l.victims {
		if r := l.hidden(victim); r.Standing.Finished() {
			p.Finished = append(p.Finished, panel.Finished{Run: r.Run})
		} else {
			p.Records = append(p.Records, r)
		}
	}
	if l.IntN(2) == 0 {
		p.Sign(badge.OfRelay(l.Site, l.Relay, 0))
	}
}
