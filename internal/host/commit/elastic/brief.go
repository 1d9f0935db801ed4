package elastic

import (
	"bytes"
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/zeebo/xxh3"
)

// Among many sites most of a notice is its record's lists, which change only with the members. A *brief* is a notice with those bytes cut
// out, for a delegate that has lately sent the same. It puts them back if their hash is right, and otherwise the notice is as good as lost.

// leastCut is the fewest bytes that are worth cutting out.
const leastCut = 256

// lists returns the encoding of the record's lists.
func (r *record) lists() []byte {
	encoded := wire.NewReader(wire.Append(nil, r.roster))
	encoded.Enter() // inside a record they are no message of their own
	return encoded.Rest()
}

// cutFor returns the bytes that notices to some contacts need not have, if any.
func (p *post) cutFor(to []*contact, r *record) []byte {
	if len(to) == 0 || to[0].host.Site == p.cfg.Self.Site {
		return nil
	}
	if of := [2]uint64{r.job, r.round}; p.cutOf != of {
		p.cutOf, p.cut = of, r.lists()
	}
	if len(p.cut) < leastCut {
		return nil
	}
	return p.cut
}

// hasLists reports whether a contact has lately had those of a record, and is not about to be discarded.
func (p *post) hasLists(c *contact, r *record) bool {
	n := c.latest
	return p.hears(c) && !n.leaving && n.failure == commit.Healthy && n.record.job == r.job && n.record.view == r.view
}

// abridge returns an encoded notice as a brief, or as it is if there is nothing to cut.
func abridge(notice, cut []byte) []byte {
	before, after, found := bytes.Cut(notice, cut)
	if len(cut) == 0 || !found {
		return notice
	}
	return slices.Concat(wire.AppendNumbers(wire.AppendU64s([]byte{commit.KindBrief}, xxh3.Hash(cut)), uint64(len(before))), before, after)
}

// restore returns a message as it was before abridge. It reports false for a brief whose lists this host does not have.
func (p *post) restore(from mesh.Host, b []byte) (whole []byte, ok bool) {
	r := wire.NewReader(b)
	if r.U8() != commit.KindBrief {
		return b, true
	}
	hash, at, rest := r.U64(), r.Number(uint64(len(b))), r.Rest()
	if r.Err() != nil || at > uint64(len(rest)) {
		return b, true // and then found malformed
	}
	cut := p.cut
	if c := p.remote(from); xxh3.Hash(cut) != hash && c != nil && c.last != nil { // the sender has yet to hear of a change
		cut = c.last.record.lists()
	}
	return slices.Concat(rest[:at], cut, rest[at:]), xxh3.Hash(cut) == hash
}
