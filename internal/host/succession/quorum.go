package succession

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/panel"
)

// answers lists relays, each with the life and the copy that it has answered in.
type answers []panel.Voter

func (as answers) index(v panel.Voter) int {
	return slices.IndexFunc(as, func(a panel.Voter) bool { return a.Site == v.Site && a.Relay == v.Relay })
}

// without leaves a relay out, whatever its life.
func (as answers) without(v panel.Voter) answers {
	if i := as.index(v); i >= 0 {
		return slices.Delete(slices.Clone(as), i, i+1)
	}
	return as
}

// enough reports whether some answers are a quorum for this proposer. A voter that has left the cluster has stopped, and so counts as an empty disk's answer does.
// Like that, it counts only if it did for the promises: until it stopped, it may have voted in a later ballot.
func (p *Proposer) enough(as answers) bool {
	if p.phase == preparing {
		p.removed = slices.DeleteFunc(as.missing(p.view.Panels), func(v panel.Voter) bool { return !p.Removed(v) })
	}
	for _, v := range p.removed {
		as = append(slices.Clip(as), panel.Voter{Site: v.Site, Relay: v.Relay})
	}
	return as.quorum(p.renewal.panelsOf(p.view))
}

// quorum reports whether they may speak for each of the panels.
func (as answers) quorum(panels []panel.Panel) bool {
	return len(panels) > 0 && !slices.ContainsFunc(panels, func(p panel.Panel) bool { return !as.quorumOf(p) })
}

// quorumOf wants more than half of the weight, and half of it from voters that can be trusted to remember. One with another
// copy has lost its disk. Any that has restarted may have an old one, and cannot tell, so the heaviest of those is not
// counted either; unless every voter answers, since then no other can know more.
// An only voter remembers without its disk, until it restarts. Package naming then doubts it in any case.
func (as answers) quorumOf(p panel.Panel) bool {
	var total, answered, remembering, doubted int
	removed := false
	for _, v := range p.Voters {
		weight, i := p.Weight(v), as.index(v)
		total += weight
		if i < 0 {
			continue
		}
		answered, removed = answered+weight, removed || as[i].Life == 0
		if as[i].Copy == v.Copy || (len(p.Voters) == 1 && as[i].Life == v.Life) {
			remembering += weight
			if as[i].Life != v.Life {
				doubted = max(doubted, weight)
			}
		}
	}
	if answered == total && !removed {
		doubted = 0
	}
	return 2*answered > total && 2*(remembering-doubted) >= total
}

// saved leaves out those whose disks have failed, and may mend. They answer with no copy.
func (as answers) saved() answers {
	return slices.DeleteFunc(slices.Clone(as), func(a panel.Voter) bool { return a.Copy == 0 })
}

// missing returns the voters that have not answered, as they are listed.
func (as answers) missing(panels []panel.Panel) (silent answers) {
	for _, p := range panels {
		for _, v := range p.Voters {
			if as.index(v) < 0 && silent.index(v) < 0 {
				silent = append(silent, v)
			}
		}
	}
	return silent
}

// wiped reports whether they would be no quorum even if all others answered as they are listed.
func (as answers) wiped(panels []panel.Panel) bool {
	return slices.ContainsFunc(panels, func(p panel.Panel) bool { return !slices.Concat(as, p.Voters).quorumOf(p) })
}
