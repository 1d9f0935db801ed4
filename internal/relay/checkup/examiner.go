// Package checkup finds the machines of a site that are alive, and ill.
//
// It looks at the LAN, because whatever ails a machine shows there too, and
// nothing that ails a link does. Each relay has an Examiner, which asks a few
// nodes the same question at the same moment and compares their answers
// (examiner.go). A relay that is ill itself hears every answer late, and so
// accuses nobody. A Patient is what it has learnt of one sibling (patient.go).
// The questions go on, padded, while a relay is shunned, so no real traffic is
// ever needed to see whether it has recovered.
//
// Loss and a starved processor are best measured by the relay itself, and come
// with its answers (pulse.go). A host whose network is slow is known by the
// queues on its connections (host.go). Lanes are compared too (lane.go).
//
// All of it is state machines, and not safe for concurrent use.
package checkup

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Patients is how many siblings each relay examines, so that the cost does not grow with the site.
	Patients = 3
	// Rounds come every closeEvery while there is doubt, which one late answer raises; every busyEvery while there
	// is traffic; and otherwise every restEvery. At closeEvery they are a third of a busy relay's writes to its LAN.
	closeEvery = 25 * time.Millisecond
	busyEvery  = 100 * time.Millisecond
	restEvery  = time.Second
	// A relay that is loaded asks every loadedEvery, to follow its own queue, and pads nothing.
	loadedEvery = 50 * time.Millisecond
	// A padded round finds a slow network, and gives a lossy one packets to lose.
	// While a sick relay passes them they double, to maxPadding chunks.
	paddedEvery = 250 * time.Millisecond
	maxPadding  = 4
	// An examiner whose own network is slow waits paddedRest times as long as the last one took.
	paddedRest  = 8
	longestRest = 2 * time.Second
	// keptRounds outlasts silentAfter, when the questions to a silent node stop.
	keptRounds = 64
	// peakLife is how long the best rate of any relay is remembered, as what a healthy one does.
	peakLife = time.Second
	// clearWithin is the first answer's round trip when the examiner's own network has no queue.
	clearWithin = 10 * time.Millisecond
	// Beyond fitWithin, its own queues differ by enough to make one sibling seem late beside another.
	fitWithin = 200 * time.Millisecond
)

// round is one question, put to every node at once.
type round struct {
	number   uint32
	sent     time.Time
	padded   bool
	answered bool
	first    time.Duration // the quickest answer's round trip
}

// Question is what to send to every patient, and to one host as a yardstick.
type Question struct {
	round  uint32
	chunks int
}

// AskPatient is Ask, but pads no question to a relay that has yet to answer the last
// padded one. A very slow network would otherwise fall further behind with each.
func (q Question) AskPatient(p *Patient, send func(*wire.Frame)) {
	switch {
	case p.owesPadded:
		q.chunks = 0
	case q.chunks > 0:
		p.owesPadded, p.paddedRound = true, q.round
	}
	q.Ask(send)
}

// Ask passes the question's frames to send, which keeps them.
func (q Question) Ask(send func(*wire.Frame)) {
	for left := max(q.chunks, 1); left > 0; left-- {
		send(wire.Checkup{Round: q.round, Last: left == 1}.Frame(min(q.chunks, 1) * wire.ChunkSize))
	}
}

// Examiner is one relay's opinion of a few others. The zero value has no patients.
type Examiner struct {
	// Timed, which may be nil, is given the quickest answer to each question that has no padding.
	Timed func(time.Duration)

	patients   []*Patient
	rounds     [keptRounds]round
	latest     uint32
	answered   uint32    // the newest round that has been
	next       time.Time // of a round
	padded     time.Time // when the last padded one went
	paddedTook time.Duration
	padding    int // chunks
	first      time.Duration
	peak       float64
	stalledAt  time.Time // when its own timers were last late
	ticked     time.Time
	own        Situation // as of then
}

