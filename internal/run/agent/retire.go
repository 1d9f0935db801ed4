package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
)

// An elastic job does not pause for an agent's restart. The site leaves it, and the ranks join it again at the next agent, which tells them
// that they are excluded. That must be true of the step that they are in, so they are first told all that has committed.

// retire reports whether the job's ranks can go on so.
func (j *job) retire() bool {
	ctx, cancel := context.WithTimeout(j.ctx, j.agent.ending.stay())
	defer cancel()
	for hoped := time.Now(); j.isLastMember() && time.Since(hoped) < returnTime && sleep(ctx, 100*time.Millisecond); {
		if j.lib.Returning() || j.hasRanksElsewhere(ctx) {
			hoped = time.Now()
		}
	}
	if err := j.lib.Retire(ctx); err != nil {
		j.log.Warn("could not leave the job between two outcomes, so its ranks will not outlast this agent", "err", err)
		return false
	}
	j.mu.Lock()
	last := j.current
	j.mu.Unlock()
	last.abort("its agent is being restarted") // this only stops the wait for votes
	owed := func(p place) bool {
		return p.taken && p.clearing == nil && (!p.isWelcomed() || p.owedState || p.rank.told.Load() < j.lastCommit)
	}
	return j.poll(ctx, func() bool { return isClosed(last.decided) && !slices.ContainsFunc(j.places, owed) })
}

// isLastMember reports whether only this site has the state. The others may have only just been restarted.
func (j *job) isLastMember() bool {
	return len(j.lib.Sites()) > 1 && !j.lib.Behind() && slices.Equal(j.lib.Members(), []string{j.self.Site})
}

// hasRanksElsewhere reports whether another site's are all in the job. They ask for the state only once they have tried a step.
func (j *job) hasRanksElsewhere(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, soonestAsk)
	defer cancel()
	bySite := map[string][]braid.Addr{}
	for _, host := range j.others() {
		if spare, replaced := j.spec.Spares[host.Site][host.Host]; replaced {
			host.Host = spare
		}
		bySite[host.Site] = append(bySite[host.Site], host)
	}
	delete(bySite, j.self.Site)
	var found atomic.Bool
	each(slices.Collect(maps.Values(bySite)), func(hosts []braid.Addr) {
		var lacking atomic.Bool
		each(hosts, func(host braid.Addr) {
			lacking.CompareAndSwap(false, !j.agent.askOnce(ctx, host, question{Job: j.spec.Name}).Here)
		})
		found.CompareAndSwap(false, !lacking.Load())
	})
	return found.Load()
}

// oweStatesLocked notes whether the ranks have states to take. Were only some of a site's to get theirs, they would wait for each other.
func (j *job) oweStatesLocked(owed bool) {
	for i := range j.places {
		j.places[i].owedState = owed
	}
}

// noteStateTaken is for a rank that has been answered.
func (r *rank) noteStateTaken() {
	j := r.job
	j.mu.Lock()
	defer j.mu.Unlock()
	p := &j.places[r.localRank]
	p.owedState = false
	r.noteTold(p.step.index)
}

// within leaves out the far sites whose hosts have been taken out of the cluster since the ranks first joined.
func (s jobSpec) within(cluster []braid.Site, own string) jobSpec {
	counts := map[string]int{}
	for _, site := range cluster {
		counts[site.Name] = site.Hosts
	}
	gone := func(site string) bool {
		named := slices.Concat([]int{0}, s.Hosts[site], slices.Collect(maps.Values(s.Spares[site])))
		return site != own && slices.Max(named) >= counts[site]
	}
	hosts, weights, spares := maps.Clone(s.Hosts), maps.Clone(s.Weights), maps.Clone(s.Spares)
	maps.DeleteFunc(hosts, func(site string, _ []int) bool { return gone(site) })
	maps.DeleteFunc(weights, func(site string, _ int) bool { return gone(site) })
	maps.DeleteFunc(spares, func(site string, _ map[int]int) bool { return gone(site) })
	s.Hosts, s.Weights, s.Spares = hosts, weights, spares
	return s
}

// rootOf turns a rank's number for a site into the job's. They differ if the cluster has changed since the rank first joined.
func (r *rank) rootOf(call string, number int) (int, error) {
	if number < 0 || number >= len(r.sites) {
		return 0, fmt.Errorf("%s: the root is %d, and the job has %d sites", call, number, len(r.sites))
	}
	root := slices.Index(r.job.lib.Sites(), r.sites[number])
	if root < 0 {
		return 0, fmt.Errorf("%s: its root, %s, is no longer in the cluster", call, r.sites[number])
	}
	return root, nil
}

// checkFounding keeps ranks out of a job that has been founded anew, in which they would add up the states of different steps.
func (j *job) checkFounding(t *ticket) error {
	if t == nil || !j.elastic() || t.Founding == j.lib.Founding() {
		return nil
	}
	return fmt.Errorf("%w: job %q ended while this host's agent was being restarted", braid.ErrJobLost, j.spec.Name)
}
