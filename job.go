package braid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Schedule says how a job's operations use the links.
type Schedule uint8

const (
	// Auto takes the fewest round trips for little work, and Trees for more.
	Auto = Schedule(collective.Auto)
	// Ring passes each slice round all the sites twice, in the order that suits the links best.
	Ring = Schedule(collective.Ring)
	// Trees sums each slice on its way, over the mix of trees that the controller
	// plans. Without a controller, the job makes rougher trees of its own.
	Trees = Schedule(collective.Trees)
)

var scheduleNames = []string{Auto: "auto", Ring: "ring", Trees: "trees"}

// ParseSchedule reads "auto", "ring" or "trees".
func ParseSchedule(name string) (Schedule, error) {
	if i := slices.Index(scheduleNames, name); i >= 0 {
		return Schedule(i), nil
	}
	return 0, fmt.Errorf("schedule %q is unknown; use auto, ring or trees", name)
}

func (s Schedule) String() string {
	if int(s) < len(scheduleNames) {
		return scheduleNames[s]
	}
	return fmt.Sprintf("schedule(%d)", s)
}

// JobConfig describes a job. Every host of the job must give the same.
type JobConfig struct {
	// Name tells the job from others that run on the same hosts.
	Name string
	// Hosts lists, by site, the hosts that take part. Nil means all that the
	// cluster has at the time of Join, so list them if it may change while the job runs.
	Hosts map[string][]int
	// Members lists, by site, the host of each group in turn, counting round. It is for
	// hosts that run unequal numbers of ranks. A site that is not listed deals its groups to its hosts in order.
	Members map[string][]int
	// Dealt, if not zero, is how many of the job's groups any host of a site could run. They are numbered from FirstDealt, and begin as Members says.
	// Between steps Braid moves them from hosts that hold the job up to their siblings, and [Step.Dealt] says which are this host's. Give about eight for each host.
	// Steps with two slow hosts took 2.3 s for 3.5 (journal/dealt-groups.md). It is off because the caller must bring each input to
	// whichever host has its group. Set it where a site's gradient is summed among its hosts anyway, as in data parallelism. An elastic job cannot have it.
	Dealt, FirstDealt int
	// Weights makes an [Average] count each site so many times, from 1 to 65,535: say,
	// by its number of ranks or samples. A site that is not listed counts once.
	Weights  map[string]int
	Schedule Schedule
	// Reproducible makes the same inputs give the same bits whatever the
	// network does, by adding them in one place in the order of the sites. It
	// overrides Schedule. It is off because it is slower: the main job took 3.49 s against 2.69
	// (journal/schedule.md). Turn it on when two runs must match bit for bit, as in tracing a divergence.
	Reproducible bool
	// Codec says how values travel. The default, [Lossless], changes no bit.
	// [Int8] and [Int4] took the main job from 2.38 s to 1.33 and 1.06 (journal/compression.md). They are off because they
	// round, and have trained only a small model (journal/rounding.md). Choose one when the links limit a run, and yours trains as well with it.
	Codec Codec
	// ErrorFeedback, with a codec that rounds, adds what rounding took from each sum to
	// the same operation in the next step that commits, so that errors do not add up
	// over steps. An operation is known by its group, its place in the step, its kind,
	// type and size: so each must be for the same tensor every time. It takes twice the
	// inputs' memory, and a host that restarts starts again with no residual.
	// It brought the mean of 40 steps over ten times nearer. It is off because each step is half as far off again, and
	// training with AdamW did not gain (journal/rounding.md). Turn it on when the total of many sums matters more than each.
	ErrorFeedback bool
	// Patience is how long a host may be silent before an open step aborts.
	// The default is 30 s. In an elastic job its site is left out instead, by default after 1.5 s.
	Patience time.Duration

	// MinSites, if not zero, makes the job elastic: it goes on without sites that are
	// lost, while so many remain, and takes them back when they have caught up (see
	// [Job.CatchUp]). It begins once all the sites in Hosts have joined. A site that comes
	// later lists itself there and some of the members, and gives its own weight.
	// It gains the time for which a lost site would have stopped all the others, which was not measured against a fixed job (journal/elastic.md).
	// It is off because a sum may then lack a site, and the caller must share its state. Set it when training can do without a site for a while.
	MinSites int
	// Groups, if not zero, is how many groups the job has. Only its being the same is checked: a site that
	// comes back with other ranks then fails to join, where it would get a seat and stop every step.
	Groups int
	// Layout is likewise only compared. It says, in any form, which part of the work each group has.
	Layout string
	// ExcludeLate leaves a site out of an elastic job if a step aborts as [Late], naming that site, before all its hosts have
	// sealed it, watched it or waited for one of its results, and enough sites remain. Without it, a caller that hangs stops every site.
	// With it they lose one deadline; no other gain was measured. It is off because a deadline may be short on purpose, and a site that
	// was only slow must then catch up. Turn it on when only a hang can outlast the deadlines (journal/bugs/hung-rank-ends-the-run.md).
	ExcludeLate bool
	// Grace, if not zero, is how long a step of an elastic job waits for a late site, once MinSites, and at least two, have sealed it or wait for
	// a result. It then commits without that site's inputs. The site keeps its state and is given the results, so for its caller
	// the step commits too, and [Step.Members] lacks it. It gains all of a long delay but the grace and the time to fetch one result (journal/grace.md).
	// It is off because it changes what is trained. Turn it on when sites are now and then later than a step's sync takes.
	Grace time.Duration
	// KeepPlace has this site keep its state if it is left out of an elastic job for a silence of under 30 s, as it would with a Grace.
	// It then replays the steps that it has missed, and gets no [ErrExcluded]. That spares it a fetch of the state, and a caller that cannot
	// load one a new launch; the members copy their results meanwhile. It is off because a step may then commit without this site's inputs,
	// which older callers do not expect. Turn it on if the caller reads [Step.Members]. Sites may differ in it (journal/custody.md).
	KeepPlace bool
	// Founding, if not zero, is the [Job.Founding] of the elastic job that this host was in before it restarted.
	// If that has ended, the host gets [ErrJobLost], and does not wait for the next of its name.
	Founding uint64
	// Spares maps, by site, dead hosts of an elastic job to those that stand in for them.
	// Hosts that are running need not be given it. A host that has been replaced gets
	// [ErrReplaced], if it was only unreachable, or joins while its spare is in the job.
	Spares map[string]map[int]int
}

