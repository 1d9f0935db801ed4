package agent

import (
	"time"

	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/proto/trace"
)

// A reportedSpan is a trace.Stage, the microseconds before the request at which it began and ended, and its bytes.
// The rank's clock need not be the agent's.
type reportedSpan [4]int64

// recordSpans keeps those of a request to commit a step, which has been decided. Any that make no sense are left out.
func (r *rank) recordSpans(s *step, req request) {
	r.job.mu.Lock()
	lib := s.lib
	r.job.mu.Unlock()
	if r.lastStep != nil {
		r.keepSpans(*r.lastStep, req.came, req.LateSpans)
	}
	r.lastStep = nil
	if lib != nil {
		r.lastStep = new(lib.Number())
		r.keepSpans(lib.Number(), req.came, req.Spans)
	}
}

func (r *rank) keepSpans(step uint64, came time.Time, reported []reportedSpan) {
	if len(reported) == 0 {
		return
	}
	r.background.Go(func() {
		parts, spans := inside.PartsOf(r.job.lib), make([]trace.Span, 0, len(reported))
		ago := func(micros int64) time.Duration {
			return max(parts.Core.Trace.Clock(came)-time.Duration(micros)*time.Microsecond, 0)
		}
		for _, s := range reported {
			stage, from, to, bytes := trace.Stage(s[0]), s[1], s[2], s[3]
			if int64(stage) == s[0] && stage.Valid() && 0 <= to && to <= from && from <= maxTimeout.Microseconds() && 0 <= bytes && bytes < 1<<40 {
				spans = append(spans, trace.Span{Rank: uint16(r.localRank), Stage: stage, From: ago(from), To: ago(to), Bytes: int(bytes)})
			}
		}
		if len(spans) > 0 {
			// A rank may report twice.
			report := trace.NewReport(spans, trace.MaxSpans/len(r.job.places)/2)
			parts.Driver.Do(func(now time.Time) { inside.JobCore(r.job.lib).RecordSpans(now, step, report) })
		}
	})
}
