package checkup

import (
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/wire"
)

// examineSlowRelay gives an examiner a minute to find a sibling slow, whose network takes 100 ms over a chunk, and overflows.
// The examiner's own timers are late by stall for a tenth of every second.
func examineSlowRelay(t *testing.T, stall time.Duration) {
	var e Examiner
	start := time.Unix(1e9, 0)
	e.Attend(start, []uint8{1})
	patient, answers := e.Patients()[0], map[int][]uint32{} // rounds, by the millisecond of their answers
	for ms := 0; !strings.Contains(patient.Complaint(), "slower network"); ms++ {
		if ms == 60_000 {
			t.Fatalf("it is only said that it %s", patient.Complaint())
		}
		now, own := start.Add(time.Duration(ms)*time.Millisecond), Situation{}
		if ms%1000 < 100 {
			own.Vitals.Stall = stall
		}
		e.Heard(now, 1)
		for _, round := range answers[ms] {
			e.RelayAnswered(now, 1, wire.Checkup{Round: round, Last: true, Vitals: wire.Vitals{Loss: 0.04}})
		}
		if q, due := e.Tick(now, own); due {
			e.HostAnswered(now.Add(time.Millisecond), wire.Checkup{Round: q.round, Last: true})
			at := ms + 2 + 100*q.chunks
			answers[at] = append(answers[at], q.round)
		}
	}
}

func TestARelayThatIsSlowAndLossyIsCalledSlow(t *testing.T) { examineSlowRelay(t, 0) }

func TestAnExaminerThatIsStarvedNowAndThenStillFindsARelaySlow(t *testing.T) {
	known.Issue(t, "lab-tests-on-an-overloaded-machine", "only said that it loses")
	examineSlowRelay(t, starvedStall)
}
