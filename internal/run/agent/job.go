package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
)

// A job is the local ranks' share of one of the library's jobs. It lives from
// the arrival of its first rank until its last has been cleared away.
type job struct {
	agent *agent
	spec  jobSpec
	self  braid.Addr
	log   *slog.Logger

	ctx    context.Context // ends when the job is to close
	cancel context.CancelFunc
	full   chan struct{} // closed once every place has been taken
	joined chan struct{} // closed once the next three fields are set
	closed chan struct{} // closed once the name is free again

	joining     context.Context // ends with ctx, or when the agent begins to stop
	stopJoining context.CancelFunc
	handedOver  bool // it was there by then; guarded by agent.mu

	lib     *braid.Job
	joinErr error
	groups  [][]int // by local rank, its own first

	// If the job lists its own site's ranks: see deal.go. The first two are set with the above.
	deal     deal
	carriers []int
	bid      atomic.Pointer[bid]

	death atomic.Pointer[string] // see tellOfDeath

	mu sync.Mutex // after agent.mu; also guards the job's steps
	resumption
	current    *step  // that the driver is at
	lastCommit uint64 // one more than the index of the last step that committed
	places     []place
	catchUp    *catchUp // while ranks of an elastic job wait for their state
	lastWord   reason   // why a place is empty
	ended      bool     // an elastic job can have no more steps, so a rank that joins is one of the next
}

func newJob(ctx context.Context, spec jobSpec, self braid.Addr, log *slog.Logger) *job {
	j := &job{
		spec: spec, self: self, log: log.With("job", spec.Name),
		full: make(chan struct{}), joined: make(chan struct{}), closed: make(chan struct{}),
		places: make([]place, spec.LocalSize),
	}
	j.ctx, j.cancel = context.WithCancel(ctx)
	j.joining, j.stopJoining = context.WithCancel(j.ctx)
	j.holds, j.changed = map[*line]hold{}, make(chan struct{})
	first := newStep(j)
	if t := spec.Ticket; t != nil {
		first.index, j.commits, j.paused = t.Outcomes, t.Commits, true
		first.kept = t.Kept
		maps.Copy(first.begun, t.Kept)
		if t.Abort != "" {
			first.reason = reason{cmp.Or(t.Cause, braid.Requested), t.Abort}
			first.spoilLocked()
		}
	}
	j.current = first
	for i := range j.places {
		j.places[i].step = first
	}
	return j
}

// run joins the job once all local ranks are there, and drives its steps until
// they have all gone.
func (j *job) run(endpoint *braid.Endpoint) {
	j.mu.Lock()
	s := j.places[0].step
	j.mu.Unlock()
	j.joinErr = j.join(endpoint)
	if j.joinErr == nil && j.spec.Ticket == nil {
		j.mu.Lock()
		j.commits = j.lib.Commits()
		j.mu.Unlock()
	}
	close(j.joined)
	if j.joinErr != nil {
		j.cancel()
		return
	}
	j.log.Info("joined", "ranks", len(j.places), "commits", j.lib.Commits())
	if j.lacksRank() { // it went while the job was being founded, when there was no seat to give up
		j.lib.Withdraw()
	}

	var committed holdings // peers may fetch the last committed step's results
	var last error
	for {
		outcome, final := s.drive(last)
		if final {
			j.noteEnd()
			s.sayLastWord()
			j.lib.Close() // only now is the library sure to be done with s's memory
			committed.release()
			s.decide(outcome, s).release()
			<-j.ctx.Done()
			j.log.Info("closed")
			return
		}
		next := newStep(j)
		next.index = s.index + 1
		held := s.decide(outcome, next)
		if outcome == nil {
			held, committed = committed, held
		} else if !isDeparture(outcome) && !isFinish(outcome) { // every run ends with one
			j.log.Warn("step failed", "err", outcome)
		}
		held.release()
		s, last = next, outcome
	}
}

