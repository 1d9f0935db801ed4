package reduce

import (
	"maps"

	"github.com/braid-net/braid/internal/host/deal"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A job's dealt groups may move among a site's hosts between its steps. Package deal says where to, and package collective when.

// These are package collective's to send and read.
const (
	KindReport = KindBatch + 1 + iota // to the site's first host: a deal.Report of this step
	KindDeal                          // between sites' first hosts: my site's deal.Deal, should this step commit
	KindDeals                         // from a site's first host to the others: every site's, by rank
)

// Move puts groups at other hosts, between attempts. All that is known of the hosts stays.
func (j *Job) Move(p mesh.Placement) {
	// A group's members must all begin it alike, and a new one has no opening.
	maps.DeleteFunc(j.openings, func(group uint32, _ opening) bool { return !p.Alike(j.placement, group) })
	self := j.host.sender.Self()
	was := j.placement.Load(self)
	j.placement = p
	// A residual is one step's rounding. Kept until the group came back, it would be added to an unrelated step.
	maps.DeleteFunc(j.residuals, func(name residualName, _ *residual) bool { return !j.Owns(name.group) })
	change := p.Load(self) / was
	j.siblings.lastWork, j.forecast.bytes = int(float64(j.siblings.lastWork)*change), int(float64(j.forecast.bytes)*change)
}

// IsDealt reports whether a group may move.
func (j *Job) IsDealt(group uint32) bool {
	return int(group) >= j.cfg.FirstDealt && int(group)-j.cfg.FirstDealt < j.cfg.Dealt
}

// listedPart returns this host's part of its site's work, as far as the placement says.
func (j *Job) listedPart() float64 {
	return j.placement.Load(j.host.sender.Self()) / float64(len(j.placement.Hosts[j.rank]))
}

// scale returns how many times this host's work is that of a rank's member.
func (j *Job) scale(group uint32, rank int) float64 {
	p := j.placement
	return float64(len(p.Dealt[rank])) / float64(len(p.Dealt[j.rank])) * p.Load(j.host.sender.Self()) / p.Load(p.Host(group, rank))
}

// Report says what this host has had to do in an attempt that is done. It has these dealt groups.
func (a *Attempt) Report(dealt []uint32) deal.Report {
	j := a.job
	r := deal.Report{Dealt: make([]float64, len(dealt))}
	pinned := a.work
	for i, group := range dealt {
		if g := a.groups[group]; g != nil {
			work := 0
			for _, o := range g.ops {
				work += o.spec.work(o.spec.Size)
			}
			r.Dealt[i], pinned = float64(j.travelling(work)), pinned-work
		}
	}
	r.Pinned = float64(j.travelling(pinned))
	r.Rate, r.Limited = a.strain.rate()
	return r
}

// Pace returns the bytes a second that the links can sum.
func (a *Attempt) Pace() float64 {
	rate, _ := a.job.scheduler.Pace(a.now)
	return rate
}
