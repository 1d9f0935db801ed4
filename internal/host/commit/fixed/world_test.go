package fixed

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

const (
	wan      = 50 * time.Millisecond
	lan      = 100 * time.Microsecond
	patience = 4 * time.Second
)

// world runs a job's members in virtual time, and judges every outcome that any
// of them reports as it appears.
type world struct {
	t      testing.TB
	rand   *rand.Rand
	now    time.Time
	hosts  [][]mesh.Host
	nodes  []*node
	relays *committest.Relays
	gates  map[mesh.Site]*node // stand for each site's relays in route
	events eventQueue
	serial int

	// route returns the delay of each copy of a message that arrives.
	route func(from, to *node) []time.Duration
	// react runs after anything has happened to a live node.
	react func(*node)
	sent  int

	earlier  uint64 // steps that are taken to have committed before it began
	amnesia  bool   // a majority of delegates may forget
	views    map[uint64]view
	votes    map[attempt]map[*node]commit.Digest
	verdicts map[uint64][]verdict
	punctual map[attempt]mesh.SiteSet // the sites that had voted when the first deadline passed
	past
}

type attempt struct{ view, step uint64 }

type verdict struct {
	commit.Outcome
	node   *node
	member *Member
	view   uint64
}

type node struct {
	*Member    // nil while dead
	host       mesh.Host
	settings   uint64
	process    int
	generation uint64
	processOf  map[*node]int // the newest heard from each peer
	wakeAt     time.Time     // paused until then
	tickAt     time.Time
	joined     bool
	judged     uint64 // the first step whose outcome is not yet checked
	lastView   uint64
}

type event struct {
	at     time.Time
	serial int
	do     func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || (q[i].at.Equal(q[j].at) && q[i].serial < q[j].serial)
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

// newWorld lays out sites with the given numbers of hosts, none yet started.
// Site and host numbers have holes, so that none can pass for a position.
func newWorld(t testing.TB, seed uint64, shape ...int) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), route: steady, react: func(*node) {},
		gates: map[mesh.Site]*node{}, views: map[uint64]view{}, votes: map[attempt]map[*node]commit.Digest{}, verdicts: map[uint64][]verdict{},
		punctual: map[attempt]mesh.SiteSet{}, past: past{map[uint64][]uint64{}, map[uint64]bool{}, map[uint64]bool{}},
	}
	for i, count := range shape {
		var hosts []mesh.Host
		for id := range count {
			h := mesh.Host{Site: siteAt(i), ID: uint16(3*id + 1)}
			hosts, w.nodes = append(hosts, h), append(w.nodes, &node{host: h})
		}
		w.hosts = append(w.hosts, hosts)
		w.gates[siteAt(i)] = &node{Member: &Member{neighbourhood: neighbourhood{site: i}, failure: commit.Lost}, host: mesh.Host{Site: siteAt(i)}}
	}
	w.relays = committest.NewRelays(seed)
	return w
}

// joined returns a world in which every host is in the first view.
func joined(t testing.TB, shape ...int) *world {
	w := newWorld(t, 1, shape...)
	w.each(w.start)
	w.await("the first view", time.Second, inView)
	return w
}

func siteAt(position int) mesh.Site { return mesh.Site(2*position + 1) }

func steady(from, to *node) []time.Duration {
	if from.host.Site == to.host.Site {
		return []time.Duration{lan}
	}
	return []time.Duration{wan}
}

// isolating cuts the sites at these positions off from the rest.
func isolating(positions ...int) func(from, to *node) []time.Duration {
	inside := func(n *node) bool { return slices.Contains(positions, int(n.host.Site)/2) }
	return func(from, to *node) []time.Duration {
		if inside(from) != inside(to) {
			return nil
		}
		return steady(from, to)
	}
}

func inView(n *node) bool { _, ok := n.View(); return ok }

func knows(step uint64) func(*node) bool {
	return func(n *node) bool { _, ok := n.Outcome(step); return ok }
}

