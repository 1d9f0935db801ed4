package catchup

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A group's results in a step are the step's head, and then for each
// operation a hash of what was asked, and the size and bytes of what came of it.

// Head describes a step that has committed.
type Head struct {
	Number  uint64
	Members mesh.SiteSet
	Labels  commit.Labels
}

func (h Head) encode() []byte {
	return wire.Append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, h.Number), uint32(h.Members)), h.Labels)
}

// Result is that of one operation.
type Result struct {
	Asked uint64 // a hash of its spec
	Bytes []byte
}

// NewCopy returns a copy, yet to be filled, of one group's results in a step.
func NewCopy(head Head, results []Result) *transfer.Copy {
	segments := [][]byte{head.encode()}
	for _, r := range results {
		segments = append(segments, wire.AppendU64s(nil, r.Asked, uint64(len(r.Bytes))), r.Bytes)
	}
	return transfer.NewCopy(segments)
}

// Replay holds the results of a step that committed without this site. The zero value has none.
type Replay struct {
	Head
	fetched map[uint32][]byte // by group, as they came
	rest    map[uint32][]byte // those that have not been taken
}

// Next copies a group's next result to dst, and returns its pieces, unless the members asked for something else.
func (p *Replay) Next(group uint32, asked uint64, dst []byte) (_ []transfer.Piece, same bool) {
	r := wire.NewReader(p.rest[group])
	theirs, size, rest := r.U64(), r.U64(), r.Rest()
	if r.Err() != nil || theirs != asked || size != uint64(len(dst)) || len(rest) < len(dst) {
		return nil, false
	}
	p.rest[group] = rest[copy(dst, rest):]
	return transfer.PiecesOf(rest[:len(dst)]), true
}

// Exhausted reports whether every result has been taken.
func (p *Replay) Exhausted() bool {
	for _, rest := range p.rest {
		if len(rest) > 0 {
			return false
		}
	}
	return true
}

// add reads one group's results, and returns their size.
func (p *Replay) add(group uint32, results []byte) (int, error) {
	if p.fetched == nil {
		p.fetched, p.rest = map[uint32][]byte{}, map[uint32][]byte{}
	}
	r := wire.NewReader(results)
	p.Head = Head{r.U64(), mesh.SiteSet(r.U32()), wire.Read[commit.Labels](&r)}
	p.fetched[group], p.rest[group] = results, r.Rest()
	return len(p.rest[group]), r.Err()
}

// Due returns the step that follows the caller's state, once its results have come, and the same until Served.
func (r *Replica) Due(now time.Time) *Replay {
	if r.fetch == nil {
		return nil
	}
	return r.fetch.unpack(now)
}

// Served says that the caller has begun the step that was due.
func (r *Replica) Served(now time.Time) {
	r.fetch.due = nil
	r.fetch.advance(now)
}

func (c *fetch) unpack(now time.Time) *Replay {
	if c.due != nil || len(c.results) == 0 {
		return c.due
	}
	done, failed := c.results[0].result()
	if failed {
		c.giveUp(now)
	}
	if !done {
		return nil
	}
	due, size := new(Replay), 1
	for i, group := range c.groups {
		added, err := due.add(group, c.results[0][i].Take())
		if err != nil { // see overrunResults
			c.replica.overruns++
			c.giveUp(now)
			return nil
		}
		size += added
	}
	c.sizes.result = size
	c.inflow.take(now, size)
	c.due, c.results, c.ahead = due, c.results[1:], min(int(min(aheadBytes, c.intake(aheadTime)+float64(size)))/size+1, aheadCommits)
	return due
}
