//go:build e2e

package lab_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/braid-net/braid"
)

// trainerFlag makes the test binary a host's process instead, for tests that must say when each one starts and stops.
const trainerFlag = "-as-trainer"

// plan is what that process does.
type plan struct {
	Job       braid.JobConfig
	ShortJobs int  // if not zero, it runs so many of one step, each under a new name
	Leaves    bool // after one step
	Record    string
}

// deed is a line of its record.
type deed struct {
	PID      int
	Step     uint64        // that has committed; with an Error, the last that it began
	Began    time.Time     // that step
	Sum      int64         // of that step: the members' process IDs
	Founding time.Duration // of a short job
	Replaced bool          // why it has stopped
	Error    string
}

func train(p plan) {
	file, err := os.Create(p.Record)
	if err != nil {
		log.Fatal(err)
	}
	record := func(d deed) {
		d.PID = os.Getpid()
		_ = json.NewEncoder(file).Encode(d) // the test misses the line
	}
	e, err := braid.Open(os.Getenv("BRAID_CONFIG"), braid.WithAdmin("127.0.0.1:0")) // an old process may have the usual port
	var last deed
	switch {
	case err != nil:
	case p.ShortJobs == 0:
		last, err = runJob(e, p.Job, func(d deed) bool { record(d); return !p.Leaves })
	default:
		err = runShortJobs(e, p, record)
	}
	if err != nil {
		record(deed{Step: last.Step, Began: last.Began, Replaced: errors.Is(err, braid.ErrReplaced), Error: err.Error()})
	}
	time.Sleep(time.Hour) // its peers may still need it
}

func runShortJobs(e *braid.Endpoint, p plan, record func(deed)) error {
	var (
		workers sync.WaitGroup
		errs    [16]error
		next    atomic.Int64
	)
	for worker := range errs {
		workers.Go(func() {
			for n := next.Add(1); n <= int64(p.ShortJobs) && errs[worker] == nil; n = next.Add(1) {
				cfg := p.Job
				cfg.Name = fmt.Sprint("short-", n)
				_, errs[worker] = runJob(e, cfg, func(d deed) bool { record(d); return false })
			}
		})
	}
	workers.Wait()
	return errors.Join(errs[:]...)
}

// runJob returns the last step that it began, whatever became of that.
func runJob(e *braid.Endpoint, cfg braid.JobConfig, committed func(deed) (more bool)) (last deed, err error) {
	ctx, launched := context.Background(), time.Now()
	job, err := e.Join(ctx, cfg)
	if err != nil {
		return last, err
	}
	defer job.Close()
	founding := time.Since(launched)
	group, err := job.Group(0)
	for err == nil {
		began, sum := time.Now(), []int64{0}
		var step *braid.Step
		if job.Behind() {
			_, err = job.CatchUp(ctx)
		} else {
			step, err = job.Begin(ctx)
		}
		if step != nil {
			braid.AllReduce(ctx, step, group, sum, []int64{int64(os.Getpid())}, braid.Sum)
			err = step.Commit(ctx)
			last = deed{Step: step.Number(), Began: began, Sum: sum[0], Founding: founding}
			if err == nil && !committed(last) {
				return last, nil
			}
			if group.StateWanted() {
				group.ShareStateAfter(job.Commits(), []byte{0})
			}
		}
		if _, aborted := errors.AsType[*braid.AbortedError](err); aborted || errors.Is(err, braid.ErrExcluded) {
			err = nil
		}
		time.Sleep(20 * time.Millisecond)
	}
	return last, err
}

// trainer is such a process.
type trainer struct {
	lab    *loaded
	record string
}

func (l *loaded) startTrainer(host string, p plan) trainer {
	l.t.Helper()
	p.Record = filepath.Join(l.t.TempDir(), "record")
	text, err := json.Marshal(p)
	check(l.t, err)
	self, err := os.Executable()
	check(l.t, err)
	l.background(host, self, trainerFlag, string(text))
	t := trainer{l, p.Record}
	l.t.Cleanup(func() { t.signal(syscall.SIGCONT) })
	return t
}

func (t trainer) deeds() (all []deed) {
	text, _ := os.ReadFile(t.record) // it may not have started
	for line := range strings.Lines(string(text)) {
		if d := new(deed); json.Unmarshal([]byte(line), d) == nil {
			all = append(all, *d)
		}
	}
	return all
}

func (t trainer) last() (d deed) {
	if all := t.deeds(); len(all) > 0 {
		d = all[len(all)-1]
	}
	return d
}

func (t trainer) signal(s syscall.Signal) {
	if pid := t.last().PID; pid != 0 {
		_ = syscall.Kill(pid, s) // it may have been killed
	}
}

// goOn waits until each has committed a new step with just the others.
func goOn(trainers ...trainer) {
	since := time.Now()
	for _, t := range trainers {
		t.lab.t.Helper()
		eventually(t.lab.t, "the trainers commit together", func() bool {
			d := t.last()
			if d.Error != "" {
				t.lab.t.Fatalf("a trainer stopped: %s", d.Error)
			}
			for _, member := range trainers {
				d.Sum -= int64(member.last().PID)
			}
			return d.Began.After(since) && d.Sum == 0
		})
	}
}
