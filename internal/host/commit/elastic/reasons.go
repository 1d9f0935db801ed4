package elastic

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// AwaitsReason reports whether Outcome may yet give a better reason for a step's abort.
func (e *Member) AwaitsReason(step uint64) bool { return e.Err() == nil && e.history.Awaits(step) }

func (r *record) informants() (hosts []mesh.Host) {
	for _, seat := range r.seats {
		hosts = append(hosts, seat.Hosts[0])
	}
	for _, x := range r.exits { // one that has closed the job still answers
		hosts = append(hosts, x.hosts[0])
	}
	return hosts
}

func (e *Member) takeRecital(now time.Time, from mesh.Host, b []byte) bool {
	e.missed.Take(now, &e.cfg.Config, e.record.job, 0, from, b) // it takes answers, and gives none
	return e.history.Take(now, &e.cfg.Config, e.record.job, e.decided, from, b)
}
