package check

import (
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

func TestOnlyRelaysThatFailAlongWithAMemberExcuseAWait(t *testing.T) {
	setup := &record.Setup{Links: [][2]string{{"a", "b"}, {"a", "c"}, {"b", "c"}}}
	for _, name := range []string{"a", "b", "c"} {
		setup.Sites = append(setup.Sites, record.Site{Name: name, Relays: 2, Hosts: 1})
	}
	setup.Jobs = []record.Job{{Name: "fixed", Hosts: setup.Hosts()}}
	setup.Elastic = &record.Job{Name: "elastic", Hosts: setup.Hosts(), MinSites: 2}
	const half = "relay/a/0 relay/b/0 relay/c/0"
	// A fault that ends with a full stop has been undone.
	for faults, owed := range map[string]string{
		"kill host/c/0.": "fixed elastic",
		"full_disk relay/a/* relay/b/*.; kill host/c/0.": "fixed elastic",
		"isolate site/c":                           "elastic",
		"kill relay/c/*":                           "elastic",
		"kill " + half:                             "fixed elastic",
		"kill relay/c/*.; kill host/c/0.":          "fixed elastic",
		"full_disk relay/a/*; kill host/c/0.":      "fixed elastic",
		"pause relay/a/0; kill host/c/0.":          "fixed elastic",
		"kill relay/a/0.; isolate site/c":          "elastic",
		"power_loss " + half + ".; kill host/c/0.": "fixed elastic",
		"pause " + half + "; kill host/c/0.":       "",
		"pause relay/a/0; isolate site/c":          "",
	} {
		w := NewWatch(setup)
		for _, host := range setup.Hosts() {
			w.seated[host] = true
		}
		for i, text := range strings.Split(faults, "; ") {
			text, undone := strings.CutSuffix(text, ".")
			words := strings.Fields(text)
			fault := &record.Fault{ID: i, Do: words[0], Targets: words[1:]}
			w.Observe(record.Event{Kind: record.Faulted, Fault: fault})
			if undone {
				w.Observe(record.Event{Kind: record.Undone, Fault: fault})
			}
		}
		w.Observe(record.Event{Kind: record.Demand})
		for _, job := range []string{"fixed", "elastic"} {
			host := setup.Hosts()[0]
			if got := w.owed[debt{host, aCommit, job}] || w.owed[debt{host, aWholeCommit, job}]; got != strings.Contains(owed, job) {
				t.Errorf("under %s, a commit of the %s job is owed: %v", faults, job, got)
			}
		}
	}
}
