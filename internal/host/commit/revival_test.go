package commit

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// orphan leaves all but the first site out, cuts the third off, and has the second draw level once the first has restarted.
func orphan(t *testing.T, meanwhile func(*club)) *club {
	c := newClub(t, 3)
	c.relays.hosts = []int{2, 2, 2}
	c.each(mesh.SetOf(1, 2), func(e *Elastic) { e.Resign(c.now) })
	c.run(time.Second)
	c.wantMembers(mesh.SetOf(0))
	c.cut[c.roster[2][0]] = true
	meanwhile(c)
	c.start(0)
	c.run(time.Second)
	heir := mesh.SetOf(1)
	c.each(heir, func(e *Elastic) { e.Hold(c.now, 0) })
	c.run(20 * clubTick)
	c.each(heir, func(e *Elastic) { e.Ready(c.now) })
	c.run(5 * time.Second)
	return c
}

func TestAHostThatMissedARevivalStopsAlone(t *testing.T) {
	c := orphan(t, func(*club) {})
	c.at(2, 0).failure = second // as it is once it has long known of the fence
	clear(c.cut)
	c.run(time.Second)
	if _, seated := c.at(1, 0).View(); !seated {
		t.Errorf("the heir has no seat: %v", c.at(1, 0).Err())
	}
}

func TestAJobIsNotRevivedFromBeforeACommitThatNoSurvivorHeardOf(t *testing.T) {
	c := orphan(t, func(c *club) {
		c.cut[c.roster[1][0]] = true
		if c.vote(mesh.SetOf(0)) != 1 {
			t.Fatal("the sole member did not commit")
		}
		c.mail, c.cut[c.roster[1][0]] = nil, false
	})
	c.run(keepTime)
	if err := c.at(1, 0).Err(); err != ErrLost || c.at(1, 0).Commits() != 0 {
		t.Errorf("the site that was left out knows of %d commits, and is told %v", c.at(1, 0).Commits(), err)
	}
}

func TestALastDelegateThatHasNotVotedCountsOnItsHostsThatHave(t *testing.T) {
	c := newClub(t, 2)
	c.at(1, 1).Resign(c.now)
	c.run(time.Second)
	c.at(1, 1).DropReserve()
	c.run(keepTime)
	voter := c.at(0, 1)
	voter.Vote(c.now, voter.Next(), Digest{1, 2}, Labels{})
	c.run(time.Second)
	c.at(0, 0).Resign(c.now)
	c.run(time.Second)
	if voter.Err() != nil || !voter.InReserve() {
		t.Errorf("the only holder of a part keeps no reserve, or is told %v", voter.Err())
	}
}
