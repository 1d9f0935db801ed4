package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
)

// onlooker is an operator's watcher.
type onlooker struct {
	*process
	client *access.Client
	poll   *why.Poll
}

// lookFrom attaches one to a site's relays, on a machine and a clock of its own.
func (w *world) lookFrom(site mesh.Site) *onlooker {
	m := &machine{role: controllerRole, site: site, id: 9}
	m.process = &process{machine: m, world: w, epoch: time.Unix(1.7e9, 0)}
	o := &onlooker{process: m.process, client: access.NewClient(site, len(w.relays), w.relaysOfSites()[site], 0)}
	for _, target := range w.relayAt[site] {
		if !target.running() {
			continue
		}
		var client *relay.Client
		far, id := target.process, uint8(target.id)
		o.client.Attach(id, newPipe(o.process, far, func(f *wire.Frame) { far.relay.core.FromClient(far.now(), client, f) }))
		down := newPipe(far, o.process, func(f *wire.Frame) {
			if o.client.Receive(o.now(), id, f) == nil && o.poll != nil {
				o.poll.Receive(o.now(), f)
			}
			f.Release()
		})
		far.after(0, func() { client = far.relay.core.Attach(far.now(), relay.Watcher, 0, down) })
	}
	for end := w.now + 4*time.Second; o.client.TableAt.IsZero() && w.now < end && w.violation == nil; {
		o.wait()
	}
	return o
}

func (o *onlooker) wait() {
	o.client.Tick(o.now())
	o.client.Report(o.now(), false, func() mesh.Work { return mesh.NewWork(len(o.client.Table)) })
	o.world.run(why.PollPeriod)
}

func (o *onlooker) inquiry() *why.Inquiry {
	q := &why.Inquiry{SiteName: func(site mesh.Site) string { return fmt.Sprint(site) }}
	for _, m := range o.world.machines {
		switch m.role {
		case hostRole:
			q.Nodes = append(q.Nodes, mesh.HostSubject(m.host()))
		case relayRole:
			q.Nodes = append(q.Nodes, mesh.RelaySubject(m.site, uint8(m.id)))
		}
	}
	q.Run = func(p *why.Poll) {
		o.poll = p
		for p.Tick(o.now(), o.client); !p.Done() && o.world.violation == nil; p.Tick(o.now(), o.client) {
			o.wait()
		}
	}
	return q
}

func stepNumber(n uint64) why.Choice { return why.Choice{Steps: why.Range(n, n)} }

func printed(r *why.Report) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	r.Print(w)
	w.Flush()
	return text.String()
}

// pacedJob is a job whose trainers compute for about as long as each other.
type pacedJob struct {
	*job
	late  map[*machine]time.Duration
	began map[uint64]time.Duration // by step, at the first host to
	took  map[uint64]time.Duration // from then until the last knew the outcome
}

func (s *script) trainEvenly(size int, compute, jitter time.Duration) *pacedJob {
	j := &pacedJob{s.train(size, training{}), map[*machine]time.Duration{}, map[uint64]time.Duration{}, map[uint64]time.Duration{}}
	for _, m := range j.members {
		t := j.trainers[m]
		t.task.do = func() {
			if a := t.attempt; a != nil {
				if _, decided := a.step.Outcome(); decided {
					j.took[a.step.Number()], t.resting = s.now-j.began[a.step.Number()], true
					t.after(compute+s.between(0, jitter)+j.late[m], func() {
						t.resting = false
						t.task.wake()
					})
				}
			}
			t.work()
			if a := t.attempt; a != nil {
				j.began[a.step.Number()] = cmp.Or(j.began[a.step.Number()], s.now)
			}
		}
	}
	return j
}

func (s *script) explain(from mesh.Site, choice why.Choice) *why.Report {
	s.t.Helper()
	began := s.now
	reports, err := s.lookFrom(from).inquiry().Explain(choice)
	s.expect(err == nil && s.now-began < 5*time.Second, "after %v: %v", s.now-began, err)
	return reports[0]
}

