package trace

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func calls(rank uint16, n int, from, each time.Duration) (spans []Span) {
	for i := range n * int(stages) {
		at := from + time.Duration(i)*each
		spans = append(spans, Span{Rank: rank, Stage: Stage(i % int(stages)), From: at, To: at + each, Bytes: 1 << 39})
	}
	return spans
}

func TestMergedSpansKeepTheirBytesAndTheirExtent(t *testing.T) {
	for _, most := range []int{0, 5, 100, 4004} {
		r, bytes, end := NewReport(calls(0, 1001, 0, 1), most), 0, time.Duration(0)
		for _, s := range r.spans {
			bytes, end = bytes+s.Bytes, max(end, s.To)
		}
		if n := len(r.spans); n > max(most, 4) || n < most/2 || bytes != 4004<<39 || end != 4004 || r.awaited != 1001 {
			t.Errorf("at most %d: %d spans of %d bytes, until %d, and %d awaited", most, n, bytes, end, r.awaited)
		}
	}
}

func TestSpansAreBoundedAndOfOneRun(t *testing.T) {
	var s Spans
	for step := range uint64(10_000) {
		s.Add(1, "job", step, NewReport(calls(0, 1, 0, 1), MaxSpans))
	}
	s.Add(3, "job", 9999, NewReport(calls(1, 2, 0, 5), MaxSpans))
	s.Add(3, "job", 9999, NewReport(calls(2, 2, 0, 7), MaxSpans))
	s.Add(3, "other", 9999, NewReport(calls(0, 1, 0, 1), MaxSpans))
	if spans, awaited := s.of("job", &Step{Number: 9999, Began: 2}); len(spans) != 16 || awaited != 10 || len(s.reports) > keptSpans/leastReport {
		t.Errorf("%d spans, %d awaited, of %d reports", len(spans), awaited, len(s.reports))
	}
}

func TestTheMostSpansFitAFrame(t *testing.T) {
	r := NewRecorder(start)
	r.Steps.Add("job", &Step{})
	for range 2 {
		r.Spans.Add(1, "job", 0, NewReport(calls(1023, MaxSpans, math.MaxInt64/2, 1), MaxSpans))
	}
	q := Question{Node: mesh.RelaySubject(1, 9), Job: "job", Steps: []uint64{0}, Spans: true}
	f := r.Answer(start, arrived(q), q, nil)
	if f == nil {
		t.Fatal("there is no answer")
	}
	if a, err := wire.Unseal[Answer](f); err != nil || len(a.Spans) != MaxSpans {
		t.Errorf("%v: %d spans", err, len(a.Spans))
	}
}
