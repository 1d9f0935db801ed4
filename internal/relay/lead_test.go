package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// takesLead lets the rig's relay, which hears no sibling, write and send a table.
func (r *rig) takesLead() {
	r.now = r.now.Add(time.Second)
	r.Tick(r.now)
}

func gossip(table mesh.Table) *wire.Frame {
	return wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{0, here}}, wire.AppendTable(nil, table))
}

// tableWithCapacity has heard only from site 0, of its link to this site.
func tableWithCapacity(capacity float64) mesh.Table {
	table := mesh.NewTable(sites)
	table[0].Age, table[0].Links[here] = 0, mesh.Link{Up: true, Capacity: capacity}
	return table
}

func TestDamagedGossipIsRejectedAndCounted(t *testing.T) {
	whole := gossip(tableWithCapacity(1 << 20))
	for bit := range 8 * len(whole.Body()) {
		r, f := newRig(t), whole.Clone()
		f.Body()[bit/8] ^= 1 << (bit % 8)
		r.FromLane(r.now, 0, f)
		if r.Table(r.now).Up(0, here) || r.Stats().Dropped[Damaged] != 1 {
			t.Fatalf("with bit %d flipped the row is %+v, and the drops are %v", bit, r.Table(r.now)[0], r.Stats().Dropped)
		}
	}
}

// passedOn returns site 0's row as site 2 gets it from the rig's relay.
func (r *rig) passedOn(t *testing.T) mesh.Row {
	r.takesLead()
	f := r.Outlet(2).Next(r.now, false)
	table, err := wire.DecodeTable(f.Body(), sites)
	if err != nil {
		t.Fatal(err)
	}
	return table[0]
}

func TestARowIsPassedOnAsItsSiteWroteIt(t *testing.T) {
	r := newRig(t)
	r.FromLane(r.now, 0, gossip(tableWithCapacity(1<<20)))
	r.rows[0].Links[here].Capacity = 4096 // the relay's memory is faulty
	if got := r.passedOn(t).Links[here].Capacity; got != 1<<20 {
		t.Errorf("the next site is told a capacity of %v", got)
	}
}

func TestARowDamagedInMemorySpoilsNoTable(t *testing.T) {
	r := newRig(t)
	r.FromLane(r.now, 0, gossip(tableWithCapacity(1<<20)))
	r.rows[0].Sealed[9] ^= 1
	if row := r.passedOn(t); row.Age != mesh.NeverHeard || r.Stats().Dropped[Damaged] != 1 {
		t.Errorf("the next site is told %+v, and the drops are %v", row, r.Stats().Dropped)
	}
}