func (s *script) blames(r *why.Report, kind why.Kind, subjects ...string) {
	s.t.Helper()
	s.expect(r.Cause != nil && r.Cause.Kind == kind && slices.Equal(r.Cause.Subjects, subjects), "%s", printed(r))
}

// beginQuiet is a cluster that has taken three small steps, and takes more only when its target is raised.
func beginQuiet(t *testing.T) (*script, *pacedJob) {
	cfg := cluster(3, 2, 2)
	cfg.coarse = true
	s := begin(t, cfg)
	j := s.trainEvenly(64<<10, 100*time.Millisecond, time.Millisecond)
	j.setTarget(3)
	s.commits(j.job, 3)
	s.wait(time.Second)
	return s, j
}

func TestWhyTellsTheTimesOfHostsWhoseClocksDiffer(t *testing.T) {
	t.Parallel()
	s, j := beginQuiet(t)
	late, began := s.hostAt[1][1], s.now
	j.trainers[late].resting = true
	j.setTarget(4)
	s.wait(time.Second)
	j.trainers[late].resting = false
	j.setTarget(4)
	s.commits(j.job, 1)
	s.wait(time.Minute)
	s.kill(s.controllers[0])
	r := s.explain(2, why.Choice{})
	s.blames(r, why.Late, "host 1/1")
	took := (j.began[3] + j.took[3] - began - time.Second).Seconds()
	entered, decided := r.Phases[1], r.Phases[4]
	s.expect(r.Step == 3 && r.Hosts == 6 && math.Abs(*entered.HalfS+1) < 0.005 && math.Abs(*decided.LastS-took) < 0.005, "it took %v: %s", took, printed(r))
	s.expect(r.Bytes == 128<<10 && len(r.Silent)+len(r.Lacking) == 0 && r.Roles[1].Nodes == 6 && r.Roles[1].SentMbps > 0, "%s", printed(r))
}

func TestWhyNamesWhomAStepHangsFor(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(*script, *pacedJob)
		kind   why.Kind
		named  []string
	}{
		"a trainer":              {func(s *script, j *pacedJob) { j.trainers[s.hostAt[1][1]].resting = true }, why.Late, []string{"host 1/1"}},
		"a frozen host":          {func(s *script, _ *pacedJob) { s.pause(s.hostAt[2][1]) }, why.Silent, []string{"host 2/1"}},
		"a site that is cut off": {func(s *script, _ *pacedJob) { s.partition(mesh.SetOf(2), true) }, why.Silent, []string{"host 2/0", "host 2/1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, j := beginQuiet(t)
			s.kill(s.controllers[0])
			s.kill(s.relayAt[1][0])
			c.strike(s, j)
			j.setTarget(4)
			s.wait(3 * time.Second)
			r := s.explain(0, why.Choice{})
			s.blames(r, c.kind, c.named...)
			s.expect(r.Step == 3 && r.Outcome == "open" && r.Phases[4].HalfS == nil && slices.Contains(r.Silent, "relay 1/0"), "%s", printed(r))
		})
	}
}

func TestWhyDoesNotBlameAHostThatFellSilentAfterwards(t *testing.T) {
	t.Parallel()
	s, _ := beginQuiet(t)
	s.powerOff(s.hostAt[1][0])
	r := s.explain(0, stepNumber(2))
	s.expect(r.Cause == nil && strings.HasPrefix(r.Verdict, "cannot tell") && slices.Equal(r.Silent, []string{"host 1/0"}), "%s", printed(r))
}

