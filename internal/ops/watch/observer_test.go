package watch

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

var everySite = mesh.SetOf(0, 1, 2)

// healthy returns three idle sites of two relays and a host, whose trees sum 1 MB a second.
func healthy(now time.Time) Sight {
	s := Sight{Cluster: &config.Cluster{Controller: &config.Controller{Site: "a"}}, Now: now,
		Plan: mesh.HeldPlan{Plan: &mesh.Plan{Packings: []mesh.Packing{{Sites: everySite, Rate: 1e6}}}, Published: now}}
	for from, name := range []string{"a", "b", "c"} {
		s.Cluster.Sites = append(s.Cluster.Sites, config.Site{Name: name, Hosts: 1, Relays: []config.Relay{{ID: 0, Addr: name + ":0"}, {ID: 4, Addr: name + ":4"}}})
		row := mesh.NewRow(3)
		row.Relays, row.Hosts = []uint8{0, 4}, mesh.HostSet{1}
		for to := range row.Links {
			if to != from {
				row.Links[to] = mesh.Link{Up: true, RTT: time.Millisecond, Capacity: 1e6}
			}
		}
		s.Table = append(s.Table, row)
	}
	return s
}

// scene shows an observer a healthy cluster, changed as a test says.
type scene struct {
	Observer
	now time.Time
}

func (sc *scene) play(d time.Duration, change func(*Sight)) Snapshot {
	for end := sc.now.Add(d); sc.now.Before(end); {
		sc.now = sc.now.Add(access.BusyPeriod)
		s := healthy(sc.now)
		change(&s)
		sc.Observe(s)
	}
	snap, _ := sc.Snapshot()
	return snap
}

func calm(*Sight) {}

func newScene() *scene {
	sc := &scene{now: time.Unix(1e9, 0)}
	sc.play(time.Second, calm)
	return sc
}

func TestEachFaultIsOneIncident(t *testing.T) {
	for want, fault := range map[string]func(*Sight){
		"relay b/4 is down":                                   func(s *Sight) { s.Table[1].Relays = []uint8{0} },
		"link b ↔ c is down":                                  func(s *Sight) { s.Table[2].Links[1].Up = false },
		"link c → a reorders packets":                         func(s *Sight) { s.Table[0].Links[2].Inbound = mesh.Reordered },
		"link c → a duplicates packets, and reorders packets": func(s *Sight) { s.Table[0].Links[2].Inbound = mesh.Repeated | mesh.Reordered },
		"host c/0 is silent":                                  func(s *Sight) { s.Table[2].Hosts = nil },
		"the controller is absent":                            func(s *Sight) { s.Plan.Published = s.Now.Add(-mesh.PlanLife) },
		"b is unreachable: it is cut off, or all its relays are down": func(s *Sight) {
			s.Table[0].Links[1].Up, s.Table[2].Links[1].Up, s.Table[1].Relays = false, false, nil
		},
		"a has no relay that answers, so nothing can be seen from there": func(s *Sight) { s.Table, s.Plan = mesh.NewTable(3), mesh.HeldPlan{} },
	} {
		sc := newScene()
		sc.play(confirmTime/2, fault) // too brief to count
		sc.play(time.Second, calm)
		if _, err := json.Marshal(sc.play(2*time.Second, fault)); err != nil {
			t.Error(err)
		}
		got := sc.play(time.Second, calm).Incidents
		if len(got) != 1 || got[0].Text != want || got[0].Ended.Sub(got[0].Began) != 2*time.Second {
			t.Errorf("want %q for 2 s; got %+v", want, got)
		}
	}
}

func TestALinkThatNeverWorkedIsNoProblem(t *testing.T) {
	s := healthy(time.Now())
	s.Table[0].Links[2], s.Table[2].Links[0] = mesh.Link{}, mesh.Link{}
	s.Plan.Routes = []mesh.Route{{From: 0, To: 2, Paths: []mesh.Path{{Rate: 1}}}}
	if snap := s.Snapshot(); len(snap.Problems) > 0 || len(snap.Links) != 4 {
		t.Errorf("problems %v, links %v", snap.Problems, snap.Links)
	}
	if paths := s.Route(0, 2).Paths; len(paths) != 1 || !slices.Equal(paths[0].Sites, []string{"a", "b", "c"}) || paths[0].Share != 1 {
		t.Errorf("paths %+v", paths)
	}
}

// working gives a job 1 MB to sum, and some sites a backlog for the next.
func working(sites ...int) func(*Sight) {
	return func(s *Sight) {
		s.Table[0].Work.Jobs = []mesh.JobWork{{Sites: everySite, Outstanding: 1e6}}
		for _, from := range sites {
			s.Table[from].Work.To[(from+1)%3].Tree = 1e5
		}
	}
}

