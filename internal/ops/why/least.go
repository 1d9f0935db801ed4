package why

import (
	"math"

	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// addLeast counts the links as their sites measured them in the step, and no machine's limits, which nobody has measured.
// It takes the step for an all-reduce of the bytes that travelled, so it needs every host's count, and every site's links.
func (s *step) addLeast(r *Report, links []*link) {
	network, heard := least.Network{}, mesh.SiteSet(0)
	for site, row := range s.table {
		network.Sites = append(network.Sites, least.Site{Name: s.name(mesh.Site(site)), Out: row.Uplink.Out, In: row.Uplink.In})
	}
	for _, l := range links {
		if int(max(l.from, l.to)) < len(s.table) && l.up > 0 {
			heard = heard.With(l.from)
			network.Links = append(network.Links, least.Link{From: int(l.from), To: int(l.to), Rate: max(l.capacity, l.rate),
				DelayS: s.table[l.from].Links[l.to].RTT.Seconds() / 2})
		}
	}
	sent := 0
	for _, p := range s.hosts {
		sent += p.SentBytes
	}
	lacksHosts := len(s.absent) > 0 || len(those(s.silent, isHost)) > 0
	if r.Outcome != trace.Committed.String() || s.open() || lacksHosts || s.members.Len() < 2 || s.members&^heard != 0 {
		return
	}
	// An all-reduce among n sites sends each byte 2(n-1) times. A small one sends more, to save trips.
	work := least.AllReduce{Sites: each(s.members.Sites(), func(site mesh.Site) int { return int(site) }),
		Bytes: min(float64(r.Bytes), float64(sent)/float64(2*(s.members.Len()-1)))}
	if t := least.Of(network, work); !math.IsInf(t.Seconds, 0) && !math.IsNaN(t.Seconds) {
		r.LeastS, r.Binding = t.Seconds, t.Binding
	}
}

func isHost(node mesh.Subject) bool { return node.Role == mesh.HostRole }
