package why

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// event is one of the Trace Event Format's, which Perfetto and chrome://tracing read. Its times are in microseconds.
type event struct {
	Name     string            `json:"name"`
	Phase    string            `json:"ph"`
	Time     float64           `json:"ts"`
	Duration float64           `json:"dur,omitempty"`
	Process  int               `json:"pid"`
	Thread   int               `json:"tid"`
	Category string            `json:"cat,omitempty"`
	ID       map[string]string `json:"id2,omitempty"`
	Args     map[string]any    `json:"args,omitempty"`
}

// Timeline is some steps, ready to be written for Perfetto.
type Timeline struct {
	Reports []*Report

	events    []event
	origin    time.Time
	processes map[mesh.Subject]int
}

// Timeline gathers the chosen steps, and every node's counters through each.
func (q *Inquiry) Timeline(choice Choice) (*Timeline, error) {
	steps, err := q.gather(choice)
	if err != nil {
		return nil, err
	}
	q.ask(func(add adder) {
		for _, s := range steps {
			for _, p := range counted(slices.Concat(s.hosts, s.relays)) {
				var windows []trace.Window
				for i := range trace.MaxWindows {
					windows = append(windows, p.window(s.mark(i), s.mark(i+1)))
				}
				add(p.node, trace.Question{Windows: windows}, func(a *trace.Answer) { p.timeline = a.Sums })
			}
			for _, p := range counted(s.hosts) {
				add(p.node, trace.Question{Job: s.job, Steps: []uint64{s.number}, Spans: true}, func(a *trace.Answer) { p.spans = a.Spans })
			}
		}
	})
	t := &Timeline{processes: map[mesh.Subject]int{}, origin: q.now}
	for _, s := range steps {
		s.setTimes()
		for _, p := range s.hosts {
			if began := p.earliest(); began.Before(t.origin) {
				t.origin = began
			}
		}
	}
	t.name(0, mesh.Printable(steps[0].job))
	for _, s := range steps {
		t.add(s)
	}
	return t, nil
}

// mark returns where the i'th window of the step's timeline begins.
func (s *step) mark(i int) time.Time {
	return s.first.Add(s.end.Sub(s.first) * time.Duration(i) / trace.MaxWindows)
}

// Write writes the timeline as JSON.
func (t *Timeline) Write(w io.Writer) error {
	return json.NewEncoder(w).Encode(map[string]any{"traceEvents": t.events, "displayTimeUnit": "ms", "otherData": map[string]any{"origin": t.origin}})
}

// Silent returns the nodes that did not answer for some step.
func (t *Timeline) Silent() string {
	silent := map[string]bool{}
	for _, r := range t.Reports {
		for _, name := range r.Silent {
			silent[name] = true
		}
	}
	return some(slices.Sorted(maps.Keys(silent)), 12)
}

func (t *Timeline) name(process int, name string) {
	t.events = append(t.events, event{Name: "process_name", Phase: "M", Process: process, Args: map[string]any{"name": name}})
}

func (t *Timeline) process(s *step, node mesh.Subject) int {
	if t.processes[node] == 0 {
		t.processes[node] = len(t.processes) + 1
		t.name(t.processes[node], s.nameOf(node))
	}
	return t.processes[node]
}

// micros are whole, so that slices which touch still do after they are added up.
func (t *Timeline) micros(at time.Time) float64 { return float64(at.Sub(t.origin).Microseconds()) }

func (t *Timeline) slice(process int, name string, from, to time.Time, args map[string]any) {
	if start, end := t.micros(from), t.micros(to); end > start {
		t.events = append(t.events, event{Name: name, Phase: "X", Time: start, Duration: end - start, Process: process, Args: args})
	}
}

func (t *Timeline) add(s *step) {
	r := s.report()
	t.Reports = append(t.Reports, r)
	title := fmt.Sprint("step ", s.number)
	t.slice(0, title, s.zero, s.end, map[string]any{"outcome": r.Outcome, "why": r.Verdict})
	for _, p := range s.hosts {
		t.addPhases(s, p, title)
		t.addSpans(s, p)
	}
	for _, p := range slices.Concat(s.hosts, s.relays) {
		t.addCounters(s, p)
	}
}

// addPhases ends a phase that is not over where the step does.
func (t *Timeline) addPhases(s *step, p *part, title string) {
	process, from, end := t.process(s, p.Subject), p.at(p.Began), s.end
	if p.Ended != 0 {
		end = p.at(p.Ended)
	}
	t.slice(process, title, from, end, map[string]any{"outcome": p.Outcome.String(), "operations": p.Operations, "groups": p.Groups,
		"input_bytes": p.InputBytes, "sent_bytes": p.SentBytes, "received_bytes": p.ReceivedBytes})
	phases := []struct {
		name  string
		until time.Duration
	}{{"submit", p.submitted()}, {"reduce", p.Held}, {"await the trainer", p.Sealed}, {"check", p.Voted}, {"commit", p.Ended}}
	for _, phase := range phases {
		until := end
		if phase.until != 0 && p.at(phase.until).Before(end) {
			until = p.at(phase.until)
		}
		t.slice(process, phase.name, from, until, nil)
		from = later(from, until)
	}
}

func (t *Timeline) addCounters(s *step, p *part) {
	if len(p.timeline) == 0 {
		return
	}
	process := t.process(s, p.Subject)
	for i, sums := range append(p.timeline, trace.Sums{}) { // the last ends each track at zero
		counter := func(name string, values map[string]any) {
			t.events = append(t.events, event{Name: name, Phase: "C", Time: t.micros(s.mark(i)), Process: process, Args: values})
		}
		n := &sums.Node
		counter("Mbit/s", map[string]any{"sent": mbps(n.Mean(trace.SentBytes))})
		counter("waiting for", map[string]any{"processors": shortOfCPU(&sums), "links": n.Mean(trace.Queued), "site's network": n.Mean(trace.Backed)})
		if p.whole.Machine.Measured() {
			counter("processors", map[string]any{"braid": sums.Machine.Share(trace.OwnCPU), "stolen": sums.Machine.Share(trace.StolenCPU),
				"idle": sums.Machine.Share(trace.IdleCPU)})
		}
	}
}
