package braid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func (cfg *JobConfig) checkElastic() error {
	switch {
	case cfg.MinSites < 0 || cfg.MinSites > mesh.MaxSites:
		return fmt.Errorf("MinSites is %d; give 0 for all sites or none, or up to %d", cfg.MinSites, mesh.MaxSites)
	case cfg.Groups < 0:
		return fmt.Errorf("the job cannot have %d groups; give their number, or 0 to leave it unchecked", cfg.Groups)
	case cfg.Grace < 0:
		return fmt.Errorf("the grace is %v; give 0 to wait for every site", cfg.Grace)
	case cfg.MinSites == 0 && cfg.Grace > 0:
		return errors.New("only an elastic job can have a grace; set MinSites")
	case cfg.MinSites == 0 && cfg.KeepPlace:
		return errors.New("only an elastic job leaves sites out, so KeepPlace needs MinSites")
	case cfg.MinSites == 0 && len(cfg.Spares) > 0:
		return errors.New("only an elastic job can have spares; set MinSites")
	case cfg.MinSites > 0 && len(cfg.Members) > 0:
		return errors.New("an elastic job deals its groups to the hosts in turn; leave Members out")
	}
	return nil
}

// placeSpares puts spares in the places of dead hosts. It needs the endpoint locked.
func (e *Endpoint) placeSpares(bySite [][]mesh.Host, spares map[string]map[int]int) error {
	for _, site := range slices.Sorted(maps.Keys(spares)) {
		for _, dead := range slices.Sorted(maps.Keys(spares[site])) {
			spare, err := e.resolve(Addr{Site: site, Host: spares[site][dead]})
			if err != nil {
				return err
			}
			hosts := bySite[spare.Site]
			place := slices.IndexFunc(hosts, func(h mesh.Host) bool { return int(h.ID) == dead })
			if place < 0 || slices.Contains(hosts, spare) {
				return fmt.Errorf("%s/%d cannot stand in for host %d: list the dead host in Hosts, and not the spare", site, spare.ID, dead)
			}
			hosts[place] = spare
		}
	}
	return nil
}

func (e *Endpoint) replaced(spares map[string]map[int]int) (dead []mesh.Host) {
	for site, name := range e.names {
		for _, id := range slices.Sorted(maps.Keys(spares[name])) {
			dead = append(dead, hostOf(mesh.Site(site), id))
		}
	}
	return dead
}

// firsts returns the first host of each site of a roster, as it was listed.
func (e *Endpoint) firsts(roster [][]mesh.Host, listed map[string][]int) (firsts []mesh.Host) {
	for _, hosts := range roster {
		first := hostOf(hosts[0].Site, 0)
		if ids := listed[e.names[first.Site]]; len(ids) > 0 {
			first = hostOf(first.Site, slices.Min(ids))
		}
		firsts = append(firsts, first)
	}
	return firsts
}

// elasticSpec returns an operation as an elastic job runs it.
func (j *Job) elasticSpec(spec collective.Spec) (collective.Spec, error) {
	switch spec.Kind {
	case collective.AllGather, collective.ReduceScatter, collective.Reduce, collective.Gather, collective.Scatter, collective.AllToAll:
		return spec, fmt.Errorf("%v: its shape depends on who takes part, so an elastic job has none; use an all-reduce", spec.Kind)
	case collective.Broadcast:
		spec.Root = uint8(j.siteIDs[spec.Root])
	}
	return spec, nil
}

// Members lists the sites whose inputs are in the step's results. Once the step has
// committed it is the same at every site. In a replay it is those of the time,
// so it lacks this site unless the state that it fetched is from before it left. It also lacks a site that missed the [JobConfig.Grace], or was silent and had [JobConfig.KeepPlace].
func (s *Step) Members() []string {
	e := s.job.endpoint
	e.driver.Lock()
	defer e.driver.Unlock()
	return e.namesLocked(s.core.Members())
}

