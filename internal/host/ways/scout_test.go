package ways

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// outpost is a host with one relay, whose lane to the other site is up. It notes the flags of its scouts.
type outpost struct {
	*Scouts
	flags []wire.Flags
}

func (*outpost) WayLost()              {}
func (*outpost) WayCleared()           {}
func (*outpost) TickBy(time.Time)      {}
func (*outpost) Send(*wire.Frame) bool { return true }

func (o *outpost) SendScout(_ time.Time, _ mesh.Host, _ Way, flags wire.Flags, _ Scout) {
	o.flags = append(o.flags, flags)
}

func newOutpost(now time.Time) *outpost {
	o, atlas := new(outpost), NewAtlas(access.NewClient(0, 2, []uint8{0}, 0), 0, true)
	atlas.SetHosts([]int{1, 1})
	atlas.access.Attach(0, o)
	o.Scouts = NewScouts(atlas, 1, rand.New(rand.NewPCG(1, 2)), o)
	o.live(now)
	return o
}

func (o *outpost) live(now time.Time) {
	status := wire.Status{{Up: true, Rate: 1e8}, {Up: true, Rate: 1e8}}
	o.atlas.access.Receive(now, 0, status.Frame())
	o.atlas.access.Tick(now)
	o.Tick(now, false)
}

func TestALostWayIsClearedOnlyByThreeScoutsInARow(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := newOutpost(now).NewRecord(mesh.Host{Site: 1})
	w := s.ToPost(now)
	tr := s.trial(w)
	s.setLost(tr, true)
	s.scout(now, w, 0)
	for answers := 1; answers <= 3; answers++ {
		s.sighted(now, tr.last)
		if tr.lost != (answers < 3) {
			t.Fatalf("after %d answers, lost is %v", answers, tr.lost)
		}
	}
}

// A row that has lost relays may be that of one part of its site, and the host may be running in the other.
func TestAHostThatItsRowLacksIsSoughtEagerlyIfItsSiteMayHaveSplit(t *testing.T) {
	for listed, want := range map[int]bool{2: true, 4: false} {
		start := time.Unix(1e9, 0)
		o := newOutpost(start)
		s, row := o.NewRecord(mesh.Host{Site: 1}), &o.atlas.access.Table[1]
		o.atlas.routes[1].mostRelays = 4
		row.Age, row.Relays = 0, []uint8{0, 1, 2, 3}[:listed]
		for age := time.Duration(0); age < 2*despairAfter*scoutEvery; age += 10 * time.Millisecond {
			now := start.Add(age)
			if age < scoutEvery*despairAfter/2 {
				o.flags = nil // it asks once in any case
			}
			s.Posted(now, s.ToPost(now))
			o.live(now)
		}
		if asked := slices.Contains(o.flags, wire.Elsewhere); asked != want {
			t.Errorf("with %d relays of 4 in the row, it has asked for new ways: %v", listed, asked)
		}
	}
}
