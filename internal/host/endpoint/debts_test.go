package endpoint_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAnOutcomeIsOwedUntilItIsHeardHoweverManyJobsCloseSince(t *testing.T) {
	for _, minSites := range []int{0, 2} {
		t.Run(fmt.Sprint("min sites ", minSites), func(t *testing.T) {
			o := newOverlay(t, 3)
			jobs, steps := o.beginJob(collective.JobConfig{MinSites: minSites, Patience: time.Hour})
			wait := func(d time.Duration) {
				for range d / hop {
					o.step()
				}
			}
			o.voteLast(steps)
			wait(time.Second)
			o.cut = mesh.SetOf(2)
			o.commit(steps[:2])
			for i, j := range jobs[:2] {
				j.Leave(o.now)
				wait(time.Second)
				j.NoteDebts(o.now)
				j.Close()
				for n := range 100 { // as a script's other process groups do
					other, _ := o.sites[i].Collectives.Join(o.now, collective.JobConfig{Name: fmt.Sprint(n), Hosts: [][]mesh.Host{{{Site: mesh.Site(i)}}}})
					other.Close()
				}
			}
			wait(time.Minute)
			if owed := o.sites[0].Collectives.Owed(); len(owed) != 1 || owed[0].Site != 2 {
				t.Fatalf("with site 2 cut off, site 0 owes %v", owed)
			}
			o.cut = 0
			o.until(30*time.Second, "paying", func() bool { return len(o.sites[0].Collectives.Owed()) == 0 })
			if outcome, decided := steps[2].Outcome(); !decided || !outcome.Committed {
				t.Errorf("nothing is owed, yet site 2 has the outcome %+v, decided %v", outcome, decided)
			}
		})
	}
}

func TestAnAbortThatWasAskedForInAnOutageIsHeardAfterTheJobHasClosed(t *testing.T) {
	for _, missed := range []int{0, 1} { // aborts that the others decide meanwhile
		o := newOverlay(t, 3)
		jobs, steps := o.beginJob(collective.JobConfig{Patience: time.Hour})
		decided := func() bool {
			_, decided := steps[0].Outcome()
			return decided
		}
		o.cut = mesh.SetOf(2)
		steps[2].Abort(o.now, "a rank died")
		jobs[2].Leave(o.now)
		jobs[2].NoteDebts(o.now)
		jobs[2].Close()
		for range missed {
			steps[0].Expire(o.now)
			o.until(time.Minute, "a deadline's abort", decided)
			steps[0] = jobs[0].Begin(o.now)
		}
		o.wait(time.Minute)
		o.cut = 0
		o.until(30*time.Second, "hearing of the death", decided)
		if outcome, _ := steps[0].Outcome(); outcome.Fault.Site != 2 || outcome.Fault.Detail != "a rank died" {
			t.Errorf("the outcome is %+v", outcome)
		}
		next := jobs[0].Begin(o.now)
		o.wait(10 * time.Second)
		if outcome, decided := next.Outcome(); decided || len(o.sites[2].Collectives.Owed()) > 0 {
			t.Errorf("afterwards, the next step has the outcome %+v, and %v are owed", outcome, o.sites[2].Collectives.Owed())
		}
	}
}

// voteLast has only the last site vote, once it knows that the others are in the step.
func (o *overlay) voteLast(steps []*collective.Step) {
	for _, s := range steps[:len(steps)-1] {
		s.Watch(o.now)
	}
	steps[len(steps)-1].Seal(o.now)
}

// bequeath has site 2 vote and be cut off, and the others commit and end. It returns its step, and what they left.
func (o *overlay) bequeath(cfg collective.JobConfig) (*collective.Step, []mesh.Will) {
	jobs, steps := o.beginJob(cfg)
	o.voteLast(steps)
	o.wait(time.Second)
	o.cut = mesh.SetOf(2)
	o.commit(steps[:2])
	for _, j := range jobs[:2] {
		j.Leave(o.now)
		j.NoteDebts(o.now)
		j.Close()
	}
	return steps[2], o.sites[0].Collectives.Wills(o.now)
}

func (o *overlay) wait(d time.Duration) {
	for range d / hop {
		o.step()
	}
}

func TestAWillEndsADoubtUnlessItIsDamaged(t *testing.T) {
	o := newOverlay(t, 3)
	step, wills := o.bequeath(collective.JobConfig{Patience: time.Hour})
	damaged := wills[0]
	damaged.Commits, damaged.Since = 0, 0
	o.sites[2].Access.Table[0].Wills = []mesh.Will{damaged}
	o.wait(10 * time.Second)
	if outcome, decided := step.Outcome(); decided {
		t.Fatalf("a damaged will gave the outcome %+v", outcome)
	}
	o.sites[2].Access.Table[0].Wills = wills
	o.wait(10 * time.Second)
	if outcome, _ := step.Outcome(); !outcome.Committed {
		t.Errorf("the host is not told of the commit: %+v", outcome)
	}
}

