package planner

import (
	"math"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// tableOf is a scenario's network at a moment, as it truly is.
func tableOf(t testing.TB, name string, atS float64) mesh.Table {
	sc, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	table := newTable(len(sc.Sites))
	for i, site := range sc.Sites {
		table[i].Uplink = mesh.Uplink{Out: site.WANMbps, In: site.WANMbps}.Times(gigabit / 1e3)
	}
	for _, l := range sc.Links {
		from, _ := sc.SiteIndex(l.From)
		to, _ := sc.SiteIndex(l.To)
		mbps, _ := l.Mbps.At(atS, sc.PeriodS)
		table[from].Links[to] = mesh.Link{Up: true, Capacity: mbps * gigabit / 1e3, RTT: scenario.Milliseconds(l.RTTMs)}
	}
	return table
}

// upTo applies an uplink, which is 0 where there is none.
func upTo(uplink, rate float64) float64 {
	if uplink > 0 {
		return min(uplink, rate)
	}
	return rate
}

// boundByCuts is a rate that no all-reduce of all sites can pass. Each site sends and
// receives every byte, and 2(n-1) bytes cross links for each.
func boundByCuts(table mesh.Table) float64 {
	n := len(table)
	out, in := make([]float64, n), make([]float64, n)
	eachLink(table, func(from, to int, link *mesh.Link) {
		out[from] += upTo(table[to].Uplink.In, link.Capacity)
		in[to] += upTo(table[from].Uplink.Out, link.Capacity)
	})
	least, sent, received := math.Inf(1), 0.0, 0.0
	for s, row := range table {
		out, in := upTo(row.Uplink.Out, out[s]), upTo(row.Uplink.In, in[s])
		least, sent, received = min(least, out, in), sent+out, received+in
	}
	return min(least, min(sent, received)/float64(2*n-2))
}

// secondsFor returns when the last link or uplink has carried a load, and the backlog that the table shows.
func secondsFor(table mesh.Table, load map[[2]mesh.Site]float64) (longest float64) {
	out, in := make([]float64, len(table)), make([]float64, len(table))
	eachLink(table, func(from, to int, link *mesh.Link) {
		bytes := load[[2]mesh.Site{mesh.Site(from), mesh.Site(to)}] + float64(table[from].Work.To[to].Tree)
		longest, out[from], in[to] = max(longest, bytes/link.Capacity), out[from]+bytes, in[to]+bytes
	})
	for s, row := range table {
		longest = max(longest, out[s]/upTo(row.Uplink.Out, math.Inf(1)), in[s]/upTo(row.Uplink.In, math.Inf(1)))
	}
	return longest
}
