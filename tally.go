package braid

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/admin"
)

// keptTallies is how many jobs keep their counters after they have closed, so that a scrape sees their last steps.
const keptTallies = 32

// tally counts the steps of a host's jobs of one name.
type tally struct {
	steps  map[ending]uint64
	doubts uint64
	waits  map[mesh.Awaited]time.Duration

	input, sent, received uint64

	// Of the steps that committed with this site.
	sync  admin.Durations
	floor time.Duration
}

// tallies is those of one endpoint. The zero value is empty.
type tallies struct {
	byTitle map[string]*tally
	closed  []string           // the titles with no open job, oldest first
	steps   map[outcome]uint64 // of every job that there has been
}

func (ts *tallies) open(title string) *tally {
	if ts.byTitle == nil {
		ts.byTitle, ts.steps = map[string]*tally{}, map[outcome]uint64{}
	}
	if ts.byTitle[title] == nil {
		ts.byTitle[title] = &tally{steps: map[ending]uint64{}, waits: map[mesh.Awaited]time.Duration{}}
	}
	ts.closed = slices.DeleteFunc(ts.closed, func(other string) bool { return other == title })
	return ts.byTitle[title]
}

func (ts *tallies) close(title string) {
	if len(ts.byTitle[title].steps) == 0 { // joins that fail must not push out what was counted
		delete(ts.byTitle, title)
		return
	}
	ts.closed = append(ts.closed, title)
	if len(ts.closed) > keptTallies {
		delete(ts.byTitle, ts.closed[0])
		ts.closed = ts.closed[1:]
	}
}

func (ts *tallies) add(t *tally, s *stepRecord) {
	ts.steps[s.outcome]++
	if s.outcome == outcomeAborted {
		t.steps[s.ending]++
	} else {
		t.steps[ending{outcome: s.outcome}]++
	}
	t.sent, t.received = t.sent+uint64(s.sent), t.received+uint64(s.received)
	for _, w := range s.waits {
		t.waits[w.Awaited] += w.took
	}
	if s.outcome == outcomeCommitted && !s.replayed {
		t.input, t.floor = t.input+uint64(s.input), t.floor+s.floor
		t.sync.Add(s.sync)
	}
}

// clone lets a scrape be written without the endpoint's lock.
func (ts *tallies) clone() tallies {
	c := tallies{byTitle: map[string]*tally{}, steps: maps.Clone(ts.steps)}
	for title, t := range ts.byTitle {
		copied := *t
		copied.steps, copied.waits = maps.Clone(t.steps), maps.Clone(t.waits)
		c.byTitle[title] = &copied
	}
	return c
}

var outcomes = []outcome{outcomeCommitted, outcomeAborted, outcomeExcluded, outcomeUnknown, outcomeInternal}

func (e *Endpoint) recordMetrics(m *admin.Metrics) {
	e.driver.Lock()
	ts, names := e.tallies.clone(), e.names
	e.driver.Unlock()
	for _, o := range outcomes {
		m.Counter("host_steps", "Steps of all the jobs that the host has been in.", float64(ts.steps[o]), "outcome", string(o))
	}
	m.Counter("host_step_log_dropped", "Lines that the step log lost to a slow or failing disk.", float64(e.unloggedSteps()))
	for _, title := range slices.Sorted(maps.Keys(ts.byTitle)) {
		ts.byTitle[title].metrics(m, mesh.Printable(title), &names)
	}
}

func (t *tally) metrics(m *admin.Metrics, job string, names *mesh.Numbering) {
	count := func(name, help string, value float64, labels ...string) {
		m.Counter("job_"+name, help, value, append([]string{"job_name", job}, labels...)...) // "job" is Prometheus's own
	}
	for _, o := range outcomes {
		causes := []commit.Cause{0}
		if o == outcomeAborted {
			causes = commit.Causes() // all of them, or increase() would miss the first of each
		}
		for _, cause := range causes {
			how := ending{o, cause}
			count("steps", "Steps, by how they ended at this host.", float64(t.steps[how]), "outcome", string(o), "cause", how.causeName())
		}
	}
	count("doubts", "Steps that were in doubt before they ended.", float64(t.doubts))
	count("input_bytes", "This host's inputs to steps that committed.", float64(t.input))
	count("sent_bytes", "What steps sent to other sites, as encoded, without resends.", float64(t.sent))
	count("received_bytes", "What steps received from other sites, as encoded.", float64(t.received))
	count("floor_seconds", "An estimate of the least time that the links allowed the steps that committed.", t.floor.Seconds())
	m.Histogram("job_sync", "The time from this host's last operation in a step to its commit.", t.sync, "job_name", job)
	bySite := func(a, b mesh.Awaited) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.For, b.For)) }
	for _, a := range slices.SortedFunc(maps.Keys(t.waits), bySite) {
		count("wait_seconds", "Sync time, by the site that was awaited and what it owed.", t.waits[a].Seconds(), "of", names[a.Site], "need", a.For.String())
	}
}