// The message that asks whether it has heard may come before the reason, whose only keeper would then leave.
func TestAHostThatHasReadAWillIsOwedTheReasonUntilItHasThat(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 50 * time.Millisecond {
		o := newOverlay(t, 2)
		jobs, steps := o.beginJob(collective.JobConfig{Patience: time.Hour})
		o.wait(time.Second)
		o.cut = mesh.SetOf(1)
		steps[0].Abort(o.now, "a pause")
		o.wait(3 * time.Second)
		jobs[0].Leave(o.now)
		o.sites[1].Access.Table[0].Wills = jobs[0].Ledger().(*fixed.Member).Wills()
		o.wait(delay)
		o.cut = 0
		jobs[0].NoteDebts(o.now)
		jobs[0].Close()
		o.until(30*time.Second, "paying", func() bool { return !jobs[0].Owes() })
		o.cut = mesh.SetOf(1)
		o.wait(10 * time.Second)
		if outcome, _ := steps[1].Outcome(); outcome.Fault.Detail != "a pause" {
			t.Fatalf("after %v the outcome is %+v", delay, outcome)
		}
	}
}

func TestAWillEndsADoubtInAnElasticJob(t *testing.T) {
	o := newOverlay(t, 3)
	step, wills := o.bequeath(collective.JobConfig{MinSites: 2, Patience: time.Hour})
	o.sites[2].Access.Table[0].Wills = wills
	o.wait(10 * time.Second)
	if outcome, _ := step.Outcome(); !outcome.Committed {
		t.Errorf("the host is not told of the commit: %+v", outcome)
	}
}

// bequeathElastic has site 2 cut off, after its vote if it votes. The others decide that step, take two more, and end. It returns once site 2 has read their wills.
func (o *overlay) bequeathElastic(minSites int, votes bool, end func(*collective.Job)) (*collective.Job, *collective.Step) {
	jobs, steps := o.beginJob(collective.JobConfig{MinSites: minSites})
	if votes {
		o.voteLast(steps)
	}
	o.wait(time.Second)
	o.cut = mesh.SetOf(2)
	for range 3 {
		for i, s := range steps[:2] {
			s.Seal(o.now)
			steps[i] = nil
		}
		o.until(10*time.Second, "a step", func() bool {
			for i, j := range jobs[:2] {
				if steps[i] == nil {
					steps[i] = j.Begin(o.now)
				}
			}
			return steps[0] != nil && steps[1] != nil
		})
	}
	for _, j := range jobs[:2] {
		end(j)
		o.wait(5 * time.Second)
	}
	jobs[1].Close()
	o.sites[2].Access.Table[1].Wills = o.sites[1].Collectives.Wills(o.now)
	o.wait(time.Second)
	o.sites[2].Access.Table[1].Wills = nil // it is the turn of others
	o.wait(10 * time.Second)
	return jobs[2], steps[2]
}

func TestAWillTellsASiteThatWasLeftOutLongAgoHowItsStepAndTheJobEnded(t *testing.T) {
	for _, votes := range []bool{true, false} {
		for _, over := range []bool{true, false} {
			o := newOverlay(t, 3)
			job, step := o.bequeathElastic(2, votes, func(j *collective.Job) {
				if over {
					j.Leave(o.now)
				}
			})
			if outcome, _ := step.Outcome(); outcome.Committed != votes || step.Excluded() == votes {
				t.Errorf("voted %v: the outcome is %+v, excluded %v", votes, outcome, step.Excluded())
			}
			if err := job.Ledger().Err(); !job.Elastic().Behind() || errors.Is(err, commit.ErrLost) != over {
				t.Errorf("over %v: behind is %v, and the job's error %v", over, job.Elastic().Behind(), err)
			}
		}
	}
}

