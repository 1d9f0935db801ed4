package checkup

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestARoundThatNoHostWasAskedHoldsUpNoAccusation(t *testing.T) {
	var e Examiner
	start := time.Unix(1e9, 0)
	e.Attend(start, []uint8{1})
	for now := start; !e.Patients()[0].Accused(); now = now.Add(closeEvery) {
		if now.Sub(start) > 15*time.Second {
			t.Fatal("a relay whose answers are all behind a long queue is not accused")
		}
		e.Heard(now, 1)
		if q, due := e.Tick(now, Situation{}); due && now.Sub(start) > 2*time.Second {
			e.HostAnswered(now.Add(time.Millisecond), wire.Checkup{Round: q.round, Last: true})
		}
	}
}

func TestAnIdleRelayThatHasLostAPacketSendsMoreToMeasureThat(t *testing.T) {
	for own, want := range map[Situation]int{{}: 1, {Resending: true}: 2, {Resending: true, Busy: true}: 0} {
		var e Examiner
		if q, _ := e.Tick(time.Unix(1e9, 0), own); q.chunks != want {
			t.Errorf("%+v: it pads with %d chunks, want %d", own, q.chunks, want)
		}
	}
}
