// Package endpoint puts a training host's state machines together: streams and
// collectives over one transport. The root package gives it sockets and
// blocking calls; the simulator gives it virtual time.
package endpoint

import (
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/stream"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// Endpoint is not safe for concurrent use. After any call on it, or on anything
// that it has handed out, call Flush and look at Deadline again.
type Endpoint struct {
	*transport.Transport
	Streams     *stream.Mux
	Collectives *collective.Engine
	Trace       *trace.Recorder
	// Dispatch, if set, tells workers to look for the collectives' tasks. Without it Flush does them.
	Dispatch func()
	// AddStatuses, if set, adds to a report what operators are to be told of jobs.
	AddStatuses func(time.Time, *mesh.Work)

	expected expectation
}

// New returns an endpoint with no connections.
func New(cfg transport.Config, siteNames []string, now time.Time) *Endpoint {
	t := transport.New(cfg, now)
	e := &Endpoint{Transport: t, Streams: stream.New(t), Collectives: collective.New(t, siteNames, cfg.Rand), Trace: trace.NewRecorder(now)}
	e.Collectives.Trace = e.Trace
	return e
}

// Flush starts the work on bytes that is waiting, and sends all that there is room for.
func (e *Endpoint) Flush(now time.Time) {
	if e.Dispatch != nil {
		e.Dispatch()
	} else {
		e.Collectives.RunTasks(now)
	}
	e.Transport.Flush(now)
}

// Tick does all that is due.
func (e *Endpoint) Tick(now time.Time) {
	e.Trace.Tick(now, e.Deadline(), e.readCounters)
	e.Transport.Tick(now)
	e.Streams.Tick(now)
	e.Collectives.Tick(now)
	e.Flush(now)
	e.noteExpectation(now)
	e.Access.Report(now, e.busy(), func() mesh.Work {
		w := e.Work()
		if e.AddStatuses != nil {
			e.AddStatuses(now, &w)
		}
		return w
	})
}

func (e *Endpoint) busy() bool {
	for to := range mesh.Site(len(e.Hosts())) {
		if e.Backlog(to, false)+e.Backlog(to, true) > 0 {
			return true
		}
	}
	return e.Collectives.Busy()
}

// Work returns what the endpoint has yet to send.
func (e *Endpoint) Work() mesh.Work {
	w := mesh.NewWork(len(e.Hosts()))
	for to := range mesh.Site(len(w.To)) {
		if to != e.Self().Site {
			w.To[to].Stream = uint64(e.Backlog(to, false))
			w.AddBackground(to, uint64(e.Backlog(to, true)))
		}
	}
	e.Collectives.AddWork(&w)
	e.Parties.AddUses(&w, e.Access.Table)
	w.Soon = e.expected.soon
	if lag := e.Access.OwnLag(e.Self().ID); lag.Wait > 0 {
		w.Lags = []mesh.Lag{lag}
	}
	return w
}

// Reaches reports whether there is a path to every site, over links that have been measured.
func (e *Endpoint) Reaches() bool {
	table := e.Access.Table
	for to := range mesh.Site(len(table)) {
		if int(to) < len(e.Hosts()) && e.Hosts()[to] > 0 && (e.Access.PathTo(to) == nil || table[to].Age >= mesh.NeverHeard) {
			return false
		}
		for _, l := range table[to].Links {
			if l.Up && l.Capacity == 0 {
				return false
			}
		}
	}
	return true
}
