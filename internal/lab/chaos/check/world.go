package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// world works out, from the faults in force, who can talk to whom.
type world struct {
	setup  *record.Setup
	faults []*record.Fault
}

func (w world) String() string {
	if len(w.faults) == 0 {
		return "no fault"
	}
	var parts []string
	for _, f := range w.faults {
		parts = append(parts, f.Do+" "+strings.Join(f.Targets, ","))
	}
	return strings.Join(parts, "; ")
}

// names reports whether a fault is aimed at a node, link or site.
func names(fault *record.Fault, name string) bool {
	return slices.ContainsFunc(fault.Targets, func(target string) bool {
		prefix, all := strings.CutSuffix(target, "*")
		return target == name || (all && strings.HasPrefix(name, prefix))
	})
}

// stopped reports whether a fault stops something altogether. Loss, corruption,
// copies, reordering and delay leave a link working.
func (w world) stopped(name string) bool {
	return slices.ContainsFunc(w.faults, func(f *record.Fault) bool {
		return names(f, name) && slices.Contains([]string{"kill", "pause", "isolate", "cut", "power_loss"}, f.Do)
	})
}

// siteWorks reports whether a site has a live relay.
func (w world) siteWorks(name string) bool {
	for _, site := range w.setup.Sites {
		for n := range site.Relays {
			if site.Name == name && !w.stopped(fmt.Sprintf("relay/%s/%d", name, n)) {
				return !w.stopped("site/" + name)
			}
		}
	}
	return false
}

// reach returns the sites that a chain of working links joins to one. A link
// works if packets cross it both ways between any live relays at its ends.
func (w world) reach(from string) map[string]bool {
	reached := map[string]bool{from: w.siteWorks(from)}
	for range w.setup.Sites {
		for _, link := range w.setup.Links {
			a, b := link[0], link[1]
			if reached[a] != reached[b] && w.siteWorks(a) && w.siteWorks(b) &&
				!w.stopped("link/"+a+"/"+b) && !w.stopped("link/"+b+"/"+a) {
				reached[a], reached[b] = true, true
			}
		}
	}
	return reached
}

// canTalk reports whether two hosts are running and have a path.
func (w world) canTalk(a, b record.Host) bool {
	return !w.stopped(a.String()) && !w.stopped(b.String()) && w.reach(a.Site)[b.Site]
}

// sitesHeard lists the job's sites where a host can talk to all of the job's hosts.
func (w world) sitesHeard(job *record.Job, by record.Host) (sites []string) {
	for _, site := range job.Sites() {
		if !slices.ContainsFunc(job.Hosts, func(h record.Host) bool { return h.Site == site && !w.canTalk(by, h) }) {
			sites = append(sites, site)
		}
	}
	return sites
}