// Attend sets which relays to examine. One that is left out is forgotten.
func (e *Examiner) Attend(now time.Time, ids []uint8) {
	e.patients = slices.DeleteFunc(e.patients, func(p *Patient) bool { return !slices.Contains(ids, p.ID) })
	for _, id := range ids {
		if e.patient(id) == nil {
			e.patients = append(e.patients, &Patient{ID: id, judged: e.latest, heard: now})
		}
	}
}

func (e *Examiner) patient(id uint8) *Patient {
	for _, p := range e.patients {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Patients returns the relays being examined. The caller must not modify the list.
func (e *Examiner) Patients() []*Patient { return e.patients }

// Clear reports whether the examiner's own network is keeping up.
func (e *Examiner) Clear() bool { return e.first < clearWithin }

// Unanswered reports whether a question has gone some time with no answer, though a sibling is alive.
// The examiner's own network may then have fallen ill, which Clear shows only once an answer comes.
func (e *Examiner) Unanswered(now time.Time) bool {
	return e.Waiting(now) > busyEvery && slices.ContainsFunc(e.patients, func(p *Patient) bool { return !p.Silent(now) })
}

// Waiting returns the age of the oldest question that nobody has answered.
func (e *Examiner) Waiting(now time.Time) time.Duration {
	if r := e.round(e.answered + 1); r != nil {
		return now.Sub(r.sent)
	}
	return 0
}

func (e *Examiner) crowded(now time.Time) bool { return now.Sub(e.stalledAt) < crowdedMemory }

// Deadline returns when Tick is next due.
func (e *Examiner) Deadline() time.Time { return e.next }

// Situation is what an examiner must know of its own relay.
type Situation struct {
	Vitals    wire.Vitals
	Busy      bool    // there is traffic
	Sick      bool    // in its siblings' opinion
	Usual     float64 // the capacity of its site's relays; 0 unless it or many of them have been full
	Loaded    bool    // it has a queue, or may soon
	Resending bool    // it has lately lost a packet
}

// Tick brings the patients up to date, and returns a question if one is due.
func (e *Examiner) Tick(now time.Time, own Situation) (q Question, due bool) {
	elapsed := min(now.Sub(e.ticked), restEvery)
	e.ticked, e.own = now, own
	e.peak = max(e.peak*math.Exp(-elapsed.Seconds()/peakLife.Seconds()), own.Vitals.Rate)
	if own.Vitals.Stall >= crowdedStall {
		e.stalledAt = now
	}
	// Small questions may pass a slow network quickly, but for a sibling's answers, which wait behind its padded ones.
	doubtful, knownSlow := own.Sick, own.Sick && !e.Clear()
	for _, p := range e.patients {
		e.judgeOverdue(now, p)
		// An examiner may have been stopped between reading two answers, or have lost or queued a question.
		if own.Vitals.Stall >= starvedStall || own.Vitals.Loss > accusedLoss || e.first > fitWithin || knownSlow {
			p.late, p.slow = 0, 0
		}
		p.review(now, elapsed, own.Vitals, e.needs(p))
		doubtful = doubtful || p.doubtful(now)
	}
	closely, every := own.Busy || doubtful || own.Resending, busyEvery
	switch {
	case own.Loaded:
		every = loadedEvery
	case doubtful || own.Resending:
		every = closeEvery
	}
	last := e.round(e.latest)
	if closely && last != nil {
		e.next = last.sent.Add(every)
	}
	if now.Before(e.next) {
		return Question{}, false
	}
	e.next = drive.NextBeat(now, restEvery)
	if closely {
		e.next = now.Add(every)
	}
	e.latest++
	q.round = e.latest
	if (doubtful || !own.Busy) && e.mayPad() && now.Sub(e.padded) >= max(paddedEvery, min(paddedRest*e.paddedTook, longestRest)) {
		q.chunks, e.padded = e.nextPadding(), now
		if own.Resending && !own.Busy && e.Clear() { // at rest, one chunk is too few packets to measure a loss of 1% in time
			q.chunks = max(q.chunks, 2)
		}
	}
	e.rounds[e.latest%keptRounds] = round{number: e.latest, sent: now, padded: q.chunks > 0}
	return q, true
}

// mayPad keeps padding from relays that are short of capacity, for which it would be one more load.
func (e *Examiner) mayPad() bool {
	return len(e.patients) > 0 && !e.own.Loaded && (e.own.Usual == 0 || slices.ContainsFunc(e.patients, func(p *Patient) bool { return !e.needs(p) }))
}

// needs reports whether the site could ill spare a relay: the others have little room, and the relay is not far weaker.
func (e *Examiner) needs(p *Patient) bool {
	own := &e.own
	return (own.Usual > 0 || own.Loaded) && (p.vitals.Capacity == 0 || p.vitals.Capacity > neededShare*max(own.Usual, own.Vitals.Rate))
}

// nextPadding tests the accused harder for as long as they show nothing wrong.
func (e *Examiner) nextPadding() int {
	accused, passing := false, true
	for _, p := range e.patients {
		accused = accused || p.accused
		passing = passing && (!p.accused || (!p.failedPadded && p.late < doubtfulShare && p.vitals.Loss == 0))
	}
	switch {
	case !accused:
		e.padding = 1
	case passing:
		e.padding = min(2*max(e.padding, 1), maxPadding)
	}
	return max(e.padding, 1)
}

// round returns nil for one that is too old, or yet to come.
func (e *Examiner) round(number uint32) *round {
	if r := &e.rounds[number%keptRounds]; r.number == number && !r.sent.IsZero() {
		return r
	}
	return nil
}

// HostAnswered takes a host's answer, which serves only as a yardstick.
func (e *Examiner) HostAnswered(now time.Time, answer wire.Checkup) {
	r := e.round(answer.Round)
	if r == nil || !answer.Last || r.answered || e.overtaken(r) {
		return
	}
	r.answered, r.first, e.answered = true, now.Sub(r.sent), r.number
	if r.padded {
		e.paddedTook = r.first
	}
	if !r.padded && e.Timed != nil {
		e.Timed(r.first)
	}
	// Padding only adds to a round trip. At rest every round has it, and nothing else would end a high figure.
	if !r.padded || r.first < e.first {
		e.first += (r.first - e.first) / 4
	}
}

// overtaken reports whether a later round was answered first. Nodes answer in order, so this one
// was put only to slower ones: it has no yardstick, and says nothing of the examiner's own network.
func (e *Examiner) overtaken(r *round) bool { return !r.answered && int32(e.answered-r.number) > 0 }

// Heard records any frame from a sibling, whose answers may be far behind its other frames.
func (e *Examiner) Heard(now time.Time, id uint8) {
	if p := e.patient(id); p != nil {
		p.heard = now
	}
}

// RelayAnswered takes a sibling's answer, and reports whether Tick should be called soon.
func (e *Examiner) RelayAnswered(now time.Time, id uint8, answer wire.Checkup) bool {
	p, r := e.patient(id), e.round(answer.Round)
	if p == nil || !answer.Last {
		return false
	}
	e.HostAnswered(now, answer)
	p.vitals = answer.Vitals
	p.owesPadded = p.owesPadded && int32(answer.Round-p.paddedRound) < 0
	e.peak = max(e.peak, answer.Vitals.Rate)
	if r == nil || e.overtaken(r) {
		return false
	}
	if !r.padded {
		p.timed(now, now.Sub(r.sent)-r.first)
	}
	if int32(r.number-p.judged) > 0 {
		p.judge(r, now.Sub(r.sent) > e.allowed(p, r), e.crowded(now))
	}
	return p.doubtful(now)
}

// judgeOverdue counts the answers that are late already, without waiting for them.
func (e *Examiner) judgeOverdue(now time.Time, p *Patient) {
	for p.judged != e.latest {
		r := e.round(p.judged + 1)
		switch {
		case p.Silent(now), r != nil && e.overtaken(r):
			p.judged++
		case r == nil: // nobody answered, so the trouble is at this end
			p.late, p.slow, p.judged = 0, 0, p.judged+1
		case r.answered && now.Sub(r.sent) > e.allowed(p, r):
			p.judge(r, true, e.crowded(now))
		default:
			return
		}
	}
}
