package elastic

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// missedPatience is how long a late site asks why a step aborted. It is often late for a slow link, on which the question
// queues too. It is well short of keepTime, so a site that nobody can tell is still owed its results.
const missedPatience = keepTime / 3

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
