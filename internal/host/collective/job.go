package collective

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// JobConfig must be the same at every host of a job.
type JobConfig struct {
	Name          string
	Hosts         [][]mesh.Host             // by site, ascending; this host among them
	Weights       []int                     // of each site in an average, from 1 to MaxWeight; nil for equal ones
	Members       map[mesh.Site][]mesh.Host // by site, the host of each group, counting round; Hosts where it has none
	Schedule      Schedule
	Reproducible  bool
	Codec         codec.Codec
	ErrorFeedback bool
	Patience      time.Duration
	SliceSize     int // a multiple of 64, at most reduce.DefaultSliceSize; 0 for that
	Groups        int // if not zero, how many the job has
	FirstDealt    int // with Dealt: the groups of a fixed job that may move. See dealing.go
	Dealt         int
	Layout        string        // only compared
	ExcludeLate   bool          // of an elastic job: see elastic.Config
	Grace         time.Duration // likewise
	KeepPlace     bool          // likewise
	MinSites      int           // if not zero, the job is elastic, and Hosts and Weights are only how it begins
	Founding      uint64        // of an elastic job: see elastic.Config
	Firsts        []mesh.Host   // of an elastic job: each site's first host before any spare stood in; nil if none has
	Replaces      []mesh.Host   // of an elastic job: the dead hosts that spares in Hosts stand in for
}

// Job is one host's part in a job.
type Job struct {
	// Notify is called when the job's hosts have gathered, a step is decided, a
	// fetch ends or the job has failed. It must not call back.
	Notify func()

	engine    *Engine
	reduction *reduce.Job
	placement mesh.Placement
	cfg       JobConfig
	id        uint64
	sites     []mesh.Site // by rank
	set       mesh.SiteSet
	rank      int
	ledger    protocol
	reading   *commit.Reading
	elastic   *Elastic    // nil unless the members can change
	dealing   *dealing    // nil unless groups can move
	local     []mesh.Host // this site's, as listed
	groups    []uint32    // that have been prepared
	now       time.Time   // for the ledger's sends

	joined, leaving bool
	next            uint64 // the step that Begin hands out
	step            *Step  // begun and not decided
	last            *Step  // the last that committed

	lastLooks reduce.Lease // see Step.LastLook
	early     map[reduce.Name][]reduce.Message
	furthest  uint64 // the last step that it has taken a message of
	watched   []mesh.Host
	stall     stallWatch
	word      *lastWord // of a host that has closed the job

	seen progress

	archives archiveSearch
	unread   naming.Unread
}

// protocol is this host in the commit protocol: a fixed.Member or an elastic.Member.
type protocol interface {
	Ledger
	View() (id uint64, ok bool)
	Next() uint64
	FirstStep() uint64
	Skip(step uint64) uint64
	Outcome(step uint64) (o commit.Outcome, decided bool)
	AwaitsReason(step uint64) bool

	Open(now time.Time, step uint64)
	Vote(now time.Time, step uint64, digest commit.Digest, labels commit.Labels)
	Abort(now time.Time, step uint64, f commit.Fault)
	Expire(now time.Time, step uint64)
	Leave(now time.Time)
	Untold() []mesh.Host
	Inherit(now time.Time, w mesh.Will)
	Dismiss()

	Receive(now time.Time, from mesh.Host, msg []byte) error
	Recall(now time.Time, from mesh.Host, msg []byte)
	Remind(now time.Time, from mesh.Host, msg []byte) bool
	Answered(now time.Time, answer panel.Answer)
	PeerRestarted(now time.Time, h mesh.Host)
	Tick(now time.Time)
	Deadline() time.Time
}

// progress is what Notify reports changes in.
type progress struct {
	view, next uint64
	ok, failed bool
	settled    bool
	watched    bool
}

