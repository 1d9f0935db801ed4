package trace

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A span ends once it has lasted busySpan, or at rest idleSpan.
	busySpan = 50 * time.Millisecond
	idleSpan = time.Second
	// A series holds at most 1.3 MB. That is 200 s of work before any spans are merged.
	maxSpans  = 4096
	maxValues = 256 << 10
)

// Window is a time on one node's clock.
type Window struct {
	From, To time.Duration `wire:"exact"`
}

// Series is sums over consecutive spans of time. When it is full, old spans are merged, and the older the more.
// Work is never merged with rest, so steps stay apart however long ago they were. The zero value is empty.
type Series struct {
	spans  []span
	values int
	end    time.Duration
}

type span struct {
	Window
	busy   bool
	values []float32 // with no zeros at the end
}

func (s *span) length() time.Duration { return s.To - s.From }

// take adds values to the span, and returns by how many it grew.
func take[T float32 | float64](s *span, to time.Duration, values []T) (grew int) {
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	if len(values) > len(s.values) {
		grew = len(values) - len(s.values)
		s.values = append(make([]float32, 0, len(values)), s.values...)[:len(values)]
	}
	for i, v := range values {
		s.values[i] += float32(v)
	}
	s.To = to
	return grew
}

// Add records the sums of the time since the last call. It borrows them.
func (s *Series) Add(to time.Duration, busy bool, sums []float64) {
	longest := idleSpan
	if busy {
		longest = busySpan
	}
	if n := len(s.spans); n == 0 || s.spans[n-1].busy != busy || s.spans[n-1].length() >= longest {
		if n >= maxSpans || s.values >= maxValues {
			s.thin()
		}
		s.spans = append(s.spans, span{Window: Window{From: s.end}, busy: busy})
	}
	s.values += take(&s.spans[len(s.spans)-1], to, sums)
	s.end = to
}

// thin frees an eighth of the series.
func (s *Series) thin() {
	spans := len(s.spans)
	full := func() bool { return len(s.spans) > maxSpans*7/8 || s.values > maxValues*7/8 }
	for detail := spans / 4; detail >= max(spans/32, 1) && full(); detail /= 2 {
		s.merge(time.Duration(detail))
	}
	all := s.spans
	for full() {
		s.values -= len(s.spans[0].values)
		s.spans = s.spans[1:]
	}
	s.spans = slices.Delete(all, 0, len(all)-len(s.spans))
}

// merge joins neighbours while they last no more than one part in detail of the work that has been done since. Rest needs less detail.
func (s *Series) merge(detail time.Duration) {
	const restDetail = 16
	var worked time.Duration
	kept := len(s.spans) - 1
	for i := kept - 1; i >= 0; i-- {
		older, newer := s.spans[i], &s.spans[kept]
		longest := (s.end - newer.To) / restDetail
		if older.busy {
			longest = worked / detail
			worked += older.length()
		}
		if older.busy == newer.busy && older.length()+newer.length() <= longest {
			s.values += take(&older, newer.To, newer.values) - len(newer.values)
		} else {
			kept--
		}
		s.spans[kept] = older
	}
	s.spans = slices.Delete(s.spans, 0, kept)
}

// Sum returns the sums over a window, which may end early. A span that is partly inside counts in proportion.
func (s *Series) Sum(w Window) (sums []float64) {
	first, _ := slices.BinarySearchFunc(s.spans, w.From, func(s span, from time.Duration) int {
		if s.To <= from {
			return -1
		}
		return 1
	})
	for _, span := range s.spans[first:] {
		from, to := max(span.From, w.From), min(span.To, w.To)
		if to <= from {
			break
		}
		part := float64(to-from) / float64(span.length())
		sums = mesh.Pad(sums, len(span.values))
		for i, v := range span.values {
			sums[i] += part * float64(v)
		}
	}
	return sums
}
