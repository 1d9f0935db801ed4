package custody

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// tableOf reads a letter for each host, and a space between sites.
func tableOf(text string) (t Table) {
	for site, letters := range strings.Fields(text) {
		var row Site
		for id, letter := range letters {
			row.Hosts, row.Words = append(row.Hosts, mesh.Host{Site: mesh.Site(site), ID: uint16(id)}), append(row.Words, Word(strings.IndexRune("-dsH", letter)))
		}
		t = append(t, row)
	}
	return t
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		table   string
		groups  Groups
		fate    Fate
		sources []mesh.Site
		awaited []mesh.Host
		doubted bool
	}{
		{table: ""},
		{table: "H- H-"},
		{table: "H- -- -H", fate: Fetch, sources: []mesh.Site{0, 2}},
		{table: "H- ds", fate: Wait, sources: []mesh.Site{0, 1}, awaited: []mesh.Host{{Site: 1, ID: 1}}},
		{table: "H- -d", fate: Wait, sources: []mesh.Site{0, 1}, doubted: true},
		{table: "Hd -s", fate: Wait, sources: []mesh.Site{0, 1}, awaited: []mesh.Host{{Site: 1, ID: 1}}},
		{table: "H- H-", groups: Groups{Given: 1}, fate: Fetch, sources: []mesh.Site{0, 1}},
		{table: "H- -H-", fate: Fetch, sources: []mesh.Site{0, 1}},
		{table: "H- -H-", groups: Groups{Seen: 4}}, // group 3 is at the second host of two, and the first of three
	} {
		v := tableOf(c.table).Decide(c.groups)
		var sources []mesh.Site
		for _, hosts := range v.Sources {
			sources = append(sources, hosts[0].Site)
		}
		if v.Fate != c.fate || !reflect.DeepEqual(sources, c.sources) || !reflect.DeepEqual(v.Awaited, c.awaited) || v.Doubted != c.doubted {
			t.Errorf("%q with %+v comes to %+v", c.table, c.groups, v)
		}
	}
}

func TestTheVerdictIsThatOfLookingAtEveryGroup(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var text []byte
		for range 1 + r.IntN(4) {
			for range 1 + r.IntN(5) {
				text = append(text, "--dsHH"[r.IntN(6)])
			}
			text = append(text, ' ')
		}
		table, groups, worst := tableOf(string(text)), 1+r.IntN(80), Holds
		for group := range uint32(groups) {
			best := Lacks
			for _, s := range table {
				best = max(best, s.Words[slices.Index(s.Hosts, mesh.HostOf(s.Hosts, group))])
			}
			worst = min(worst, best)
		}
		if got, want := table.Decide(Groups{groups, uint64(groups)}).Fate, [...]Fate{Lost, Wait, Wait, Fetch}[worst]; got != want {
			t.Fatalf("%q with %d groups comes to %v, not %v", text, groups, got, want)
		}
	}
}
