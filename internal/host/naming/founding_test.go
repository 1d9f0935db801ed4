package naming

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func TestAFoundingEndsTheLastRun(t *testing.T) {
	for _, elastic := range []bool{false, true} {
		w := newWorld(t, 3, 7)
		old, keepers := w.sleeping(elastic, 0, 1)
		if !w.commits(keepers...) || len(old.first.Panels[0].Voters) != 2*panel.MaxVoters {
			t.Fatalf("the first run does not commit with %+v", old.first)
		}
		w.begins(w.launch(elastic, 0, 1))
		if w.commits(keepers...) || !keepers[0].Replaced() || w.tell(2, 0, old, panel.Read, panel.Question{}).Standing != panel.Ended {
			t.Error("the old run goes on, or another site does not know that it has ended")
		}
	}
}

func TestOfLaunchesThatRaceAtMostOneCommits(t *testing.T) {
	winners := 0
	for seed := range uint64(300) {
		w := newWorld(t, 2, 1)
		w.rand, w.loss = rand.New(rand.NewPCG(seed, 0)), 0.2
		launches := []*launch{w.launch(seed%2 == 0, 0, 1), w.launch(seed%2 == 0, 0, 1), w.launch(false, 0, 1)}
		for range 100 {
			launches[w.rand.IntN(3)].paused = mesh.SiteSet(w.rand.IntN(4))
			w.run(tick * time.Duration(w.rand.IntN(8)))
		}
		w.loss = 0
		var begun [][]*Keeper
		for _, l := range launches {
			l.paused = 0
		}
		w.run(5 * time.Second)
		for _, l := range launches {
			if l.done != 0 {
				begun = append(begun, w.keep(l))
			}
		}
		before := winners
		for _, keepers := range begun {
			if w.commits(keepers...) {
				winners++
			}
		}
		if winners > before+1 {
			t.Errorf("seed %d: two runs commit", seed)
		}
	}
	if winners < 250 {
		t.Errorf("only %d of 300 races had a winner", winners)
	}
}

func TestAFounderThatWakesDoesNotEndItsSuccessor(t *testing.T) {
	w := newWorld(t, 2, 1)
	old := w.launch(false, 0, 1)
	old.paused = mesh.SetOf(0)
	w.run(time.Second)
	old.paused = mesh.SetOf(0, 1)
	keepers := w.keep(w.begins(w.launch(false, 0, 1)))
	old.paused = mesh.SetOf(1)
	w.run(time.Minute)
	if !w.commits(keepers...) || old.done != 0 {
		t.Error("it has, on a word from before the successor")
	}
}

func TestFoundersNeedTwoWholeSitesUnlessAProcessHasQuit(t *testing.T) {
	for name, mend := range map[string]func(w *world, old, next *launch){
		"a relay returns":    func(w *world, _, _ *launch) { w.relays[1][2].down = false },
		"it returns empty":   func(w *world, _, _ *launch) { w.start(1, 2, panel.Memory{}) },
		"it leaves the file": func(w *world, _, _ *launch) { w.relays[1][2].removed = true },
		"two lifelines are seen to end": func(w *world, old, next *launch) {
			w.relays[1][0].HostEnded(old.first.Seats[1].Delegate)
			w.waits(next, 0, 2) // one relay may lie
			w.relays[1][1].HostEnded(old.first.Seats[1].Delegate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3)
			old, _ := w.sleeping(false, 0, 1, 2)
			w.relays[0][2].down, w.relays[1][2].down = true, true
			next := w.launch(false, 0, 1, 2)
			w.waits(next, 0, 2)
			mend(w, old, next)
			w.begins(next)
		})
	}
}

func TestAFenceThatIsNotOnDiskMakesNoSiteWhole(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.sleeping(false, 0)
	w.relays[0][1].disk.Fault = errors.New("full")
	next := w.launch(false, 0)
	w.waits(next, 0, 1)
	w.relays[0][1].disk.Fault = nil
	w.relays[0][1].Sync()
	w.begins(next)
}

