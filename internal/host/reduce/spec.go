package reduce

import (
	"fmt"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec/quantize"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Kind is a kind of operation.
type Kind uint8

// A barrier is an all-reduce of nothing: no one has its result until all have begun it.
const (
	AllReduce Kind = iota + 1
	ReduceScatter
	Broadcast
	AllGather
	Barrier
	Reduce
	Gather
	Scatter
	AllToAll
)

func (k Kind) String() string {
	if k < AllReduce || k > AllToAll {
		return "unknown operation"
	}
	return [...]string{"all-reduce", "reduce-scatter", "broadcast", "all-gather", "barrier", "reduce", "gather", "scatter", "all-to-all"}[k-1]
}

// Spec is all that members must agree on about an operation.
type Spec struct {
	Kind    Kind
	Type    tensor.DType // of the kinds that add
	Average bool
	Root    uint8 // of the kinds that have one, as a rank
	Size    int   // bytes of one member's input; of a scatter or an all-to-all, of the part of it that is for one member
}

func (s Spec) String() string {
	switch {
	case s.Kind == Barrier:
		return "barrier"
	case s.Kind == Broadcast, s.Kind == Scatter:
		return fmt.Sprintf("%v of %d bytes from rank %d", s.Kind, s.Size, s.Root)
	case s.Kind == AllGather, s.Kind == AllToAll:
		return fmt.Sprintf("%v of %d bytes", s.Kind, s.Size)
	case s.Kind == Gather:
		return fmt.Sprintf("gather of %d bytes to rank %d", s.Size, s.Root)
	case s.Kind == Reduce:
		whole := Spec{Kind: AllReduce, Type: s.Type, Average: s.Average, Size: s.Size}
		return fmt.Sprintf("%s to rank %d", strings.TrimPrefix(whole.String(), "all-"), s.Root)
	case s.Average:
		return fmt.Sprintf("%v (average) of %d bytes of %v", s.Kind, s.Size, s.Type)
	}
	return fmt.Sprintf("%v (%v) of %d bytes of %v", s.Kind, s.Type.Rule(), s.Size, s.Type)
}

func (s Spec) reduces() bool { return s.Kind == AllReduce || s.Kind == Barrier || !s.spreads() }
func (s Spec) spreads() bool { return s.Kind != ReduceScatter && s.Kind != Reduce }

// multipliesFloats reports whether every input must reach the root as it is. A partial product
// cannot travel: it may be far outside its type's range, though the whole is within it.
func (s Spec) multipliesFloats() bool { return s.Type.Rule() == tensor.Multiply && !s.Type.Integer() }

// pairwise reports whether each slice goes from one member to one other, and so needs no trees.
func (s Spec) pairwise() bool { return s.Kind == Gather || s.Kind == Scatter || s.Kind == AllToAll }

// Shared reports whether every member gets the same result.
func (s Spec) Shared() bool { return s.spreads() && !s.pairwise() }

func (s Spec) rooted() bool {
	return s.Kind == Broadcast || s.Kind == Reduce || s.Kind == Gather || s.Kind == Scatter
}

// Check reports whether buffers of the given lengths suit the operation, at one rank of a group.
func (s Spec) Check(rank, ranks, dst, src int) error {
	if s.rooted() && int(s.Root) >= ranks {
		return fmt.Errorf("%v: the root must be a rank from 0 to %d", s.Kind, ranks-1)
	}
	wantSrc := s.Size
	if s.Kind == Scatter || s.Kind == AllToAll {
		wantSrc *= ranks
	}
	switch s.Kind {
	case AllReduce, ReduceScatter, Reduce:
		if !s.Type.Element().Valid() {
			return fmt.Errorf("%v: unknown element type", s.Kind)
		}
		if !s.Type.Valid() {
			return fmt.Errorf("%v: %q is for integers, not %v", s.Kind, s.Type.Rule(), s.Type)
		}
		if s.Average && s.Type.Integer() {
			return fmt.Errorf("%v: an average needs floats, not %v; take the sum and divide it", s.Kind, s.Type)
		}
		if s.Size%s.Type.Size() != 0 {
			return fmt.Errorf("%v: %d bytes is not a whole number of %v elements", s.Kind, s.Size, s.Type)
		}
	case Broadcast, Scatter:
		if int(s.Root) != rank {
			wantSrc = src // ignored
		}
	}
	if wantDst := s.ResultSize(rank, ranks); dst != wantDst || src != wantSrc {
		return fmt.Errorf("%v: dst has %d bytes and src %d; they need %d and %d", s, dst, src, wantDst, wantSrc)
	}
	return nil
}

// ResultSize returns the length of a rank's dst.
func (s Spec) ResultSize(rank, ranks int) int {
	switch s.Kind {
	case ReduceScatter, Reduce:
		return s.part(rank+1, ranks) - s.part(rank, ranks)
	case Gather:
		if rank != int(s.Root) {
			return 0
		}
		return s.Size * ranks
	case AllGather, AllToAll:
		return s.Size * ranks
	}
	return s.Size
}

// part returns where a rank's part of a reduce-scatter begins. A reduce is one whose root's part is the whole.
func (s Spec) part(rank, ranks int) int {
	switch {
	case s.Kind != Reduce:
		return s.Size / s.Type.Size() * rank / ranks * s.Type.Size()
	case rank > int(s.Root):
		return s.Size
	}
	return 0
}

// work returns what a slice asks of the links, in bytes of all-reduce.
func (s Spec) work(size int) int {
	if s.Kind == AllReduce {
		return size
	}
	return (size + 1) / 2
}

// turnsOf orders slices by their places in their owners' parts.
func turnsOf(slices []slice) (turns []int) {
	place := make([]int, len(slices))
	for i := range slices {
		turns = append(turns, i)
		if i > 0 && slices[i].owner == slices[i-1].owner {
			place[i] = place[i-1] + 1
		}
	}
	sort.SliceStable(turns, func(a, b int) bool { return place[turns[a]] < place[turns[b]] })
	return turns
}

// anyRoot marks a slice that may be rooted wherever suits the links.
const anyRoot = -1

// evenSize returns that of each slice of so many bytes, but for the last.
func evenSize(bytes, most int) int {
	// A lossy codec's blocks then lie where they would if the tensor were not cut.
	align := greatestCommonDivisor(most, 4*quantize.BlockLen)
	count := max((bytes+most-1)/most, 1)
	return ((bytes+count-1)/count + align - 1) / align * align
}

// cut returns an operation's slices. Offsets are into the input if the
// operation adds, and otherwise into the result. Each member's part has at
// least one slice, even if empty, so that no operation ends without its peers.
func (s Spec) cut(ranks, sliceSize int) []slice {
	var all []slice
	add := func(root, from, to int) (added []slice) {
		first, size := len(all), evenSize(to-from, sliceSize)
		for at := from; at < to || at == from; at += max(size, 1) {
			all = append(all, slice{owner: root, offset: at, source: at - from, size: min(size, to-at)})
		}
		return all[first:]
	}
	// pass adds what one member sends to one other, from and to the parts with these numbers.
	pass := func(sender, receiver, srcPart, dstPart, size int) {
		added := add(sender, dstPart*s.Size, dstPart*s.Size+size)
		for i := range added {
			added[i].source, added[i].only = added[i].source+srcPart*s.Size, mesh.SetOf(mesh.Site(receiver))
		}
	}
	switch s.Kind {
	case AllReduce, Barrier:
		add(anyRoot, 0, s.Size)
	case Broadcast:
		add(int(s.Root), 0, s.Size)
	case AllGather:
		for rank := range ranks {
			add(rank, rank*s.Size, (rank+1)*s.Size)
		}
	case ReduceScatter, Reduce:
		for rank := range ranks {
			added := add(rank, s.part(rank, ranks), s.part(rank+1, ranks))
			for i := range added {
				added[i].only = mesh.SetOf(mesh.Site(rank))
			}
		}
	case Gather:
		for rank := range ranks {
			pass(rank, int(s.Root), 0, rank, s.Size)
			if rank != int(s.Root) {
				pass(int(s.Root), rank, 0, 0, 0)
			}
		}
	case Scatter:
		for rank := range ranks {
			pass(int(s.Root), rank, rank, 0, s.Size)
		}
	case AllToAll:
		for pair := range ranks * ranks {
			sender, receiver := pair/ranks, pair%ranks
			pass(sender, receiver, receiver, sender, s.Size)
		}
	}
	return all
}

// Hash is the same for two specs only if they are.
func (s Spec) Hash() uint64 { return xxh3.Hash(s.append(nil)) }

// DefaultSliceSize makes each slice one chunk.
const DefaultSliceSize = wire.ChunkSize
