package reduce

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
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

func TestAHostThatAddersHaveRelievedGoesOnAskingThem(t *testing.T) {
	p := newPartyOf(3, 2, nil, Config{}, 1)
	p.begin(1, large)
	m := p.members[1]
	m.job.host.meter.measured, m.job.host.meter.capacity = 1e6, 2e6 // it has not been behind for a while
	if m.attempt.wantsAdders(p.now, 0) {
		t.Error("it asks, though it keeps up alone")
	}
	m.job.siblings.own.rooms[0] = room{work: 1, rate: 9e6}
	if !m.attempt.wantsAdders(p.now, 0) {
		t.Error("it does not ask a sibling that its leaders still name")
	}
}

func TestASiblingThatLagsLendsNothing(t *testing.T) {
	p := newPartyOf(3, 2, nil, Config{}, 1)
	leader, member := p.members[0].job, p.members[1].Self()
	leader.siblings.offers = map[mesh.Host]*offer{member: {member: room{work: 1, rate: 1e6}, busy: true, rooms: rooms{{work: 1, rate: 9e6}}, heard: p.now}}
	if _, ok := leader.lenders(p.now, 0, 1, new(column)); !ok {
		t.Fatal("a sibling with room lends nothing")
	}
	row := &leader.host.access.Table[member.Site]
	row.Age, row.Work.Lags = 0, []mesh.Lag{{Host: leader.sibling(0, 1, 1).ID, Wait: 100 * time.Millisecond}}
	if _, ok := leader.lenders(p.now, 0, 1, new(column)); ok {
		t.Error("it lends while its own chunks are queueing")
	}
}