func (w *world) at(site, host int) *node { return w.find(w.hosts[site][host]) }

func (w *world) find(h mesh.Host) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.host == h })]
}

func (w *world) each(do func(*node)) {
	for _, n := range w.nodes {
		do(n)
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, do})
}

// start gives a node a new process, and rejoin a new member in the same one.
func (w *world) start(n *node) {
	n.process, n.generation, n.processOf = n.process+1, 0, map[*node]int{}
	w.rejoin(n)
}

func (w *world) rejoin(n *node) {
	n.generation++
	n.joined, n.wakeAt, n.tickAt = false, time.Time{}, time.Time{}
	n.Member = New(commit.Config{
		Self: n.host, Hosts: w.hosts, Settings: n.settings, Patience: patience,
		Incarnation: w.rand.Uint64(), Generation: n.generation, Secret: committest.SecretOf(n.host, uint64(n.process)<<8|n.generation),
		Send: func(to mesh.Host, msg []byte) { w.carry(n, w.find(to), slices.Clone(msg)) },
		Ask:  func(to mesh.Site, q panel.Question) { w.ask(n, to, q) }, Cluster: w.relays, Process: uint32(n.process),
	}, w.now)
	w.each(w.noteSkip)
	w.observe(n)
}

func (w *world) kill(n *node) { n.Member = nil }

// carry delivers to whichever process the recipient has by then, and hides only
// messages of a sender's process that the recipient knows to be replaced.
func (w *world) carry(from, to *node, msg []byte) {
	w.sent++
	process := from.process
	for _, delay := range w.route(from, to) {
		w.after(delay, func() {
			w.run(to, func() {
				if process < to.processOf[from] {
					return
				}
				if process > to.processOf[from] {
					to.processOf[from] = process
					to.PeerRestarted(w.now, from.host)
				}
				if err := to.Receive(w.now, from.host, msg); err != nil {
					w.t.Fatal(err)
				}
			})
		})
	}
}

func (w *world) ask(from *node, to mesh.Site, q panel.Question) {
	travel := func(from, to *node, arrive func()) {
		for _, delay := range w.route(from, to) {
			w.after(max(delay-lan/2, 0), arrive) // a relay lies halfway between two hosts of a site
		}
	}
	travel(from, w.gates[to], func() {
		for _, a := range w.relays.Answer(to, q) {
			travel(w.gates[to], from, func() { w.run(from, func() { from.Answered(w.now, a) }) })
		}
	})
}

// run has a node do something, unless it is dead, and once it is awake.
func (w *world) run(n *node, do func()) {
	switch m := n.Member; {
	case m == nil:
	case w.now.Before(n.wakeAt):
		w.after(n.wakeAt.Sub(w.now), func() {
			if n.Member == m {
				w.run(n, do)
			}
		})
	default:
		do()
		w.observe(n)
	}
}

func (w *world) observe(n *node) {
	w.noteRoster(n)
	w.noteSkip(n)
	w.judge(n)
	w.react(n)
	m := n.Member
	if m == nil {
		return
	}
	if at := m.Deadline(); n.tickAt.IsZero() || at.Before(n.tickAt) {
		n.tickAt = at
		w.after(max(at.Sub(w.now), 0), func() {
			if n.Member == m && n.tickAt.Equal(at) {
				w.run(n, func() {
					n.tickAt = time.Time{}
					m.Tick(w.now)
					if !m.Deadline().After(w.now) {
						w.t.Fatalf("%v is due again at once", n.host)
					}
				})
			}
		})
	}
}

func (w *world) open(n *node) { w.run(n, func() { n.Open(w.now, n.Next()) }) }

// openAll has every host begin the step, and every site hear of that, so that a site may vote as soon as its hosts have.
func (w *world) openAll() {
	w.each(w.open)
	w.pass(2 * wan)
}

