package check

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

func TestAJobWithAGraceOwesProgressWhileASiteIsAway(t *testing.T) {
	setup := &record.Setup{Links: [][2]string{{"a", "b"}, {"a", "c"}, {"b", "c"}},
		Sites: []record.Site{{Name: "a", Relays: 2, Hosts: 1}, {Name: "b", Relays: 2, Hosts: 1}, {Name: "c", Relays: 2, Hosts: 1}}}
	setup.Elastic = &record.Job{Name: "elastic", Hosts: setup.Hosts(), MinSites: 2, Grace: time.Second}
	abort := func(call record.Call, blamed, cause string) []record.Event {
		return []record.Event{{Kind: record.Entered, Ops: []record.Op{{Call: call}}},
			{Kind: record.Finished, Outcome: record.Aborted, Blamed: blamed, Error: "aborted: " + cause}}
	}
	fromB, fromC := record.Call{Kind: record.Broadcast, Root: 1}, record.Call{Kind: record.Broadcast, Root: 2}
	for _, test := range []struct {
		name   string
		events []record.Event // at site a, once c is away
		owed   bool
	}{
		{"it hangs", nil, true},
		{"it commits", []record.Event{{Kind: record.Entered}, {Kind: record.Finished, Outcome: record.Committed, Members: []string{"a", "b"}}}, false},
		{"it leaves the site out, and hangs", []record.Event{{Kind: record.Seats, Members: []string{"a", "b"}}}, true},
		{"the other was late, which leaves no majority", []record.Event{{Kind: record.Seats, Members: []string{"a", "c"}}}, false},
		{"the root is away", abort(fromC, "c", "regrouped"), false},
		{"the root is there", abort(fromB, "b", "regrouped"), true},
		{"the site is no root", abort(fromB, "c", "regrouped"), true},
		{"it aborts for another cause", abort(fromC, "c", "too few sites"), true},
	} {
		w := NewWatch(setup)
		w.seated = map[record.Host]bool{a: true, b: true, c: true}
		w.Observe(record.Event{Kind: record.Faulted, Fault: &record.Fault{Do: "isolate", Targets: []string{"site/c"}}})
		w.Observe(record.Event{Kind: record.Demand})
		for _, e := range test.events {
			e.Host, e.Job = a, "elastic"
			w.Observe(e)
		}
		if owed := w.owed[debt{a, aCommit, "elastic"}]; owed != test.owed {
			t.Errorf("%s: a commit is owed: %v", test.name, owed)
		}
	}
}

func TestACauseIsForgottenOnlyAmongManyAborts(t *testing.T) {
	for aborts, broken := range map[uint64]bool{1: true, 6: true, 7: false} {
		j := newElasticJob(&judge{broken: map[Promise]int{}, watch: NewWatch(&record.Setup{})},
			record.Job{Name: "elastic", Hosts: []record.Host{a, b, c}, MinSites: 2, Grace: time.Second})
		j.absences["c"] = []absence{{start, start}}
		for number := range uint64(20) {
			j.step(number).outcome = record.Aborted
		}
		j.step(4).outcome, j.step(5+aborts).outcome = record.Committed, record.Committed
		j.observe(record.Event{Kind: record.Finished, At: start, Host: c, Step: 5, Outcome: record.Aborted, Error: "aborted: forgotten"})
		j.judgeSetbacks()
		if (j.broken[OnlyDelay] > 0) != broken {
			t.Errorf("among %d aborts the judge found %v", aborts, j.Violations)
		}
	}
}
