package trace

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var start = time.Unix(1e9, 0)

func near(a, b, share float64) bool { return math.Abs(a-b) <= share*math.Abs(b) }

func TestALevelHoldsUntilItIsReadAgainAndACountGrows(t *testing.T) {
	r, now := NewRecorder(start), start
	tick := func(after, late time.Duration, queued, sent float64) {
		now = now.Add(after)
		r.Tick(now, now.Add(-late), func(reading *Reading) bool {
			reading.Node[Queued], reading.Node[SentBytes] = queued, sent
			reading.Lanes = append(reading.Lanes, Lane{}, Lane{Capacity: 100, Carried: sent})
			return queued > 0
		})
	}
	tick(time.Second, 0, 1, 0)
	tick(time.Second, 502*time.Millisecond, 0, 300)
	tick(2*time.Second, time.Millisecond, 0, 300)
	all, last := r.Between(Window{0, time.Hour}), r.Between(Window{r.Clock(start.Add(2 * time.Second)), time.Hour})
	for name, c := range map[string][2]float64{
		"elapsed": {all.Node[Elapsed], 4}, "queued": {all.Node.Mean(Queued), 0.25}, "sent": {all.Node[SentBytes], 300}, "stalled": {all.Node[Stalled], 0.5},
		"capacity": {all.Lanes[1][Capacity], 300}, "carried": {all.Lanes[1][Carried], 300}, "sent at rest": {last.Node[SentBytes], 0}, "at rest": {last.Node[Elapsed], 2},
	} {
		if !near(c[0], c[1], 1e-6) {
			t.Errorf("%s: %v, want %v", name, c[0], c[1])
		}
	}
}

func heapBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// The widest relay there can be, through steps whose bytes differ, with every counter in use.
func TestTheRecordStaysSmallAndKeepsAHundredStepsApart(t *testing.T) {
	for _, c := range []struct{ work, rest time.Duration }{{100 * time.Millisecond, 100 * time.Millisecond}, {5 * time.Second, 10 * time.Second}, {15 * time.Second, 5 * time.Minute}} {
		before := heapBytes()
		r, now, sent := NewRecorder(start), start, 0.0
		pass := func(d, period time.Duration, rate float64) Window {
			w := Window{From: r.Clock(now)}
			for end := now.Add(d); now.Before(end); now, sent = now.Add(period), sent+rate*period.Seconds() {
				r.Tick(now, now, func(reading *Reading) bool {
					for range mesh.MaxSites {
						reading.Lanes = append(reading.Lanes, Lane{Up: 1, Carried: sent, Lossy: sent})
					}
					for range mesh.MaxRelays {
						reading.Ports = append(reading.Ports, Port{1, 1})
					}
					return rate > 0
				})
			}
			w.To = r.Clock(now)
			return w
		}
		var windows []Window
		for step := range 130 {
			windows = append(windows, pass(c.work, 25*time.Millisecond, float64(1+step%3)))
			pass(c.rest, min(c.rest, time.Second), 0)
		}
		for step := 30; step < len(windows); step++ {
			if got, want := r.Between(windows[step]).Lanes[31][Carried], float64(1+step%3)*c.work.Seconds(); !near(got, want, 0.01) {
				t.Fatalf("%+v: step %d carried %v, want %v", c, step, got, want)
			}
		}
		if held := int64(heapBytes() - before); held > 4<<20 {
			t.Errorf("%+v: the record takes %d bytes", c, held)
		}
		runtime.KeepAlive(r)
	}
}

func TestAJobOfManyStepsPushesNoOthersOut(t *testing.T) {
	var s Steps
	for job := range maxJobs + 5 {
		for n := range uint64(100) {
			s.Add(fmt.Sprint(job), &Step{Number: n, Outcome: Committed})
		}
	}
	for n := range uint64(20000) {
		s.Add("5", &Step{Number: 100 + n, Outcome: Committed})
	}
	jobs := s.list(0, nil)
	for _, j := range jobs {
		if j.Steps != 100 {
			t.Errorf("%+v", j)
		}
	}
	if len(jobs) != maxJobs || jobs[0].Last != 20099 || s.count != maxSteps {
		t.Errorf("%d jobs and %d steps, the first %+v", len(jobs), s.count, jobs[0])
	}
}