func TestStepsAreTimedAndBlamed(t *testing.T) {
	sc := newScene()
	sc.play(time.Second, working(0, 1, 2))
	sc.play(stepGap/2, calm) // a report is lost
	sc.play(time.Second-stepGap/2, working(1))
	sc.play(time.Second, calm)

	sc.play(stepGap, func(s *Sight) { s.Table[1].Work.To[2].Tree = 1 }) // a stale row is no step
	sc.play(time.Second, calm)

	sc.play(3*time.Second, working(0, 1))
	sc.play(time.Second, working(0, 1, 2))
	sc.play(time.Second, calm)

	sc.play(time.Second, working(0, 1, 2))
	sc.play(2*time.Second, func(s *Sight) { working(0)(s); s.Table[1].Hosts = nil })
	got := sc.play(time.Second, calm).Steps

	want := []Step{{SyncS: 2, HeldBy: "b → c"}, {SyncS: 1, HeldBy: "c, which entered 3.0 s late"}, {SyncS: 3, HeldBy: "b"}}
	if !slices.EqualFunc(got, want, func(got, want Step) bool {
		return math.Abs(got.SyncS-want.SyncS) < 0.1 && got.FloorS == 1 && got.HeldBy == want.HeldBy
	}) {
		t.Errorf("got %+v", got)
	}
}

func TestAMachineCanHoldAStepBack(t *testing.T) {
	shunned := func(s *Sight) { working(0, 1, 2)(s); s.Table[1].Sick = []uint8{4} }
	named := func(s *Sight) {
		s.Table[1].Work.Diagnoses = []mesh.Diagnosis{{Code: diagnosis.RelaySick, Subject: mesh.RelaySubject(1, 4)}}
	}
	sc := newScene()
	sc.play(time.Second, working(0, 1, 2))
	sc.play(time.Second, shunned)
	sc.play(2*time.Second, calm)
	sc.play(2*time.Second, named)

	sc.play(time.Second, func(s *Sight) { shunned(s); named(s) }) // by now it carries nothing
	sc.play(time.Second, calm)

	sc.play(time.Second, func(s *Sight) { working(0, 1, 2)(s); s.Table[2].Work.Lags = []mesh.Lag{{Wait: time.Second}} })
	var got []string
	for _, step := range sc.play(time.Second, calm).Steps {
		got = append(got, step.HeldBy)
	}
	if !slices.Equal(got, []string{"relay b/4", "a → b", "host c/0"}) {
		t.Errorf("held back by %q", got)
	}
}

func TestARecordedStepKeepsItsTimes(t *testing.T) {
	sc := newScene()
	sc.ExpectSteps()
	began := sc.now
	sc.play(time.Second, working(0))
	sc.RecordStep(began, 1.25, math.Inf(1))
	if got := sc.play(time.Second, calm).Steps; len(got) != 1 || got[0].SyncS != 1.25 || got[0].FloorS != 0 || got[0].HeldBy != "a → b" {
		t.Errorf("got %+v", got)
	}
}

func TestASiteOutsideTheJobIsNotBlamed(t *testing.T) {
	sc := newScene()
	working := func(s *Sight) {
		s.Table[0].Work.AddJob(mesh.JobWork{Sites: mesh.SetOf(0, 1), Outstanding: 1e6})
		s.Table[0].Work.To[1].Tree, s.Table[1].Work.To[0].Tree = 2e6, 1e6
	}
	sc.play(time.Second, working)
	sc.play(2*time.Second, func(s *Sight) {
		working(s)
		s.Table[2].Hosts = nil
	})
	if steps := sc.play(time.Second, calm).Steps; len(steps) != 1 || steps[0].HeldBy != "a → b" {
		t.Errorf("the steps are %+v", steps)
	}
}

func TestOneAnswerCallsARelayDownOnlyIfItStaysOutOfTheTable(t *testing.T) {
	for missing, want := range map[time.Duration]int{600 * time.Millisecond: 0, time.Minute: 1} {
		began := time.Unix(1e9, 0)
		now := began
		s := confirmed(t.Context(), func() Sight {
			now = now.Add(10 * time.Millisecond)
			s := healthy(now)
			if now.Sub(began) < missing {
				s.Table[1].Relays = []uint8{0}
			} else {
				s.Table[2].Relays = []uint8{4} // another lead has just taken over
			}
			return s
		})
		if got := s.problems(); len(got) != want {
			t.Errorf("out of the table for %v: %v", missing, got)
		}
	}
}
