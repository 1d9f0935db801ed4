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

// quorum reports whether they may speak for each of the panels.
func (as answers) quorum(panels []panel.Panel) bool {
	return len(panels) > 0 && !slices.ContainsFunc(panels, func(p panel.Panel) bool { return !as.quorumOf(p) })
}

// quorumOf wants more than half of the weight, and half of it from voters that can be trusted to remember. One with another
// copy has lost its disk. Any that has restarted may have an old one, and cannot tell, so the heaviest of those is not
// counted either; unless every voter answers, since then no other can know more.
func (as answers) quorumOf(p panel.Panel) bool {
	var total, answered, remembering, doubted int
	for _, v := range p.Voters {
		weight, i := p.Weight(v), as.index(v)
		total += weight
		if i < 0 {
			continue
		}
		answered += weight
		if as[i].Copy == v.Copy {
			remembering += weight
			if as[i].Life != v.Life {
				doubted = max(doubted, weight)
			}
		}
	}
	if answered == total {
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
