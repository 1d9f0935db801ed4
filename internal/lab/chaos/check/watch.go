package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// Watch follows a record and knows what progress is owed. At a demand, with
// whatever faults are then in force, it expects that:
//
//   - between hosts that can talk, the stream that is open ends, and a new one
//     opens and is answered;
//   - a job whose hosts can all talk commits a new step at each of them, unless
//     one has restarted and too few relays can vote on that (voters.go);
//   - in a job with deadlines, a host that can talk to a majority of the sites
//     learns how its open step ended, unless that may hang on what one of them
//     has forgotten;
//   - the elastic job goes on, and takes every site back (elastic.go);
//   - a host that can talk to the controller has its plan.
//
// It is cheap, so a harness can hold its faults for just as long as it must.
type Watch struct {
	setup      *record.Setup
	world      world
	demandedAt time.Time
	owed       map[debt]bool

	open    map[member]bool         // has a step with no outcome
	latest  map[member]record.Event // the last step that it entered, in any life
	kills   int                     // of hosts, since the cluster was last whole
	lately  []*record.Fault         // all that have struck since then
	joining map[member]bool         // was killed, and has not joined again
	fresh   map[member]bool         // entered that step after the demand
	dialled map[uint64]record.Event // since the demand

	// In the elastic job.
	seated  map[record.Host]bool      // was a member in its last commit, and has not been seen to leave
	seats   map[record.Host][]string  // with a grace, the members that it last heard of
	highest map[record.Host][2]uint64 // one more than the highest step that it had entered before its last, and with it
	roots   map[root]bool
}

type member struct {
	job  string
	host record.Host
}

// debt is one thing that a host is waiting for.
type debt struct {
	host     record.Host
	what, of string
}

const (
	aStream      = "has had no answer on a new stream to"
	aCommit      = "has committed no new step of"
	aWholeCommit = "has committed no new step with every site of"
	anOutcome    = "can talk to a majority, but has no outcome of its step of"
	aPlan        = "has no plan from"
)

// NewWatch returns a watch that has seen no event.
func NewWatch(setup *record.Setup) *Watch {
	return &Watch{
		setup: setup, world: world{setup: setup}, owed: map[debt]bool{},
		open: map[member]bool{}, latest: map[member]record.Event{}, joining: map[member]bool{},
		fresh: map[member]bool{}, dialled: map[uint64]record.Event{},
		seated: map[record.Host]bool{}, seats: map[record.Host][]string{}, highest: map[record.Host][2]uint64{}, roots: map[root]bool{},
	}
}

// Observe takes the record's next event.
func (w *Watch) Observe(e record.Event) {
	if w.setup.Elastic != nil {
		w.observeElastic(e)
	}
	who := member{e.Job, e.Host}
	switch e.Kind {
	case record.Faulted:
		w.world.faults, w.lately = append(w.world.faults, e.Fault), append(w.lately, e.Fault)
		if e.Fault.Do == "kill" && strings.HasPrefix(e.Fault.Targets[0], "host/") {
			w.kills++
		}
		for _, job := range w.setup.Jobs {
			for _, host := range job.Hosts {
				if e.Fault.Do == "kill" && names(e.Fault, host.String()) {
					w.joining[member{job.Name, host}] = true
				}
			}
		}
	case record.Undone:
		w.world.faults = slices.DeleteFunc(w.world.faults, func(f *record.Fault) bool { return f.ID == e.Fault.ID })
	case record.Demand:
		w.demand(e.At)
	case record.Release:
		if len(w.world.faults) == 0 {
			w.kills, w.lately = 0, nil
		}
	case record.Started:
		for _, job := range w.setup.Jobs {
			delete(w.open, member{job.Name, e.Host})
			delete(w.owed, debt{e.Host, anOutcome, job.Name})
		}
	case record.Joined:
		delete(w.joining, who)
	case record.Entered:
		w.open[who], w.fresh[who], w.latest[who] = true, true, e
	case record.Finished:
		if e.Outcome != record.InDoubt {
			delete(w.open, who)
			delete(w.owed, debt{e.Host, anOutcome, e.Job})
		}
		if e.Outcome == record.Committed && w.fresh[who] {
			delete(w.owed, debt{e.Host, aCommit, e.Job})
		}
	case record.Opened:
		w.dialled[e.Stream] = e
	case record.Read:
		// A host dials a peer only when its last stream there has ended.
		if asked, ok := w.dialled[e.Stream&^record.Reply]; ok && e.Stream&record.Reply != 0 && e.Error == "" {
			delete(w.owed, debt{asked.Host, aStream, asked.Peer.String()})
		}
	case record.Counted:
		if e.Counters.Planned {
			delete(w.owed, debt{e.Host, aPlan, "the controller"})
		}
	}
}

func (w *Watch) demand(at time.Time) {
	w.demandedAt = at
	clear(w.owed)
	clear(w.fresh)
	clear(w.dialled)
	if w.setup.Elastic != nil {
		w.demandElastic()
	}
	for _, host := range w.setup.Hosts() {
		for _, peer := range w.setup.Peers(host) {
			if w.world.canTalk(host, peer) {
				w.owed[debt{host, aStream, peer.String()}] = true
			}
		}
		if w.world.canTalk(host, host) && !w.world.stopped("controller") && w.world.reach(host.Site)[w.setup.Sites[0].Name] {
			w.owed[debt{host, aPlan, "the controller"}] = true
		}
	}
	for _, job := range w.setup.Jobs {
		for _, host := range job.Hosts {
			heard, all := w.world.sitesHeard(&job, host), len(job.Sites())
			waits := len(w.world.faults) > 0 && w.hasLostAHost(&job) && !w.mayRegroup(&job, host)
			if len(heard) == all && !waits {
				w.owed[debt{host, aCommit, job.Name}] = true
			} else if 2*len(heard) > all && job.Deadline > 0 && w.open[member{job.Name, host}] &&
				(2*w.remembering(&job, heard) > all || w.unvoted(&job, host)) {
				w.owed[debt{host, anOutcome, job.Name}] = true
			}
		}
	}
}

// remembering counts the sites that have a say in a job's open step. A site's
// first host speaks for it, and never answers for what it has forgotten.
func (w *Watch) remembering(job *record.Job, sites []string) (n int) {
	for _, speaker := range job.Members(0) {
		if slices.Contains(sites, speaker.Site) && !w.joining[member{job.Name, speaker}] {
			n++
		}
	}
	return n
}

// unvoted reports whether no site can have voted on a host's open step, because
// its sum lacks the input of a host that was killed before entering it. Then the
// outcome hangs on nothing forgotten. After a second kill, the step may belong to
// a membership that the sites out of reach have never heard of.
func (w *Watch) unvoted(job *record.Job, host record.Host) bool {
	step := w.latest[member{job.Name, host}]
	return w.kills == 1 && slices.ContainsFunc(step.Ops, func(op record.Op) bool {
		return op.Kind == record.AllReduce && op.Count > 0 && !job.IsDealt(op.Group) && slices.ContainsFunc(job.Members(op.Group), func(h record.Host) bool {
			return w.joining[member{job.Name, h}] && w.latest[member{job.Name, h}].Step < step.Step
		})
	})
}

// Owed describes what the last demand has yet to see.
func (w *Watch) Owed() (owed []string) {
	for d := range w.owed {
		owed = append(owed, fmt.Sprint(d.host, " ", d.what, " ", d.of))
	}
	slices.Sort(owed)
	return owed
}

// Met reports whether the last demand has seen all that it is owed.
func (w *Watch) Met() bool { return len(w.owed) == 0 }
