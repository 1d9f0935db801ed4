//go:build e2e

package lab_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
)

var shortJobs = flag.Int("short-jobs", 1500, "how many jobs TestFinishedJobsCostTheRelaysNothing runs")

func (l *loaded) relays() (names []string) {
	for _, node := range l.first.Nodes {
		if strings.HasPrefix(node.Name, "relay/") {
			names = append(names, node.Name)
		}
	}
	return names
}

func (l *loaded) strike(fault ...string) (undo func()) {
	l.t.Helper()
	number := l.do(l.t, "fault", fault...)
	return func() { l.do(l.t, "undo", number) }
}

// startPair starts two sites of two relays and two hosts, on which nothing runs.
func startPair(t *testing.T) *loaded {
	t.Helper()
	sc := triangle()
	sc.Sites, sc.Links = sc.Sites[:2], nil
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		sc.Links = append(sc.Links, scenario.Link{From: ends[0], To: ends[1], RTTMs: 4, Mbps: scenario.Trace{{Mbps: 200}}})
	}
	l := &loaded{t: t, running: start(t, "is ready", append([]string{"up", "--page="}, flagsFor(t, sc)...)...)}
	l.first = l.describe(t)
	if l.first.Unshaped != "" {
		testbed.Lacks(t, "nodes have no machines of their own: ", l.first.Unshaped)
	}
	return l
}

func onHosts(host, minSites int) braid.JobConfig {
	return braid.JobConfig{Name: "train", Hosts: map[string][]int{"a": {host}, "b": {host}}, MinSites: minSites}
}

func (l *loaded) launch(p plan) []trainer {
	host := p.Job.Hosts["a"][0]
	return []trainer{l.startTrainer(fmt.Sprint("host/a/", host), p), l.startTrainer(fmt.Sprint("host/b/", host), p)}
}

func TestAJobSurvivesRollingRestartsOfEveryRelay(t *testing.T) {
	t.Parallel()
	elastic := triangle()
	elastic.Job.MinSites, elastic.Job.StateBytes = 3, elastic.Job.Bytes
	for name, sc := range map[string]*scenario.Scenario{"fixed": triangle(), "elastic": elastic} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoadedOn(t, sc)
			for i, relay := range l.relays() {
				restart := l.strike([]string{scenario.PowerLoss, scenario.Kill, scenario.OldDisk}[i%3], relay)
				l.awaitSteps(1)
				restart()
				l.awaitHealth()
				eventually(t, relay+" has caught up", func() bool { return l.metric(relay, "braid_relay_catching_up") == 0 })
			}
			l.awaitSteps(3)
			undisturbed := l.stepsDone()

			// With a host down the panel cannot move, so the job now rests on the disks alone.
			restartHost := l.strike(scenario.Kill, "host/b/0")
			for _, relay := range l.relays() {
				l.strike(scenario.PowerLoss, relay)()
			}
			restartHost()
			l.awaitSteps(3)
			for _, step := range l.end().Steps {
				if !step.Verified || (step.Step < undisturbed && len(step.Aborts) > 0) {
					t.Errorf("step %d: aborts %q, problems %q", step.Step, step.Aborts, step.Problems)
				}
			}
		})
	}
}

func TestAfterAPowerLossARelaunchStartsAndNoOldProcessCommits(t *testing.T) {
	t.Parallel()
	for name, minSites := range map[string]int{"fixed": 0, "elastic": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, p := startPair(t), plan{Job: onHosts(0, minSites)}
			load := l.launch(plan{Job: onHosts(1, 0)})
			old := l.launch(p)
			goOn(old...)
			for _, trainer := range old { // their machines are only suspended, and nobody can tell
				trainer.signal(syscall.SIGSTOP)
			}
			l.strike(scenario.PowerLoss, "site/a", "site/b")()
			relaunched := l.launch(p)
			goOn(relaunched...)

			// Only the relays' disks are left to stop the old processes.
			powerOn := l.strike(scenario.PowerLoss, "site/a", "site/b")
			woken := time.Now()
			for i := range old {
				relaunched[i].signal(syscall.SIGKILL)
				old[i].signal(syscall.SIGCONT)
			}
			powerOn()
			stayOut(woken, old...)
			goOn(l.launch(p)...)
			goOn(load...)
		})
	}
}

// stayOut fails unless old processes are told that they were replaced, and none commits a step that it began after waking.
func stayOut(woken time.Time, old ...trainer) {
	for _, trainer := range old {
		t := trainer.lab.t
		t.Helper()
		eventually(t, "an old process stops", func() bool {
			stopped := false
			for _, d := range trainer.deeds() {
				stopped = d.Error != ""
				if (!stopped && d.Began.After(woken)) || (stopped && !d.Replaced) {
					t.Fatalf("an old process, woken at %v, recorded %+v", woken, d)
				}
			}
			return stopped
		})
	}
}

