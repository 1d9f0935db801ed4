// Peers times Gloo and Open MPI on the lab's emulated links, with one process at
// each site, and checks their sums. README.md has the details.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
)

// tuned is each form with the best count found for larkspur.json; see journal/peers.md.
const tuned = "gloo-alltoall:8,mpi-alltoall:8,gloo-ring:12,mpi-ring:16"

// report is the file that a run writes.
type report struct {
	Scenario string   `json:"scenario"`
	Scale    float64  `json:"scale"`
	ComputeS float64  `json:"compute_s"`
	Peers    []result `json:"peers"`
}

func main() {
	run := compare
	if os.Getenv(handlesVariable) != "" {
		run = remoteShell
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func compare() error {
	file := flag.String("scenario", scenario.Default, "scenario file, or the name of a standard one")
	scale := flag.Float64("scale", 10, "divide bytes and capacities by this")
	steps := flag.Int("steps", 0, "steps to run (default: the scenario's)")
	compute := flag.Float64("compute", -1, "seconds between steps; negative for the scenario's")
	list := flag.String("peers", tuned, "what to time, as FORM:CONNECTIONS,...")
	parallel := flag.Int("parallel", 1, "peers to time at once, each on a network of its own")
	out := flag.String("report", "peers.json", "file to write")
	flag.Parse()
	wan.Enter()

	peers, err := parsePeers(*list)
	if err != nil {
		return err
	}
	sc, err := scenario.Load(*file)
	if err != nil {
		return err
	}
	if sc.Job.Bytes == 0 || sc.Job.DType != "f32" || *scale <= 0 || *parallel < 1 {
		return errors.New("give a scenario with an f32 job, and a positive -scale and -parallel")
	}
	sc = sc.Scale(*scale)
	if *steps > 0 {
		sc.Job.Steps = *steps
	}
	if *compute >= 0 {
		sc.Job.ComputeS = *compute
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	results, failure := measureAll(ctx, sc, peers, *parallel)
	data, err := json.MarshalIndent(report{sc.Name, *scale, sc.Job.ComputeS, results}, "", " ")
	if err == nil && len(results) > 0 {
		err = os.WriteFile(*out, append(data, '\n'), 0o644)
	}
	return errors.Join(failure, err)
}

// measureAll returns the results of the peers that finished, and why others did not.
func measureAll(ctx context.Context, sc *scenario.Scenario, peers []peer, parallel int) (finished []result, err error) {
	results, failures := make([]result, len(peers)), make([]error, len(peers))
	slots := make(chan struct{}, parallel)
	var all sync.WaitGroup
	for i, p := range peers {
		slots <- struct{}{}
		all.Go(func() {
			defer func() { <-slots }()
			results[i], failures[i] = measure(ctx, sc, p)
		})
	}
	all.Wait()
	for i, r := range results {
		if failures[i] != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", peers[i], failures[i]))
			continue
		}
		fmt.Printf("%-20s mean %6.2f s   worst %6.2f s   %s\n", peers[i], r.MeanSyncS, r.WorstSyncS, strings.Join(r.Order, " "))
		finished = append(finished, r)
	}
	return finished, err
}
