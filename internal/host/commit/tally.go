package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Tally is what a delegate knows of its site's hosts in the open step, by their places in the site. Its own is 0.
// It keeps running counts, so that a host's message costs the same in a site of any size. It looks at every host
// only in a step that is about to abort, and to name the slowest once that has changed.
type Tally struct {
	hosts []tallied
	counts
	digest  Digest
	labels  Labels // of the first to vote
	unlike  bool   // another has voted with others
	slowest int    // no place before this is at the worst stage
}

type tallied struct {
	StepState
	absent bool
}

func (h *tallied) stage() Stage {
	if h.absent {
		return Absent
	}
	return h.Progress()
}

// counts are of the hosts of which each thing is true.
type counts struct {
	opened, voted, expired, watched, complained int
	at                                          [len(Suspicion)]int // by stage
}

// outline is all of a Tally that its delegate must act on at once.
type outline struct {
	opened, someVoted, allVoted, expired, watched bool
	worst                                         Stage
}

// Reset begins a step among so many hosts. None is absent.
func (t *Tally) Reset(hosts int) {
	*t = Tally{hosts: slices.Grow(t.hosts[:0], hosts)[:hosts]}
	clear(t.hosts)
	t.at[Unopened] = hosts
}

// Of returns what one host has done.
func (t *Tally) Of(place int) StepState { return t.hosts[place].StepState }

// Set takes in what a host has done. It reports whether that is news for the site: whether it changes the slowest host's stage,
// or is the first vote, or changes Sum by more than the digest of a vote that is not complete.
func (t *Tally) Set(place int, s StepState) (news bool) {
	return t.replace(place, tallied{s, t.hosts[place].absent})
}

// SetAbsent says whether a host is silent or has restarted. Its vote stays cast. It reports the same as Set.
func (t *Tally) SetAbsent(place int, absent bool) (news bool) {
	return t.hosts[place].absent != absent && t.replace(place, tallied{t.hosts[place].StepState, absent})
}

func (t *Tally) replace(place int, h tallied) (news bool) {
	old := t.hosts[place]
	if h == old {
		return false
	}
	before := t.outline()
	if h.Voted && t.voted == 0 {
		t.labels = h.Labels
	}
	t.unlike = t.unlike || (h.Voted && h.Labels != t.labels)
	t.count(&old, -1)
	t.count(&h, 1)
	t.hosts[place] = h
	after := t.outline()
	if after.worst != before.worst {
		t.slowest = 0
	} else if h.stage() == after.worst {
		t.slowest = min(t.slowest, place)
	}
	return after != before || t.troubled() || old.Complaint.Exists() || (after.allVoted && (h.Digest != old.Digest || h.Labels != old.Labels))
}

func (t *Tally) count(h *tallied, sign int) {
	add := func(count *int, so bool) {
		if so {
			*count += sign
		}
	}
	add(&t.opened, h.Opened)
	add(&t.voted, h.Voted)
	add(&t.expired, h.Expired)
	add(&t.watched, h.Watched)
	add(&t.complained, h.Complaint.Exists())
	t.at[h.stage()] += sign
	for i := range t.digest {
		t.digest[i] += uint64(sign) * h.Digest[i]
	}
}

func (t *Tally) troubled() bool { return t.unlike || t.complained > 0 }

func (t *Tally) outline() outline {
	o := outline{t.opened > 0, t.voted > 0, t.voted == len(t.hosts), t.expired > 0, t.watched > 0, Finished}
	for stage, hosts := range t.at {
		if hosts > 0 && Suspicion[stage] > Suspicion[o.worst] {
			o.worst = Stage(stage)
		}
	}
	return o
}

// Sum returns the delegate's state, with all the others' added to it.
func (t *Tally) Sum(site mesh.Site) StepState {
	sum := t.hosts[0].StepState
	if t.troubled() {
		for _, h := range t.hosts[1:] {
			sum.Add(site, h.StepState)
		}
		return sum
	}
	o := t.outline()
	sum.Opened, sum.Voted, sum.Expired, sum.Watched, sum.Digest = o.opened, o.allVoted, o.expired, o.watched, t.digest
	return sum
}

// Slowest returns the stage of the host that is furthest behind, and the first place at that stage.
func (t *Tally) Slowest() (Stage, int) {
	worst := t.outline().worst
	for t.hosts[t.slowest].stage() != worst {
		t.slowest++
	}
	return worst, t.slowest
}

// Finishing reports whether every host has begun the step, and one has voted.
func (t *Tally) Finishing() bool { return t.opened == len(t.hosts) && t.voted > 0 }
