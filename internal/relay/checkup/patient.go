package checkup

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/load"
)

const (
	// An answer is late if it takes lateBy longer than twice the round's quickest.
	// That is as long as the queue that hosts keep at a lane, so more would idle the lane.
	lateBy = 20 * time.Millisecond
	// A relay that carries haulingShare of what the best does is allowed haulingLateBy. Its queues come
	// of its load, and the next would have them too. It is given less by weight, and is ill only if they stay.
	haulingShare  = 0.25
	haulingLateBy = 230 * time.Millisecond
	// That holds for one that is short of processors too, up to stoppedStall.
	stoppedStall = 60 * time.Millisecond
	// Any relay is allowed as much by an examiner that has little room, if it has over neededShare of that one's capacity.
	neededShare = mesh.LeastWeight
	// A relay is accused once half of its answers are late: after 9 small ones in a
	// row, which is a quarter of a second, or 3 padded ones.
	smallWeight, paddedWeight = 1.0 / 12, 1.0 / 4
	accusedShare              = 0.5
	doubtfulShare             = 0.06 // just under one late answer
	// Where the examiner's own timers have lately been crowdedStall late, any machine may be
	// stopped for a quarter of a second by chance, and it takes crowdedPatience times as many.
	crowdedStall    = 5 * time.Millisecond
	crowdedMemory   = 5 * time.Second
	crowdedPatience = 3
	// Loss counts from accusedLoss, at lossRatio times the examiner's own. A LAN that
	// is merely full loses less than that, or loses it at every relay.
	accusedLoss = 0.003
	lossRatio   = 3
	// A relay that is needed may lose up to neededLoss.
	neededLoss = 0.03
	// starvedStall is more than a busy machine's timers are late by on average.
	starvedStall = 25 * time.Millisecond
	// A relay stays accused for firstHold after its last symptom, and twice as long
	// after each relapse, until it has been well for forgiveAfter. So it cannot flap.
	firstHold    = time.Second
	maxRelapses  = 7
	forgiveAfter = 3 * time.Minute
	// Shunning a relay is cheap, but an operator's time is not: it is named only
	// when its symptoms have lasted for confirmAfter, which they do with no load.
	confirmAfter = 3 * time.Second
	steadyFor    = 600 * time.Millisecond
	// A relay that says nothing for silentAfter is down, not ill.
	silentAfter = 1500 * time.Millisecond
)

// Patient is what an examiner knows of one sibling.
type Patient struct {
	ID uint8

	heard  time.Time
	vitals wire.Vitals
	judged uint32 // the last round that has counted

	late, slow   float64 // the shares of small and of padded answers that were late
	failedPadded bool
	owesPadded   bool // the answer to paddedRound
	paddedRound  uint32
	// delays is the least by which its answers trailed the quickest, in this second and the last.
	delays   [2]time.Duration
	delaysAt time.Time

	accused   bool
	relapses  int
	illAt     time.Time     // when it last had a symptom
	evidence  time.Duration // how long it has had them, less half of the time without
	showing   symptom
	saidAt    time.Time
	showingAt time.Time
	complaint string // once evidence has reached confirmAfter
}

// Accused reports whether traffic should avoid the relay.
func (p *Patient) Accused() bool { return p.accused }

// Complaint returns what to tell an operator, or "".
func (p *Patient) Complaint() string { return p.complaint }

// Silent reports whether the relay has stopped speaking altogether.
func (p *Patient) Silent(now time.Time) bool { return now.Sub(p.heard) > silentAfter }

// doubtful takes late timers for a sign too. Under a quota of CPU a relay runs at the start of each
// 100 ms, and questions that are 100 ms or a second apart can all come just then, and be answered at once.
func (p *Patient) doubtful(now time.Time) bool {
	signs := max(p.late, p.slow/2) > doubtfulShare || p.vitals.Loss > accusedLoss || p.vitals.Stall >= starvedStall
	return !p.Silent(now) && (p.accused || signs)
}

// allowed returns how long the relay may take over a round that someone has answered.
func (e *Examiner) allowed(p *Patient, r *round) time.Duration {
	yardstick := 2 * r.first
	if r.padded { // the questions leave the examiner one after another
		yardstick = (Patients + 1) * r.first
	}
	if e.needs(p) || (p.vitals.Rate > max(haulingShare*e.peak, load.LeastRate) && p.vitals.Stall < stoppedStall) {
		return yardstick + haulingLateBy
	}
	return yardstick + lateBy
}