// Job is this host's part in a sequence of steps that a fixed set of hosts take together.
type Job struct {
	endpoint *Endpoint
	name     string
	sites    []string
	siteIDs  []mesh.Site
	rank     int

	// Guarded by the endpoint's lock.
	core    *collective.Job
	groups  []uint32      // that have been opened, ascending
	doubt   *InDoubtError // the last that was returned; nil once the state has been fetched anew
	untold  untoldStep
	passed  untoldStep // an earlier one, which has committed
	record  jobRecord
	changed broadcast
	closed  bool
}

// untoldStep is an elastic job's last step, while no call has returned its outcome.
type untoldStep struct {
	exists          bool
	number, applied uint64 // the commits when it began
}

// Join enters a job, and waits until all its hosts have. A host that has
// restarted joins in the same way, and then finds the job's past in
// [Job.Commits] and [Job.Fetch].
//
// If ctx ends just as the others may have counted this host in, it waits up to three seconds more, since leaving would abort their first step.
func (e *Endpoint) Join(ctx context.Context, cfg JobConfig) (*Job, error) {
	return e.JoinPatiently(ctx, ctx, cfg)
}

// JoinPatiently is [Endpoint.Join], but those seconds are repeated until limit ends too, or another of the job's hosts has ended.
// So a join that is given up aborts nothing, even if links fail just then.
func (e *Endpoint) JoinPatiently(ctx, limit context.Context, cfg JobConfig) (*Job, error) {
	j, err := e.startJob(e.withoutRemovedSites(ctx, cfg))
	if err != nil {
		return nil, fmt.Errorf("join job %q: %w", cfg.Name, err)
	}
	if err := j.await(ctx, func(time.Time) bool { return j.core.Joined() }); err != nil {
		if ctx.Err() != nil {
			e.driver.Do(func(now time.Time) {
				suspect := j.core.Ledger().Suspect(now)
				if suspect.Detail != "" {
					err = fmt.Errorf("%s: %w", suspect.Detail, err)
				}
				err = fmt.Errorf("waiting for %s: %w", e.names[suspect.Site], err)
			})
			if j.joinsAfterAll(limit) {
				return j, nil
			}
		}
		if errors.Is(err, commit.ErrCodec) {
			err = fmt.Errorf("%w, which here is %v", err, cfg.Codec)
		}
		if errors.Is(err, commit.ErrSettings) && !errors.Is(err, commit.ErrCodec) && !errors.Is(err, commit.ErrKind) && cfg.Groups != 0 {
			err = fmt.Errorf("%w; compare their options, and their ranks: this site has %d ranks, and all must have equally many, in the same order on their hosts", err, cfg.Groups)
		}
		j.close(time.Second)
		return nil, fmt.Errorf("join job %q: %w", cfg.Name, err)
	}
	if err := j.checkWeights(cfg.Weights); err != nil {
		j.close(time.Second)
		return nil, fmt.Errorf("join job %q: %w", cfg.Name, err)
	}
	return j, nil
}