func TestANewRunHidesTheOldOnesSteps(t *testing.T) {
	var s Steps
	for n := range uint64(10) {
		s.Add("job", &Step{Number: n, Outcome: Committed})
	}
	if len(s.find("job", 9, []Live{{Name: "job", Joining: true}})) != 1 || len(s.find("job", 9, []Live{{Name: "job", Next: 10}})) != 1 {
		t.Error("a host that joins again has lost its steps")
	}
	if len(s.find("job", 0, []Live{{Name: "job"}})) != 0 {
		t.Error("a host that has yet to begin step 0 answers with the last run's")
	}
	s.Add("job", &Step{Number: 0, Outcome: Aborted})
	if len(s.find("job", 1, nil)) != 0 || s.find("job", 0, nil)[0].Outcome != Aborted || s.count != 1 {
		t.Error("the last run's steps are still there")
	}
}

func TestAJobsLargeStepIsNotItsBarrierAndHangsOnlyAfterTwiceItsTime(t *testing.T) {
	var s Steps
	for n, bytes := range []int{1000, 4, 900, 4, 4} {
		s.Add("job", &Step{Number: uint64(n), Outcome: Committed, InputBytes: bytes, Entered: 1, Ended: 1 + time.Duration(bytes)*5*time.Millisecond})
	}
	live := []Live{{Name: "job", Waiting: true, Step: &Step{Number: 5, InputBytes: 1000, Entered: time.Minute}}}
	if j := s.list(time.Minute+8*time.Second, live)[0]; j.Large != 2 || j.Last != 5 || j.Hangs {
		t.Errorf("%+v", j)
	}
	if !s.list(time.Minute+10*time.Second, live)[0].Hangs {
		t.Error("it does not hang")
	}
	if usual := s.find("job", 5, live)[0].Usual; usual != 4500*time.Millisecond {
		t.Errorf("its like usually take %v", usual)
	}
}

func widest() *Recorder {
	r := NewRecorder(start)
	for job := range maxJobs {
		r.Steps.Add(fmt.Sprintf("%0*d", mesh.MaxJobName, job), &Step{Outcome: Aborted, Reason: strings.Repeat("x", 300), Hosts: make([]byte, mesh.MaxHosts/8)})
	}
	for i := range time.Duration(3) {
		r.Tick(start.Add(i*time.Second), start, func(reading *Reading) bool {
			reading.Lanes, reading.Ports = make([]Lane, mesh.MaxSites), make([]Port, mesh.MaxRelays)
			reading.Lanes[mesh.MaxSites-1][Up], reading.Ports[mesh.MaxRelays-1][Silent] = 1, 1
			return true
		})
	}
	return r
}

func arrived(q Question) *wire.Frame {
	f := q.Frame([]mesh.Site{0, 1}, 3)
	f.Advance()
	return f
}

func TestTheLargestAnswerFitsAFrameAndGoesBack(t *testing.T) {
	q := Question{Number: 7, Node: mesh.RelaySubject(1, 9), List: true, Job: fmt.Sprintf("%0*d", mesh.MaxJobName, 0), Steps: []uint64{0}}
	for range MaxWindows {
		q.Windows = append(q.Windows, Window{0, time.Hour})
	}
	f := widest().Answer(start, arrived(q), q, nil)
	if f == nil || f.Validate() != nil {
		t.Fatal("there is no answer")
	}
	a, err := wire.Unseal[Answer](f)
	if err != nil || a.Number != 7 || len(a.Jobs) != maxJobs || len(a.Steps) != 1 || len(a.Sums[MaxWindows-1].Ports) != mesh.MaxRelays {
		t.Errorf("%v: %d jobs, %d steps, %d windows", err, len(a.Jobs), len(a.Steps), len(a.Sums))
	}
	if f.Source() != (mesh.Host{Site: 1, ID: 9}) || f.Dest().Site != 0 {
		t.Errorf("it goes from %v to %v", f.Source(), f.Dest())
	}
}

func FuzzQuestion(f *testing.F) {
	f.Add(wire.Append(nil, Question{List: true, Job: "job", Steps: []uint64{1}, Windows: []Window{{5, 1}, {math.MinInt64, math.MaxInt64}}}))
	r := widest()
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = wire.Decode[Answer](b)
		if q, err := wire.Decode[Question](b); err == nil {
			if _, err := wire.Unseal[Answer](r.Answer(start, arrived(q), q, nil)); err != nil {
				t.Error(err)
			}
		}
	})
}

// BenchmarkReading is what a relay of six sites spends on its record 50 times a second, besides reading its counters.
func BenchmarkReading(b *testing.B) {
	r, now := NewRecorder(start), start
	for b.Loop() {
		now = now.Add(readEvery)
		r.Tick(now, now, func(reading *Reading) bool {
			for range 6 {
				reading.Lanes = append(reading.Lanes, Lane{Up: 1, Capacity: 1e8})
			}
			return true
		})
	}
}
