package succession

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Quorums of four of these five would share an honest voter. Those of three share only the liar, which forgets without a restart.
func TestAVoterThatDeniesItsVoteCannotHaveTwoSuccessorsChosen(t *testing.T) {
	known.Issue(t, "relay-denies-its-vote", "were both chosen")
	c := newCourt(1, 5)
	before := *c.disks[2]
	var chosen []byte
	for i, silent := range []mesh.SiteSet{mesh.SetOf(0, 1), mesh.SetOf(3, 4)} {
		p := c.proposer()
		c.silent, *c.disks[2] = silent, before
		c.pass(time.Minute, func() { c.propose(p, byte(i)) })
		if v, ok := p.Chosen(); ok {
			chosen = append(chosen, v.State...)
		}
	}
	if len(chosen) == 2 && chosen[0] != chosen[1] {
		t.Errorf("%v were both chosen", chosen)
	}
}
