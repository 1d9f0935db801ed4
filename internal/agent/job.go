package agent

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid"
)

// A job is the local ranks' share of one of the library's jobs. It lives from
// the arrival of its first rank until its last has been cleared away.
type job struct {
	spec jobSpec
	self braid.Addr
	log  *slog.Logger

	ctx    context.Context // ends when the job is to close
	cancel context.CancelFunc
	full   chan struct{} // closed once every seat has been taken
	joined chan struct{} // closed once the next four fields are set
	closed chan struct{} // closed once the name is free again

	lib             *braid.Job
	joinErr         error
	position, hosts int // of this host, among the job's hosts at its site

	mu    sync.Mutex // after agent.mu; also guards the job's steps
	seats []seat
}

// A seat is one local rank's place. It outlasts the process that sits in it.
type seat struct {
	taken    bool
	clearing chan struct{} // not nil while its rank is gone but a step is still being settled for it
	step     *step         // the first whose outcome the rank has not seen
}

func newJob(ctx context.Context, spec jobSpec, self braid.Addr, log *slog.Logger) *job {
	j := &job{
		spec: spec, self: self, log: log.With("job", spec.Name),
		full: make(chan struct{}), joined: make(chan struct{}), closed: make(chan struct{}),
		seats: make([]seat, spec.LocalSize),
	}
	j.ctx, j.cancel = context.WithCancel(ctx)
	first := newStep(j)
	for i := range j.seats {
		j.seats[i].step = first
	}
	return j
}

// run joins the job once all local ranks are there, and drives its steps until
// they have all gone.
func (j *job) run(endpoint *braid.Endpoint) {
	j.mu.Lock()
	s := j.seats[0].step
	j.mu.Unlock()
	j.joinErr = j.join(endpoint)
	close(j.joined)
	if j.joinErr != nil {
		j.cancel()
		return
	}
	j.log.Info("joined", "ranks", len(j.seats), "commits", j.lib.Commits())

	var committed holdings // peers may fetch the last committed step's results
	var last error
	for {
		outcome, final := s.drive(last)
		if final {
			j.lib.Close() // only now is the library sure to be done with s's memory
			committed.release()
			s.decide(outcome, s).release()
			<-j.ctx.Done()
			j.log.Info("closed")
			return
		}
		next := newStep(j)
		held := s.decide(outcome, next)
		if outcome == nil {
			held, committed = committed, held
		} else {
			j.log.Warn("step failed", "err", outcome)
		}
		held.release()
		s, last = next, outcome
	}
}

func (j *job) join(endpoint *braid.Endpoint) error {
	select {
	case <-j.full:
	case <-j.ctx.Done():
		return j.ctx.Err()
	}
	cfg := braid.JobConfig{Name: j.spec.Name, Hosts: j.spec.Hosts, Reproducible: j.spec.Reproducible, Patience: j.spec.patience()}
	var err error
	if j.spec.Schedule != "" {
		if cfg.Schedule, err = braid.ParseSchedule(j.spec.Schedule); err != nil {
			return err
		}
	}
	if j.position, j.hosts, err = place(j.self, endpoint.Sites(), cfg.Hosts); err != nil {
		return err
	}
	j.lib, err = endpoint.Join(j.ctx, cfg)
	return err
}

// place finds this host among the job's hosts at its site. Ranks pair up across
// sites by that position, so all sites that take part must have the same number of hosts.
func place(self braid.Addr, sites []braid.Site, hosts map[string][]int) (position, count int, err error) {
	listed := func(site string) []int { return slices.Compact(slices.Sorted(slices.Values(hosts[site]))) }
	counts := map[string]int{}
	for _, site := range sites {
		if counts[site.Name] = site.Hosts; hosts != nil {
			counts[site.Name] = len(listed(site.Name))
		}
	}
	if position = self.Host; hosts != nil {
		position = slices.Index(listed(self.Site), self.Host)
	}
	if position < 0 {
		return 0, 0, fmt.Errorf("the job's hosts leave out this one, %s/%d", self.Site, self.Host)
	}
	count = counts[self.Site]
	for _, site := range sites {
		if n := counts[site.Name]; n != 0 && n != count {
			return 0, 0, fmt.Errorf("the job has %d hosts at %s and %d at %s: give it the same number at every site", count, self.Site, n, site.Name)
		}
	}
	return position, count, nil
}

