// Package lab runs a scenario on a cluster of real processes, checks every
// result, and reports how long each step took beside the least it could have.
//
// The runner paces the steps and keeps the clock. Package worker is what the
// hosts run, cluster starts the processes, wan is the network between them, and
// gradient makes the data and checks the sums.
package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/ops/watch"
)

const (
	// settle is the quiet between every host being ready and step 0.
	settle = 2 * time.Second
	// notice is how far ahead of a step its hosts are told, at the least.
	notice = 30 * time.Millisecond
	// lastWord is how long after a step's deadline hosts may say how it ended.
	lastWord = 10 * time.Second
	// workerSocket is in the lab's folder.
	workerSocket = "workers.sock"
)

// runner is one run. Only Run's goroutine changes it.
type runner struct {
	options  *Options
	whole    *scenario.Scenario // with the sites that the job leaves out
	scenario *scenario.Scenario
	cluster  *cluster.Cluster
	crew     *crew
	display  *display
	tracer   *tracer
	report   *Report
	churn    churn
	sent     sentCounts
	shares   *wan.ShareMeter
	observer watch.Observer
	random   *rand.Rand
	fail     context.CancelCauseFunc
	faults   sync.WaitGroup
	zero     time.Time // time 0 of the traces
	members  []string  // of an elastic job, in the last step
}

// Run runs a scenario, and fails unless every step commits and is verified. It
// returns a report whenever the cluster started, error or not. The program must
// have called wan.Enter.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Clusters > 1 {
		return runContest(ctx, options)
	}
	return runCluster(ctx, options)
}

func runCluster(ctx context.Context, options Options) (*Report, error) {
	began := time.Now()
	whole, err := options.load()
	if err != nil {
		return nil, err
	}
	sc := whole.Members()
	work, err := workloadOf(sc, &options)
	if err != nil {
		return nil, err
	}
	r := &runner{options: &options, whole: whole, scenario: sc, random: rand.New(rand.NewPCG(options.Network.Seed, 0))}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	r.tracer, err = newTracer(options.TraceFile)
	if err != nil {
		return nil, err
	}
	if err := r.start(ctx); err != nil {
		return nil, errors.Join(err, r.tracer.close())
	}

	stopPage, err := servePage(r.cluster, options.Page, &r.observer, r.display)
	if err == nil {
		err = r.askAll(ctx, "starting", workload.Command{Join: work})
	}
	if err == nil {
		r.report.StartupS = time.Since(began).Seconds()
		r.display.ready(r.report)
		err = r.steps(ctx)
		if options.Why && ctx.Err() == nil {
			err = errors.Join(err, r.explain(ctx))
		}
	}
	if stopPage != nil {
		stopPage()
	}
	seen, _ := r.observer.Snapshot()
	r.report.Incidents = seen.Incidents
	r.fail(nil)
	r.faults.Wait()
	r.total()
	r.crew.close()
	err = errors.Join(err, r.tracer.close(), r.cluster.Close())
	r.display.summary(r.report)
	if failed := len(r.report.Steps) - r.report.VerifiedSteps; err == nil && failed > 0 {
		err = fmt.Errorf("%d of %d steps gave a wrong result", failed, len(r.report.Steps))
	}
	if err != nil {
		r.report.Error = err.Error()
	}
	return r.report, err
}

func (r *runner) start(ctx context.Context) error {
	options := r.options.clusterOptions(r.whole)
	if r.options.contest != nil {
		options.Shared, options.Index = r.options.contest.network, r.options.clusterIndex
	}
	var listener net.Listener
	options.BeforeStart = func(c *cluster.Cluster) (err error) {
		listener, err = net.Listen("unix", filepath.Join(c.Dir(), workerSocket))
		return err
	}
	options.HostCommand = func(c *cluster.Cluster, host *cluster.Node) []string {
		if slices.Contains(r.whole.Job.Without, host.Site) {
			return cluster.Agents(c, host)
		}
		return []string{c.Binary(), "lab", "worker", host.File, filepath.Join(c.Dir(), workerSocket)}
	}
	var err error
	r.cluster, err = cluster.Start(options)
	if err != nil {
		if listener != nil {
			listener.Close()
		}
		return err
	}
	r.crew = startCrew(r.scenario.Sites, listener, r.fail)
	r.shares = r.cluster.Network().NewShareMeter()
	r.tracer.follow(r.cluster.Network())
	r.report = newReport(r.scenario, r.options, r.cluster.Network().Unshaped())
	r.display = newDisplay(r.options.Output)
	r.display.header(r.report, r.cluster.Name())
	go func() {
		select {
		case crash := <-r.cluster.Crashes():
			r.fail(crash)
		case <-ctx.Done():
		}
	}()
	return nil
}

