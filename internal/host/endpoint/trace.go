package endpoint

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
)

// FromRelay takes a frame from one of the site's relays.
func (e *Endpoint) FromRelay(now time.Time, relay uint8, f *wire.Frame) {
	if len(f.B) > 0 && f.Kind() == wire.KindTraceQuestion && f.Validate() == nil {
		e.answer(now, relay, f)
	}
	e.Transport.FromRelay(now, relay, f)
}

// answer borrows an operator's question.
func (e *Endpoint) answer(now time.Time, relay uint8, f *wire.Frame) {
	q, err := wire.Unseal[trace.Question](f)
	by := e.Access.Relay(relay)
	if err != nil || by == nil || q.Node != mesh.HostSubject(e.Self()) {
		return
	}
	if answer := e.Trace.Answer(now, f, q, e.Collectives.Live(now)); answer != nil {
		by.Send(now, answer)
	}
}

func (e *Endpoint) readCounters(r *trace.Reading) (busy bool) {
	stats := e.Stats()
	tasks, _ := e.Collectives.Tasks()
	holds := e.Holds()
	r.Node[trace.Computing] = trace.Level(tasks > 0)
	r.Node[trace.Queued] = trace.Level(holds[transport.HeldForCredit] || holds[transport.HeldForRoute])
	r.Node[trace.Throttled] = trace.Level(holds[transport.HeldForPace] || holds[transport.HeldForWindow] || holds[transport.HeldForLag])
	r.Node[trace.Lagging] = trace.Level(e.Access.Table.Lag(e.Self()).Wait > 0)
	r.Node[trace.Backed] = r.ReadPorts(e.Access.Set)
	r.Node[trace.SentBytes], r.Node[trace.Duplicates] = float64(stats.SentBytes), float64(stats.Duplicates)
	for reason, count := range stats.ResentFor {
		r.Node[trace.Resent+reason] = float64(count)
	}
	return e.Collectives.Waiting()
}