// Members lists the sites that the job's next step would run among, as far as this host knows.
func (j *Job) Members() []string {
	elastic := j.core.Elastic()
	if elastic == nil {
		return j.Sites()
	}
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return j.endpoint.namesLocked(elastic.Members())
}

func (e *Endpoint) namesLocked(sites mesh.SiteSet) (names []string) {
	for _, site := range sites.Sites() {
		names = append(names, e.names[site])
	}
	return names
}

// Withdraw gives up this site's place in an elastic job, for a host that has lost its state. The others
// go on at once. A step that this host has voted on may still commit, and [Step.Commit] says whether it has.
func (j *Job) Withdraw() {
	if elastic := j.core.Elastic(); elastic != nil {
		j.endpoint.driver.Do(elastic.Withdraw)
	}
}

// Retire is [Job.Withdraw] for good, for a host that is about to be restarted. It first waits until this host knows all that the
// site's others may be told: the outcome of a step that it has voted on, and the end of a [Job.CatchUp] that it has done its part of.
// From then on Begin returns [ErrExcluded], and CatchUp [net.ErrClosed].
func (j *Job) Retire(ctx context.Context) error {
	elastic := j.core.Elastic()
	if elastic == nil {
		return fmt.Errorf("retire from job %q: that needs MinSites", j.name)
	}
	var failure error
	err := j.endpoint.poll(ctx, func() bool {
		failure = j.core.Ledger().Err()
		return failure != nil || j.closed || elastic.Retire(time.Now())
	})
	if err := cmp.Or(err, failure); err != nil {
		return fmt.Errorf("retire from job %q: %w", j.name, err)
	}
	return nil
}

// Founding is the same at every host of an elastic job, and differs in a later one of that name. For a fixed job it is zero.
func (j *Job) Founding() uint64 {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	if elastic := j.core.Elastic(); elastic != nil {
		return elastic.Founding()
	}
	return 0
}

// Err returns the error with which the job has ended at this host, such as [ErrJobLost], or nil. It takes no step.
func (j *Job) Err() error {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return cmp.Or(j.checkFoundersLocked(), j.core.Ledger().Err())
}

// Replayed reports whether the others committed the step while this site was catching
// up. Its operations then read no input, so the caller need not compute any. With a [JobConfig.Grace] or [JobConfig.KeepPlace] it may turn true in a step that has begun.
func (s *Step) Replayed() bool {
	s.job.endpoint.driver.Lock()
	defer s.job.endpoint.driver.Unlock()
	return s.core.Replayed()
}

// Watch tells the site's other hosts that this one waits for a result before the commit. It is for ranks
// that put a result together from their shards: if only one waited for its own, it would wait for ever.
func (s *Step) Watch() { s.job.endpoint.driver.Do(s.core.Watch) }

// AwaitWatch reports true once some host of this site has called [Step.Watch], or results can no longer
// change. It reports false if the step or ctx ends first.
func (s *Step) AwaitWatch(ctx context.Context) (watched bool) {
	_ = s.job.await(ctx, func(time.Time) bool { // an error ends the step too
		watched = s.core.Watched()
		return watched || s.core.Detached()
	})
	return watched
}

// Finished is the reason to give [Step.Abort] when an elastic job's work is done, just before closing it. It stands for the cause [Ended].
// Unless another step commits, a site that comes back after all have left then gets [ErrJobEnded].
const Finished = "the job is finished"

// Behind reports whether this host must call [Job.CatchUp] before it can begin a step.
func (j *Job) Behind() bool {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return j.behindLocked()
}

func (j *Job) behindLocked() bool {
	elastic := j.core.Elastic()
	return elastic != nil && elastic.Behind() && j.core.Ledger().Err() == nil
}