// checkWeights holds an elastic job's founders to the weights that they list for each other. Later, a site may have come back with another.
func (j *Job) checkWeights(listed map[string]int) error {
	e := j.endpoint
	e.driver.Lock()
	defer e.driver.Unlock()
	if j.core.Elastic() == nil || j.core.Ledger().Commits() > 0 {
		return nil
	}
	for _, seat := range j.core.Elastic().Seats() {
		if site := e.names[seat.Site()]; listed[site] != 0 && listed[site] != seat.Weight {
			return fmt.Errorf("%w: the weight of %s is %d there, and %d here", commit.ErrSettings, site, seat.Weight, listed[site])
		}
	}
	return nil
}

// joinsAfterAll ends a join that has been given up.
func (j *Job) joinsAfterAll(limit context.Context) (joined bool) {
	for again := true; again; {
		ctx, cancel := context.WithTimeout(context.Background(), decisionTime)
		err := j.await(ctx, func(now time.Time) bool { // the caller has a better error
			joined = j.core.Joined()
			if joined || j.core.Counted() {
				again = limit.Err() == nil && !j.core.Bereaved(now)
				return joined
			}
			j.core.Leave(now)
			return true
		})
		cancel()
		again = again && errors.Is(err, context.DeadlineExceeded)
	}
	return joined
}

func (e *Endpoint) startJob(cfg JobConfig) (*Job, error) {
	now := e.driver.Lock()
	defer e.driver.Unlock()
	if int(cfg.Schedule) >= len(scheduleNames) {
		return nil, fmt.Errorf("%v is unknown", cfg.Schedule)
	}
	if err := cfg.checkCodec(); err != nil {
		return nil, err
	}
	hosts, err := e.roster(cfg.Hosts, cfg.Spares)
	if err != nil {
		return nil, err
	}
	if err := cfg.checkElastic(); err != nil {
		return nil, err
	}
	if err := cfg.checkDealt(); err != nil {
		return nil, err
	}
	weights, err := e.weigh(hosts, cfg.Weights)
	if err != nil {
		return nil, err
	}
	members, err := e.seat(hosts, cfg.Members)
	if err != nil {
		return nil, err
	}
	core, err := e.core.Collectives.Join(now, collective.JobConfig{Name: cfg.Name, Hosts: hosts, Members: members, Weights: weights,
		Schedule: collective.Schedule(cfg.Schedule), Reproducible: cfg.Reproducible,
		Codec: codec.Codec(cfg.Codec), ErrorFeedback: cfg.ErrorFeedback, Patience: cfg.Patience,
		Groups: cfg.Groups, Dealt: cfg.Dealt, FirstDealt: cfg.FirstDealt, Layout: cfg.Layout, ExcludeLate: cfg.ExcludeLate, Grace: cfg.Grace, KeepPlace: cfg.KeepPlace,
		MinSites: cfg.MinSites, Founding: cfg.Founding, Replaces: e.replaced(cfg.Spares), Firsts: e.firsts(hosts, cfg.Hosts)})
	if err != nil {
		return nil, err
	}
	j := &Job{endpoint: e, name: cfg.Name, core: core, siteIDs: core.Sites(), rank: core.Rank()}
	for _, site := range core.Sites() {
		j.sites = append(j.sites, e.names[site])
	}
	j.openRecordLocked(now, hosts)
	core.Notify, e.jobs[j] = j.changed.send, true
	return j, nil
}