// Join enters a job. It is usable once Joined.
func (e *Engine) Join(now time.Time, cfg JobConfig) (*Job, error) {
	if cfg.SliceSize == 0 {
		cfg.SliceSize = reduce.DefaultSliceSize
	}
	j := &Job{Notify: func() {}, engine: e, cfg: cfg, id: xxh3.HashString(cfg.Name), now: now, early: make(map[reduce.Name][]reduce.Message)}
	if e.transport.Replaced() {
		return nil, commit.ErrReplaced
	}
	if e.job(j.id) != nil {
		return nil, ErrJoined
	}
	self := e.transport.Self()
	j.reduction = e.NewJob(j.id, reduce.Config{Schedule: cfg.Schedule, Reproducible: cfg.Reproducible, Codec: cfg.Codec,
		ErrorFeedback: cfg.ErrorFeedback, SliceSize: cfg.SliceSize, Groups: max(cfg.Groups-cfg.Dealt, 0), FirstDealt: cfg.FirstDealt, Dealt: cfg.Dealt})
	j.reduction.Party = mesh.PartyOfJob(cfg.Name)
	j.setMembers(cfg.Hosts, cfg.Weights)
	j.local = j.placement.Dealt[j.rank]
	e.joins++
	j.reading = new(commit.Reading)
	for _, old := range e.closed {
		if old.id == j.id {
			j.reading = old.reading
		}
	}
	ledger := commit.Config{
		Self: self, Hosts: cfg.Hosts, Patience: cfg.Patience, Settings: j.settings(), Codec: uint8(cfg.Codec),
		Incarnation: e.rand.Uint64(), Generation: e.joins, Reading: j.reading,
		Send: j.sender(j.postState(false)), Hasten: j.sender(j.postState(true)),
		Ask: j.ask, Process: e.transport.Process(), Cluster: cluster{e.transport, &e.names},
		Paused: e.transport.Paused(now),
	}
	e.transport.Keys.Draw(ledger.Secret[:])
	if cfg.MinSites > 0 {
		j.becomeElastic(now, ledger)
	} else {
		ledger.OtherKind = elastic.Glance
		j.ledger = fixed.New(ledger, now)
	}
	if cfg.Dealt > 0 {
		j.dealing = newDealing(j)
	}
	e.jobs = append(e.jobs, j)
	e.transport.Access.ReportSoon() // so that the controller plans for these sites before the first step
	e.transport.TickBy(now)
	// Meet the likely peers now, so that the first step does not wait for it.
	j.Prepare(now, uint32(slices.Index(cfg.Hosts[j.rank], self)))
	j.settle(now)
	return j, nil
}

// cluster implements commit.Cluster.
type cluster struct {
	*transport.Transport
	names *mesh.Numbering
}

func (c cluster) SiteName(site mesh.Site) string { return c.names[site] }

func (j *Job) ask(to mesh.Site, q panel.Question) {
	q.Name = j.id
	if q.Verb != panel.Fence { // that is of an earlier run, which may be of the other kind
		q.Elastic = j.cfg.MinSites > 0
	}
	j.engine.transport.Ask(j.now, to, q)
}

// postState lets a slow path thin the job's news, but not so far that a lost message or two would use up the peer's patience.
func (j *Job) postState(awaited bool) func(time.Time, mesh.Host, transport.Type, []byte, []byte) {
	patience := j.cfg.Patience
	if j.cfg.MinSites > 0 {
		patience = cmp.Or(patience, elastic.DefaultPatience)
	}
	return func(now time.Time, to mesh.Host, typ transport.Type, head, body []byte) {
		j.engine.transport.PostState(now, to, typ, head, body, patience/3, awaited)
	}
}

// sender returns what the ledger sends its messages with.
func (j *Job) sender(post func(time.Time, mesh.Host, transport.Type, []byte, []byte)) func(mesh.Host, []byte) {
	prefix := binary.BigEndian.AppendUint64(nil, j.id)
	return func(to mesh.Host, msg []byte) {
		if j.engine.knows(to) {
			post(j.now, to, transport.TypeCommit, prefix, msg)
		}
	}
}

// settings returns a hash of what all the job's hosts must have been given alike.
func (j *Job) settings() uint64 {
	cfg := j.cfg
	alike := fmt.Sprint(cfg.Schedule, cfg.Reproducible, cfg.ErrorFeedback, cfg.SliceSize, cfg.Groups) + cfg.Layout
	if cfg.MinSites == 0 {
		alike += fmt.Sprint(cfg.Hosts, cfg.Members, j.reduction.Weights())
	}
	patience := fixed.DefaultPatience
	if cfg.MinSites > 0 {
		patience = elastic.DefaultPatience
	}
	alike += fmt.Sprint(cfg.ExcludeLate, cmp.Or(cfg.Patience, patience))
	if cfg.Grace != 0 {
		alike += cfg.Grace.String()
	}
	if cfg.Dealt != 0 {
		alike += fmt.Sprint(" dealt ", cfg.FirstDealt, cfg.Dealt)
	}
	if cfg.Reproducible {
		alike += "weighed at the root" // a build whose leaves apply their own weights must not join in
	}
	return xxh3.HashString(alike)
}

