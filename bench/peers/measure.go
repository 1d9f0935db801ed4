package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
)

// patience is how long a worker may stay silent, in setting up or in one step.
const patience = 10 * time.Minute

// idleStep is how long nobody's steps take.
const idleStep = 3 * time.Second

// result is one peer's run. Its fields mean what they do in the lab's report.
type result struct {
	Name        string   `json:"name"`
	Connections int      `json:"connections"`
	Order       []string `json:"order"`
	MeanSyncS   float64  `json:"mean_sync_s"`
	WorstSyncS  float64  `json:"worst_sync_s"`
	Steps       []step   `json:"steps"`

	Tenants        []wan.TenantShare `json:"tenants,omitempty"`
	WANBytes       uint64            `json:"wan_bytes"`
	OverflowBytes  uint64            `json:"overflow_bytes"`
	LatenessP99Ms  float64           `json:"lateness_p99_ms"`
	EmulatorBehind bool              `json:"emulator_behind"`
}

type step struct {
	StartS   float64 `json:"start_s"`
	SyncS    float64 `json:"sync_s"`
	Verified bool    `json:"verified"`
}

// measure runs the scenario's steps with one peer, on a network of its own.
func measure(ctx context.Context, sc *scenario.Scenario, p peer) (r result, err error) {
	r = result{Name: p.library + "-" + p.form, Connections: p.connections}
	order := floor.BestRing(sc, 0, max(sc.PeriodS, 1))
	if order == nil || len(sc.Links) < len(order)*(len(order)-1) {
		return r, errors.New("the peers need a direct link between every two sites")
	}
	dir, err := os.MkdirTemp("", "braid-peers-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	network, err := wan.New(sc, wan.Options{ThreadsPerSite: 4})
	if err != nil {
		return r, err
	}
	defer network.Close()
	if reason := network.Unshaped(); reason != "" {
		return r, errors.New(reason)
	}
	shares := network.NewShareMeter()
	if p == nobody {
		err = standBy(ctx, sc.Job, network, shares)
		return result{Name: "nobody", Tenants: shares.Shares()}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	j := &job{peer: p, dir: dir, control: filepath.Join(dir, "control"), floats: sc.Job.Bytes / 4, fail: fail}
	defer j.running.Wait()
	defer fail(nil)
	for _, site := range order {
		node, err := network.AddNode(sc.Sites[site].Name)
		if err != nil {
			return r, err
		}
		j.ring, r.Order = append(j.ring, node), append(r.Order, sc.Sites[site].Name)
	}
	r.Steps, err = j.run(ctx, sc.Job, network, shares)
	if err != nil {
		return r, errors.Join(context.Cause(ctx), err)
	}

	for _, s := range r.Steps {
		r.MeanSyncS += s.SyncS / float64(len(r.Steps))
		r.WorstSyncS = max(r.WorstSyncS, s.SyncS)
	}
	for _, l := range network.Links() {
		r.WANBytes += l.CarriedBytes
		r.OverflowBytes += l.OverflowBytes
	}
	r.Tenants = shares.Shares()
	late := network.Lateness()
	r.LatenessP99Ms, r.EmulatorBehind = late.P99.Seconds()*1e3, late.Behind()
	return r, nil
}

// run starts the workers and takes them through the steps. Over a Unix socket,
// which no link delays, each step's conversation with each worker is:
//
//	worker: ready    it has made this step's gradient
//	driver: go
//	worker: done     it holds the sum
//	driver: check    all are done, so checking slows nobody
//	worker: right    or wrong
func (j *job) run(ctx context.Context, work scenario.Job, network *wan.Network, shares *wan.ShareMeter) ([]step, error) {
	listener, err := net.Listen("unix", j.control)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	if err := j.start(ctx); err != nil {
		return nil, err
	}
	var workers crew
	for range j.ring {
		conn, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		workers = append(workers, worker{conn, bufio.NewScanner(conn)})
	}

	var steps []step
	var zero time.Time
	next := network.CrowdedAt()
	for i := range work.Steps {
		if err := workers.expect("ready"); err != nil {
			return nil, err
		}
		if err := sleepUntil(ctx, next); err != nil {
			return nil, err
		}
		start := time.Now()
		if i == 0 {
			zero = start
			network.StartClock(zero)
		}
		shares.BeginStep()
		if err := workers.ask("go", "done"); err != nil {
			return nil, err
		}
		took := time.Since(start)
		shares.EndStep()
		next = time.Now().Add(scenario.Seconds(work.ComputeS))
		if err := workers.ask("check", "right"); err != nil {
			return nil, fmt.Errorf("step %d: %w", i, err)
		}
		fmt.Printf("%-20s step %2d %6.2f s\n", j.peer, i, took.Seconds())
		steps = append(steps, step{start.Sub(zero).Seconds(), took.Seconds(), true})
	}
	// Workers end when the conversation does, which spares the complaints of killed ones.
	for _, w := range workers {
		w.conn.Close()
	}
	select {
	case <-ctx.Done():
	case <-time.After(10 * time.Second):
	}
	return steps, nil
}

// standBy takes steps in which nothing is sent, to measure what the tenants get alone.
func standBy(ctx context.Context, work scenario.Job, network *wan.Network, shares *wan.ShareMeter) error {
	next := network.CrowdedAt()
	network.StartClock(next)
	for range work.Steps {
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
		shares.BeginStep()
		// A step of some length gives the tenants about as long to settle as beside a peer.
		if err := sleepUntil(ctx, next.Add(idleStep)); err != nil {
			return err
		}
		shares.EndStep()
		next = time.Now().Add(scenario.Seconds(work.ComputeS))
	}
	return nil
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type worker struct {
	conn  net.Conn
	lines *bufio.Scanner
}

type crew []worker

func (c crew) ask(command, reply string) error {
	for _, w := range c {
		if _, err := fmt.Fprintln(w.conn, command); err != nil {
			return err
		}
	}
	return c.expect(reply)
}

func (c crew) expect(reply string) error {
	for _, w := range c {
		if err := w.conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
			return err
		}
		if !w.lines.Scan() || w.lines.Text() != reply {
			return errors.Join(fmt.Errorf("a worker said %q, not %q", w.lines.Text(), reply), w.lines.Err())
		}
	}
	return nil
}
