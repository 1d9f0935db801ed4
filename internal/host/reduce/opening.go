package reduce

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A leader's word takes a delay to arrive, so it says one step ahead how a group is to begin. It sends that opening with the
// group's first operation, and no member votes without it. So if the step commits they all have it, and they
// all use it until another commits or the view changes. An abort changes nothing, and no clock or plan has a say.

// tinyBytes fit one packet. An operation that needs no more of a link goes direct, whatever the opening, unless its group and
// its place in that add up to mostTiny. So many are not tiny together, and going direct takes three times the chunks among six sites.
const tinyBytes, mostTiny = 1 << 10, 1 << 10

// directTime is about the delay that going direct saves, and so the most that it may keep the slowest host busy.
const directTime = 50 * time.Millisecond

// opening is the one that a group's members have agreed on.
type opening struct {
	schedule.Opening
	view uint64
}

// strand is one group's part of a step.
type strand struct {
	ops  []*Op
	past uint32 // a hash of their specs

	direct, covered int               // bytes that they have used of the group's opening
	next            *schedule.Opening // once the leader has sent it
}

func (j *Job) usesOpenings() bool { return j.cfg.Schedule == Auto && len(j.sites) > 1 }

// open gives trees to as many of a new operation's slices as need no word from the leader.
func (o *Op) open(now time.Time) {
	j := o.attempt.job
	if o.direct {
		var stars [mesh.MaxSites]*schedule.Trees
		routed, _ := j.modes()
		for i := range o.slices {
			root := o.slices[i].owner
			if root == anyRoot {
				root = j.rank
			}
			if stars[root] == nil {
				stars[root] = schedule.Star(root, len(j.sites))
			}
			o.setTrees(now, i, stars[root], modes{routed, routed})
		}
		o.assigned = len(o.slices)
		return
	}
	agreed, g := o.opening(), o.strand()
	for ; o.takesOpening() && o.assigned < len(o.slices); o.assigned++ {
		size := o.slices[o.assigned].size
		at := g.covered + phased(o.name.Group, size)
		if at >= agreed.Bytes {
			g.covered = agreed.Bytes
			break
		}
		t := agreed.Trees[at*len(agreed.Trees)/agreed.Bytes]
		if j.rank == 0 {
			o.attempt.loads.of(j, o.name.Group).count(t, float64(size))
		}
		o.setTrees(now, o.assigned, t, j.plannedModes())
		g.covered += size
	}
}

// takesOpening reports whether the operation's slices can have an opening's trees.
func (o *Op) takesOpening() bool {
	return o.spec.Kind == AllReduce && !o.spec.multipliesFloats() && !o.direct
}

// phased returns a part of whole that is spread evenly over groups. A group's share of an opening may be less than a slice.
func phased(group uint32, whole int) int {
	const golden = 40503 // 2^16 over the golden ratio
	return int(uint16(group*golden)) * whole >> 16
}

func (o *Op) strand() *strand { return o.attempt.groups[o.name.Group] }

// opening returns the group's, or until a step of this view has brought one, one that is little on any links.
// Nobody knows how many groups there are, but the shares of a thousand add up to only seven times the first's.
func (o *Op) opening() schedule.Opening {
	if agreed := o.attempt.job.openings[o.name.Group]; agreed.view == o.name.View {
		return agreed.Opening
	}
	return schedule.Opening{Direct: littleBytes / 2 / (int(o.name.Group) + 1)}
}