// No disk is bad. But if each launch took the relays that happen to be there, the two would share none.
func TestRelaysThatAreAwayInTurnLeaveOneRun(t *testing.T) {
	t.Parallel()
	for name, minSites := range map[string]int{"fixed": 0, "elastic": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, p := startPair(t), plan{Job: onHosts(0, minSites)}
			launchWithout := func(bringBack func()) []trainer {
				trainers := l.launch(p)
				time.Sleep(10 * time.Second)
				if trainers[0].last().PID == 0 {
					bringBack()
				}
				goOn(trainers...)
				return trainers
			}
			startFirsts := sync.OnceFunc(l.strike(scenario.Kill, "relay/a/0", "relay/b/0"))
			old := launchWithout(startFirsts)
			for _, trainer := range old {
				trainer.signal(syscall.SIGSTOP)
			}
			startSeconds := sync.OnceFunc(l.strike(scenario.Kill, "relay/a/1", "relay/b/1"))
			startFirsts()
			time.Sleep(2 * time.Second) // until then the relays say that the hosts are taken
			for _, trainer := range launchWithout(startSeconds) {
				trainer.signal(syscall.SIGKILL)
			}
			l.strike(scenario.Kill, "relay/a/0", "relay/b/0")
			startSeconds()
			woken := time.Now()
			for _, trainer := range old {
				trainer.signal(syscall.SIGCONT)
			}
			stayOut(woken, old...)
		})
	}
}

func TestBadDisksAreNamedAndStopNoStep(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	makeRoom := l.strike(scenario.FullDisk, "relay/a/*")
	for _, relay := range []string{"relay/a/0", "relay/a/1"} { // each then tries its disk, and the job moves its panel to them
		l.strike(scenario.PowerLoss, relay)()
		l.awaitSteps(2)
	}
	eventually(t, "braid status names the full disk", func() bool {
		output, err := l.braidOn("b", "status")
		return err != nil && strings.Contains(output, "relay a/1 cannot save the runs of jobs")
	})
	l.awaitSteps(2)
	makeRoom()
	l.awaitHealth()

	restart := l.strike(scenario.PowerLoss, "relay/c/0")
	check(t, os.Truncate(filepath.Join(l.first.Dir, "relay-c-0", "state", "relay-c-0.db"), 10_000))
	restart()
	l.awaitProblem("relay c/0 found its file of runs damaged")
	l.finish("relay/a/0", "relay/a/1", "relay/c/0")
}

func TestFinishedJobsCostTheRelaysNothing(t *testing.T) {
	t.Parallel()
	const bytesPerJob, spareBytes = 300, 128 << 10
	l := startPair(t)
	survivor := l.startTrainer("host/a/0", plan{Job: onHosts(0, 1)})
	l.startTrainer("host/b/0", plan{Job: onHosts(0, 1), Leaves: true})
	goOn(survivor) // a sole member is lost if the relays forget it

	short := l.launch(plan{Job: onHosts(1, 0), ShortJobs: *shortJobs})[0]
	for done, tenth := 0, *shortJobs/10; done < *shortJobs; done += tenth {
		var deeds []deed
		for len(deeds) < done+tenth {
			before := len(deeds)
			time.Sleep(time.Duration(tenth) * time.Millisecond / 4) // reading the record must not be the load
			eventually(t, "more jobs finish", func() bool { deeds = short.deeds(); return len(deeds) > before })
		}
		var foundings []time.Duration
		for _, d := range deeds[done : done+tenth] {
			if d.Error != "" {
				t.Fatal(d.Error)
			}
			foundings = append(foundings, d.Founding)
		}
		slices.Sort(foundings)
		t.Logf("%6d jobs: median founding %v; the relay has had %.1f MB of memory, and keeps %.2f MB", done+tenth, foundings[tenth/2].Round(100*time.Microsecond),
			float64(cluster.ProcessUsage(l.node("relay/a/0").PID).PeakRSS)/1e6, l.metric("relay/a/0", "braid_relay_runs_bytes")/1e6)
	}
	for _, relay := range l.relays() {
		eventually(t, relay+" keeps only their ids and warrants", func() bool {
			return l.metric(relay, "braid_relay_runs_bytes") < float64(*shortJobs*bytesPerJob+spareBytes)
		})
	}
	l.strike(scenario.PowerLoss, "relay/a/*")()
	goOn(survivor)
}