// expire has a node's deadline pass, and notes which sites may not be called late for it.
func (w *world) expire(n *node) {
	key := attempt{n.view.id, n.Next()}
	if _, again := w.punctual[key]; !again {
		var sites mesh.SiteSet
		w.each(func(o *node) {
			if o.Member != nil && o.delegate && (attempt{o.view.id, o.Next()}) == key && o.round.parts[o.site].Voted {
				sites = sites.With(o.host.Site)
			}
		})
		w.punctual[key] = sites
	}
	n.Expire(w.now, key.step)
}

// vote casts a digest that makes the sites' sums equal, however many hosts each has.
func (w *world) vote(n *node) { w.run(n, func() { w.cast(n, 0) }) }

func (w *world) cast(n *node, skew uint64) {
	view, ok := n.View()
	if !ok {
		return
	}
	digest := commit.Digest{1 << 63, 5 + skew}
	if others := uint64(len(w.hosts[n.site]) - 1); n.delegate {
		digest = commit.Digest{n.Next() - others<<63, skew - 5*others}
	}
	key := attempt{view, n.Next()}
	if w.votes[key] == nil {
		w.votes[key] = map[*node]commit.Digest{}
	}
	if _, again := w.votes[key][n]; !again {
		w.votes[key][n] = digest
	}
	n.Vote(w.now, n.Next(), digest, commit.Labels{})
}

// until runs the world until every live node passes the test, or time is up.
func (w *world) until(limit time.Duration, test func(*node) bool) bool {
	end := w.now.Add(limit)
	for slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Member != nil && !test(n) }) {
		if len(w.events) == 0 || w.events[0].at.After(end) {
			w.now = end
			return false
		}
		w.step()
	}
	return true
}

func (w *world) step() {
	e := heap.Pop(&w.events).(event)
	w.now = e.at
	e.do()
}

func (w *world) pass(d time.Duration) {
	over := false
	for w.after(d, func() { over = true }); !over; {
		w.step()
	}
}

func (w *world) await(what string, limit time.Duration, test func(*node) bool) {
	w.t.Helper()
	if !w.until(limit, test) {
		w.t.Fatalf("waited %v for %s:\n%s", limit, what, w)
	}
}

// expect waits for every live node to report the outcome. A zero cause is commit.
func (w *world) expect(step uint64, limit time.Duration, cause commit.Cause, position int) {
	w.t.Helper()
	w.await(fmt.Sprint("step ", step), limit, knows(step))
	for _, v := range w.verdicts[step] {
		if v.Fault.Cause != cause || (cause != 0 && v.Fault.Site != siteAt(position)) {
			w.t.Fatalf("step %d at %v: committed %v, site %d %v; want site %d %v",
				step, v.node.host, v.Committed, v.Fault.Site, v.Fault, siteAt(position), cause)
		}
	}
}

// commitOne checks that the job forms a view and commits a step in it.
func (w *world) commitOne() {
	w.t.Helper()
	first := w.nodes[0]
	w.await("a view", 2*patience, func(n *node) bool {
		return inView(n) && n.view.id == first.view.id && n.Next() == first.Next()
	})
	step := first.Next()
	w.each(w.vote)
	w.expect(step, time.Second, 0, 0)
}

func (w *world) String() (s string) {
	for _, n := range w.nodes {
		if n.Member != nil {
			s += fmt.Sprintf("%v: %v, in view %v, %+v, own %+v, sites %+v\n", n.host, n.Err(), n.inView(), n.memory(), n.round.own, n.round.parts)
		}
	}
	return s
}