// takePlace decides whether a new operation goes direct. That follows from the group's earlier operations in the step,
// so its messages name those too.
func (o *Op) takePlace() {
	a, j, g := o.attempt, o.attempt.job, o.strand()
	o.past = g.past
	g.past = uint32(xxh3.HashSeed(o.spec.append(nil), uint64(g.past)))
	onLink := o.spec.Size
	if o.spec.Kind == ReduceScatter {
		onLink /= len(j.sites)
	}
	rounded := o.spec.Kind == AllReduce && o.codec().Lossy() // each root would have its own term exact
	tiny := onLink <= tinyBytes && uint64(o.name.Group)+uint64(o.name.Index) < mostTiny
	o.direct = j.cfg.Schedule == Auto && !rounded && (tiny || onLink <= max(o.opening().Direct-g.direct, 0))
	if o.direct {
		g.direct += onLink
	}
	o.direct = o.direct || o.spec.pairwise()
	if o.name.Index == 0 && j.usesOpenings() {
		a.unopened++
	}
}

// addedEverywhere reports whether each member is the root of its own star, which saves the result's way back. All add the
// same terms in the same order, none of them rounded, and the commit compares what they get.
func (o *Op) addedEverywhere() bool { return o.direct && o.spec.reduces() && o.spec.spreads() }

// offerOpening sends the members of a leader's group their share of the site's.
func (o *Op) offerOpening(now time.Time) {
	a, j := o.attempt, o.attempt.job
	hosts := len(slices.MinFunc(j.placement.Hosts, func(x, y []mesh.Host) int { return len(x) - len(y) }))
	whole, groups := j.scheduler.Opening(now, hosts, j.cfg.Reproducible, a.step < j.largeUntil), a.likelyGroups(o.name.Group)
	f := a.fitter(now, o.name.Group, &a.offered)
	direct := min(float64(whole.Direct), f.slowest*float64(hosts)*directTime.Seconds()/float64(len(j.sites)-1))
	share := &schedule.Opening{Direct: int(direct) / groups, Bytes: int(min(float64(whole.Bytes/groups)/j.shrinkage.ratio(), math.MaxInt32))}
	if bytes, trees := o.fromCalendar(now); trees != nil {
		share.Bytes, share.Trees = min(bytes, math.MaxInt32), trees
	} else {
		count := min(share.Bytes/j.cfg.SliceSize+1, len(whole.Trees))
		for i := range count {
			share.Trees = append(share.Trees, whole.Trees[(i*len(whole.Trees)+phased(o.name.Group, len(whole.Trees)))/count])
		}
	}
	for i, planned := range share.Trees {
		share.Trees[i] = o.nameAdders(f, f.fit(planned, float64(j.cfg.SliceSize)), float64(j.cfg.SliceSize))
	}
	encoded := share.Append(nil)
	o.tellMembers(now, kindOpening, 0, encoded)
	o.holdOpening(share, encoded)
}

// likelyGroups returns how many may share the links in a step. A step of one group says nothing of the next.
func (a *Attempt) likelyGroups(group uint32) int {
	j, hosts := a.job, len(a.job.placement.Dealt[0])
	if j.IsDealt(group) {
		return j.cfg.Dealt
	}
	j.mostGroups = max(j.mostGroups, len(a.groups)-a.dealt)
	return cmp.Or(j.cfg.Groups, hosts*j.mostGroups)
}

func (o *Op) takeOpening(m Message) transport.Verdict {
	r, g := wire.NewReader(m.Body), o.strand()
	next := schedule.ReadOpening(&r, len(o.attempt.job.sites))
	switch {
	case next == nil || m.from != 0 || o.name.Index != 0 || !o.attempt.job.usesOpenings():
		return transport.Invalid
	case g.next != nil:
		return transport.Repeated
	}
	o.holdOpening(next, m.Body)
	return transport.Used
}

// holdOpening keeps the next one until the step ends. The commit compares it, as it does results.
func (o *Op) holdOpening(next *schedule.Opening, encoded []byte) {
	o.strand().next = next
	o.attempt.unopened--
	addHash(&o.attempt.digest, xxh3.Hash128(encoded))
}

// adoptOpenings is for a step that has committed.
func (a *Attempt) adoptOpenings() {
	for group, g := range a.groups {
		if g.next != nil {
			a.job.openings[group] = opening{*g.next, a.view}
		}
	}
}
