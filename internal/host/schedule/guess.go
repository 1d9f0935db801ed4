package schedule

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// fastestGuess is in bytes a second. The links set no bound on a job of one site.
const fastestGuess = 1e12

// guess returns a packing with no trees, and about the pace at which some sites could all-reduce.
// It joins the best connected sites one pair after another, and takes the tightest of the divisions on the way.
func guess(table mesh.Table, members mesh.SiteSet) *mesh.Packing {
	d := division{table: table, members: members}
	var longest time.Duration
	for from, row := range table {
		d.part[from] = mesh.Site(from)
		for to, l := range row.Links {
			lost := !members.Has(mesh.Site(from)) && !table.Up(mesh.Site(to), mesh.Site(from)) // its row outlives it
			if lost || !table.Up(mesh.Site(from), mesh.Site(to)) || table.Tied(mesh.Site(from), mesh.Site(to)) {
				continue
			}
			d.capacity[from][to] = l.CapacityOrAssumed()
			if members.Has(mesh.Site(to)) {
				longest = max(longest, l.RTT)
			}
		}
	}
	rate := d.rate()
	for d.join() {
		rate = min(rate, d.rate())
	}
	// A slice makes about three hops.
	return &mesh.Packing{Sites: members, Rate: min(max(rate, 1), fastestGuess), Latency: longest * 3 / 2}
}

// division puts each site in a part, which has the number of one of its sites.
type division struct {
	table    mesh.Table
	members  mesh.SiteSet
	capacity [mesh.MaxSites][mesh.MaxSites]float64
	part     [mesh.MaxSites]mesh.Site
}

// rate returns the most that the links between the parts allow. Every byte enters and leaves each
// part that has a member, and among k of those it crosses 2(k-1) times.
func (d *division) rate() float64 {
	var out, in [mesh.MaxSites]float64
	var allOut, allIn float64
	var parts mesh.SiteSet
	for site, row := range d.table {
		var sends, gets float64
		for other := range d.table {
			if d.part[other] != d.part[site] {
				sends, gets = sends+d.capacity[site][other], gets+d.capacity[other][site]
			}
		}
		sends, gets = min(sends, cmp.Or(row.Uplink.Out, sends)), min(gets, cmp.Or(row.Uplink.In, gets))
		out[d.part[site]] += sends
		in[d.part[site]] += gets
		allOut, allIn = allOut+sends, allIn+gets
		if d.members.Has(mesh.Site(site)) {
			parts = parts.With(d.part[site])
		}
	}
	if parts.Len() < 2 {
		return math.Inf(1)
	}
	rate := min(allOut, allIn) / float64(2*(parts.Len()-1))
	for _, part := range parts.Sites() {
		rate = min(rate, out[part], in[part])
	}
	return rate
}

// join makes one of the two parts whose links are the widest on average, and reports whether any had links.
func (d *division) join() bool {
	var between [mesh.MaxSites][mesh.MaxSites]float64
	var sites [mesh.MaxSites]float64
	for a := range d.table {
		sites[d.part[a]]++
		for b := range d.table {
			between[d.part[a]][d.part[b]] += d.capacity[a][b] + d.capacity[b][a]
		}
	}
	var kept, joined mesh.Site
	var widest float64
	for a := range mesh.Site(len(d.table)) {
		for b := range a {
			if width := between[a][b] / max(sites[a]*sites[b], 1); width > widest {
				kept, joined, widest = a, b, width
			}
		}
	}
	for site := range d.table {
		if d.part[site] == joined {
			d.part[site] = kept
		}
	}
	return widest > 0
}