// take seats a rank. It returns a channel instead if the caller should try
// again once that is closed.
func (j *job) take(spec jobSpec, rank int) (retry <-chan struct{}, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	same := reflect.DeepEqual(spec, j.spec)
	switch {
	case j.ctx.Err() != nil, !same && j.abandonedLocked():
		return j.closed, nil
	case !same:
		return nil, fmt.Errorf("another rank of this host joined job %q with other settings: %+v, not %+v", spec.Name, j.spec, spec)
	case j.seats[rank].clearing != nil:
		return j.seats[rank].clearing, nil
	case j.seats[rank].taken:
		return nil, fmt.Errorf("local rank %d of job %q is taken by another process", rank, spec.Name)
	}
	seat := &j.seats[rank]
	seat.taken = true
	// Steps that aborted while the seat was empty are not the newcomer's concern.
	for isClosed(seat.step.decided) && seat.step.next != seat.step {
		seat.step = seat.step.next
	}
	if j.vacancyLocked() < 0 && !isClosed(j.full) {
		close(j.full)
	}
	return nil, nil
}

// vacancyLocked returns a seat that nobody has taken, or -1.
func (j *job) vacancyLocked() int {
	return slices.IndexFunc(j.seats, func(s seat) bool { return !s.taken })
}

// abandonedLocked reports whether the job has had ranks and none is alive.
func (j *job) abandonedLocked() bool {
	alive := slices.ContainsFunc(j.seats, func(s seat) bool { return s.taken && s.clearing == nil })
	return !alive && slices.ContainsFunc(j.seats, func(s seat) bool { return s.taken })
}

// stepOf returns the step that a rank is in.
func (j *job) stepOf(rank int) *step {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.seats[rank].step
}

// advance moves a rank past its step, which must be decided.
func (j *job) advance(rank int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.seats[rank].step = j.seats[rank].step.next
}

// vacate clears a rank away. One that died aborts a step, even between steps,
// so that every site hears of it at once; one that said goodbye aborts only a
// step that is waiting for it. The last rank to go closes the job.
func (j *job) vacate(rank int, died bool) {
	cleared := make(chan struct{})
	defer close(cleared)
	j.mu.Lock()
	j.seats[rank].clearing = cleared
	j.mu.Unlock()

	if isClosed(j.joined) && j.joinErr == nil {
		if j.stepOf(rank).hasVoted(rank) {
			j.settle(rank)
		}
		how := "left"
		if died {
			how = "died"
			j.log.Warn("a rank died", "local_rank", rank)
		}
		if s := j.stepOf(rank); died || isClosed(s.wanted) {
			s.abort(fmt.Sprintf("%s %s", j.rankName(rank), how))
			j.settle(rank)
		}
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	j.seats[rank].taken, j.seats[rank].clearing = false, nil
	if !slices.ContainsFunc(j.seats, func(s seat) bool { return s.taken }) {
		j.cancel()
	}
}

// settle waits for the outcome of a departed rank's step. If no rank is left to
// care, it gives up after the job's patience, so that memory is not held for
// as long as a partition lasts.
func (j *job) settle(rank int) {
	s := j.stepOf(rank)
	patience := time.NewTicker(j.spec.patience())
	defer patience.Stop()
	for {
		select {
		case <-s.decided:
			j.advance(rank)
			return
		case <-patience.C:
			j.mu.Lock()
			if j.abandonedLocked() {
				j.cancel()
			}
			j.mu.Unlock()
		}
	}
}

func (j *job) rankName(rank int) string {
	return fmt.Sprintf("local rank %d of %s/%d", rank, j.self.Site, j.self.Host)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
