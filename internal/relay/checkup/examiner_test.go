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
	for own, want := range map[Situation]int{{}: 1, {Resending: true}: 2, {Resending: true, Busy: true}: 0, {Usual: 1e8}: 0, {Loaded: true}: 0} {
		var e Examiner
		e.Attend(time.Unix(1e9, 0), []uint8{1})
		if q, _ := e.Tick(time.Unix(1e9, 0), own); q.chunks != want {
			t.Errorf("%+v: it pads with %d chunks, want %d", own, q.chunks, want)
		}
	}
}

func TestAQueueCondemnsOnlyARelayThatCanBeSpared(t *testing.T) {
	for name, c := range map[string]struct {
		own     Situation
		vitals  wire.Vitals
		late    time.Duration
		accused bool
	}{
		"it carries nothing":          {Situation{}, wire.Vitals{}, 100 * time.Millisecond, true},
		"it carries its share":        {Situation{}, wire.Vitals{Rate: 1e7}, 100 * time.Millisecond, false},
		"the others have no room":     {Situation{Usual: 1e7}, wire.Vitals{Capacity: 3e6}, 100 * time.Millisecond, false},
		"it is far weaker than those": {Situation{Usual: 1e8}, wire.Vitals{Capacity: 3e6}, 100 * time.Millisecond, true},
		"no queue is so long":         {Situation{Usual: 1e7}, wire.Vitals{Rate: 1e7}, 300 * time.Millisecond, true},
	} {
		var e Examiner
		now := time.Unix(1e9, 0)
		e.Attend(now, []uint8{1})
		for range 30 {
			now = now.Add(restEvery)
			e.Heard(now, 1)
			q, _ := e.Tick(now, c.own)
			e.HostAnswered(now.Add(time.Millisecond), wire.Checkup{Round: q.round, Last: true})
			e.RelayAnswered(now.Add(c.late), 1, wire.Checkup{Round: q.round, Last: true, Vitals: c.vitals})
		}
		if got := e.Patients()[0].Accused(); got != c.accused {
			t.Errorf("%s: accused %v", name, got)
		}
	}
}