func (p *Patient) judge(r *round, late, crowded bool) {
	p.judged = r.number
	share, weight := &p.late, smallWeight
	if r.padded {
		share, weight, p.failedPadded = &p.slow, paddedWeight, late
	}
	if crowded {
		weight /= crowdedPatience
	}
	*share -= weight * *share
	if late {
		*share += weight
	}
}

func (p *Patient) timed(now time.Time, delay time.Duration) {
	if now.Sub(p.delaysAt) >= time.Second {
		p.delays, p.delaysAt = [2]time.Duration{delay, p.delays[0]}, now
	}
	p.delays[0] = min(p.delays[0], delay)
}

// review decides whether the relay stands accused.
func (p *Patient) review(now time.Time, elapsed time.Duration, examiner wire.Vitals, needed bool) {
	if p.Silent(now) {
		*p = Patient{ID: p.ID, heard: p.heard, judged: p.judged}
		return
	}
	if !p.ill(examiner, needed) {
		p.evidence = max(p.evidence-elapsed/2, 0)
		if now.Sub(p.illAt) >= firstHold<<p.relapses || (needed && p.vitals.Capacity > 0) { // it was only full
			p.accused = false
		}
		if !p.accused || p.evidence == 0 {
			p.complaint = ""
		}
		return
	}
	switch {
	case p.accused:
	case now.Sub(p.illAt) < forgiveAfter:
		p.relapses = min(p.relapses+1, maxRelapses)
	default:
		p.relapses = 0
	}
	p.accused, p.illAt = true, now
	p.evidence = min(p.evidence+min(elapsed, 2*closeEvery), confirmAfter)
	if latest := p.symptom(); latest != p.showing {
		p.showing, p.showingAt = latest, now
	}
	if p.evidence == confirmAfter && p.worthSaying(now) {
		p.complaint, p.saidAt = p.describe(), now
	}
}

// worthSaying is slow to change a complaint, since the signs of one illness fade at different rates
// and for a moment look like another's. Any process on a crowded machine is starved now and then.
func (p *Patient) worthSaying(now time.Time) bool {
	steady := now.Sub(p.showingAt)
	switch {
	case p.showing == vague:
		return false
	case p.complaint != "":
		return steady >= confirmAfter && now.Sub(p.saidAt) >= confirmAfter
	case p.showing == starved:
		return steady >= confirmAfter
	}
	return steady >= steadyFor
}

// ill asks only half as much of a relay that is accused already.
func (p *Patient) ill(examiner wire.Vitals, needed bool) bool {
	bar := 1.0
	if p.accused {
		bar = 0.5
	}
	loss := accusedLoss
	if needed {
		loss = neededLoss
	}
	return max(p.late, p.slow) > bar*accusedShare || p.vitals.Loss > bar*max(loss, lossRatio*examiner.Loss)
}

type symptom uint8

const (
	vague symptom = iota // as when a machine is merely crowded
	starved
	delayed
	slow
	lossy
)

// symptom puts causes before their effects: a starved relay is late too, and a late one slow.
func (p *Patient) symptom() symptom {
	const nearlyAll = 0.9
	switch {
	case p.vitals.Stall >= starvedStall && p.late > accusedShare/2:
		return starved
	case p.delay() > lateBy:
		return delayed
	case p.slow > nearlyAll && p.vitals.Stall < starvedStall/2:
		return slow
	case p.vitals.Loss > accusedLoss:
		return lossy
	}
	return vague
}

func (p *Patient) delay() time.Duration { return min(p.delays[0], p.delays[1]) }

// describe gives both slowness and loss where it finds both, since either causes the other.
func (p *Patient) describe() string {
	const slower = "has a slower network than its siblings"
	loses := fmt.Sprintf("loses %.1f%% of the packets that it sends", 100*p.vitals.Loss)
	switch {
	case p.showing == starved:
		return "is starved of CPU time"
	case p.showing == delayed:
		return fmt.Sprintf("answers %d ms later than its siblings", p.delay().Round(10*time.Millisecond).Milliseconds())
	case p.showing == lossy:
		return loses
	case p.vitals.Loss > accusedLoss:
		return loses + ", and " + slower
	}
	return slower
}
