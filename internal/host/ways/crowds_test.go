package ways

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestAPathsShareFollowsThePairsThatNeedItsLinks(t *testing.T) {
	var c crowds
	for reach, want := range map[int]float64{15: 64e3, 1: 1e3} {
		table := make(mesh.Table, 16)
		for a := range table {
			table[a].Work.To = make([]mesh.Backlog, len(table))
			for b := range table {
				table[a].Links = append(table[a].Links, mesh.Link{Up: a != b && max(a-b, b-a) <= reach, Capacity: 64e3})
			}
		}
		c.update(table)
		p := Path{Sites: []mesh.Site{7, 8}}
		p.survey(table, &c, 1)
		if p.Share != want {
			t.Errorf("with links that reach %d sites on, the share is %v", reach, p.Share)
		}
	}
}

func TestAPaceHoldsOneClassUntilTheQueuesHaveGone(t *testing.T) {
	now := time.Unix(1e9, 0)
	p := &Path{Sites: []mesh.Site{0, 1, 2}, Capacity: 1e6, windows: [wire.Classes]window{wire.Collective: {size: MinWindow}, wire.Bulk: {size: MinWindow}}}
	sent := now
	p.Slow(now, wire.Bulk, sent)
	paced := p.Depart(now, 1, wire.Bulk, wire.ChunkSize)
	p.Land(wire.Bulk, wire.ChunkSize)
	now = now.Add(time.Second)
	p.AdjustPace(now, wire.Bulk, sent, JamTime)
	if !paced || p.AskWindow(now, wire.Bulk) || !p.AskWindow(now, wire.Collective) {
		t.Errorf("the paces are %+v", p.paces)
	}
	p.AdjustPace(now, wire.Bulk, sent, 0)
	if !p.AskWindow(now, wire.Bulk) {
		t.Error("the pace has outlasted the queues")
	}
}
