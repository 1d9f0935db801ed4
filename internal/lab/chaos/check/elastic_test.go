package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

func TestHostsOfASiteMustAgreeOnAReplay(t *testing.T) {
	second := record.Host{Site: "c", N: 1}
	spec := record.Job{Name: "elastic", Hosts: []record.Host{a, b, c, second}}
	for _, test := range []struct {
		name, do, target string
		outcome          record.Outcome // at the second host; it committed at the first
		fetched, broken  bool
	}{
		{name: "they agree", outcome: record.Committed},
		{name: "they differ", outcome: record.Excluded, broken: true},
		{name: "the state was fetched again", outcome: record.Excluded, fetched: true},
		{name: "the first host was killed", do: "kill", target: "host/c/0", outcome: record.Excluded},
		{name: "the second host was killed", do: "kill", target: "host/c/1", outcome: record.Excluded, broken: true},
		{name: "the first host was paused", do: "pause", target: "host/c/0", outcome: record.Excluded, broken: true},
		{name: "another site was killed", do: "kill", target: "host/a/*", outcome: record.Excluded, broken: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			faults := []*record.Fault{{Do: test.do, Targets: []string{test.target}}}
			j := newElasticJob(&judge{broken: map[Promise]int{}, spells: []spell{{start, world{faults: faults}}}}, spec)
			replay := func(host record.Host, outcome record.Outcome) {
				j.observe(record.Event{Kind: record.Entered, At: start, Host: host})
				j.observe(record.Event{Kind: record.Finished, At: start.Add(time.Second), Host: host, Outcome: outcome, Replayed: true})
			}
			replay(c, record.Committed)
			if test.fetched {
				j.observe(record.Event{Kind: record.CaughtUp, Host: second})
			}
			replay(second, test.outcome)
			if slices.ContainsFunc(j.Violations, func(v Violation) bool { return strings.Contains(v.Detail, "the replay of") }) != test.broken {
				t.Errorf("the judge found %v", j.Violations)
			}
		})
	}
}
