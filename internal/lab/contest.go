package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/wan"
)

// ClusterShare is how one of several clusters fared on links that they shared.
type ClusterShare struct {
	// Share is what the links carried for it, over their capacity, from each
	// step's start until the first cluster had finished. Times alone would not
	// do: a cluster that is starved, and then has the links to itself, ends
	// no later than if it had shared them fairly.
	Share         float64 `json:"share"`
	MeanS         float64 `json:"mean_s"`
	WorstS        float64 `json:"worst_s"`
	VerifiedSteps int     `json:"verified_steps"`
}

// contest starts the steps of several clusters together, and measures their
// shares. Goroutines may share it. A nil contest is that of a cluster alone.
type contest struct {
	network  *wan.Network
	clusters int

	mu           sync.Mutex // a leaf
	meeting      *meeting
	begun, ended int         // steps, by the first cluster to say so
	opened       wan.Carried // when the present step began
	carried      []float64   // by cluster, in bytes
	capacity     float64
}

// meeting gathers the clusters' wishes for the time of one step.
type meeting struct {
	due     time.Time
	arrived int
	full    chan struct{}
}

// runContest runs the scenario on several clusters that know nothing of each
// other, over one network. The first is the one that is shown, and that takes
// the faults. Its report counts all clusters' bytes, and lists their shares.
func runContest(ctx context.Context, options Options) (*Report, error) {
	sc, err := options.load()
	if err != nil {
		return nil, err
	}
	network, err := wan.New(sc, options.Network)
	if err != nil {
		return nil, fmt.Errorf("build the network: %w", err)
	}
	defer network.Close()
	c := &contest{network: network, clusters: options.Clusters, carried: make([]float64, options.Clusters)}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	reports := make([]*Report, c.clusters)
	var running sync.WaitGroup
	for i := range reports {
		running.Go(func() {
			var err error
			reports[i], err = runCluster(ctx, options.forCluster(c, i))
			if err != nil {
				fail(fmt.Errorf("cluster %d: %w", i, err))
			}
		})
	}
	running.Wait()
	err = context.Cause(ctx)
	first := reports[0]
	if first == nil {
		return nil, err
	}
	if err != nil {
		first.Error = err.Error()
		return first, err
	}
	for i, r := range reports {
		first.Clusters = append(first.Clusters, ClusterShare{c.carried[i] / max(c.capacity, 1), r.MeanS, r.WorstS, r.VerifiedSteps})
	}
	newDisplay(options.Output).clusters(first)
	return first, nil
}

func (o Options) forCluster(c *contest, index int) Options {
	o.contest, o.clusterIndex = c, index
	if index == 0 {
		return o
	}
	o.Name = fmt.Sprintf("%s-%d", cmp.Or(o.Name, strconv.Itoa(os.Getpid())), index)
	o.Output, o.Page, o.TraceFile = nil, "", ""
	if o.LogDir != "" {
		o.LogDir = filepath.Join(o.LogDir, fmt.Sprint("cluster-", index))
	}
	return o
}

// agree waits until every cluster has said when its next step could start, and returns the latest.
func (c *contest) agree(ctx context.Context, due time.Time) time.Time {
	if c == nil {
		return due
	}
	m := c.arrive(due)
	select {
	case <-m.full:
		return m.due
	case <-ctx.Done():
		return due
	}
}

func (c *contest) arrive(due time.Time) *meeting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.meeting == nil {
		c.meeting = &meeting{full: make(chan struct{})}
	}
	m := c.meeting
	m.due = latest(m.due, due)
	m.arrived++
	if m.arrived == c.clusters {
		close(m.full)
		c.meeting = nil
	}
	return m
}

// beginStep starts measuring, unless another cluster has begun step n already.
func (c *contest) beginStep(n int) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.begun == n {
		c.begun++
		c.opened = c.network.Carried()
	}
}

// endStep stops measuring, unless another cluster has finished step n already.
func (c *contest) endStep(n int) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended != n {
		return
	}
	c.ended++
	now := c.network.Carried()
	c.capacity += c.network.Capacity(c.opened, now)
	for i := range c.carried {
		c.carried[i] += float64(now.Bytes[i] - c.opened.Bytes[i])
	}
}