// roster sorts a job's hosts by site. It needs the endpoint locked.
func (e *Endpoint) roster(listed map[string][]int, spares map[string]map[int]int) ([][]mesh.Host, error) {
	bySite := make([][]mesh.Host, len(e.names))
	for site, count := range e.core.Hosts() {
		for id := 0; listed == nil && id < count; id++ {
			bySite[site] = append(bySite[site], hostOf(mesh.Site(site), id))
		}
	}
	for _, site := range slices.Sorted(maps.Keys(listed)) {
		for _, id := range slices.Compact(slices.Sorted(slices.Values(listed[site]))) {
			h, err := e.resolve(Addr{Site: site, Host: id})
			if err != nil {
				return nil, err
			}
			bySite[h.Site] = append(bySite[h.Site], h)
		}
	}
	if err := e.placeSpares(bySite, spares); err != nil {
		return nil, err
	}
	if self := e.core.Self(); !slices.Contains(bySite[self.Site], self) {
		return nil, fmt.Errorf("its hosts do not include this one, %v", e.Addr())
	}
	return slices.DeleteFunc(bySite, func(hosts []mesh.Host) bool { return len(hosts) == 0 }), nil
}

// seat finds the hosts that a job lists as members in its roster. It needs the endpoint locked.
func (e *Endpoint) seat(roster [][]mesh.Host, listed map[string][]int) (map[mesh.Site][]mesh.Host, error) {
	members, hosts := make(map[mesh.Site][]mesh.Host), slices.Concat(roster...)
	for _, site := range slices.Sorted(maps.Keys(listed)) {
		for _, id := range listed[site] {
			h, err := e.resolve(Addr{Site: site, Host: id})
			if err != nil {
				return nil, err
			}
			if !slices.Contains(hosts, h) {
				return nil, fmt.Errorf("it has a member at %s/%d, which is not one of its hosts", site, id)
			}
			members[h.Site] = append(members[h.Site], h)
		}
	}
	return members, nil
}

// weigh returns the weight of each site of a roster. It needs the endpoint locked.
func (e *Endpoint) weigh(roster [][]mesh.Host, listed map[string]int) ([]int, error) {
	weights := slices.Repeat([]int{1}, len(roster))
	for _, site := range slices.Sorted(maps.Keys(listed)) {
		rank := slices.IndexFunc(roster, func(hosts []mesh.Host) bool { return e.names[hosts[0].Site] == site })
		if rank < 0 {
			return nil, fmt.Errorf("it has a weight for %q, which is not one of its sites", site)
		}
		if listed[site] < 1 || listed[site] > collective.MaxWeight {
			return nil, fmt.Errorf("the weight of %s is %d; give one from 1 to %d", site, listed[site], collective.MaxWeight)
		}
		weights[rank] = listed[site]
	}
	return weights, nil
}

// echoTime is how soon a try that has itself changed the job is made again. At once, one that keeps failing would spin.
const echoTime = 100 * time.Millisecond

// await waits until try returns true, or the job is closed or has failed.
func (j *Job) await(ctx context.Context, try func(now time.Time) bool) error {
	var failure error
	err := j.endpoint.await(ctx, &j.changed, func(now time.Time) bool {
		if sent := j.changed.sent; j.closed {
			failure = net.ErrClosed
		} else if !try(now) {
			if j.changed.sent != sent { // this caller was not yet listening
				time.AfterFunc(echoTime, func() { j.endpoint.driver.Do(func(time.Time) { j.changed.send() }) })
			}
			failure = j.core.Ledger().Err()
			if failure != nil {
				failure = cmp.Or(j.checkFoundersLocked(), failure)
			}
			return failure != nil
		}
		return true
	})
	if err != nil {
		return err
	}
	return failure
}

// Sites lists the job's sites in the order of their IDs. A site's position is its rank in every group.
// Of an elastic job it lists those of [JobConfig.Hosts]; [Step.Members] says which took part in a step.
func (j *Job) Sites() []string { return slices.Clone(j.sites) }

