package collective

import (
	"fmt"

	"github.com/braid-net/braid/internal/host/codec/quantize"
	"github.com/braid-net/braid/internal/host/tensor"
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
)

func (k Kind) String() string {
	if k < AllReduce || k > Barrier {
		return "unknown operation"
	}
	return [...]string{"all-reduce", "reduce-scatter", "broadcast", "all-gather", "barrier"}[k-1]
}

// Spec is all that members must agree on about an operation.
type Spec struct {
	Kind    Kind
	Type    tensor.DType // of the kinds that add
	Average bool
	Root    uint8 // of a broadcast, as a rank
	Size    int   // bytes of one member's input
}

func (s Spec) String() string {
	switch {
	case s.Kind == Barrier:
		return "barrier"
	case s.Kind == Broadcast:
		return fmt.Sprintf("broadcast of %d bytes from rank %d", s.Size, s.Root)
	case s.Kind == AllGather:
		return fmt.Sprintf("all-gather of %d bytes", s.Size)
	case s.Average:
		return fmt.Sprintf("%v (average) of %d bytes of %v", s.Kind, s.Size, s.Type)
	}
	return fmt.Sprintf("%v (%v) of %d bytes of %v", s.Kind, s.Type.Rule(), s.Size, s.Type)
}

func (s Spec) reduces() bool { return s.Kind != Broadcast && s.Kind != AllGather }
func (s Spec) spreads() bool { return s.Kind != ReduceScatter }

// Check reports whether buffers of the given lengths suit the operation, at one rank of a group.
func (s Spec) Check(rank, ranks, dst, src int) error {
	wantDst, wantSrc := s.Size, s.Size
	switch s.Kind {
	case AllReduce, ReduceScatter:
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
		if s.Kind == ReduceScatter {
			wantDst = s.part(rank+1, ranks) - s.part(rank, ranks)
		}
	case AllGather:
		wantDst *= ranks
	case Broadcast:
		if int(s.Root) >= ranks {
			return fmt.Errorf("broadcast: the root must be a rank from 0 to %d", ranks-1)
		}
		if int(s.Root) != rank {
			wantSrc = src // ignored
		}
	}
	if dst != wantDst || src != wantSrc {
		return fmt.Errorf("%v: dst has %d bytes and src %d; they need %d and %d", s, dst, src, wantDst, wantSrc)
	}
	return nil
}

// part returns where a rank's part of a reduce-scatter begins.
func (s Spec) part(rank, ranks int) int { return s.Size / s.Type.Size() * rank / ranks * s.Type.Size() }

// anyRoot marks a slice that may be rooted wherever suits the links.
const anyRoot = -1

// cut returns an operation's slices. Offsets are into the input if the
// operation adds, and otherwise into the result. Each member's part has at
// least one slice, even if empty, so that no operation ends without its peers.
func (s Spec) cut(ranks, sliceSize int) []slice {
	var all []slice
	// A lossy codec's blocks then lie where they would if the tensor were not cut.
	align := greatestCommonDivisor(sliceSize, 4*quantize.BlockLen)
	add := func(root, from, to int) {
		count := max((to-from+sliceSize-1)/sliceSize, 1)
		size := ((to-from+count-1)/count + align - 1) / align * align
		for at := from; at < to || at == from; at += max(size, 1) {
			all = append(all, slice{owner: root, offset: at, size: min(size, to-at)})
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
	case ReduceScatter:
		for rank := range ranks {
			add(rank, s.part(rank, ranks), s.part(rank+1, ranks))
		}
	}
	return all
}

// DefaultSliceSize makes each slice one chunk.
const DefaultSliceSize = wire.ChunkSize
