package reduce

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Schedule says how a job's slices get their trees.
type Schedule uint8

// Auto uses stars for little work and the controller's trees for more.
const (
	Auto Schedule = iota
	Ring
	Trees
)

// Config must be the same at every member.
type Config struct {
	Schedule          Schedule
	Reproducible      bool
	Codec             codec.Codec
	ErrorFeedback     bool
	SliceSize         int // a multiple of 64, at most DefaultSliceSize
	Groups            int // if not zero, how many the job has, besides those that are dealt
	FirstDealt, Dealt int // see moves.go
}

// Job is what one host's attempts at a job's steps share.
type Job struct {
	Party mesh.Party // whose share of the links it takes

	host *Host
	id   uint64
	cfg  Config

	latest    *Attempt   // until it stops
	adding    []*Attempt // for siblings: see adding.go
	placement mesh.Placement
	sites     []mesh.Site // by rank
	set       mesh.SiteSet
	rank      int
	weights   Weights

	scheduler  *schedule.Scheduler
	planned    bool                   // a controller has been alive since the job began
	capacities map[mesh.Host]capacity // this host's too
	calmSteps  int                    // see slowStart
	limitSeen  time.Time              // when any host was last known to have met its limit
	turn       int                    // the root of the next slice of a ring

	siblings siblings

	openings   map[uint32]opening // by group
	largeUntil uint64             // the steps before this offer openings for a large one
	forecast   forecast
	mostGroups int // that this host has had

	shrinkage        shrinkage
	rawUntil         time.Time // see overload.go
	overloadReported time.Time
	residuals        map[residualName]*residual

	chunks uint16 // that this host has sent, and results that it has had
}

// NewJob returns a job that needs SetMembers. Its messages carry id.
func (h *Host) NewJob(id uint64, cfg Config) *Job {
	return &Job{host: h, id: id, cfg: cfg, calmSteps: calmAfter - 1, capacities: map[mesh.Host]capacity{}, openings: map[uint32]opening{}, residuals: map[residualName]*residual{}}
}

// SetMembers says whom the next attempts are among, this host's site included. Weights are by rank, or nil for equal ones.
// It stops the last attempt, whose trees are by the old ranks.
func (j *Job) SetMembers(p mesh.Placement, weights []int) {
	if j.latest != nil {
		j.latest.Stop()
	}
	j.StopAdding(func(Name) bool { return true })
	j.siblings = siblings{}
	j.placement, j.sites = p, p.Sites()
	j.set, j.rank = mesh.SetOf(j.sites...), slices.Index(j.sites, j.host.sender.Self().Site)
	j.weights = newWeights(weights, len(j.sites))
	// An average's residuals are in units of the old weights: from 999:1000:1000 to 1:1 they would count a thousand times.
	j.DropResiduals()
	j.scheduler = schedule.New(j.host.access, j.sites, j.host.sender.Multipath())
}

// Weights returns those of the members.
func (j *Job) Weights() Weights { return j.weights }

// DropResiduals frees what error feedback has kept.
func (j *Job) DropResiduals() { clear(j.residuals) }

// ExpectGroups says that this host has at least so many.
func (j *Job) ExpectGroups(count int) { j.mostGroups = max(j.mostGroups, count) }

// NotePlan looks for a live controller, whose routes are used from then on.
func (j *Job) NotePlan(now time.Time) { j.planned = j.planned || j.host.access.Plan.Live(now) }

// Admit reports whether a message is between two hosts that have a part in its group, and if so readies it for Op.Deliver or Job.Add.
func (j *Job) Admit(now time.Time, from mesh.Host, m *Message) bool {
	m.sender, m.from = from, slices.Index(j.sites, from.Site)
	if m.from < 0 || !j.mayPass(m) {
		return false
	}
	if m.overloaded {
		j.spareUntil(now.Add(rawHold))
	}
	if m.Kind == kindRoom || m.Kind == kindSiblings {
		return j.hearSiblings(now, m)
	}
	return m.Kind != kindCapacity || j.hearCapacity(now, from, m)
}

// Owns reports whether this host is its site's member of a group.
func (j *Job) Owns(group uint32) bool { return j.host.sender.Self() == j.placement.Host(group, j.rank) }

// mayPass reports whether a message's kind is one that its sender has for this host.
func (j *Job) mayPass(m *Message) bool {
	fromMember, toMember, local := m.sender == j.placement.Host(m.Group, m.from), j.Owns(m.Group), m.from == j.rank
	if !fromMember && !slices.Contains(j.placement.Hosts[m.from], m.sender) {
		return false
	}
	switch m.Kind {
	case kindPartial:
		return !local
	case kindResult:
		return !local || (toMember && !fromMember)
	case kindInput, kindAskRoom:
		return local && fromMember && !toMember
	case kindFault, kindRoom:
		return local && toMember && !fromMember
	}
	return !local && fromMember && toMember
}
