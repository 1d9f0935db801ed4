package why

import (
	"fmt"
	"time"
)

// addSpans gives each of a host's ranks a track for each stage. Buckets overlap, so these are asynchronous events.
func (t *Timeline) addSpans(s *step, p *part) {
	for _, span := range p.spans {
		e := event{Name: fmt.Sprintf("rank %d: %v", span.Rank, span.Stage), Phase: "b", Category: "trainer", Time: t.micros(p.at(span.From)),
			Process: t.process(s, p.Subject), ID: map[string]string{"local": fmt.Sprintf("%#x", len(t.events))},
			Args: map[string]any{"step": s.number, "bytes": span.Bytes}}
		t.events = append(t.events, e)
		e.Phase, e.Time, e.Args = "e", t.micros(p.at(span.To)), nil
		t.events = append(t.events, e)
	}
}

// earliest returns when the host began the step, or its ranks their work for it.
func (p *part) earliest() time.Time {
	first := p.Began
	for _, span := range p.spans {
		first = min(first, span.From)
	}
	return p.at(first)
}
