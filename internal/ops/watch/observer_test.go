package watch

import (
	"encoding/json"
	"reflect"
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

// ended has a host of a report a step that has just ended.
func (sc *scene) ended(number uint64, sync time.Duration, last mesh.Awaited) func(*Sight) {
	step := mesh.StepStatus{Number: number, EndedMillis: uint64(sc.now.UnixMilli()), SyncMicros: uint64(sync.Microseconds()), FloorMillis: 1000, Last: last}
	return func(s *Sight) {
		s.Table[0].Work.Statuses = []mesh.JobStatus{{ID: 1, Name: "run", Members: mesh.SetOf(0, 2), Steps: []mesh.StepStatus{step}}}
	}
}

var dataFromC = mesh.Awaited{Site: 2, For: mesh.NeedData}

func heldBy(snap Snapshot) (names []string) {
	for _, step := range snap.Steps {
		names = append(names, step.HeldBy)
	}
	return names
}

func TestStepsAreKeptAsTheyWereReportedAndBlamed(t *testing.T) {
	backlogs := func(s *Sight) { s.Table[1].Work.To[2].Tree, s.Table[2].Work.To[1].Tree = 1e6, 1e6 }
	sc := newScene()
	for number, need := range []mesh.Need{mesh.NeedVote, mesh.NeedStart, mesh.NeedAnswer, mesh.NeedData} {
		sc.play(2*time.Second, backlogs)
		sc.play(time.Second, sc.ended(uint64(number), 2*time.Second, mesh.Awaited{Site: 2, For: need}))
	}
	snap := sc.play(time.Second, calm)
	if got := heldBy(snap); !slices.Equal(got, []string{"b → c", "c, which began last", "c", "c → a"}) {
		t.Fatalf("held back by %q", got)
	}
	if got := snap.Steps[3]; got.Job != "run" || got.Number != 3 || got.Outcome != "committed" || got.SyncS != 2 || got.FloorS != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAMachineCanHoldAStepBack(t *testing.T) {
	shunned := func(s *Sight) { s.Table[1].Sick = []uint8{4} }
	named := func(s *Sight) {
		shunned(s)
		s.Table[1].Work.Diagnoses = []mesh.Diagnosis{{Code: diagnosis.RelaySick, Subject: mesh.RelaySubject(1, 4)}}
	}
	sc := newScene()
	sc.play(time.Second, calm)
	sc.play(time.Second, shunned)
	sc.play(access.BusyPeriod, sc.ended(0, 2*time.Second, dataFromC))
	sc.play(2*time.Second, shunned)

	sc.play(3*time.Second, named) // by now it carries nothing
	sc.play(time.Second, sc.ended(1, time.Second, dataFromC))

	for _, site := range []int{1, 2} { // the first is outside the job
		sc.play(time.Second, func(s *Sight) { s.Table[site].Work.Lags = []mesh.Lag{{Wait: time.Second}} })
		sc.play(time.Second, sc.ended(uint64(1+site), time.Second, dataFromC))
	}
	if got := heldBy(sc.play(time.Second, calm)); !slices.Equal(got, []string{"relay b/4", "c → a", "c → a", "host c/0"}) {
		t.Errorf("held back by %q", got)
	}
}

func TestAJobThatSeveralSitesReportIsShownOnce(t *testing.T) {
	s := healthy(time.Now())
	s.Table[0].Work.Statuses = []mesh.JobStatus{{ID: 1, Phase: mesh.CatchingUp, Members: everySite, Commits: 3}}
	s.Table[1].Work.Statuses = []mesh.JobStatus{{ID: 1, Phase: mesh.Computing}}
	s.Table[2].Work.Statuses = []mesh.JobStatus{{ID: 1, Name: "x\x1b[2J\n", Members: mesh.SetOf(1, 2), Commits: 9,
		Phase: mesh.Syncing, Wait: mesh.JobWait{Seconds: 5, Site: 1, Reason: "why"}}}
	want := []Job{{Name: `x\x1b[2J\n`, Members: []string{"b", "c"}, Reporter: "c/0", State: "syncing", Waits: &Wait{"b", "why", 5}, Commits: 9, Steps: []Step{}}}
	if got := s.Snapshot().Jobs; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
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
