package endpoint

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// expectation is when the trainer has said that its next step begins.
type expectation struct {
	from time.Time // it is reported as soon for mesh.SoonTime from then
	soon bool      // as last reported
}

// Expect takes word that a step will begin in about so long. The latest word stands.
func (e *Endpoint) Expect(now time.Time, in time.Duration) {
	e.expected.from = now.Add(max(in, mesh.SoonTime) - mesh.SoonTime)
	e.TickBy(now)
}

// noteExpectation makes a report due as soon as the step is soon.
func (e *Endpoint) noteExpectation(now time.Time) {
	x := &e.expected
	since := now.Sub(x.from)
	if since < 0 {
		e.TickBy(x.from)
	}
	soon := since >= 0 && since < mesh.SoonTime
	if soon && !x.soon {
		e.Access.ReportSoon()
	}
	x.soon = soon
}