// askAll needs every host to carry out a command in time.
func (r *runner) askAll(ctx context.Context, doing string, command workload.Command) error {
	defer r.showWaiting(doing)()
	limited, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	replies := r.crew.ask(limited, r.lastMembers(), func(workload.Host) *workload.Command { return &command })
	if ctx.Err() == nil && r.members == nil && len(replies) < len(r.crew.members) {
		return fmt.Errorf("%s: no answer in %v from %s", doing, r.options.Timeout, some(r.crew.busy()))
	}
	return context.Cause(ctx)
}

// lastMembers returns the quorum for a command between steps.
func (r *runner) lastMembers() quorum {
	if r.members == nil {
		return nil
	}
	return ofSites(r.scenario, r.members)
}

func (r *runner) showWaiting(doing string) (stop func()) {
	began := time.Now()
	return r.display.live(func() string {
		return fmt.Sprintf("%s: %.1f s, waiting for %s", doing, time.Since(began).Seconds(), some(r.crew.busy()))
	})
}

func (r *runner) steps(ctx context.Context) error {
	var due time.Time
	for n := range r.scenario.Job.Steps {
		if err := r.askAll(ctx, fmt.Sprint("preparing step ", n), workload.Command{Prepare: &n}); err != nil {
			return err
		}
		if n == 0 {
			due = latest(time.Now().Add(settle), r.cluster.Network().CrowdedAt())
		}
		// A gap too short for checking and generating data is stretched.
		due = r.options.contest.agree(ctx, latest(due, time.Now().Add(notice)))
		if n == 0 {
			r.zero = due.Add(-scenario.Seconds(r.options.StartAtS))
			r.cluster.Network().StartClock(r.zero)
			r.tracer.startClock(r.zero)
		}
		end, err := r.step(ctx, n, due)
		if err != nil {
			return err
		}
		due = end.Add(scenario.Seconds(r.scenario.Job.ComputeS))
	}
	return nil
}

// step runs, checks and reports the prepared step, and returns when it ended.
func (r *runner) step(ctx context.Context, n int, due time.Time) (time.Time, error) {
	record := &record{scenario: r.scenario, entered: map[string]time.Time{}}
	for _, site := range r.scenario.Sites {
		at := due.Add(scenario.Seconds(r.scenario.Job.BackwardS + r.random.Float64()*r.scenario.Job.StraggleS))
		record.entered[site.Name], record.start = at.Add(r.scenario.Lateness(n, site.Name)), latest(record.start, at)
	}
	r.scheduleFaults(ctx, n, record.start)
	r.tracer.stepBegins(n, record)
	quiet := r.meter()
	if !r.compute(ctx, n, due.Add(-notice)) {
		return due, context.Cause(ctx)
	}
	before := r.meter()
	r.enter(ctx, n, record)
	if ctx.Err() != nil {
		return due, context.Cause(ctx)
	}
	after := r.meter()
	spent := after.since(before)
	r.tracer.stepEnded(n, record)
	r.check(ctx, n, record)
	if ctx.Err() != nil {
		return due, context.Cause(ctx)
	}

	step := record.judge()
	step.Step, step.StartS = n, record.start.Sub(r.zero).Seconds()
	step.FloorS = Seconds(floor.Seconds(record.scenario, r.report.Floor, step.StartS))
	step.LeastS, step.Binding = r.least(record.scenario.Sites, step.StartS)
	step.WANBytes, step.OverflowBytes, step.CPUSeconds = spent.carried, spent.overflow, spent.cpuSeconds
	step.BusiestCPUSeconds = after.busiest(before, time.Second)
	if silence := before.at.Sub(quiet.at); silence >= time.Second {
		step.IdleCores = before.busiest(quiet, silence)
	}
	step.Largest = r.footprints(ctx, record)
	r.churn.add(record)
	r.report.add(step)
	r.observer.SetChecked(n + 1)
	r.display.step(r.report, step)
	if !record.complete() {
		return due, fmt.Errorf("step %d did not complete within %v", n, r.options.Timeout)
	}
	return record.end(), nil
}

