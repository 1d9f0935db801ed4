package naming

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// grants has the relays that have stored a claim, and have named every other run of its name.
type grants map[relay]grant

type grant struct {
	candidate
	hold
	sources, unmet []panel.Address // see panel.Answer
}

// note takes in a grant, which came when so many questions had been asked.
func (g grants) note(a *panel.Answer, asked uint64) {
	h := g[relayOf(a.Voter)].hold
	if h.life != a.Voter.Life {
		h = hold{life: a.Voter.Life, after: asked}
	}
	h.upTo = max(h.upTo, a.Number)
	g[relayOf(a.Voter)] = grant{candidate{a.Voter, a.Unfit}, h, a.Sources, a.Unmet}
}

func (g grants) has(r relay) bool { return g[r].life != 0 }

// strangersTo counts those that may have been added after another relay, and have yet to meet it.
func (g grants) strangersTo(r relay, among []relay) (count int) {
	for _, other := range among {
		if slices.Contains(g[other].unmet, panel.Address{Site: r.site, Relay: r.id}) {
			count++
		}
	}
	return count
}

func (g grants) at(site mesh.Site) (all []candidate) {
	for r, granted := range g {
		if r.site == site {
			all = append(all, granted.candidate)
		}
	}
	return all
}

// standsFor reports whether a relay has caught up with all of these others since it started, and has granted again since each of them first did.
func (g grants) standsFor(r relay, all []relay) bool {
	return g.has(r) && !slices.ContainsFunc(all, func(other relay) bool {
		return other != r && (!slices.Contains(g[r].sources, panel.Address{Site: other.site, Relay: other.id}) || g[r].upTo <= g[other].after)
	})
}
