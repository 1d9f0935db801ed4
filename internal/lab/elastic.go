package lab

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
)

// An elastic job's hosts may be dead, cut off or catching up. So the lab asks them all,
// and waits only for the members: those that the hosts say a step committed among.

// stragglerTime is how long a member's answer is waited for once another has come. It may have died since its vote.
const stragglerTime = 20 * time.Second

// quorum says when a command has been answered by enough hosts. The zero value waits for all.
type quorum func(replies map[workload.Host]workload.Reply) (enough, some bool)

// ofSites is met by the hosts of these sites.
func ofSites(sc *scenario.Scenario, sites []string) quorum {
	return func(replies map[workload.Host]workload.Reply) (enough, some bool) {
		answered, asked := 0, 0
		for _, host := range hostsOf(sc.Sites...) {
			if slices.Contains(sites, host.Site) {
				asked++
				if _, ok := replies[host]; ok {
					answered++
				}
			}
		}
		return answered == asked, answered > 0
	}
}

// ofMembers is met by the hosts of the sites that a step has committed among.
func ofMembers(sc *scenario.Scenario) quorum {
	return func(replies map[workload.Host]workload.Reply) (enough, some bool) {
		for _, reply := range replies {
			if f := reply.Finished; f != nil && f.Outcome == workload.Committed {
				return ofSites(sc, f.Members)(replies)
			}
		}
		return false, false
	}
}

// narrow leaves in the record only the members that have all answered, if the step committed.
func (r *record) narrow() {
	r.left = map[string]workload.Outcome{}
	for _, host := range hostsOf(r.scenario.Sites...) {
		f := r.finished[host]
		if f == nil || f.Outcome != workload.Committed {
			continue
		}
		if r.members != nil && !slices.Equal(r.members, f.Members) {
			r.splits = append(r.splits, fmt.Sprintf("%s committed among %v, and another among %v", host, f.Members, r.members))
		}
		r.members = f.Members
	}
	if r.members == nil {
		return
	}
	var gone []string
	for _, site := range r.scenario.Sites {
		silent := slices.ContainsFunc(hostsOf(site), func(h workload.Host) bool { return r.finished[h] == nil })
		switch {
		case !slices.Contains(r.members, site.Name):
			r.left[site.Name] = workload.Excluded
			if r.outcome(site) == workload.Committed {
				r.splits = append(r.splits, fmt.Sprintf("%s committed, though it was excluded", site.Name))
			}
		case silent:
			r.left[site.Name] = workload.InDoubt
		default:
			continue
		}
		gone = append(gone, site.Name)
		for _, host := range hostsOf(site) {
			delete(r.finished, host)
		}
	}
	if len(gone) < len(r.scenario.Sites) {
		r.scenario = r.scenario.Without(gone...)
	}
}
