package transport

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
		p := path{sites: []mesh.Site{7, 8}}
		p.survey(table, &c, 1)
		if p.share != want {
			t.Errorf("with links that reach %d sites on, the share is %v", reach, p.share)
		}
	}
}

func TestAPaceHoldsOneClassUntilTheQueuesHaveGone(t *testing.T) {
	now := time.Unix(1e9, 0)
	p := &path{sites: []mesh.Site{0, 1, 2}, capacity: 1e6}
	f := &flight{message: &Message{Class: wire.Bulk}, sent: now}
	p.slow(now, f)
	f.paced = p.paces[wire.Bulk].spend(now, wire.ChunkSize)
	now = now.Add(time.Second)
	p.adjustPace(now, f, jamTime)
	if !f.paced || p.askWindow(now, wire.Bulk) || !p.askWindow(now, wire.Collective) {
		t.Errorf("the paces are %+v", p.paces)
	}
	p.adjustPace(now, f, 0)
	if !p.askWindow(now, wire.Bulk) {
		t.Error("the pace has outlasted the queues")
	}
}