// Rank returns this site's position in [Job.Sites].
func (j *Job) Rank() int { return j.rank }

// Expect says that this host will begin its next large operation in about so long; 0 means at once, or that it cannot tell.
// The relays then measure the links just before it, so that the step starts on a true plan. Without it they
// guess from the last gap between steps. A second's notice is best. It never blocks, the latest call stands,
// any or all hosts may call it, and a wrong one costs only the probes.
func (j *Job) Expect(in time.Duration) {
	j.endpoint.driver.Do(func(now time.Time) { j.endpoint.core.Expect(now, in) })
}

// Commits returns how many of the job's steps have committed, which is the
// number of the training iteration to do next. In an elastic job it counts those that
// this host has seen commit, or that were in the state which it caught up with.
func (j *Job) Commits() uint64 {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	if elastic := j.core.Elastic(); elastic != nil {
		return elastic.Applied()
	}
	return j.core.Ledger().Commits()
}

// LastCommit returns the [Step.Number] of the last step that committed, if any has.
func (j *Job) LastCommit() (step uint64, ok bool) {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return j.core.Ledger().LastCommit()
}

// LastAbort returns the [*AbortedError] of the latest step that is known to be decided, if that aborted.
// This host need not have begun it, and sees its outcome in its turn all the same.
func (j *Job) LastAbort() error {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	step, outcome, ok := j.core.LastOutcome()
	if !ok || outcome.Committed {
		return nil
	}
	return j.abortedLocked(step, outcome.Fault)
}

func (j *Job) abortedLocked(step uint64, f commit.Fault) error {
	return &AbortedError{Step: step, Site: j.endpoint.names[f.Site], Cause: Cause(f.Cause), Reason: f.String(), Detail: f.Detail}
}

// Begin opens the job's next step. One step is open at a time, so it waits for
// the outcome of the last, and after a restart for every host to be back.
//
// Every host begins and commits every step, even one in which it has no
// operation. Every host also sees every outcome, so the step may be one that has
// already aborted: a restart always aborts one. A retry is simply the next step.
//
// After an [*InDoubtError] it returns that error again, until Resolve has given the outcome: a caller
// that did not know of a commit would add its old input to the others' new ones.
//
// In an elastic job it returns [ErrExcluded] if this host must first call [Job.CatchUp].
func (j *Job) Begin(ctx context.Context) (*Step, error) {
	s := &Step{job: j}
	var refusal error
	err := j.await(ctx, func(now time.Time) bool {
		refusal = j.checkFoundersLocked()
		if refusal != nil {
			return true
		}
		if j.doubt != nil && !j.doubt.step.told && !j.behindLocked() {
			refusal = fmt.Errorf("call Resolve first: %w", j.doubt)
			return j.core.Ledger().Err() == nil
		}
		refusal, s.core = ErrExcluded, j.core.Begin(now)
		if s.core != nil {
			s.number = s.core.Number()
			if elastic := j.core.Elastic(); elastic != nil {
				if j.untold.exists && j.untold.applied != elastic.Applied() {
					j.passed = j.untold
				}
				j.untold = untoldStep{true, s.number, elastic.Applied()}
			}
		}
		j.recordBeginLocked(now, s)
		return s.core != nil || j.behindLocked()
	})
	if err == nil && s.core == nil {
		err = refusal
	}
	if err != nil {
		return nil, fmt.Errorf("begin a step of job %q: %w", j.name, err)
	}
	return s, nil
}

