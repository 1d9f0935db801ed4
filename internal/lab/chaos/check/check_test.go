package check

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

var (
	a, b, c = record.Host{Site: "a"}, record.Host{Site: "b"}, record.Host{Site: "c"}
	hosts   = []record.Host{a, b, c}
	// line is three sites in a row.
	line = record.Setup{
		Sites: []record.Site{{Name: "a", Relays: 2, Hosts: 1}, {Name: "b", Relays: 2, Hosts: 1}, {Name: "c", Relays: 2, Hosts: 1}},
		Links: [][2]string{{"a", "b"}, {"b", "c"}},
		Jobs:  []record.Job{{Name: "job", Hosts: hosts, Patience: time.Minute, Deadline: time.Second}},
	}
	start = time.Unix(1e9, 0)
	sum   = record.Call{Kind: record.AllReduce, Type: sample.BF16, Count: 100}
)

// script builds a record by hand.
type script struct {
	t             *testing.T
	dir           string
	events        []record.Event
	step, commits uint64
}

func (s *script) add(e record.Event) { s.events = append(s.events, e) }

// last returns the latest event of a kind, to be tampered with.
func (s *script) last(kind record.Kind) *record.Event {
	for i, e := range slices.Backward(s.events) {
		if e.Kind == kind {
			return &s.events[i]
		}
	}
	panic("no such event")
}

func input(call record.Call, step uint64, rank int) (op record.Op, data []byte) {
	op, data = record.Op{Call: call, Key: step*10 + uint64(rank)}, make([]byte, call.Count*sample.Size(call.Type))
	sample.Fill(data, op.Key, call.Type, call.Rounds, 3)
	op.Input = record.Digest(data)
	return op, data
}