func TestFoundersNeedHalfOfThePanelWithItsCopies(t *testing.T) {
	w := newWorld(t, 1, 3)
	old, _ := w.sleeping(false, 0)
	w.relays[0][0].HostEnded(old.first.Seats[0].Delegate)
	w.start(0, 1, panel.Memory{})
	w.relays[0][2].down = true
	next := w.launch(false, 0)
	w.waits(next, 0, 2)
	w.start(0, 2, panel.Memory{}) // now no voter can know more
	w.begins(next)
}

func TestFoundersFollowAnAcceptedSuccessor(t *testing.T) {
	w := newWorld(t, 2, 1)
	old, _ := w.sleeping(false, 0)
	far := w.tell(1, 0, old, panel.Store, panel.Question{View: old.first}).Voter
	successor := panel.View{Number: 2, Seats: []panel.Seat{{Delegate: panel.Process{Host: mesh.Host{Site: 1}}}}, Panels: []panel.Panel{{Voters: []panel.Voter{far}}}}
	w.tell(0, 0, old, panel.Accept, panel.Question{View: old.first, Ballot: panel.Ballot{Round: 1}, Successor: successor})
	w.relays[1][0].down = true
	next := w.launch(false, 0)
	w.waits(next, 1, 0)
	w.relays[1][0].down = false
	w.begins(next)
}

func TestElasticFoundersLeaveARunThatHasAnOccupiedSeat(t *testing.T) {
	w := newWorld(t, 2, 1)
	old, keepers := w.sleeping(true, 0, 1)
	w.start(0, 0, panel.Memory{})
	next := w.launch(true, 0)
	w.waits(next, 1)
	if !w.commits(keepers[1]) || len(next.founders[0].Running()) == 0 {
		t.Fatal("it has been fenced, or was not found")
	}
	w.relays[1][0].HostEnded(old.first.Seats[1].Delegate)
	w.begins(next)
}

func TestARunThatOneRelayKnowsToBeClosedIsNotWaitedFor(t *testing.T) {
	w := newWorld(t, 2, 1)
	old, _ := w.sleeping(true, 0, 1)
	w.tell(1, 0, old, panel.Close, panel.Question{})
	w.begins(w.launch(true, 0))
}

func TestElasticFoundersWithNewDisksWaitForASiteThatIsDown(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.relays[1][0].down = true
	w.waits(w.launch(true, 0), 1)
}

func TestAnyNumberOfRunsIsEnded(t *testing.T) {
	w := newWorld(t, 2, 2)
	next := w.launch(false, 0, 1)
	w.loss = 0.1
	var claims []*launch
	for i := range 3 * mostFound {
		claims = append(claims, &launch{run: panel.RunID{1, byte(i >> 8), byte(i)}})
		w.tell(1, 0, claims[i], panel.Claim, panel.Question{View: next.draft})
	}
	w.run(time.Minute)
	w.begins(next)
	for _, l := range claims {
		if s := w.tell(1, 0, l, panel.Read, panel.Question{}).Standing; s < panel.Fenced {
			t.Fatalf("run %v is %v", l.run, s)
		}
	}
}

func TestFoundersSayThatEveryStoreIsFull(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.relays[0][0].Limit = 0
	l := w.launch(false, 0)
	w.waits(l, 0)
	if !strings.Contains(l.founders[0].Wait().For, "full") {
		t.Errorf("they wait for %+v", l.founders[0].Wait())
	}
}

func TestElasticFoundersLeaveTheClaimOfASiteThatComesLate(t *testing.T) {
	w := newWorld(t, 2, 4) // with fewer, each site claims at the other too
	late := w.launch(true, 0, 1)
	late.paused = mesh.SetOf(0)
	w.run(time.Second)
	w.begins(w.launch(true, 0))
	w.run(time.Second)
	late.run = late.words[1].Run
	if s := w.tell(1, 0, late, panel.Read, panel.Question{}).Standing; s != panel.Claimed {
		t.Errorf("it is %v", s)
	}
}