func (j *job) join(endpoint *braid.Endpoint) error {
	ctx := j.joining
	if j.spec.Ticket != nil {
		var stop func()
		ctx, stop = j.whileAllHaveRanks(ctx)
		defer stop()
	}
	select {
	case <-j.full:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	spec := j.spec
	if spec.founding != 0 {
		spec = spec.within(endpoint.Sites(), j.self.Site)
	}
	cfg := braid.JobConfig{Name: j.spec.Name, Hosts: spec.Hosts, Members: j.spec.Members, Weights: spec.Weights,
		Reproducible: j.spec.Reproducible, ErrorFeedback: j.spec.ErrorFeedback, MinSites: j.spec.MinSites, Spares: spec.Spares,
		Layout: j.spec.Layout, ExcludeLate: j.spec.ExcludeLate, Patience: time.Duration(j.spec.PatienceMS) * time.Millisecond,
		KeepPlace: j.spec.KeepPlace, Grace: time.Duration(j.spec.GraceMS) * time.Millisecond}
	cfg.Founding = j.spec.founding
	cfg.FirstDealt, cfg.Dealt = spec.dealtGroups()
	var err error
	cfg.Schedule, err = braid.ParseSchedule(cmp.Or(j.spec.Schedule, "auto"))
	if err != nil {
		return err
	}
	cfg.Codec, err = braid.ParseCodec(cmp.Or(j.spec.Codec, "lossless"))
	if err != nil {
		return err
	}
	if spec.OwnRanks != nil {
		return j.joinDealt(ctx, endpoint, cfg)
	}
	groups, err := groupsOf(j.self, endpoint.Sites(), spec)
	if err != nil {
		return err
	}
	j.groups = slices.Collect(slices.Chunk(groups, 1))
	if j.elastic() && j.spec.Members == nil {
		_, hosts, _ := positionOf(j.self, spec.Spares, endpoint.Sites(), spec.Hosts) // groupsOf has checked it
		cfg.Groups = hosts * j.spec.LocalSize
		if j.spec.LocalSize > 1 { // two hosts of two ranks have as many groups as four of one, but deal them otherwise
			cfg.Layout += fmt.Sprintf(" %d ranks a host", j.spec.LocalSize)
		}
	}
	limit := ctx
	if j.spec.Outlasts && j.spec.Ticket == nil { // other ranks would see the abort of their first step, and not try again
		limit = j.ctx
	}
	j.lib, err = endpoint.JoinPatiently(ctx, limit, cfg)
	return err
}

// groupsOf returns the group of each local rank.
func groupsOf(self braid.Addr, sites []braid.Site, spec jobSpec) (groups []int, err error) {
	if spec.Members == nil {
		// The library deals groups to a site's hosts in turn.
		position, hosts, err := positionOf(self, spec.Spares, sites, spec.Hosts)
		for rank := range spec.LocalSize {
			groups = append(groups, rank*hosts+position)
		}
		return groups, err
	}
	for group, host := range spec.Members[self.Site] {
		if host == self.Host {
			groups = append(groups, group)
		}
	}
	if len(groups) != spec.LocalSize {
		return nil, fmt.Errorf("the job lists %d ranks at %s/%d, but its local size is %d", len(groups), self.Site, self.Host, spec.LocalSize)
	}
	return groups, nil
}

// positionOf finds this host among the job's hosts at its site. Ranks pair up across
// sites by that position, so all sites that take part must have the same number of hosts.
func positionOf(self braid.Addr, spares map[string]map[int]int, sites []braid.Site, hosts map[string][]int) (position, count int, err error) {
	self.Host = listedAs(self, spares)
	listed := func(site string) []int { return slices.Compact(slices.Sorted(slices.Values(hosts[site]))) }
	counts := map[string]int{}
	for _, site := range sites {
		counts[site.Name] = site.Hosts
		if hosts != nil {
			counts[site.Name] = len(listed(site.Name))
		}
	}
	position = self.Host
	if hosts != nil {
		position = slices.Index(listed(self.Site), self.Host)
	}
	if position < 0 {
		return 0, 0, fmt.Errorf("the job's hosts leave out this one, %s/%d", self.Site, self.Host)
	}
	count = counts[self.Site]
	for _, site := range sites {
		if n := counts[site.Name]; n != 0 && n != count {
			return 0, 0, fmt.Errorf("the job has %d hosts at %s and %d at %s: give it the same number at every site, or list its ranks", count, self.Site, n, site.Name)
		}
	}
	return position, count, nil
}