// Fetch gets from a peer the result of the group's index'th operation, counting
// from 0, in the last step that committed. It is for a host that has restarted.
//
// Peers serve it from the dst that they gave that operation, if it still holds
// exactly what was committed and has not been freed. To keep it so while the next step runs, switch
// between two dst buffers at each commit. A reduce-scatter's result has no other
// copy. Where there is none, the error is [ErrNoResult]. After any error, dst
// may hold part of the result.
func (j *Job) Fetch(ctx context.Context, g *Group, index int, dst []byte) error {
	if g == nil || g.job != j {
		return fmt.Errorf("fetch: the group is not one of job %q", j.name)
	}
	if index < 0 || index > math.MaxInt32 || j.core.Elastic() != nil {
		return fmt.Errorf("fetch operation %d of group %d: %w", index, g.number, ErrNoResult)
	}
	if j.core.IsDealt(g.number) {
		if _, err := j.LastDealt(ctx); err != nil {
			return err
		}
	}
	var fetch *transfer.Download
	var failure error
	err := j.await(ctx, func(now time.Time) (done bool) {
		if fetch == nil {
			fetch = j.core.Fetch(now, g.number, uint32(index), dst)
		}
		done, failure = fetch.Result()
		return done
	})
	if fetch != nil {
		j.endpoint.driver.Do(func(time.Time) { fetch.Cancel() })
	}
	if errors.Is(failure, ErrNoResult) {
		failure = fmt.Errorf("%w; resume from a checkpoint (a result outlives a host only if the others have it too, and keep it while the next step runs)", failure)
	}
	err = errors.Join(err, failure)
	if err != nil {
		return fmt.Errorf("fetch operation %d of group %d: %w", index, g.number, err)
	}
	return nil
}

// Close leaves the job, aborting a step that is open. It waits a few seconds, at
// most, until the other hosts know the last outcome. Afterwards the job holds none of the caller's buffers.
// The endpoint tells any that were cut off when they return, and of a [Step.Abort] that they missed, so end it with [Endpoint.Shutdown].
// An elastic job goes on without this site at once, and aborts nothing.
func (j *Job) Close() error {
	j.close(closeTime)
	return nil
}

// Shutdown is [Job.Close], but then waits until ctx ends for the other hosts to have the last outcome, with its reason.
// Their relays could tell them only its cause. A host whose process has ended is not waited for.
func (j *Job) Shutdown(ctx context.Context) error {
	j.close(closeTime)
	j.endpoint.driver.Do(j.core.NoteFarDebts)
	if err := j.endpoint.poll(ctx, func() bool { return !j.core.Owes() }); err != nil {
		return fmt.Errorf("deliver the last outcome of job %q: %w", j.name, err)
	}
	return nil
}

func (j *Job) close(patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	e := j.endpoint
	e.driver.Do(func(now time.Time) {
		if !j.closed {
			j.core.Leave(now)
		}
	})
	_ = e.await(ctx, &j.changed, func(time.Time) bool { return j.closed || j.core.Ledger().Settled() })
	e.driver.Do(func(now time.Time) {
		if !j.closed {
			j.closed = true
			j.closeRecordLocked(now)
			j.core.NoteDebts(now)
			j.core.Close()
			j.changed.send()
			delete(e.jobs, j)
		}
	})
}

// Group is one member at each of a job's sites, which run operations together.
type Group struct {
	job    *Job
	number uint32
	shift  uint8 // see Scaled
}

// Group returns the job's group n. At each site its member is the job's n'th host
// there, or the n'th of [JobConfig.Members], counting round; it is an error if that is not this host. A job usually
// has one group for each rank of a site. Any host may have a group that is dealt, and use it in the steps whose [Step.Dealt] lists it.
func (j *Job) Group(n int) (*Group, error) {
	if n < 0 || n > math.MaxInt32 {
		return nil, fmt.Errorf("group %d: the number is out of range", n)
	}
	now := j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	if member := j.core.LocalMember(uint32(n)); member != j.endpoint.core.Self() && !j.core.IsDealt(uint32(n)) {
		return nil, fmt.Errorf("group %d: its member at this site is host %d, not this one", n, member.ID)
	}
	if !j.closed {
		j.core.Prepare(now, uint32(n))
	}
	if at, opened := slices.BinarySearch(j.groups, uint32(n)); !opened {
		j.groups = slices.Insert(j.groups, at, uint32(n))
	}
	return &Group{job: j, number: uint32(n)}, nil
}

// AllReduce is a step of one operation: [Job.Begin], [Step.AllReduce] and [Step.Commit].
// If it ends in doubt, call [InDoubtError.Resolve].
func (g *Group) AllReduce(ctx context.Context, dst, src []byte, t DType, r Reduction) error {
	s, err := g.job.Begin(ctx)
	if err != nil {
		return err
	}
	s.AllReduce(ctx, g, dst, src, t, r)
	return s.Commit(ctx)
}
