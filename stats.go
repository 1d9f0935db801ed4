package braid

import "time"

// Stats is what an endpoint has done, and what it holds.
type Stats struct {
	ReorderBytes     int64 // stream data that waits for an earlier chunk
	PeakReorderBytes int64
	BufferedBytes    int64 // memory that streams hold, for sending and for reading
	Queued           int64 // bytes that it knows it must send, and has not
	Paths            []PathStats
	Awaited          []Addr // hosts whose process has ended, and whose next one a Dial is waiting for

	Resent     uint64 // messages sent again
	Duplicates uint64 // messages received again, and dropped
	Rejected   uint64 // frames that failed a check
	Unlogged   uint64 // steps whose lines the step log had to drop

	Streams int  // open
	Relays  int  // attached and answering; in a large site a host attaches to only some
	Planned bool // a live controller's plan is in force
}

// PathStats is how much an endpoint has sent along one path.
type PathStats struct {
	To    string   // the destination site
	Via   []string // the sites between; empty for the direct link
	Bytes uint64
}

// Stats returns the endpoint's counters.
func (e *Endpoint) Stats() Stats {
	now := e.driver.Lock()
	defer e.driver.Unlock()
	reorder, peak := e.core.Streams.Reorder()
	counts := e.core.Stats()
	s := Stats{ReorderBytes: int64(reorder), PeakReorderBytes: int64(peak), BufferedBytes: int64(e.core.Streams.Buffered()),
		Resent: counts.Resent, Duplicates: counts.Duplicates, Rejected: counts.Rejected, Unlogged: e.unloggedSteps(),
		Streams: e.core.Streams.Streams(), Planned: e.planned(now)}
	for _, backlog := range e.core.Work().To {
		s.Queued += int64(backlog.Total())
	}
	for _, h := range e.core.Streams.Awaited(now) {
		s.Awaited = append(s.Awaited, Addr{Site: e.names[h.Site], Host: int(h.ID)})
	}
	for _, r := range e.core.Access.Relays() {
		if r.Alive() {
			s.Relays++
		}
	}
	for _, use := range e.core.Paths() {
		p := PathStats{To: e.names[use.Sites[len(use.Sites)-1]], Bytes: use.Bytes}
		for i := 1; i < len(use.Sites)-1; i++ {
			p.Via = append(p.Via, e.cluster.SiteName(use.Sites[i]))
		}
		s.Paths = append(s.Paths, p)
	}
	return s
}

func (e *Endpoint) planned(now time.Time) bool { return e.core.Access.Plan.Live(now) }
