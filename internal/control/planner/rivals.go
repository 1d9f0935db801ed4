package planner

import (
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Jobs are planned apart, and a job's detours may cross links that join another's own sites. Two such jobs would each take two
// of the other's links to spare one of its own. So while they step together, a job takes only as much of its rivals' links as brings
// it to an equal part of the rate that it would have alone. Links that are nobody's own stay open to all. See journal/shares.md.

const (
	// leastBorrowed of a rival's link is left to a job, so that its graph stays whole.
	leastBorrowed = 1e-3
	// A rival is forgotten once a job has stepped without it for rivalPlans. That outlasts the commit between two of its steps.
	rivalPlans = 8
)

// rivalry is what one job knows of the others.
type rivalry struct {
	rivals        []mesh.SiteSet
	missed        map[mesh.SiteSet]int // the plans since each was seen in a step
	alone, polite solution             // on any paths; and on those that leave the rivals' links alone
}

// watch notes the jobs that step beside one. At rest it expects the same again.
func (r *rivalry) watch(job mesh.JobWork, jobs []mesh.JobWork) {
	before := r.missed
	r.rivals, r.missed = r.rivals[:0], nil
	for _, other := range jobs {
		missed, known := before[other.Sites]
		switch {
		case other.Sites&^job.Sites == 0 || other.Sites.Len() == 1 || job.Outstanding == 0:
		case other.Outstanding > 0:
			missed, known = 0, true
		default:
			missed++
		}
		if known && missed < rivalPlans {
			if r.missed == nil {
				r.missed = map[mesh.SiteSet]int{}
			}
			r.rivals, r.missed[other.Sites] = append(r.rivals, other.Sites), missed
		}
	}
}

// leave returns the network and the backlog as a job is to see them: with only a share of each link that is a rival's and not its own.
func (r *rivalry) leave(net *network, backlog []float64, sites mesh.SiteSet, budget *simplex.Budget) (*network, []float64) {
	if len(r.rivals) == 0 {
		return net, backlog
	}
	narrowed := func(values []float64, share float64) []float64 {
		values = slices.Clone(values)
		for l := range values {
			ends := mesh.SetOf(mesh.Site(l/net.sites), mesh.Site(l%net.sites))
			if ends&^sites != 0 && slices.ContainsFunc(r.rivals, func(rival mesh.SiteSet) bool { return ends&^rival == 0 }) {
				values[l] *= share
			}
		}
		return values
	}
	rateOn := func(s *solution, share float64) float64 {
		seen := *net
		seen.capacity = narrowed(net.capacity, share)
		g := newJobGraph(&seen, sites, nil, mesh.Below(net.sites)&^sites)
		*budget -= s.update(g, nil, *budget/5)
		return g.rateOf(s.mix)
	}
	most, least := rateOn(&r.alone, 1), rateOn(&r.polite, leastBorrowed)
	share := leastBorrowed
	// A job that depends on them wholly must plan on all of them, as their owners do, or its shorter window would get it less than its part.
	if parts := float64(1 + len(r.rivals)); most > parts*least {
		share = max(1-parts*least/most, leastBorrowed)
	}
	seen := *net
	seen.capacity = narrowed(net.capacity, share)
	return &seen, narrowed(backlog, share)
}