func TestAnHeirThatStillHasItsSeatKeepsItsStateAndGoesOnOnceItHearsTheRest(t *testing.T) {
	for _, votes := range []bool{true, false} {
		o := newOverlay(t, 3)
		job, step := o.bequeathElastic(3, votes, func(*collective.Job) {})
		if outcome, decided := step.Outcome(); !decided || outcome.Committed != votes || job.Elastic().Behind() || job.Begin(o.now) != nil {
			t.Errorf("voted %v: the outcome is %+v, decided %v, behind %v; or it has begun a step that it cannot know of", votes, outcome, decided, job.Elastic().Behind())
		}
		o.cut = 0
		o.wait(5 * time.Second)
		next := job.Begin(o.now)
		if outcome, _ := next.Outcome(); next.Number() != 1 || outcome.Fault.Cause != commit.TooFew || job.Elastic().Applied() != job.Ledger().Commits() {
			t.Errorf("voted %v: then comes step %d, as %+v, with %d of %d commits", votes, next.Number(), outcome, job.Elastic().Applied(), job.Ledger().Commits())
		}
	}
}

func TestAHostThatMissedManyAbortsBeginsEachAndIsToldWhy(t *testing.T) {
	const missed = 20
	for _, minSites := range []int{0, 2} {
		for _, others := range []string{"answer", "do not hear", "have closed the job"} {
			mute, closed := others == "do not hear", others == "have closed the job"
			o := newOverlay(t, 3)
			jobs, steps := o.beginJob(collective.JobConfig{MinSites: minSites, Patience: time.Hour})
			outcome := func(site int) commit.Fault {
				o.until(3*time.Second, "an outcome", func() bool {
					_, decided := steps[site].Outcome()
					return decided
				})
				outcome, _ := steps[site].Outcome()
				steps[site] = jobs[site].Begin(o.now)
				return outcome.Fault
			}
			o.cut = mesh.SetOf(2)
			o.wait(2 * time.Second)
			var reasons []commit.Fault
			for n := range missed {
				steps[n%2].Abort(o.now, fmt.Sprint("reason ", n))
				reasons = append(reasons, outcome(0))
				outcome(1)
			}
			if closed {
				for _, j := range jobs[:2] {
					j.Leave(o.now)
				}
				o.wait(5 * time.Second)
				jobs[0].Close()
				jobs[1].Close()
			}
			o.cut = 0
			o.until(time.Minute, "the news", func() bool { return jobs[2].Ledger().(interface{ Next() uint64 }).Next() >= missed })
			if mute {
				o.cut = mesh.SetOf(2)
			}
			for n, want := range reasons {
				if got := outcome(2); got != want && !(mute && got.Site == 2 && got.Cause == commit.Forgotten) {
					t.Errorf("min sites %d: step %d aborted as %v, and not %v", minSites, n, got, want)
				}
			}
			o.cut = 0
			o.wait(5 * time.Second)
			if !closed {
				o.commit(steps)
			}
		}
	}
}

func TestADialIsKnownToWaitForAHostThatEndedBeforeTheyMet(t *testing.T) {
	o := newOverlay(t, 2)
	o.cut = mesh.SetOf(1)
	near := o.sites[0]
	near.Streams.Dial(o.now, mesh.Host{Site: 1}, port)
	o.wait(5 * time.Second)
	silent := near.Streams.Awaited(o.now)
	near.Access.Table[1].Ended = []mesh.Ended{{Process: 7}}
	if ended := near.Streams.Awaited(o.now); len(silent) != 0 || len(ended) != 1 {
		t.Errorf("while the host is only silent %v are awaited, and once it has ended %v", silent, ended)
	}
}

func TestAWillIsReadAtOnce(t *testing.T) {
	for _, minSites := range []int{0, 2} {
		o := newOverlay(t, 3)
		step, wills := o.bequeath(collective.JobConfig{MinSites: minSites, Patience: time.Hour})
		o.sites[2].Access.Table[0].Wills = wills
		o.wait(time.Second)
		if outcome, _ := step.Outcome(); !outcome.Committed {
			t.Errorf("min sites %d: after a second the outcome is %+v", minSites, outcome)
		}
	}
}

func TestAJobIsNotCalledLostWhileRelaysShowWillsInTurn(t *testing.T) {
	for _, minSites := range []int{0, 2} {
		for _, hasOwn := range []bool{true, false} {
			o, cfg := newOverlay(t, 3), collective.JobConfig{Name: "job", MinSites: minSites, Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}, {{Site: 2}}}}
			cfg.Patience = 2 * time.Second
			step, wills := o.bequeath(collective.JobConfig{MinSites: minSites, Patience: cfg.Patience})
			job := o.sites[2].Collectives.Jobs()[0]
			for i := range mesh.Site(2) {
				o.sites[i] = o.start(i, 3, 2)
				o.sites[i].Collectives.Join(o.now, cfg)
			}
			o.cut = 0
			for turn := range 40 {
				shown := make([]mesh.Will, mesh.MaxWills)
				for i := range shown {
					shown[i].Seal = uint64(turn%32*mesh.MaxWills + i)
				}
				if hasOwn && turn == 31 {
					copy(shown, wills)
				}
				for _, site := range o.sites {
					site.Access.Table[0].Wills = shown
				}
				o.wait(2 * time.Second)
			}
			if outcome, _ := step.Outcome(); outcome.Committed != hasOwn || (!hasOwn && job.Ledger().Err() == nil) {
				t.Errorf("min sites %d, with a will %v: the outcome is %+v, and the job has had %v", minSites, hasOwn, outcome, job.Ledger().Err())
			}
		}
	}
}

