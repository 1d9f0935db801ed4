// Package deal decides which of a site's hosts has each of a job's dealt groups, so that a slow host has fewer.
//
// After each step every host makes a [Report], and from those its site's [Dealer] makes the [Deal] for the next (dealer.go).
// Sites deal independently. Package collective carries both, and says from which step a deal holds.
//
// Nothing here is safe for concurrent use.
package deal

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// MaxGroups is how many a job may have dealt. One host's report of them all then fits a frame.
	MaxGroups = 8192
	// mostBytes is for all sites' deals together, which travel in one frame. A move takes at most moveBytes, and a host's load loadBytes.
	mostBytes, moveBytes, loadBytes = 48 << 10, 4, 2
	// Loads travel in units of 1/loadUnit, and are less than mostLoad.
	loadUnit, mostLoad = 256, 64
)

// Site is how a job lists one. A host's place is its position in Hosts.
type Site struct {
	Hosts  []mesh.Host
	Listed []mesh.Host // those that its groups go to in turn, until they move
	First  uint32      // the first group that is dealt
	Groups int         // how many are
	Sites  int         // in the job
}

// Move puts a dealt group at another host than its listed one.
type Move struct {
	Group uint32
	Place int
}

// Deal is where one site's groups are. The zero value has them as listed. It is never modified.
type Deal struct {
	Moves []Move    // by group
	Loads []float64 // if there are moves, by place: how many times its listed work each host has
}

// mostMoves returns how many a deal may have. It is not positive if the site is too large for any.
func (s Site) mostMoves() int { return (mostBytes/s.Sites - loadBytes*len(s.Hosts)) / moveBytes }

// Places returns that of each dealt group's host.
func (s Site) Places(d Deal) []int {
	turns, places := make([]int, len(s.Listed)), make([]int, s.Groups)
	for turn, h := range s.Listed {
		turns[turn] = slices.Index(s.Hosts, h)
	}
	for i := range places {
		places[i] = turns[(int(s.First)+i)%len(turns)]
	}
	for _, m := range d.Moves {
		places[m.Group-s.First] = m.Place
	}
	return places
}

// Apply returns a placement with its groups moved as each site's deal says.
func Apply(p mesh.Placement, deals []Deal) mesh.Placement {
	p.Moved, p.Loads = nil, nil
	for rank, d := range deals {
		if len(d.Moves) == 0 {
			continue
		}
		if p.Moved == nil {
			p.Moved, p.Loads = make([]map[uint32]mesh.Host, len(deals)), map[mesh.Host]float64{}
		}
		p.Moved[rank] = make(map[uint32]mesh.Host, len(d.Moves))
		for _, m := range d.Moves {
			p.Moved[rank][m.Group] = p.Hosts[rank][m.Place]
		}
		for place, load := range d.Loads {
			p.Loads[p.Hosts[rank][place]] = load
		}
	}
	return p
}

// Append encodes a deal of this site.
func (s Site) Append(b []byte, d Deal) []byte {
	b = wire.AppendNumbers(b, uint64(len(d.Moves)))
	for _, m := range d.Moves {
		b = wire.AppendNumbers(b, uint64(m.Group-s.First), uint64(m.Place))
	}
	for _, load := range d.Loads {
		b = wire.AppendNumbers(b, uint64(math.Round(load*loadUnit)))
	}
	return b
}

// Read decodes one. It is sound unless r has an error.
func (s Site) Read(r *wire.Reader) (d Deal) {
	count := int(r.Number(uint64(max(s.mostMoves(), 0))))
	for i := 0; i < count && r.Err() == nil; i++ {
		m := Move{s.First + uint32(r.Number(uint64(s.Groups-1))), int(r.Number(uint64(len(s.Hosts) - 1)))}
		r.Require(i == 0 || m.Group > d.Moves[i-1].Group)
		d.Moves = append(d.Moves, m)
	}
	for i := 0; count > 0 && i < len(s.Hosts); i++ {
		d.Loads = append(d.Loads, float64(r.Number(mostLoad*loadUnit-1))/loadUnit)
		r.Require(d.Loads[i] > 0)
	}
	return d
}

// Of returns the deal that puts the groups at some places, given the work of each and the hosts' other work. It is as Read would give it.
func (s Site) Of(places []int, works, pinned []float64) (d Deal) {
	listed, has := slices.Clone(pinned), slices.Clone(pinned)
	for i, home := range s.Places(Deal{}) {
		listed[home] += works[i]
		has[places[i]] += works[i]
		if places[i] != home {
			d.Moves = append(d.Moves, Move{s.First + uint32(i), places[i]})
		}
	}
	for place := 0; d.Moves != nil && place < len(s.Hosts); place++ {
		load := math.Round(loadUnit * (has[place] + 1) / (listed[place] + 1))
		d.Loads = append(d.Loads, min(max(load, 1), mostLoad*loadUnit-1)/loadUnit)
	}
	return d
}

// Report is what one host had to do in a step, and how it coped. Work is in bytes that travel, and the rate in bytes a second each way.
type Report struct {
	Dealt   []float64 // the work of each of its dealt groups, in their order
	Pinned  float64   // and of all its others
	Rate    float64   // the most that it has carried
	Limited bool      // it could have carried no more
}

// Append encodes it.
func (r Report) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendNumbers(b, uint64(r.Pinned), uint64(r.Rate)), r.Limited)
	for _, work := range r.Dealt {
		b = wire.AppendNumbers(b, min(uint64(work), mostWork))
	}
	return b
}

// mostWork takes six bytes.
const mostWork = 1<<42 - 1

// ReadReport decodes all that is left as one. It is sound unless r has an error.
func ReadReport(r *wire.Reader) Report {
	report := Report{Pinned: float64(r.Number(math.MaxInt64)), Rate: float64(r.Number(math.MaxInt64)), Limited: r.Bool()}
	r.Require(report.Rate > 0 || !report.Limited)
	for r.Len() > 0 && r.Err() == nil {
		report.Dealt = append(report.Dealt, float64(r.Number(mostWork)))
	}
	return report
}

// Equal reports whether two deals are the same.
func (d Deal) Equal(other Deal) bool {
	return slices.Equal(d.Moves, other.Moves) && slices.Equal(d.Loads, other.Loads)
}

// Drawn returns a deal with no regard to any host's load. draw is given each group's place, and how many there are, and returns its next.
func (s Site) Drawn(current Deal, draw func(place, hosts int) int) Deal {
	places := s.Places(current)
	for i := range places[:min(len(places), max(s.mostMoves(), 0))] {
		places[i] = draw(places[i], len(s.Hosts))
	}
	return s.Of(places, slices.Repeat([]float64{1}, s.Groups), make([]float64, len(s.Hosts)))
}
