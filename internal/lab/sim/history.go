package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// name is every run of one job's name, and the judge of two promises about them: a run
// has one history, and two runs do not both commit steps that began after the other was founded.
type name struct {
	world  *world
	cfg    collective.JobConfig
	listed int        // how many of the sites the present launch has
	ghosts []*machine // that have been given up
	turns  *turns
	pupils []*pupil
	runs   []*history

	beforeLaunch, beforeWaking func() // if set: at each relaunch, and before the processes that it gave up come back
}

// history is what callers have been told in one run.
type history struct {
	id       uint64
	launched time.Duration // when a founder started
	founded  time.Duration
	members  mesh.SiteSet // in its last commit
	outcomes map[uint64]told
	latest   time.Duration              // when any host last began a step that committed
	known    map[*machine]time.Duration // when each relay was last sure to have its record
	missed   []*history                 // earlier runs, which its founders may have heard nothing of
}

// told is a step's outcome. The sum has an input of each process, so it also tells who took part.
type told struct {
	committed    bool
	commits, sum uint64
}

// joined returns the history of the run that a pupil has entered.
func (n *name) joined(p *pupil) *history {
	id := p.core.Ledger().Founding()
	if i := slices.IndexFunc(n.runs, func(h *history) bool { return h.id == id }); i >= 0 {
		return n.runs[i]
	}
	h := &history{id: id, launched: p.born, founded: n.world.now, latest: never,
		outcomes: map[uint64]told{}, known: map[*machine]time.Duration{}}
	h.missed = slices.DeleteFunc(slices.Clone(n.runs), func(old *history) bool { return n.mustHearOf(old, p) })
	n.world.logf("%v has founded run %x, and may have missed %d of %d others", p.process, id, len(h.missed), len(n.runs))
	n.runs = append(n.runs, h)
	return h
}

// witness judges an outcome.
func (n *name) witness(p *pupil, s *collective.Step, outcome told) {
	w, h, step := n.world, p.history, s.Number()
	w.logf("%v: run %x: step %d: %+v", p.process, h.id, step, outcome)
	if first, seen := h.outcomes[step]; seen {
		if first != outcome {
			w.violate("two histories: step %d is %+v at %v, but was %+v", step, outcome, p.process, first)
		}
		return
	}
	for other, o := range h.outcomes {
		if outcome.committed && o.committed && o.commits == outcome.commits {
			w.violate("two histories: commit %d is step %d at %v, but was step %d", o.commits, step, p.process, other)
		}
	}
	h.outcomes[step] = outcome
}

// judgeOverlap takes in that a step has committed, in which a pupil took part.
func (n *name) judgeOverlap(p *pupil, s *collective.Step) {
	w, h, step := n.world, p.history, s.Number()
	if p.began > h.latest {
		h.latest, h.members = p.began, s.Members()
	}
	for _, other := range n.runs {
		if other != h && h.latest > other.founded && other.latest > h.founded && !n.mayOverlap(h, other) && !n.mayOverlap(other, h) {
			w.violate("two runs: %v has committed step %d of run %x, though run %x was founded before that began", p.process, step, h.id, other.id)
		}
	}
}

// pupil is one process's part in one run. It joins again whenever that ends.
type pupil struct {
	*process
	name    *name
	core    *collective.Job
	task    task
	born    time.Duration
	sites   int // that it was given
	groups  []uint32
	history *history // once it has joined

	step            *collective.Step
	began           time.Duration
	before          uint64 // commits
	sum             [8]byte
	together        int // commits with every site since the faults ended
	resting, closed bool
}

func (n *name) hostStarted(p *process) {
	if n == nil || int(p.site) >= n.listed {
		return
	}
	if n.turns != nil && n.world.now < time.Second { // so that the first launch too misses some relays
		p.after(time.Second, func() { n.hostStarted(p) })
		return
	}
	n.turns.giveFile(p)
	cfg := n.cfg
	cfg.Hosts = cfg.Hosts[:n.listed]
	core, err := p.host.core.Collectives.Join(p.now(), cfg)
	if err != nil {
		return // it has been replaced
	}
	t := &pupil{process: p, name: n, core: core, born: n.world.now, sites: n.listed}
	for group := p.id; group < 2; group += len(cfg.Hosts[p.site]) {
		t.groups = append(t.groups, uint32(group))
	}
	t.task = task{host: p.host, do: t.work}
	core.Notify, n.pupils = t.task.wake, append(n.pupils, t)
	t.task.wake()
}

func (p *pupil) String() string {
	f := p.core.Ledger().Suspect(p.now())
	return fmt.Sprintf("%v of %d sites: joined %v, behind %v, in a step %v, waiting for site %d (%v)",
		p.process, p.sites, p.core.Joined(), p.core.Elastic() != nil && p.core.Elastic().Behind(), p.step != nil, f.Site, f)
}

func (p *pupil) work() {
	if p.closed {
		return
	}
	if p.history == nil && p.core.Joined() {
		p.history = p.name.joined(p)
	}
	if p.step != nil {
		if o, decided := p.step.Outcome(); decided {
			p.conclude(o)
		}
	}
	switch e := p.core.Elastic(); {
	case p.core.Ledger().Err() != nil:
		p.world.logf("%v: %v", p.process, p.core.Ledger().Err())
		p.leave()
	case p.history == nil, p.step != nil, p.resting:
	case e != nil && e.Behind():
		e.CatchUp(p.now(), p.groups)
		if e.TakeStates() != nil {
			p.task.wake()
		}
	default:
		p.begin()
	}
}

func (p *pupil) leave() {
	if p.closed {
		return
	}
	p.closed = true
	p.core.Leave(p.now())
	p.after(p.world.between(0, time.Second), func() {
		p.core.Close()
		if !p.scrapped {
			p.after(p.world.between(0, time.Second), func() { p.name.hostStarted(p.process) })
		}
	})
}

func (p *pupil) begin() {
	p.step = p.core.Begin(p.now())
	if p.step == nil {
		return
	}
	p.began, p.before = p.world.now, p.core.Ledger().Commits()
	if e := p.core.Elastic(); e != nil {
		p.before = e.Applied()
	}
	if p.id == 0 {
		input := binary.LittleEndian.AppendUint64(nil, uint64(p.host.core.Process()))
		p.step.Submit(p.now(), 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.I64, Size: len(input)}, p.sum[:], input, func() {})
	}
	p.step.Seal(p.now())
	p.task.wake()
}

func (p *pupil) conclude(o commit.Outcome) {
	s, w := p.step, p.world
	p.step = nil
	switch {
	case o.Committed && p.id == 0:
		p.name.witness(p, s, told{true, p.before, binary.LittleEndian.Uint64(p.sum[:])})
	case !o.Committed && !s.Excluded():
		p.name.witness(p, s, told{})
	}
	if o.Committed && !s.Replayed() {
		p.name.judgeOverlap(p, s)
		p.name.noteKnown(p)
		if w.calm && s.Members() == mesh.SiteSet(1)<<p.sites-1 {
			p.together++
		}
	}
	for _, group := range p.groups {
		if e := p.core.Elastic(); e != nil && e.StateWanted(group) {
			e.ShareState(group, e.Applied(), transfer.NewBlob(nil))
		}
	}
	if !s.Replayed() {
		p.resting = true
		p.after(w.between(100*time.Millisecond, 600*time.Millisecond), func() {
			p.resting = false
			p.task.wake()
		})
	}
}