func TestALossIsSaidThoughRestartedHostsKeepJoiningAnewWhileWillsAreRead(t *testing.T) {
	o, cfg := newOverlay(t, 3), collective.JobConfig{Name: "job", Patience: time.Hour, Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}, {{Site: 2}}}}
	o.bequeath(collective.JobConfig{Patience: time.Hour})
	job := o.sites[2].Collectives.Jobs()[0]
	for i := range mesh.Site(2) {
		o.sites[i] = o.start(i, 3, 2)
	}
	for _, site := range o.sites {
		site.Access.Table[0].Wills = []mesh.Will{{Seal: 1}}
	}
	o.cut = 0
	for range 6 {
		a, _ := o.sites[0].Collectives.Join(o.now, cfg)
		b, _ := o.sites[1].Collectives.Join(o.now, cfg)
		o.wait(4 * time.Second)
		a.Close()
		b.Close()
	}
	if job.Ledger().Err() == nil {
		t.Error("the host in doubt has not been told")
	}
}

func TestAWillIsReadBeforeNewsOfRestartsCanLoseTheJob(t *testing.T) {
	o, cfg := newOverlay(t, 3), collective.JobConfig{Name: "job", Patience: time.Hour, Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}, {{Site: 2}}}}
	step, wills := o.bequeath(collective.JobConfig{Patience: time.Hour})
	for i := range mesh.Site(2) {
		o.sites[i] = o.start(i, 3, 2)
		o.sites[i].Collectives.Join(o.now, cfg)
	}
	o.cut = 0
	o.wait(time.Second) // in which its relay, which has just started, gets the other sites' rows
	o.sites[2].Access.Table[0].Wills = wills
	o.wait(time.Second)
	if outcome, _ := step.Outcome(); !outcome.Committed {
		t.Errorf("the outcome is %+v", outcome)
	}
}

func TestASiteThatWasLeftOutHasAWillFromMembersThatNeverHeardItAndHaveRunOtherJobs(t *testing.T) {
	o := newOverlay(t, 3)
	jobs, steps := o.beginJob(collective.JobConfig{MinSites: 1})
	o.voteLast(steps)
	o.wait(time.Second)
	o.cut = mesh.SetOf(2)
	o.commit(steps[:2])
	o.commit([]*collective.Step{jobs[0].Begin(o.now), jobs[1].Begin(o.now)})
	jobs[1].Ledger().(*elastic.Member).PeerRestarted(o.now, mesh.Host{Site: 2}) // so it knows as little of that as one that came later
	jobs[1].Close()
	for n := range 100 {
		other, _ := o.sites[1].Collectives.Join(o.now, collective.JobConfig{Name: fmt.Sprint(n), Hosts: [][]mesh.Host{{{Site: 1}}}})
		other.Close()
	}
	o.sites[2].Access.Table[1].Wills = o.sites[1].Collectives.Wills(o.now)
	o.wait(10 * time.Second)
	if outcome, _ := steps[2].Outcome(); !outcome.Committed {
		t.Errorf("the outcome is %+v", outcome)
	}
}

func TestAStepMayAbortAsSoonAsAHostIsSeenToEnd(t *testing.T) {
	for _, sites := range []int{2, 3} {
		for _, asks := range []bool{false, true} {
			o := newOverlay(t, sites)
			_, steps := o.beginJob(collective.JobConfig{Patience: time.Hour})
			if asks {
				steps[0].AbortOnDeath()
			}
			o.wait(time.Second)
			o.cut = mesh.SetOf(1)
			o.wait(10 * time.Second)
			_, whileSilent := steps[0].Outcome()
			o.sites[0].Access.Table[1].Ended = []mesh.Ended{{Process: o.sites[1].Process()}}
			o.wait(5 * time.Second)
			if got, decided := steps[0].Outcome(); whileSilent || decided != asks || (asks && (got.Fault.Site != 1 || got.Fault.Cause != commit.Restarted)) {
				t.Errorf("of %d sites, asking %v: decided while it is only silent: %v; then %v, as %+v", sites, asks, whileSilent, decided, got)
			}
		}
	}
}