// setMembers ranks the sites that take part, this one among them.
func (j *Job) setMembers(hosts [][]mesh.Host, weights []int) {
	j.cfg.Hosts, j.placement = hosts, mesh.NewPlacement(hosts, j.cfg.Members)
	j.sites = j.placement.Sites()
	j.set, j.rank = mesh.SetOf(j.sites...), slices.Index(j.sites, j.engine.transport.Self().Site)
	j.reduction.SetMembers(j.placement, weights)
}

// takesPart reports whether this host is one of the job's members.
func (j *Job) takesPart() bool { return j.elastic == nil || j.elastic.usable }

// LocalMember returns the host of this site in a group.
func (j *Job) LocalMember(group uint32) mesh.Host { return mesh.HostOf(j.local, group) }

// Member returns the host of a rank in a group.
func (j *Job) Member(group uint32, rank int) mesh.Host { return j.placement.Host(group, rank) }

// Prepare opens sessions with a group's members.
func (j *Job) Prepare(now time.Time, group uint32) {
	if j.IsDealt(group) { // that is done whenever it moves
		return
	}
	if !slices.Contains(j.groups, group) {
		j.groups = append(j.groups, group)
		j.reduction.ExpectGroups(len(j.groups))
	}
	for rank := range j.sites {
		if h := j.Member(group, rank); rank != j.rank && !slices.Contains(j.watched, h) {
			j.watched = append(j.watched, h)
			j.engine.transport.Watch(now, h)
		}
	}
}

func (j *Job) has(h mesh.Host) bool {
	rank := slices.Index(j.sites, h.Site)
	return rank >= 0 && slices.Contains(j.cfg.Hosts[rank], h)
}

// Sites returns the job's sites, by rank.
func (j *Job) Sites() []mesh.Site { return j.sites }

// Rank returns this site's rank.
func (j *Job) Rank() int { return j.rank }

// Joined reports whether every host has been present, and this one has caught up.
func (j *Job) Joined() bool { return j.joined }

// Counted reports whether other hosts of a fixed job may be counting on this one, though it has not Joined.
func (j *Job) Counted() bool {
	member, ok := j.ledger.(*fixed.Member)
	return ok && member.Offered()
}

// Bereaved reports whether the relays of some host of the job can be heard, and have seen it end.
func (j *Job) Bereaved(now time.Time) bool {
	t := j.engine.transport
	return slices.ContainsFunc(slices.Concat(j.cfg.Hosts...), func(h mesh.Host) bool {
		return h != t.Self() && j.engine.knows(h) && t.Reaches(h.Site) && t.Vacant(now, h)
	})
}

// Ledger is the job's past, and whom it is waiting for.
type Ledger interface {
	Founding() uint64
	Commits() uint64
	LastCommit() (step uint64, ok bool)
	Suspect(now time.Time) commit.Fault
	Settled() bool
	Err() error
}

// Ledger returns the job's ledger.
func (j *Job) Ledger() Ledger { return j.ledger }

// LastOutcome returns that of the latest step that is decided, whether or not this host has begun it.
func (j *Job) LastOutcome() (step uint64, o commit.Outcome, ok bool) {
	step = max(j.ledger.Next(), 1) - 1
	o, ok = j.ledger.Outcome(step)
	return step, o, ok
}