// total adds up some ranks' inputs to a step, and keeps the result.
func (s *script) total(call record.Call, step uint64, ranks ...int) string {
	var inputs [][]byte
	for _, rank := range ranks {
		_, data := input(call, step, rank)
		inputs = append(inputs, data)
	}
	result := exactResult(call, inputs)
	out, err := record.Append(s.dir)
	if err == nil {
		defer out.Close()
		err = out.Keep(record.Digest(result), result)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return record.Digest(result)
}

func (s *script) enter(call record.Call) {
	for rank, host := range hosts {
		op, _ := input(call, s.step, rank)
		s.add(record.Event{Kind: record.Entered, Host: host, Job: "job", Step: s.step, Commits: s.commits, Ops: []record.Op{op}})
	}
}

// finish commits the step with some output or, if that is empty, aborts it because of c.
func (s *script) finish(call record.Call, output string) {
	for rank, host := range hosts {
		op, _ := input(call, s.step, rank)
		op.Output = output
		e := record.Event{Kind: record.Finished, Host: host, Job: "job", Step: s.step, Outcome: record.Committed, Ops: []record.Op{op}}
		if output == "" {
			e.Outcome, e.Blamed = record.Aborted, "c"
		}
		s.add(e)
	}
	s.step++
	if output != "" {
		s.commits++
	}
}

func (s *script) commit(call record.Call, ranks ...int) {
	s.enter(call)
	s.finish(call, s.total(call, s.step, ranks...))
}

func (s *script) abort(asked bool) {
	s.enter(sum)
	s.last(record.Entered).Abort = asked
	s.finish(sum, "")
}

// expire aborts a step at its deadline, because of c. Only the given hosts had their sums.
func (s *script) expire(summed ...record.Host) {
	s.enter(sum)
	for _, host := range summed {
		s.add(record.Event{Kind: record.Summed, Host: host, Job: "job", Step: s.step})
	}
	s.finish(sum, "")
	for i := len(s.events) - len(hosts); i < len(s.events); i++ {
		s.events[i].At, s.events[i].Overdue = start.Add(2*time.Second), time.Second
	}
}

func (s *script) stream(from, to record.Host) {
	name := uint64(2 * len(s.events))
	for reply, ends := range [][2]record.Host{{from, to}, {to, from}} {
		name := name | uint64(reply)
		s.add(record.Event{Kind: record.Opened, Host: ends[0], Peer: ends[1], Stream: name, Bytes: 500})
		s.add(record.Event{Kind: record.Read, Host: ends[1], Stream: name, Bytes: 500, Digest: digestOfPrefix(name, 500)})
	}
}

// demand shows all the progress that these hosts can make among themselves.
func (s *script) demand(among ...record.Host) {
	s.add(record.Event{Kind: record.Demand})
	for _, from := range among {
		s.add(record.Event{Kind: record.Counted, Host: from, Counters: &record.Counters{Planned: true}})
		for _, to := range among {
			if to != from {
				s.stream(from, to)
			}
		}
	}
	if len(among) == len(hosts) {
		s.commit(sum, 0, 1, 2)
	}
	s.add(record.Event{Kind: record.Release})
}

func (s *script) fault(do string, targets ...string) {
	s.add(record.Event{Kind: record.Faulted, Fault: &record.Fault{ID: len(s.events), Do: do, Targets: targets}})
}

func (s *script) restart() {
	s.fault("kill", "host/c/*")
	s.add(record.Event{Kind: record.Joined, Host: c, Job: "job", Commits: s.commits, Step: s.step - 1})
	s.add(record.Event{Kind: record.Fetched, Host: c, Job: "job", Step: s.step - 1, Ops: []record.Op{{Call: sum, Output: s.total(sum, s.step-1, 0, 1, 2)}}})
}

func (s *script) judge() *Verdict {
	var file []byte
	for _, e := range slices.Concat([]record.Event{{Kind: record.Began, Setup: &line}}, s.events, []record.Event{{Kind: record.Ended}}) {
		if e.At.IsZero() {
			e.At = start
		}
		text, _ := json.Marshal(e)
		file = append(append(file, text...), '\n')
	}
	if err := os.WriteFile(filepath.Join(s.dir, "events.jsonl"), file, 0o644); err != nil {
		s.t.Fatal(err)
	}
	verdict, err := Judge(s.dir)
	if err != nil {
		s.t.Fatal(err)
	}
	return verdict
}

func TestEachRuleCanFail(t *testing.T) {
	floats := record.Call{Kind: record.AllReduce, Type: sample.F32, Count: 100, Rounds: true}
	for _, test := range []struct {
		name   string
		breaks Promise
		play   func(s *script)
	}{
		{"a good run", "", func(s *script) { s.abort(true); s.commit(sum, 0, 1, 2); s.restart(); s.abort(false) }},
		{"floats added in another order", "", func(s *script) { s.commit(floats, 2, 1, 0) }},
		{"a double add", ExactResults, func(s *script) { s.commit(sum, 0, 1, 1, 2) }},
		{"a double add of floats", ExactResults, func(s *script) { s.commit(floats, 0, 1, 1, 2) }},
		{"a lost input", ExactResults, func(s *script) { s.commit(sum, 0, 2) }},
		{"an earlier attempt's sum", ExactResults, func(s *script) { s.abort(true); s.enter(sum); s.finish(sum, s.total(sum, s.step-1, 0, 1, 2)) }},
		{"floats that differ between sites", ExactResults, func(s *script) {
			s.commit(floats, 0, 1, 2)
			s.last(record.Finished).Ops[0].Output = s.total(floats, s.step-1, 2, 1, 0)
		}},
		{"a split", OneOutcome, func(s *script) { s.last(record.Finished).Outcome = record.Aborted }},
		{"a commit of what was aborted", OneOutcome, func(s *script) { s.last(record.Entered).Abort = true }},
		{"a skipped step", OneOutcome, func(s *script) { s.step++; s.commit(sum, 0, 1, 2) }},
		{"a changed input", InputsIntact, func(s *script) { s.abort(true); s.last(record.Finished).Ops[0].Input = "other" }},
		{"a late write", InputsIntact, func(s *script) { s.last(record.Finished).Disturbed = true }},
		{"a forgotten commit", CatchingUp, func(s *script) { s.restart(); s.last(record.Joined).Commits = 0 }},
		{"a wrong fetch", CatchingUp, func(s *script) { s.restart(); s.last(record.Fetched).Ops[0].Output = "other" }},
		{"a failed fetch", CatchingUp, func(s *script) { s.restart(); s.last(record.Fetched).Ops[0].Error = "no result" }},
		{"an abort for a relay", OnlyDelay, func(s *script) { s.fault("kill", "relay/c/0"); s.abort(false) }},
		{"the wrong site blamed", OnlyDelay, func(s *script) { s.abort(true); s.last(record.Finished).Blamed = "a" }},
		{"a reset for a relay", OnlyDelay, func(s *script) { s.stream(a, b); s.last(record.Read).Error = "reset" }},
		{"a wrong byte", ExactStreams, func(s *script) { s.last(record.Read).Digest = "other" }},
		{"an early EOF", ExactStreams, func(s *script) { s.last(record.Opened).Bytes++ }},
		{"EOF after Abort", ExactStreams, func(s *script) { s.last(record.Opened).Abort = true }},
		{"a stream delivered twice", ExactStreams, func(s *script) { s.add(*s.last(record.Read)) }},
		{"no back-pressure", BoundedMemory, func(s *script) {
			s.add(record.Event{Kind: record.Opened, Host: a, Peer: b, Stream: 1000, Unread: true})
			s.add(record.Event{Kind: record.Wrote, Host: a, Stream: 1000, Bytes: 1 << 30})
		}},
		{"a crash", NoCrash, func(s *script) { s.add(record.Event{Kind: record.Crashed}) }},
		{"a link cut one way is no path", "", func(s *script) { s.fault("cut", "link/c/b"); s.demand(a, b) }},
		{"a site with no relay is no path", "", func(s *script) { s.fault("pause", "relay/b/*"); s.demand(a) }},
		{"a chain is a path", Progress, func(s *script) { s.fault("kill", "relay/b/0", "controller"); s.demand(a, b) }},
		{"a lossy link is a path", Progress, func(s *script) { s.fault("loss", "link/c/b"); s.demand(a, b) }},
		{"a majority that hangs", Progress, func(s *script) { s.enter(sum); s.fault("isolate", "site/c"); s.demand(a, b) }},
		{"a majority that rejoined, and hangs", Progress, func(s *script) {
			s.restart()
			s.add(record.Event{Kind: record.Undone, Fault: s.last(record.Faulted).Fault})
			s.enter(sum)
			s.fault("isolate", "site/a")
			s.demand(b, c)
		}},
		{"a site that has forgotten makes no majority", "", func(s *script) {
			s.enter(sum)
			s.fault("kill", "host/c/0")
			s.add(record.Event{Kind: record.Undone, Fault: s.last(record.Faulted).Fault})
			s.fault("isolate", "site/a")
			s.demand(b, c)
		}},
		{"a lost job", OneOutcome, func(s *script) { s.add(record.Event{Kind: record.Failed, Job: "job"}) }},
		{"a Commit that outstays its deadline", Progress, func(s *script) { s.last(record.Finished).Overdue = time.Minute }},
		{"a process that was frozen meanwhile", "", func(s *script) { e := s.last(record.Finished); e.Overdue, e.FrozenOverdue = time.Minute, time.Minute }},
		{"a freeze before the deadline", Progress, func(s *script) { e := s.last(record.Finished); e.Overdue, e.Frozen = time.Minute, time.Minute }},
		{"a deadline blamed on the slow site", "", func(s *script) { s.expire(a, b) }},
		{"a deadline blamed on a site that was done", OnlyDelay, func(s *script) { s.expire(a, c) }},
		{"a deadline blamed on the site that was away", "", func(s *script) { s.fault("isolate", "site/c"); s.expire() }},
		{"a deadline blamed on a site that only waited", OnlyDelay, func(s *script) {
			s.fault("pause", "host/a/0")
			s.last(record.Faulted).At = start.Add(-time.Minute)
			s.expire()
		}},
		{"a jump with no restart", OneOutcome, func(s *script) { s.abort(true); s.step = 1e9; s.commit(sum, 0, 1, 2) }},
		{"a jump that left a majority", OneOutcome, func(s *script) { s.restart(); s.abort(false); s.step = 1e9; s.commit(sum, 0, 1, 2) }},
		{"a jump after a restart and a cut", "", func(s *script) {
			s.restart()
			s.fault("isolate", "site/a")
			s.abort(false)
			s.step = 1e9
			s.commit(sum, 0, 1, 2)
		}},
		{"a majority that hangs on a step with no votes", Progress, func(s *script) {
			s.fault("kill", "host/c/0")
			s.add(record.Event{Kind: record.Undone, Fault: s.last(record.Faulted).Fault})
			s.enter(sum)
			s.events = s.events[:len(s.events)-1] // c never entered it
			s.fault("isolate", "site/a")
			s.demand(b, c)
		}},
		{"no plan from a live controller", Progress, func(s *script) { s.last(record.Counted).Counters.Planned = false }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := &script{t: t, dir: t.TempDir()}
			s.demand(hosts...)
			test.play(s)
			if s.last(record.Finished).Outcome == record.Aborted && test.breaks == OnlyDelay {
				s.commit(sum, 0, 1, 2)
			}
			found := s.judge().Violations
			if (test.breaks == "" && len(found) > 0) ||
				(test.breaks != "" && !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == test.breaks })) {
				t.Errorf("want a violation of %q, got %v", test.breaks, found)
			}
		})
	}
}
