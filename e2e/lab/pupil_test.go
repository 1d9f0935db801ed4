//go:build e2e

package lab_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/braid-net/braid"
)

// lessonVariable makes the test binary a training process of a lab's host, which prints each outcome that it is told.
const lessonVariable = "BRAID_TEST_LESSON"

type lesson struct {
	Job     string
	Commits uint64
}

// told is what a client knows of a step, in the words of the step log.
type told struct {
	Step    uint64 `json:"step"`
	Label   string `json:"label"`
	Outcome string `json:"outcome"`
	Cause   string `json:"cause"`
	Blamed  string `json:"blamed"`
	Doubted bool   `json:"doubted"`
	Input   int    `json:"input_bytes"`
}

func init() {
	var l lesson
	if json.Unmarshal([]byte(os.Getenv(lessonVariable)), &l) != nil {
		return
	}
	if err := l.train(); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// train stays in the job after its last commit, until it is told to end.
func (l lesson) train() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	e, err := braid.Open(os.Getenv("BRAID_CONFIG"))
	if err != nil {
		return err
	}
	job, err := e.Join(ctx, braid.JobConfig{Name: l.Job})
	if err != nil {
		return err
	}
	group, err := job.Group(e.Addr().Host)
	for err == nil && job.Commits() < l.Commits && ctx.Err() == nil {
		err = takeStep(ctx, e.Addr(), job, group)
	}
	if err == nil || ctx.Err() != nil {
		<-ctx.Done()
		return nil
	}
	return err
}

func takeStep(ctx context.Context, self braid.Addr, job *braid.Job, group *braid.Group) error {
	step, err := job.Begin(ctx)
	if err != nil {
		return err
	}
	impatient, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	n := step.Number()
	seen := told{Step: n, Label: fmt.Sprint(job.Commits()), Outcome: "committed", Input: int(1 + n*37%2000)}
	if n%301 == 300 && self.Site == "c" {
		seen.Label = "astray"
	}
	step.Label(seen.Label)
	step.AllReduce(impatient, group, make([]byte, seen.Input), make([]byte, seen.Input), braid.U8, braid.Sum)
	if n%97 == 96 && self.Site == "b" && self.Host == 1 {
		step.Abort("on purpose")
	}
	err = step.Commit(impatient)
	if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
		seen.Doubted, err = true, step.Resolve(ctx)
	}
	if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
		seen.Outcome, seen.Cause, seen.Blamed = "aborted", aborted.Cause.String(), aborted.Site
	} else if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(seen)
}