// CatchUp fetches an elastic job's state from its members, which go on meanwhile. It returns
// what they gave [Group.ShareStateAfter], verified, for each group that this host has opened.
// Load it, and carry on from [Job.Commits]. Every host of the site must call it, and it returns once all have their states.
// An earlier step still gives its true outcome afterwards. Apply none of its results then: they are in the state, or will be replayed.
//
// The first steps after that may be ones that the members have already committed. Run them as any
// other: they give the members' results, and do not read this site's inputs. Each commits at all the
// site's hosts or at none: if one aborts it, or the site falls too far behind, all get [ErrExcluded].
// Once the site is level with the members, it is one of them. If it cannot gain on them, they pause for it.
// If three times in a row the fetch outlasts the results that they keep, it returns an error that says so.
//
// A host that calls this while it is a member gives up its site's place, as with [Job.Withdraw].
func (j *Job) CatchUp(ctx context.Context) (states map[int][]byte, err error) {
	elastic := j.core.Elastic()
	var groups []uint32
	j.endpoint.driver.Do(func(time.Time) { groups = slices.Clone(j.groups) })
	if elastic == nil || len(groups) == 0 {
		return nil, fmt.Errorf("catch up with job %q: that needs MinSites, and at least one group", j.name)
	}
	var fetched collective.States
	var refusal error
	err = j.await(ctx, func(now time.Time) bool {
		refusal = elastic.TakeOverrun()
		if elastic.Retired() {
			refusal = fmt.Errorf("this host has retired: %w", net.ErrClosed)
		}
		if refusal != nil {
			return true
		}
		elastic.CatchUp(now, groups)
		fetched, j.doubt, j.untold, j.passed = elastic.TakeStates(), nil, untoldStep{}, untoldStep{}
		return fetched != nil
	})
	err = cmp.Or(err, refusal)
	if err != nil {
		return nil, fmt.Errorf("catch up with job %q: %w", j.name, err)
	}
	states = make(map[int][]byte)
	for group, state := range fetched {
		states[int(group)] = state.Take()
	}
	return states, nil
}

// StateWanted reports whether a site that is catching up waits for [Group.ShareStateAfter].
// Ask after every step, committed or aborted, once its results have been applied. Ask before [Job.CatchUp] too: a host
// that has been left out keeps its part in reserve for the members, until they commit without it. It is false
// while a sealed step has committed and [Step.Commit] has yet to say so.
//
// It is also true after the job's first commit, and after later ones until the founders have shared states of one date. If their
// bytes differ, or one founder shares none while another has shared sixteen, the next step aborts and [Job.Begin] returns [ErrJobLost].
func (g *Group) StateWanted() bool {
	j := g.job
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	elastic := j.core.Elastic()
	return elastic != nil && (elastic.StateWanted(g.number) || elastic.FirstStateWanted(g.number)) && !j.committedUnheardLocked()
}

// committedUnheardLocked reports whether Commits counts a step whose results the caller cannot have applied.
func (j *Job) committedUnheardLocked() bool {
	return j.passed.exists || (j.untold.exists && j.untold.applied != j.core.Elastic().Applied())
}

// Returning reports whether, as of the last step's outcome, the members keep a state or results for a site that is catching
// up, or was late. They should take steps until it is false before they all close the job, or that site never gets their state.
func (j *Job) Returning() bool {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return j.core.Elastic() != nil && j.core.Elastic().Returning()
}

// ShareStateAfter hands over the group's part of the training state: say, its shard of the model and of the optimizer.
// commits is how many steps' results the state includes, so read [Job.Commits] when taking the state, and not afterwards.
// The state must be the same at every site. The job keeps it, so it must not be modified again. The call waits for no other site.
//
// It reports whether the state was in time. If a later step has committed, the state is dropped
// and will be wanted again, and the next must be shared before another step.
func (g *Group) ShareStateAfter(commits uint64, state []byte) (inTime bool) {
	j := g.job
	if elastic := j.core.Elastic(); elastic != nil {
		blob := transfer.NewBlob(state)
		j.endpoint.driver.Do(func(time.Time) {
			inTime = commits == elastic.Applied()
			elastic.ShareState(g.number, commits, blob)
		})
		g.compareWithFounders(commits, state)
	}
	return inTime
}