// Begin returns the next step, which may already have aborted; or nil while the
// last is undecided or a host is missing.
func (j *Job) Begin(now time.Time) *Step {
	if e := j.elastic; e != nil && j.step == nil {
		j.now = now
		if s := e.replay(now); s != nil || e.Behind() || !e.usable {
			return s
		}
	}
	view, ok := j.ledger.View()
	j.next = j.ledger.Skip(j.next)
	j.stall.blocked = !j.joined || j.step != nil || j.next > j.ledger.Next() || (j.next == j.ledger.Next() && (!ok || j.awaitsDeals()))
	if j.stall.blocked {
		if j.awaitsDeals() && !j.dealing.wanted { // their dealer may have died, and only a step that is open runs out of patience
			j.dealing.wanted = true
			j.ledger.Open(now, j.next)
			j.engine.transport.TickBy(j.ledger.Deadline())
		}
		return nil
	}
	s := newStep(j, view, j.next, now)
	j.step, j.now = s, now
	j.next++
	if j.elastic == nil { // an elastic step opens with its first operation, so that until then a site joins at no cost
		j.ledger.Open(now, s.number)
	}
	j.settle(now)
	return s
}

// Leave begins to close the job: an open step aborts, and no new one forms.
// Close should follow when the ledger is Settled, or has had its chance.
func (j *Job) Leave(now time.Time) {
	j.now, j.leaving = now, true
	switch {
	case j.step == nil:
	case j.elastic == nil:
		asked := j.step.request
		j.step.Abort(now, "the job was closed")
		if j.step != nil {
			j.step.request = asked // only the caller's is a last word
		}
	default:
		j.step.Detach() // the others finish it without this site
	}
	j.ledger.Leave(now)
	j.settle(now)
}

// Close forgets every buffer that the job borrowed. Only its outcomes are kept, for hosts that missed them.
func (j *Job) Close() {
	e := j.engine
	if j.step != nil {
		j.step.StopTiming(j.now)
		j.record(j.step)
		j.step.Detach()
	}
	j.lastLooks.End()
	j.last = nil
	j.reduction.DropResiduals()
	if j.elastic != nil {
		j.elastic.Replica.Close()
	}
	j.dropEarly(func(reduce.Name) bool { return true })
	j.reduction.StopAdding(func(reduce.Name) bool { return true })
	e.transfers.Forget(j.id)
	for _, h := range j.watched {
		e.transport.Unwatch(h)
	}
	j.watched = nil
	if j.dealing != nil {
		j.dealing.close()
	}
	e.jobs = slices.DeleteFunc(slices.Clone(e.jobs), func(other *Job) bool { return other == j })
	j.step = nil
	e.keepClosed(j)
}

func (j *Job) tick(now time.Time) {
	j.now = now
	j.inherit(now)
	j.searchArchives(now)
	if !now.Before(j.ledger.Deadline()) {
		j.ledger.Tick(now)
	}
	if j.elastic != nil {
		j.elastic.follow(now)
		j.elastic.tick(now)
	}
	j.mourn(now)
	j.settle(now)
	j.watchForStall(now)
}

// settle acts on whatever the last input has changed.
func (j *Job) settle(now time.Time) {
	j.now = now
	j.reduction.NotePlan(now)
	j.followMembers(now) // first, or the step could vote among new members on what the old ones summed
	if j.step != nil {
		j.step.advance(now)
	}
	j.passOnLastWord(now)
	j.endDecidedStep()
	j.followMembers(now)
	if j.dealing != nil && j.dealing.follow(now) {
		j.Notify()
	}
	j.engine.transport.TickBy(j.ledger.Deadline())
	view, ok := j.ledger.View()
	latest := progress{view, j.ledger.Next(), ok, j.ledger.Err() != nil, j.leaving && j.ledger.Settled(), j.step != nil && j.step.Watched()}
	if latest == j.seen {
		return
	}
	j.seen = latest
	if ok && !j.joined {
		j.joined, j.next = true, j.ledger.FirstStep()
	}
	j.dropEarly(j.isPast)
	j.reduction.StopAdding(j.isPast)
	j.Notify()
}

func (j *Job) followMembers(now time.Time) {
	if j.elastic != nil {
		j.elastic.follow(now)
	}
}

// endDecidedStep ends the open step if the ledger has its outcome, and stops it if that never will.
func (j *Job) endDecidedStep() {
	s := j.step
	if s == nil || s.replay != nil || j.ledger.AwaitsReason(s.number) {
		return
	}
	if outcome, decided := j.ledger.Outcome(s.number); decided {
		s.end(outcome)
	} else if j.ledger.Err() != nil {
		s.Detach()
	}
}
