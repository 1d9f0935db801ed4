package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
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

// With too few members a step stays open, so a site can be excluded from it and then admitted to it (seed 1682).
func TestAnExcludedInputCountsOnlyIfItIsGivenAgain(t *testing.T) {
	call := record.Call{Kind: record.AllReduce, Type: sample.F32, Count: 8}
	input := func(key uint64) []byte {
		b := make([]byte, 4*call.Count)
		sample.Fill(b, key, call.Type, false, 3)
		return b
	}
	for _, test := range []struct {
		name     string
		summed   uint64 // the key of c's input that is in the result
		replayed bool   // c's second try
		killed   int    // in which of its tries c is, and so records no outcome
		broken   Promise
	}{
		{name: "the new input of a host that was killed counts", summed: 3, killed: 1},
		{name: "the dead process's input counts", summed: 2, killed: 1, broken: ExactResults},
		{name: "it is killed after its second vote", summed: 3, killed: 2},
		{name: "the new input counts", summed: 3},
		{name: "the excluded input counts", summed: 2, broken: ExactResults},
		{name: "it only replays", summed: 3, replayed: true, broken: OneMembership},
	} {
		t.Run(test.name, func(t *testing.T) {
			j := newElasticJob(&judge{broken: map[Promise]int{}, watch: NewWatch(&record.Setup{})}, record.Job{Name: "elastic", Hosts: []record.Host{a, c}})
			event := func(kind record.Kind, host record.Host, key uint64) record.Event {
				sum := record.Digest(exactResult(call, [][]byte{input(1), input(test.summed)}))
				return record.Event{Kind: kind, At: start.Add(time.Duration(key) * time.Second), Host: host, Outcome: record.Committed,
					Members: []string{"a", "c"}, Ops: []record.Op{{Call: call, Key: key, Input: record.Digest(input(key)), Output: sum}}}
			}
			excluded, again := event(record.Finished, c, 2), event(record.Finished, c, 3)
			excluded.Outcome, again.Replayed = record.Excluded, test.replayed
			for i, e := range []record.Event{event(record.Entered, a, 1), event(record.Entered, c, 2), excluded,
				event(record.Entered, c, 3), event(record.Finished, a, 1), again} {
				if i != 3*test.killed-1 { // the third event ends the first try, and the sixth the second
					j.observe(e)
				}
			}
			j.judgeExclusions()
			if len(j.broken) != min(len(test.broken), 1) || (test.broken != "" && j.broken[test.broken] == 0) {
				t.Errorf("the judge found %v", j.Violations)
			}
		})
	}
}
