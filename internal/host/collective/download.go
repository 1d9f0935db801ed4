package collective

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// inquireEvery is how often members that have not described a blob are asked again.
	inquireEvery  = 300 * time.Millisecond
	mostDoublings = 3 // of that, to about sourcePatience
	// A member is kept busy with as many pieces as it sent in the last sourceWindow, which
	// is a few round trips. So a fast one is asked for more, and none holds up the end for long.
	sourceWindow = 600 * time.Millisecond
	leastPieces  = 16
	askPieces    = 8 // in one message
	// sourcePatience is how long a member may send nothing before others are asked instead.
	sourcePatience = 2 * time.Second
	// A request is taken for lost once the member has answered one that was made lostAfter later.
	lostAfter = sourceWindow
)

// download is a blob on its way from all the members that have it.
type download struct {
	name     blobName
	inquired time.Time
	repeats  int // of the inquiry, since a member last described the blob
	offers   map[mesh.Site]blobDigest
	offered  time.Time // when the first came
	lacking  mesh.SiteSet

	// Once a digest has been chosen.
	chosen  bool
	digest  blobDigest
	data    []byte
	unasked []int           // pieces, ascending
	asked   map[int]request // by piece
	missing int
}

// request says whom a piece was asked of, and when.
type request struct {
	of mesh.Site
	at time.Time
}

// source is one member, as the sender of all this host's downloads.
type source struct {
	owes           int // pieces
	heard          time.Time
	answered       time.Time // when the newest request that it has answered was made
	window         time.Time // when the present one began
	earlier, sofar int       // pieces that came in the last window, and in this
}

func (s *source) room(now time.Time) int {
	if now.Sub(s.window) >= sourceWindow {
		s.window, s.earlier, s.sofar = now, s.sofar, 0
	}
	return max(leastPieces, s.earlier, 2*s.sofar) - s.owes
}

func (d *download) done() bool { return d.chosen && d.missing == 0 }

// underway reports whether every piece has come or been asked for.
func (d *download) underway() bool { return d.chosen && len(d.unasked) == 0 }

// inquiryDue reports whether members should be asked about the blob. Many results are wanted at once, and
// on a slow link questions about them all would keep out the answers, so those are repeated ever more rarely.
func (d *download) inquiryDue(now time.Time) bool {
	wait := inquireEvery
	if !d.name.state {
		wait <<= min(d.repeats, mostDoublings)
	}
	return !d.underway() && now.Sub(d.inquired) >= wait
}

// choose settles on the digest that most members offer, once most of them agree or all have had
// time to answer. Members' states are the same unless the caller has let them drift, or one is damaged.
func (d *download) choose(now time.Time, members mesh.SiteSet) {
	if d.chosen || len(d.offers) == 0 {
		return
	}
	votes, most := map[blobDigest]int{}, 0
	for _, site := range members.Sites() {
		if digest, ok := d.offers[site]; ok {
			votes[digest]++
			if votes[digest] > most {
				d.digest, most = digest, votes[digest]
			}
		}
	}
	if most == 0 || (2*most <= (members&^d.lacking).Len() && now.Sub(d.offered) < 2*inquireEvery) {
		return
	}
	d.chosen, d.missing, d.data = true, d.digest.pieces(), make([]byte, d.digest.size)
	d.asked = map[int]request{}
	for i := range d.missing {
		d.unasked = append(d.unasked, i)
	}
}

// servedBy reports whether a member has the blob that was chosen.
func (d *download) servedBy(site mesh.Site) bool {
	digest, ok := d.offers[site]
	return d.chosen && ok && digest == d.digest
}

// takeRun marks the next few pieces in a row as asked of a member.
func (d *download) takeRun(now time.Time, site mesh.Site) (first, count int) {
	first = d.unasked[0]
	for count < min(askPieces, len(d.unasked)) && d.unasked[count] == first+count {
		d.asked[first+count] = request{site, now}
		count++
	}
	d.unasked = d.unasked[count:]
	return first, count
}

// takeBack gives up on what a member was asked for, and returns how many pieces that is.
// The member must describe the blob again before it is asked for more.
func (d *download) takeBack(site mesh.Site) (count int) {
	delete(d.offers, site)
	return d.unask(func(r request) bool { return r.of == site })
}

// unask forgets some requests, so that their pieces are asked for again, and returns how many pieces that is.
func (d *download) unask(match func(request) bool) (count int) {
	for i, r := range d.asked {
		if match(r) {
			delete(d.asked, i)
			d.unasked = append(d.unasked, i)
			count++
		}
	}
	if count > 0 {
		slices.Sort(d.unasked)
	}
	return count
}

// store keeps a piece that is missing, and returns the request for it, if one is open. That need
// not be to the sender: on a crowded link pieces come after they have been taken back.
func (d *download) store(t transfer) (r request, owed bool) {
	r, owed = d.asked[t.first]
	place, unasked := slices.BinarySearch(d.unasked, t.first)
	missing := owed || unasked
	if !missing || t.digest != d.digest || len(t.body) != len(pieceOf(d.data, t.first)) {
		return request{}, false
	}
	if unasked {
		d.unasked = slices.Delete(d.unasked, place, place+1)
	}
	delete(d.asked, t.first)
	copy(pieceOf(d.data, t.first), t.body)
	d.missing--
	return r, owed
}

// intact reports whether the pieces add up to what the members described.
func (d *download) intact() bool { return xxh3.Hash128(d.data) == d.digest.hash }
