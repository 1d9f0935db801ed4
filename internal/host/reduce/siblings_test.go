package reduce

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestALeaderHearsTheOffersOfAHostThatHasRestarted(t *testing.T) {
	p := newPartyOf(3, 2, nil, Config{}, 1)
	leader, member := p.members[0].job, p.members[1].Self()
	tell := func(view, serial uint64, work float64) (known float64) {
		m := Message{Kind: kindSiblings, Name: Name{View: view}}
		m.Body = room{work: work}.append(wire.AppendBool(wire.AppendNumbers(nil, serial), true))
		for range mostAdders {
			m.Body = room{}.append(m.Body)
		}
		if !leader.Admit(p.now, member, &m) {
			t.Fatal("an offer is not admitted")
		}
		return leader.siblings.offers[member].member.work
	}
	if tell(1, 1000, 1) != 1 || tell(1, 999, 2) != 1 {
		t.Error("an old offer replaces a newer one")
	}
	if tell(2, 1, 3) != 3 {
		t.Error("the new process is not heard until it has made as many offers as the old one")
	}
}
