package naming

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

func (w *world) running(relays ...uint8) (*launch, *Keeper) {
	l := w.begins(w.launch(false, 0))
	k := w.keep(l)[0]
	w.elects(k, relays...)
	return l, k
}

func (w *world) elects(k *Keeper, relays ...uint8) {
	w.Helper()
	if got := idsOf(k.Voters()); !slices.Equal(got, relays) {
		w.Fatalf("it would have the voters %v, and not %v", got, relays)
	}
}

func TestACheckNeedsOneVoterAndNoSync(t *testing.T) {
	w := newWorld(t, 1, 3)
	_, k := w.running(0, 1, 2)
	w.relays[0][0].down, w.relays[0][1].down = true, true
	if syncs := w.relays[0][2].disk.Syncs; !w.commits(k) || w.relays[0][2].disk.Syncs != syncs {
		t.Error("it has failed, or synced")
	}
}

func TestACheckTakesNoAnswerFromBeforeItsStep(t *testing.T) {
	w := newWorld(t, 1, 1)
	_, k := w.running(0)
	k.Open(w.now)
	early := w.pending
	k.Open(w.now)
	w.pending = early
	w.run(tick)
	if k.Passed() {
		t.Error("it has passed")
	}
}

func TestARelayThatHasRestartedCountsOnlyAfterAMove(t *testing.T) {
	w := newWorld(t, 1, 1)
	l, k := w.running(0)
	w.start(0, 0, *w.relays[0][0].disk)
	w.commits(k)
	w.run(time.Second)
	if k.Passed() || !slices.Equal(idsOf(k.Wait().Relays), []uint8{0}) {
		t.Fatalf("it has passed, or waits for %+v", k.Wait())
	}
	l.first.Panels = append(l.first.Panels, panel.Panel{Move: 1, Voters: k.Voters()})
	k.Keep(w.now, l.run, l.first)
	w.run(time.Second)
	if !k.Passed() {
		t.Error("it has not passed after the move")
	}
}

func TestVotersAreFarApartAndChangeOnlyWhenTheyMust(t *testing.T) {
	w := newWorld(t, 1, 9)
	l, k := w.running(0, 2, 4, 6, 8)
	w.relays[0][2].down = true
	for range 100 {
		w.commits(k)
		w.elects(k, 0, 2, 4, 6, 8)
	}
	w.run(patience)
	w.elects(k, 0, 1, 4, 6, 8)
	l.first.Panels = []panel.Panel{{Move: 1, Voters: k.Voters()}}
	k.Keep(w.now, l.run, l.first)
	w.relays[0][2].down = false
	w.run(time.Minute)
	w.elects(k, 0, 1, 4, 6, 8)
}

func TestAHostThatWasCutOffDropsNoVoter(t *testing.T) {
	w := newWorld(t, 1, 2)
	_, k := w.running(0, 1)
	w.loss = 1
	w.run(time.Minute)
	w.loss, w.relays[0][1].down = 0, true
	w.run(time.Second)
	w.elects(k, 0, 1)
}

func TestAnElasticRunsRecordReachesEveryRelayAndThenItsEnd(t *testing.T) {
	w := newWorld(t, 3, 2)
	l := w.begins(w.launch(true, 0))
	k := w.keep(l)[0]
	w.start(0, 1, panel.Memory{})
	w.start(2, 0, panel.Memory{})
	for _, want := range []panel.Standing{panel.Open, panel.Closed} {
		w.run(3 * farPoll)
		for _, r := range slices.Concat(w.relays...) {
			if a := r.Answer(panel.Question{Ticket: panel.Ticket{Run: l.run, Verb: panel.Read}}); a.Standing != want {
				t.Errorf("at %+v it is %v, and not %v", a.Voter, a.Standing, want)
			}
		}
		k.End(w.now)
	}
	if k.Ending() || !k.Closed() || k.Replaced() {
		t.Error("the keeper has not heard that it is closed")
	}
}

func TestARelayIsUnbrokenFromItsFirstAnswerThoughItWasCatchingUp(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 1, 9)
		spare := w.relays[0][1]
		l := w.begins(w.launch(false, 0))
		spare.catchingUp = true
		k := w.keep(l)[0]
		w.commits(k)
		for _, r := range w.relays[0] {
			r.down = r != spare
		}
		spare.catchingUp = false
		if restarts {
			w.start(0, 1, *spare.disk)
		}
		w.run(2 * patience)
		w.elects(k, 1)
		if k.unbroken(k.Voters()[0]) == restarts {
			t.Errorf("restarted after the voters' last word: %v, and unbroken: %v", restarts, restarts)
		}
	}
}
