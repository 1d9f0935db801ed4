package schedule

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func openingOn(table mesh.Table, sites mesh.SiteSet, hosts int) *Opening {
	return New(&access.Client{Table: table}, sites.Sites(), true).Opening(time.Unix(1e9, 0), hosts, false, false)
}

func TestInputsGoToAllOnlyWhileThatBeatsASecondHop(t *testing.T) {
	const hop = 0.025 + hopTime
	slowLink, noLink := evenTable(6, 10e6), evenTable(3, 10e6)
	slowLink[4].Links[5].Capacity = 1e5
	uplink := evenTable(6, 10e6)
	uplink[3].Uplink.In = 5e6
	noLink[0].Links[2].Up = false
	for name, c := range map[string]struct {
		table mesh.Table
		most  float64
	}{
		"even links":           {evenTable(6, 10e6), 10e6 * hop},
		"an uplink":            {uplink, 5e6 / 5 * hop},
		"a slow link":          {slowLink, 1e5 * hop},
		"a missing link":       {noLink, 10e6 / 2 * hopTime},
		"more than one host's": {evenTable(32, 1e9), hostBurst / 31},
	} {
		if got := float64(openingOn(c.table, mesh.Below(len(c.table)), 1).Direct); got > 1.01*c.most || got < c.most/2 {
			t.Errorf("%s: %.0f bytes go direct, not %.0f", name, got, c.most)
		}
	}
}

func TestAnOpeningCanBeReadWhateverTheTableSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		table, sites := wildTable(random)
		sent := openingOn(table, sites, 1)
		r := wire.NewReader(sent.Append(nil))
		if got := ReadOpening(&r, sites.Len()); !reflect.DeepEqual(got, sent) {
			t.Fatalf("%+v is read as %+v", sent, got)
		}
	}
}

func TestOnlyALargeStepOpensWithThePlansTrees(t *testing.T) {
	chain := Chain(3, []int{0, 1, 2, 3})
	trees := []mesh.Tree{{Root: 3, Reduce: chain.Reduce, Spread: chain.Spread, Weight: 1}}
	up, now := &access.Client{Table: evenTable(4, 10e6)}, time.Unix(1e9, 0)
	up.Plan.Offer(now, &mesh.Plan{Packings: []mesh.Packing{{Sites: mesh.Below(4), Rate: 10e6, Trees: trees}}}, 0)
	s := New(up, mesh.Below(4).Sites(), true)
	for _, large := range []bool{false, true, false} {
		for _, got := range s.Opening(now, 1, false, large).Trees {
			if (got.Hash == chain.Hash) != large {
				t.Fatalf("large %v: it has %+v", large, got)
			}
		}
	}
}

func BenchmarkOpeningOfThirtyTwoSites(b *testing.B) {
	plan := &mesh.Plan{Packings: []mesh.Packing{*improvise(&mesh.Packing{Sites: mesh.Below(32), Rate: 150e6}, evenTable(32, 10e6))}}
	up, now := &access.Client{Table: evenTable(32, 10e6)}, time.Unix(1e9, 0)
	up.Plan.Offer(now, plan, 0)
	for b.Loop() {
		New(up, mesh.Below(32).Sites(), true).Opening(now, 1, false, false)
	}
}
