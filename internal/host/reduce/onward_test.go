package reduce

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// holder returns an operation at rank 0 of four, on equal and idle links, and the table of those.
func holder() (*Op, mesh.Table) {
	t := transport.New(transport.Config{Hosts: []int{1, 1, 1, 1}, Relays: []uint8{0}, Credentials: badge.Of(mesh.Host{}), Rand: rand.New(rand.NewPCG(1, 1))}, time.Time{})
	j := NewHost(t, t.Access, new(mesh.Numbering)).NewJob(1, Config{})
	j.SetMembers(mesh.NewPlacement([][]mesh.Host{{{Site: 0}}, {{Site: 1}}, {{Site: 2}}, {{Site: 3}}}, nil), nil)
	for from := range t.Access.Table {
		row := &t.Access.Table[from]
		row.Age = 0
		for to := range row.Links {
			row.Links[to] = mesh.Link{Up: from != to, Capacity: 1e6, RTT: 50 * time.Millisecond}
		}
	}
	return &Op{attempt: &Attempt{job: j}}, t.Access.Table
}

func TestAResultLeavesItsTreeOnlyForARealGain(t *testing.T) {
	for _, c := range []struct {
		name    string
		mode    transport.Mode
		backlog uint64 // of the first planned edge
		keeps   bool
	}{
		{"a short backlog", transport.Edge, 0.3e6, true},
		{"a long backlog", transport.Edge, 2e6, false},
		{"a ring", transport.Planned, 2e6, true},
	} {
		o, table := holder()
		table[0].Work.To[1].Tree = c.backlog
		sl := &slice{owner: anyRoot, trees: schedule.Chain(0, []int{0, 1, 2, 3}), modes: modes{spread: c.mode}, onward: mesh.Below(4)}
		onward := o.divide(time.Time{}, sl)
		if keeps := onward[1] == mesh.SetOf(1, 2, 3); keeps != c.keeps {
			t.Errorf("with %s, the result goes on as %b", c.name, onward[:4])
		}
	}
}

func TestEveryMemberIsNamedToOneHolder(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		o, table := holder()
		for from := range table {
			for to := range table {
				table[from].Links[to].Up = random.IntN(4) > 0
				table[from].Work.To[to].Tree = random.Uint64N(3e6)
			}
		}
		mode := transport.Mode(random.IntN(int(transport.Modes)))
		sl := &slice{trees: schedule.Chain(random.IntN(4), random.Perm(4)), modes: modes{spread: mode}, onward: mesh.SiteSet(random.IntN(16) | 1)}
		named := mesh.SetOf(0)
		for hop, members := range o.divide(time.Time{}, sl) {
			if members&named != 0 || (members != 0 && !members.Has(mesh.Site(hop))) {
				t.Fatalf("hop %d is given %b, after %b", hop, members, named)
			}
			named |= members
		}
		if named != sl.onward {
			t.Fatalf("%b are named, of %b", named, sl.onward)
		}
	}
}
