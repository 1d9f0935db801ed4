package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/braid-net/braid/internal/lab/chaos/check"
)

// Campaign is a series of runs, on consecutive seeds from Options.Seed.
type Campaign struct {
	// Options.Dir gets a folder for each run, which is removed if the run is clean.
	Options
	Runs, Parallel int
	// A campaign that shows less than this fails.
	MinSteps, MinFaults int
	// Keep spares the folders of clean runs too.
	Keep   bool
	Output io.Writer
}

// Run makes every run, each in a process of its own with its own emulator. It
// returns the sum of their verdicts, and an error unless all were clean.
func (c Campaign) Run(ctx context.Context) (*check.Verdict, error) {
	if c.Sites != 0 && (c.Sites < 2 || c.Sites > len(siteNames)) {
		return nil, fmt.Errorf("a run needs 2 to %d sites, not %d", len(siteNames), c.Sites)
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, err
	}
	var (
		mu      sync.Mutex // guards total, failure and Output
		total   check.Verdict
		failure error
		running sync.WaitGroup
		slots   = make(chan struct{}, max(c.Parallel, 1))
	)
	for seed := c.Seed; seed < c.Seed+uint64(c.Runs) && ctx.Err() == nil; seed++ {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			verdict, err := c.runOne(ctx, seed)
			mu.Lock()
			defer mu.Unlock()
			if verdict != nil {
				total.Add(verdict)
				Print(c.Output, fmt.Sprint("seed ", seed), verdict)
			}
			if err != nil {
				failure = errors.Join(failure, fmt.Errorf("seed %d: %w", seed, err))
			}
		})
	}
	running.Wait()
	Print(c.Output, "in all", &check.Verdict{Tally: total.Tally, SlowestS: total.SlowestS})
	if failure == nil && (total.Commits < c.MinSteps || total.Faults < c.MinFaults) {
		failure = fmt.Errorf("the campaign needs %d committed steps and %d faults; give it more runs", c.MinSteps, c.MinFaults)
	}
	return &total, errors.Join(failure, ctx.Err())
}

func (c Campaign) runOne(ctx context.Context, seed uint64) (*check.Verdict, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	parent, err := os.MkdirTemp(c.Dir, fmt.Sprintf("seed-%d-", seed))
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(parent, "record")
	flags := fmt.Sprintf("--seed %d --episodes %d", seed, c.Episodes)
	if c.Sites > 0 {
		flags += fmt.Sprint(" --sites ", c.Sites)
	}
	if c.Calm > 0 {
		flags += fmt.Sprint(" --calm ", c.Calm)
	}
	if c.Lanes != "" {
		flags += " --lanes " + c.Lanes
	}
	if c.Dealt {
		flags += " --dealt"
	}
	if c.Grace {
		flags += " --grace"
	}
	cmd := exec.CommandContext(ctx, self, "lab", "chaos", "run", dir, "--sites", fmt.Sprint(c.Sites),
		"--seed", fmt.Sprint(seed), "--episodes", fmt.Sprint(c.Episodes), "--calm", fmt.Sprint(c.Calm),
		"--lanes", c.Lanes, "--hang", c.Hang.String(), fmt.Sprint("--grace=", c.Grace), fmt.Sprint("--dealt=", c.Dealt))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	verdict := new(check.Verdict)
	if err == nil {
		err = json.Unmarshal(output, verdict)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	case len(verdict.Violations) > 0:
		return verdict, fmt.Errorf("a promise was broken; see %s, or try again with: braid lab chaos %s", dir, flags)
	case c.Keep:
		return verdict, nil
	}
	return verdict, os.RemoveAll(parent)
}

// Print writes a verdict for people.
func Print(w io.Writer, title string, v *check.Verdict) {
	fmt.Fprintf(w, "%s: %d faults; %d steps committed, %d aborted, %d doubts; %d restarts, %d missed commits, %d fetches; "+
		"%d results, %d streams; %d resent, %d duplicates, %d rejected; "+
		"%d changes of members, %d exclusions, %d catch-ups, %d replays; slowest progress %.1f s\n",
		title, v.Faults, v.Commits, v.Aborts, v.Doubts, v.Restarts, v.Missed, v.Fetches,
		v.Results, v.Streams, v.Resent, v.Duplicates, v.Rejected, v.Regroupings, v.Exclusions, v.CaughtUp, v.Replays, v.SlowestS)
	for _, violation := range v.Violations {
		fmt.Fprintf(w, "  VIOLATION of %s: %s\n", violation.Promise, violation.Detail)
	}
}
