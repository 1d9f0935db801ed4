package watch

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/access"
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

func TestStepsAreKeptAsTheyWereReportedAndBlamedOnlyByTheirRecords(t *testing.T) {
	sc := newScene()
	for number := range uint64(3) {
		sc.play(time.Second, sc.ended(number, time.Duration(1+number)*time.Second, mesh.Awaited{Site: 2, For: mesh.NeedVote}))
	}
	snap := sc.play(time.Second, calm)
	if got := snap.Steps[1]; got.Job != "run" || got.Number != 1 || got.Outcome != "committed" || got.SyncS != 2 || got.FloorS != 1 || got.HeldBy != "" {
		t.Errorf("got %+v", got)
	}
	if _, due := sc.nextChoice(sc.now); due {
		t.Error("the nodes are asked though nobody views the page")
	}
	sc.viewed = sc.now
	choice, due := sc.nextChoice(sc.now)
	if !due || choice.Job != "run" || !slices.Equal(choice.Steps(0, 9), []uint64{0, 1, 2}) {
		t.Fatalf("it would ask for %+v", choice)
	}
	sc.learn([]*why.Report{{Job: "run", Step: 0, Bytes: 100, Verdict: "none"},
		{Job: "run", Step: 1, Bytes: 90, Verdict: "slow", Cause: &why.Finding{Subjects: []string{"host c/0"}}}, {Job: "run", Step: 2, Bytes: 4}})
	snap = sc.play(time.Second, calm)
	if snap.Steps[0].HeldBy != "" || snap.Steps[1].HeldBy != "host c/0" || snap.Steps[1].Why != "slow" || snap.Why.Step != 1 {
		t.Errorf("got %+v, under %+v", snap.Steps, snap.Why)
	}
	if _, due := sc.nextChoice(sc.now); due {
		t.Error("the same steps are asked about again")
	}
}

func TestAJobThatSeveralSitesReportIsShownOnce(t *testing.T) {
	s := healthy(time.Now())
	s.Table[0].Work.Statuses = []mesh.JobStatus{{ID: 1, Phase: mesh.CatchingUp, Members: everySite, Commits: 3}}
	s.Table[1].Work.Statuses = []mesh.JobStatus{{ID: 1, Phase: mesh.Computing}}
	s.Table[2].Work.Statuses = []mesh.JobStatus{{ID: 1, Name: "x\x1b[2J\n", Members: mesh.SetOf(1, 2), Commits: 9,
		Phase: mesh.Syncing, Wait: mesh.JobWait{Seconds: 5, Site: 1, Reason: "why"}}}
	want := []Job{{Name: `x\x1b[2J\n`, Members: []string{"b", "c"}, Reporter: "c/0", State: "syncing", Waits: &Wait{"b", "why", 5}, Commits: 9, Steps: []Step{},
		name: "x\x1b[2J\n"}}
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
