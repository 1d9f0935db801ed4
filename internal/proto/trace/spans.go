package trace

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// MaxSpans is how many of a step's an answer has, for all of a host's ranks. So many fit a frame.
	MaxSpans = 1536
	// keptSpans take 4 MB, and hold a hundred steps of eight ranks with forty buckets.
	keptSpans = 1 << 17
	// A report counts as at least leastReport spans, which bounds their number, and so the time of a search.
	leastReport = 16
)

// Stage is a part of a call's way through a trainer's process.
type Stage uint8

// The stages, in their order.
const (
	AwaitSite Stage = iota // for the site's other ranks to make the call
	ReduceInSite
	Bucket // it is between the sites
	GatherInSite
	stages
)

// Valid implements wire.Limited.
func (s Stage) Valid() bool { return s < stages }

func (s Stage) String() string {
	return [...]string{"await the site", "reduce in the site", "bucket", "gather in the site"}[s]
}

// Span is one stage of one call, or of several that follow each other, as a rank has reported it.
type Span struct {
	Rank     uint16 // among its host's
	Stage    Stage
	From, To time.Duration `wire:"exact"`
	Bytes    int
}

// merge joins neighbours among one rank's spans, until at most so many are left, or one of each stage. It reuses the slice.
func merge(spans []Span, most int) []Span {
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Compare(a.Stage, b.Stage) })
	for len(spans) > max(most, int(stages)) {
		merged := spans[:0]
		for i := 0; i < len(spans); i++ {
			s := spans[i]
			if i+1 < len(spans) && spans[i+1].Stage == s.Stage {
				i++
				s.From, s.To, s.Bytes = min(s.From, spans[i].From), max(s.To, spans[i].To), s.Bytes+spans[i].Bytes
			}
			merged = append(merged, s)
		}
		spans = merged
	}
	return spans
}

// Spans is the last that a host's ranks have reported. The zero value is empty.
type Spans struct {
	reports []Report
	count   int
}

// Report is one rank's spans of a step.
type Report struct {
	job     string
	step    uint64
	at      time.Duration
	awaited time.Duration // the total of AwaitSite, before any merging
	spans   []Span
}

// NewReport takes some spans, at least one, and merges them to so many.
func NewReport(spans []Span, most int) (r Report) {
	for _, span := range spans {
		if span.Stage == AwaitSite {
			r.awaited += span.To - span.From
		}
	}
	r.spans = slices.Clone(merge(spans, most))
	return r
}

// Add keeps a report, and drops the oldest if there are too many.
func (s *Spans) Add(now time.Duration, job string, step uint64, r Report) {
	r.at, r.job, r.step = now, job, step
	s.reports, s.count = append(s.reports, r), s.count+max(len(r.spans), leastReport)
	for s.count > keptSpans {
		s.count -= max(len(s.reports[0].spans), leastReport)
		s.reports[0], s.reports = Report{}, s.reports[1:]
	}
}

// of returns a step's spans, and the least that any rank waited for the site's others. Reports from before it began are an earlier run's.
func (s *Spans) of(job string, step *Step) (spans []Span, awaited time.Duration) {
	byRank := map[uint16]time.Duration{}
	for _, r := range s.reports {
		if r.step == step.Number && r.at >= step.Began && r.job == job {
			spans = append(spans, r.spans...)
			byRank[r.spans[0].Rank] += r.awaited
		}
	}
	if len(spans) > 0 {
		awaited = slices.Min(slices.Collect(maps.Values(byRank)))
	}
	return spans[:min(len(spans), MaxSpans)], awaited
}
