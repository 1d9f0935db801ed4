// Package chaos runs real processes under full load while faults drawn from a
// seed strike them, and has what their clients saw judged against each promise.
//
//	chaos   draws a cluster and its faults, runs them, and records the faults
//	client  is a host: it uses the public API, and records what it sent and got
//	record  is the file that they all append to
//	sample  makes the data from keys
//	check   judges a record, and shares no code with the system
//
// A seed fixes the cluster, the operations and the faults. How they interleave
// is up to the machine, so a failure leaves its record and every node's log.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/check"
	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/sys/config"
)

const (
	// DefaultHang is far longer than a healthy step, which takes under a
	// second, so that it tells a hang from a busy machine.
	DefaultHang = time.Minute
	// maxCueWait is how long a blow waits for a point in a step, which earlier
	// blows may keep from coming.
	maxCueWait = time.Second
	pollEvery  = 2 * time.Millisecond
)

// ErrUnshaped means that this machine cannot emulate links, and so cannot fault them.
var ErrUnshaped = errors.New("chaos needs emulated links")

// errStop ends a run early, with its cause in the record.
var errStop = errors.New("the run cannot go on")

// Options describe one run.
type Options struct {
	Seed     uint64
	Episodes int
	// Sites is how many the cluster has. Default: two to five, by the seed.
	Sites int
	// Calm is how many more demands are met before the first fault. Each takes at least one step of every job.
	Calm int
	// Lanes is udp or tcp. Default: tcp for every fourth seed.
	Lanes string
	// Hang is how long progress that is owed may take.
	Hang time.Duration
	// Dir receives the record and the logs. It must not hold an earlier run's.
	Dir string
	// Grace gives the elastic job one, and hosts that are late.
	Grace bool
	// Dealt gives the fixed jobs groups that move at random between steps.
	Dealt bool
}

type run struct {
	ctx     context.Context
	cluster *cluster.Cluster
	out     *record.Writer
	in      *record.Reader
	watch   *check.Watch
	hang    time.Duration
	faults  int
}

// Run makes one run and judges it. The program must be braid, and must have called wan.Enter.
func Run(ctx context.Context, o Options) (*check.Verdict, error) {
	if o.Lanes == "" {
		o.Lanes = config.LanesUDP
		if o.Seed%4 == 0 {
			o.Lanes = config.LanesTCP
		}
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, fmt.Errorf("make a folder for the record: %w", err)
	}
	o.Dir = dir
	if err := perform(ctx, o); err != nil {
		return nil, err
	}
	return check.Judge(dir)
}

func perform(ctx context.Context, o Options) (err error) {
	setup, network := drawCluster(o.Seed, o.Lanes, o.Sites)
	for i := range setup.Jobs {
		setup.Jobs[i].Dealt = o.Dealt
	}
	if o.Grace {
		setup.Elastic.Grace = drawGrace(o.Seed)
	}
	r := &run{ctx: ctx, hang: o.Hang, watch: check.NewWatch(setup)}
	r.out, err = record.Append(o.Dir)
	if err != nil {
		return err
	}
	defer r.out.Close()
	if err := r.out.Add(record.Event{Kind: record.Began, Setup: setup}); err != nil {
		return err
	}
	r.in, err = record.Open(o.Dir)
	if err != nil {
		return err
	}
	defer r.in.Close()
	r.cluster, err = cluster.Start(cluster.Options{
		Scenario: network, Network: wan.Options{Seed: o.Seed}, LogDir: filepath.Join(o.Dir, "logs"),
		Configure: func(c *config.Cluster) { c.Lanes = o.Lanes },
		HostCommand: func(c *cluster.Cluster, host *cluster.Node) []string {
			return []string{c.Binary(), "lab", "chaos", "client", host.File, o.Dir}
		},
		// Some twenty small processes do better without a thread for every core each.
		Env: []string{"GOMAXPROCS=2"},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if why := r.cluster.Network().Unshaped(); why != "" {
		return fmt.Errorf("%w: %s", ErrUnshaped, why)
	}
	r.cluster.Network().StartClock(time.Now())
	for i := 0; i <= o.Calm && err == nil; i++ {
		err = r.demand()
	}
	for _, e := range drawEpisodes(setup, o.Episodes) {
		if err == nil {
			err = r.play(e)
		}
	}
	if errors.Is(err, errStop) {
		time.Sleep(time.Second) // for the other hosts to record their side of it
	} else if err != nil {
		return err
	}
	return r.out.Add(record.Event{Kind: record.Ended})
}

func (r *run) play(e episode) error {
	var undos []cluster.Undo
	for _, b := range e.blows {
		undo, err := r.strike(b)
		if err != nil {
			return err
		}
		if b.brief == 0 {
			undos = append(undos, undo)
		} else if err := errors.Join(r.follow(b.brief, nil), undo()); err != nil {
			return err
		}
	}
	if err := r.follow(e.hold, nil); err != nil {
		return err
	}
	if err := r.demand(); err != nil {
		return err
	}
	for _, undo := range undos {
		if err := undo(); err != nil {
			return err
		}
	}
	return r.demand()
}

// strike applies a fault when its time comes.
func (r *run) strike(b blow) (cluster.Undo, error) {
	if b.cue != nil {
		err := r.follow(maxCueWait, func(e record.Event) bool { return cue{e.Kind, e.Job, e.Host.Site} == *b.cue })
		if err != nil {
			return nil, err
		}
	}
	if err := r.follow(b.after, nil); err != nil {
		return nil, err
	}
	r.faults++
	b.ID = r.faults
	if err := r.out.Add(record.Event{Kind: record.Faulted, Fault: &b.Fault}); err != nil {
		return nil, err
	}
	undo, err := r.cluster.Apply(b.inLab())
	return func() error {
		return errors.Join(undo(), r.out.Add(record.Event{Kind: record.Undone, Fault: &b.Fault}))
	}, err
}

// demand leaves the faults as they are until the checker has seen all that is owed.
func (r *run) demand() error {
	if err := r.out.Add(record.Event{Kind: record.Demand}); err != nil {
		return err
	}
	var demanded, met bool
	err := r.follow(r.hang, func(e record.Event) bool {
		demanded = demanded || e.Kind == record.Demand
		met = demanded && r.watch.Met()
		return met
	})
	if err == nil {
		err = r.out.Add(record.Event{Kind: record.Release})
	}
	if err == nil && !met {
		return errStop
	}
	return err
}

// follow reads the record as it grows, for some time or until done says so.
func (r *run) follow(limit time.Duration, done func(record.Event) bool) error {
	for end := time.Now().Add(limit); ; {
		e, err := r.in.Next()
		if err == nil {
			r.watch.Observe(e)
			if e.Kind == record.Failed {
				return errStop
			} else if done != nil && done(e) {
				return nil
			}
			continue
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		left := time.Until(end)
		if left <= 0 {
			return nil
		}
		select {
		case <-time.After(min(left, pollEvery)):
		case <-r.ctx.Done():
			return r.ctx.Err()
		case crash := <-r.cluster.Crashes():
			return errors.Join(errStop, r.out.Add(record.Event{Kind: record.Crashed, Error: crash.Error()}))
		}
	}
}