// judge checks the outcomes that a node has newly learned against everyone's.
func (w *world) judge(n *node) {
	if n.Err() == commit.ErrLost && !(w.amnesia && w.relays.Failed) {
		w.t.Fatalf("%v lost the job, though a majority or its relays have not forgotten:\n%s", n.host, w)
	}
	if !n.hasJoined {
		return
	}
	if w.views[n.view.id].id == 0 && w.beginsAnew(n) {
		w.judgeNewBeginning(n)
		clear(w.verdicts)
	}
	w.views[n.view.id] = n.view
	// One call may decide steps and then enter the next view. Those steps ran
	// in the view that the node was in before it.
	before := n.lastView
	n.lastView = n.view.id
	if !n.joined {
		n.joined, n.judged = true, n.view.first
		w.judgeSettlement(n)
	} else if n.judged == n.Next() {
		return
	}
	for ; n.judged < n.Next(); n.judged = n.Skip(n.judged + 1) {
		o, ok := n.Outcome(n.judged)
		if !ok || o.Committed == o.Fault.Exists() {
			w.t.Fatalf("%v has no sound outcome for step %d: %+v", n.host, n.judged, o)
		}
		view := n.view.id
		if n.judged < n.view.first {
			view = before
		}
		w.judgeOutcome(n.judged, verdict{o, n, n.Member, view})
	}
	commits, last := w.earlier, max(w.earlier, 1)-1
	for step, verdicts := range w.verdicts {
		if step < n.Next() && slices.ContainsFunc(verdicts, func(v verdict) bool { return v.Committed }) {
			commits, last = commits+1, max(last, step)
		}
	}
	if got, ok := n.LastCommit(); n.Commits() != commits || got != last || ok != (commits > 0) {
		w.t.Fatalf("%v counts %d commits up to step %d, want %d up to %d", n.host, n.Commits(), got, commits, last)
	}
}

// judgeSettlement judges a commit that a newcomer is the first to hear of, since it was decided with its view.
func (w *world) judgeSettlement(n *node) {
	step, ok := n.LastCommit()
	for _, old := range w.nodes {
		if ok && len(w.verdicts[step]) == 0 && old.Member != nil && old.hasJoined && old.views.Run == n.views.Run && old.ledger.Next == step {
			w.judgeOutcome(step, verdict{commit.Outcome{Committed: true}, n, n.Member, old.view.id})
		}
	}
}

func (w *world) judgeOutcome(step uint64, v verdict) {
	for _, old := range w.verdicts[step] {
		if old.Committed != v.Committed {
			w.t.Fatalf("step %d is split: %+v at %v, %+v at %v\n%s", step, old.Outcome, old.node.host, v.Outcome, v.node.host, w)
		}
		// A site that aborts with no quorum cannot know what reason the others gave.
		// That excuses only the last reason before the skip.
		alone := func(v verdict) bool {
			skipTo := (step/commit.Era + 1) * commit.Era
			return v.Fault.Cause == commit.Restarted && v.member.Next() >= skipTo && v.member.history.RunStart(skipTo-1) <= step
		}
		if old.Fault != v.Fault && !alone(old) && !alone(v) && !w.amnesia && len(w.hosts) > 2 && len(v.member.ledger.Runs) < commit.MaxRuns {
			w.t.Fatalf("step %d has two faults: %+v and %+v", step, old.Fault, v.Fault)
		}
	}
	// Only the first to know is judged: one that lags may be told just that it fell behind.
	if len(w.verdicts[step]) == 0 && v.Fault.Cause == commit.Late && w.punctual[attempt{v.view, step}].Has(v.Fault.Site) {
		w.t.Fatalf("step %d calls site %d late, though it had voted: %v\n%s", step, v.Fault.Site, v.Fault, w)
	}
	w.verdicts[step] = append(w.verdicts[step], v)
	if !v.Committed {
		return
	}
	votes, sums := w.votes[attempt{v.view, step}], map[mesh.Site]commit.Digest{}
	if len(votes) != len(w.nodes) {
		w.t.Fatalf("step %d committed with %d votes of %d", step, len(votes), len(w.nodes))
	}
	for n, d := range votes {
		sums[n.host.Site] = commit.Digest{sums[n.host.Site][0] + d[0], sums[n.host.Site][1] + d[1]}
	}
	for _, sum := range sums {
		if sum != sums[siteAt(0)] {
			w.t.Fatalf("step %d committed with digests %v", step, sums)
		}
	}
}
