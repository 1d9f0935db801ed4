package lab

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
)

var (
	a0 = workload.Host{Site: "a"}
	a1 = workload.Host{Site: "a", ID: 1}
	b0 = workload.Host{Site: "b"}
)

func at(seconds float64) time.Time { return time.Unix(1000, 0).Add(scenario.Seconds(seconds)) }

// goodRecord is a step of two rings and a stream, which b enters a second late.
func goodRecord() *record {
	r := &record{
		scenario: &scenario.Scenario{
			Sites:   []scenario.Site{{Name: "a", Hosts: 2}, {Name: "b", Hosts: 1}},
			Job:     scenario.Job{Bytes: 8, Rings: 2},
			Streams: []scenario.Stream{{From: "a", To: "b"}},
		},
		entered: map[string]time.Time{"a": at(0), "b": at(1)}, start: at(1), deadline: at(60),
		finished: map[workload.Host]*workload.Finished{},
		checked: map[workload.Host]*workload.Checked{
			a0: {Digests: map[int]string{0: "x"}},
			a1: {Digests: map[int]string{1: "y"}},
			b0: {Digests: map[int]string{0: "x", 1: "y"}},
		},
	}
	for host, end := range map[workload.Host]float64{a0: 5, a1: 6, b0: 5.5} {
		r.finished[host] = &workload.Finished{
			Outcome:  workload.Committed,
			Attempts: []workload.Attempt{{Number: 3, Outcome: workload.Aborted}, {Number: 4, Outcome: workload.Committed}},
			Summed:   at(end - 0.5), JobEnd: at(end),
		}
	}
	r.finished[b0].Read = map[string]time.Time{"a": at(7)}
	return r
}

func TestGoodStepIsTimedFromTheLastEntry(t *testing.T) {
	r := goodRecord()
	step := r.judge()
	if !step.Verified || step.SyncS != 5 || step.SummedS != 4.5 || step.StreamsS != 7 || len(step.Aborts) != 1 {
		t.Errorf("got %+v", step)
	}
	if !r.end().Equal(at(7)) || r.busyFor() != 4*time.Second {
		t.Errorf("ended at %v, busy for %v", r.end(), r.busyFor())
	}
}

func TestJudgeCatches(t *testing.T) {
	for problem, spoil := range map[string]func(*record){
		"different bits":      func(r *record) { r.checked[a1].Digests[1] = "z" },
		"only 1 sites":        func(r *record) { delete(r.checked[b0].Digests, 0) },
		"bad sum":             func(r *record) { r.checked[a0].Wrong = []string{"bad sum"} },
		"never ended":         func(r *record) { r.finished[b0].Unread = 1 },
		"a/1 did not answer":  func(r *record) { delete(r.checked, a1) },
		"different attempts":  func(r *record) { r.finished[a0].Attempts[1].Number = 5 },
		"4 committed at host": func(r *record) { r.finished[a0].Attempts[0].Number = 4 },
	} {
		r := goodRecord()
		spoil(r)
		if step := r.judge(); step.Verified || !strings.Contains(strings.Join(step.Problems, "\n"), problem) {
			t.Errorf("%s: got %+v", problem, step)
		}
	}
}

func TestStepThatDidNotCommitIsNotVerified(t *testing.T) {
	r := goodRecord()
	r.finished[a1].Outcome = workload.Aborted
	delete(r.finished, b0)
	delete(r.checked, b0)
	step := r.judge()
	if step.Verified || step.Outcomes["a"] != workload.Aborted || step.Outcomes["b"] != workload.InDoubt {
		t.Errorf("got %+v", step)
	}
}

func TestReorderAddsHostsOfOneSiteAtOneTick(t *testing.T) {
	r := goodRecord()
	r.checked[a0].Reorder = map[int]int64{1: 10, 2: 30}
	r.checked[a1].Reorder = map[int]int64{1: 25, 2: 1}
	r.checked[b0].Reorder = map[int]int64{1: 20}
	if peak := r.peakReorder(); peak != 35 {
		t.Errorf("got %d", peak)
	}
}

func TestChurn(t *testing.T) {
	// In its four busy seconds a sends 100 direct, 100 direct, 100 direct and
	// 100 through c, then 200 through c. What it does after that does not count.
	r := goodRecord()
	r.checked[a0].Paths = map[int][]workload.PathUse{}
	for second, sent := range [][2]uint64{{0, 0}, {100, 0}, {200, 0}, {300, 100}, {300, 300}, {900, 300}} {
		r.checked[a0].Paths[second] = []workload.PathUse{{To: "b", Bytes: sent[0]}, {To: "b", Via: "c", Bytes: sent[1]}}
	}
	var c churn
	c.add(r)
	if c.seconds != 3 || math.Abs(c.perSecond()-1.0/3) > 1e-9 {
		t.Errorf("got %v over %d seconds", c.perSecond(), c.seconds)
	}

	ab, cb := sitePair{"a", "b"}, sitePair{"c", "b"}
	share, _ := moved(traffic{ab: {"": 5}, cb: {"": 7}}, traffic{ab: {"c": 10}, cb: {"": 30}})
	if share != 0.25 {
		t.Errorf("pairs should count by their bytes: got %v", share)
	}
}