func TestWhyNamesTheSiteThatAnElasticStepWaitedForAndThenLeftOut(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 2))
	j := s.trainElastic(3, 1000, 100*time.Millisecond)
	s.commitsAmong(j, s.everySite())
	restart := s.killSite(2)
	s.wait(200 * time.Millisecond)
	s.commitsAmong(j, mesh.SetOf(0, 1, 3))
	restart()
	s.commitsAmong(j, s.everySite())
	reports, err := s.lookFrom(3).inquiry().Explain(why.Choice{Steps: why.Last(why.MaxSteps)})
	s.expect(err == nil, "%v", err)
	r := reports[slices.IndexFunc(reports, func(r *why.Report) bool { return len(r.Sites) == 3 })]
	s.blames(r, why.Left, "2")
	s.expect(r.Hosts == 6 && len(r.Silent)+len(r.Lacking) == 0, "%s", printed(r))
}

func TestWhySaysWhatIsOnRecord(t *testing.T) {
	t.Parallel()
	s, _ := beginQuiet(t)
	o := s.lookFrom(1)
	_, err := o.inquiry().Explain(why.Choice{Job: "tr\x1bick"})
	s.expect(err != nil && strings.Contains(err.Error(), `job "tr\x1bick" on record; they have "train"`), "%v", err)
	_, err = o.inquiry().Explain(stepNumber(3))
	s.expect(err != nil && strings.Contains(err.Error(), "steps 0 to 2"), "%v", err)
	reports, err := o.inquiry().Explain(why.Choice{Job: "tra", Steps: func(first, last uint64) []uint64 { return []uint64{first, last, last + 1} }})
	s.expect(err == nil && len(reports) == 2 && reports[1].Step == 2 && reports[1].Cause == nil, "%v, %v", reports, err)
	mean := why.Mean(reports)
	s.expect(math.Abs(*mean.Phases[4].LastS-(reports[0].SyncS+reports[1].SyncS)/2) < 1e-6, "%+v", mean)
}

func TestATimelinesSlicesNest(t *testing.T) {
	t.Parallel()
	s, _ := beginQuiet(t)
	timeline, err := s.lookFrom(0).inquiry().Timeline(why.Choice{Steps: why.Last(2)})
	s.expect(err == nil, "%v", err)
	var text bytes.Buffer
	var file struct {
		TraceEvents []struct {
			Name, Ph string
			Ts, Dur  float64
			Pid      int
		}
	}
	s.expect(timeline.Write(&text) == nil && json.Unmarshal(text.Bytes(), &file) == nil, "it is no JSON")
	counts := map[string]int{}
	var from, to float64
	for _, e := range file.TraceEvents {
		counts[e.Name]++
		if strings.HasPrefix(e.Name, "step") {
			from, to = e.Ts, e.Ts+e.Dur
		} else if e.Ph == "X" {
			s.expect(e.Ts >= from && e.Ts+e.Dur <= to, "%+v is outside what is left of its step, %v to %v", e, from, to)
			from = e.Ts + e.Dur
		}
	}
	s.expect(counts["process_name"] == 13 && counts["step 2"] == 7 && counts["reduce"] == 12 && counts["commit"] == 12 && counts["Mbit/s"] == 2*12*17, "%v", counts)
}

func TestWhyAnswersInTimeAmongAThousandNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	cfg := cluster(6, 8, 160)
	cfg.coarse, cfg.link = true, func(int, int) linkSpec {
		return linkSpec{capacity: 125e6, delay: 90 * time.Millisecond, queue: 50 * time.Millisecond}
	}
	s := &script{newWorld(1, cfg), t}
	s.boot(10 * time.Millisecond)
	s.wait(2 * time.Second)
	j := s.train(64, training{})
	j.setTarget(1)
	s.commits(j, 1)
	s.wait(300 * time.Millisecond)
	s.pause(s.hostAt[3][100])
	s.powerOff(s.relayAt[4][5])
	began := s.now
	r := s.explain(0, why.Choice{})
	t.Log("it took", s.now-began)
	s.expect(r.Hosts == 959 && r.Roles[1].Nodes == 47 && slices.Equal(r.Silent, []string{"host 3/100", "relay 4/5"}), "%s", printed(r))
}
