package ways

import "github.com/braid-net/braid/internal/proto/mesh"

// crowds counts the pairs of sites whose shortest paths cross each link. In a full mesh that is one. In the
// middle of a chain of sixteen it is 64, and if each pair took a fiftieth of the link for scouts, nothing else would cross.
type crowds struct {
	up    [mesh.MaxSites]mesh.SiteSet // the links that were counted on
	pairs [mesh.MaxSites][mesh.MaxSites]uint16
}

// update counts again if a link has come or gone.
func (c *crowds) update(table mesh.Table) {
	if up := table.LastUp(); up != c.up {
		*c = crowds{up: up}
		for from := range mesh.Site(len(table)) {
			c.add(from)
		}
	}
}

// add counts one site's paths.
func (c *crowds) add(from mesh.Site) {
	var before [mesh.MaxSites]mesh.Site
	reached := mesh.SetOf(from)
	for queue := []mesh.Site{from}; len(queue) > 0; queue = queue[1:] {
		next := (c.up[queue[0]] &^ reached).Sites()
		for i := range next {
			to := next[(i+int(from))%len(next)] // or all would be counted through the lowest of equal sites
			before[to], reached, queue = queue[0], reached.With(to), append(queue, to)
			for at := to; at != from; at = before[at] {
				c.pairs[before[at]][at]++
			}
		}
	}
}

// OnlyCrowded reports whether a route has no detour beside a path, whose links many pairs share so that their least windows
// cannot fit. More bounces would only show that again, each after seconds, while other paths took the room.
func (r *Route) OnlyCrowded(p *Path) bool {
	return p == r.Shortest && len(r.Detours) == 0 && Seconds(MinWindow/p.Share) > pacedWait
}
