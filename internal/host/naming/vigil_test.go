package naming

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// The old founder wakes when its successor has claimed the name, and has yet to begin.
func TestAFounderThatWakesLeavesItsSuccessorsClaim(t *testing.T) {
	for _, elastic := range []bool{false, true} {
		for _, slow := range []time.Duration{0, time.Second, vigilTime - time.Second} {
			w := newWorld(t, 1, 1)
			old, next := w.absentFounder(elastic), w.launch(elastic, 0)
			w.claims(next)
			old.paused = 0
			w.run(slow)
			next.paused = 0
			for range 200 {
				if next.done == 0 {
					w.run(tick)
				}
			}
			if next.done == 0 {
				t.Errorf("elastic %v, after %v: the successor has not begun, and replaced is %v", elastic, slow, next.founders[0].Replaced())
				continue
			}
			keepers := w.keep(next)
			w.run(time.Minute)
			if !w.commits(keepers...) || old.done != 0 || !old.founders[0].Replaced() {
				t.Errorf("elastic %v, after %v: the old founder has not given way", elastic, slow)
			}
		}
	}
}

func TestAFounderThatWakesEndsAClaimThatNeverBegins(t *testing.T) {
	for _, elastic := range []bool{false, true} {
		w := newWorld(t, 1, 1)
		old := w.absentFounder(elastic)
		w.claims(w.launch(elastic, 0))
		old.paused = 0
		w.run(vigilTime + time.Second)
		if old.done == 0 {
			t.Errorf("elastic %v: it waits for %+v", elastic, old.founders[0].Wait())
		}
	}
}

// absentFounder returns a launch on one site, which has been paused for long since its first question.
func (w *world) absentFounder(elastic bool) *launch {
	l := w.launch(elastic, 0)
	w.run(tick)
	w.pending, l.paused = nil, mesh.SetOf(0)
	w.run(5 * time.Second)
	return l
}

// claims runs a launch on one site until its relay has its claim, and pauses it there.
func (w *world) claims(l *launch) {
	for l.founders[0].claim == nil {
		w.run(tick)
	}
	l.paused, l.run = mesh.SetOf(0), l.words[0].Run
	w.run(tick)
	if s := w.tell(0, 0, l, panel.Read, panel.Question{}).Standing; s != panel.Claimed {
		w.Fatalf("it is %v", s)
	}
}