// compute waits out the gap before a step, and reports whether ctx is still live.
func (r *runner) compute(ctx context.Context, n int, until time.Time) bool {
	if r.display.terminal {
		defer r.display.live(func() string {
			return fmt.Sprintf("step %d: computing for %.0f s", n, time.Until(until).Seconds())
		})()
	}
	return sleepUntil(ctx, until)
}

func (r *runner) enter(ctx context.Context, n int, record *record) {
	carried := r.carried()
	defer r.display.live(func() string {
		return fmt.Sprintf("step %d: %.1f s, %s over the links, waiting for %s",
			n, max(time.Since(record.start).Seconds(), 0), byteSize(r.carried()-carried), some(r.crew.busy()))
	})()
	record.deadline = record.start.Add(r.options.Timeout)
	ctx, cancel := context.WithDeadline(ctx, record.deadline.Add(lastWord))
	defer cancel()
	// Hosts are told ahead of time, and a site may be late, so the step has not begun yet.
	var beginning sync.WaitGroup
	beginning.Go(func() {
		sleepUntil(ctx, record.start.Add(-scenario.Seconds(r.scenario.Job.BackwardS)))
		r.shares.BeginStep()
		r.options.contest.beginStep(n)
	})
	defer r.shares.EndStep()
	defer r.options.contest.endStep(n)
	defer beginning.Wait()
	record.finished = map[workload.Host]*workload.Finished{}
	var until quorum
	if r.scenario.Job.MinSites > 0 {
		until = ofMembers(r.scenario)
	}
	for host, reply := range r.crew.ask(ctx, until, func(host workload.Host) *workload.Command {
		return &workload.Command{Enter: &workload.Enter{Step: n, At: record.entered[host.Site], Start: record.start, Deadline: record.deadline}}
	}) {
		record.finished[host] = reply.Finished
	}
	if until != nil {
		record.narrow()
		// One that died after its vote is not waited for again.
		r.members = slices.DeleteFunc(slices.Clone(record.members), func(site string) bool { return record.left[site] == workload.InDoubt })
	}
}

func (r *runner) check(ctx context.Context, n int, record *record) {
	defer r.showWaiting(fmt.Sprint("checking step ", n))()
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	complete := record.complete()
	record.checked = map[workload.Host]*workload.Checked{}
	for host, reply := range r.crew.ask(ctx, r.lastMembers(), func(host workload.Host) *workload.Command {
		if record.finished[host] == nil {
			return nil
		}
		check := workload.Check{Parts: 1}
		if complete { // every site holds every result, so they share the work
			check.Part, _ = record.scenario.SiteIndex(host.Site)
			check.Parts = len(record.scenario.Sites)
		}
		return &workload.Command{Check: &check}
	}) {
		record.checked[host] = reply.Checked
	}
}

func (r *runner) scheduleFaults(ctx context.Context, n int, start time.Time) {
	for _, fault := range r.scenario.Faults {
		if fault.Step != n || fault.Do == scenario.Late || r.options.clusterIndex > 0 {
			continue
		}
		r.faults.Go(func() {
			if err := r.inflict(ctx, fault, start.Add(scenario.Seconds(fault.AfterS))); err != nil {
				r.fail(err)
			}
		})
	}
}

func (r *runner) inflict(ctx context.Context, fault scenario.Fault, at time.Time) error {
	if !sleepUntil(ctx, at) {
		return nil
	}
	what := fault.Do + " " + strings.Join(fault.Targets, " ")
	r.tracer.event(time.Now(), "fault", fault.Step, "", what)
	undo, err := r.cluster.Apply(fault)
	if err != nil {
		return err
	}
	r.display.fault(what, fault.ForS)
	if fault.ForS == 0 || !sleepUntil(ctx, at.Add(scenario.Seconds(fault.ForS))) {
		return nil
	}
	r.tracer.event(time.Now(), "undo", fault.Step, "", what)
	return undo()
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
