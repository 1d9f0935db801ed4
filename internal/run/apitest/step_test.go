package apitest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid"
)

// whole encodes small whole numbers, which every type holds and adds exactly.
func whole(t braid.DType, count int, value func(i int) int) []byte {
	b := make([]byte, 0, count*t.Size())
	for i := range count {
		v := value(i)
		f32 := math.Float32bits(float32(v))
		switch {
		case t == braid.F32:
			b = binary.LittleEndian.AppendUint32(b, f32)
		case t == braid.BF16 || v == 0:
			b = binary.LittleEndian.AppendUint16(b, uint16(f32>>16))
		default:
			exponent := bits.Len(uint(v)) - 1
			b = binary.LittleEndian.AppendUint16(b, uint16((exponent+15)<<10|v<<(10-exponent)&0x3ff))
		}
	}
	return b
}

// input is a multiple of 6, so that its average over up to three ranks is whole too.
func input(rank, i int) int { return 6 * ((i*7 + i/1000 + rank*3) % 11) }

func gradient(t braid.DType, rank, count int) []byte {
	return whole(t, count, func(i int) int { return input(rank, i) })
}

func reduced(t braid.DType, r braid.Reduction, ranks, count int) []byte {
	return whole(t, count, func(i int) (sum int) {
		for rank := range ranks {
			sum += input(rank, i)
		}
		if r == braid.Average {
			return sum / ranks
		}
		return sum
	})
}

func garbage(size int) []byte { return bytes.Repeat([]byte{0xa5}, size) }

func wantCommitted(t *testing.T, errs []error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// wantAborted checks that every member has the same abort, and that it says each of the words.
func wantAborted(t *testing.T, errs []error, words ...string) *braid.AbortedError {
	t.Helper()
	var first *braid.AbortedError
	for rank, err := range errs {
		aborted, ok := errors.AsType[*braid.AbortedError](err)
		if !ok {
			t.Fatalf("rank %d got %v, want an abort", rank, err)
		}
		if rank == 0 {
			first = aborted
		}
		if aborted.Step != first.Step || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(err.Error(), w) }) {
			t.Errorf("rank %d got %q, want step %d and the words %q", rank, err, first.Step, words)
		}
	}
	return first
}

func wantASumToCommit(t *testing.T, members []member) {
	t.Helper()
	const count = 50001
	results := make([][]byte, len(members))
	each(len(members), func(rank int) {
		results[rank] = garbage(4 * count)
		if err := members[rank].group.AllReduce(t.Context(), results[rank], gradient(braid.F32, rank, count), braid.F32, braid.Sum); err != nil {
			t.Errorf("rank %d: %v", rank, err)
		} else if !bytes.Equal(results[rank], reduced(braid.F32, braid.Sum, len(members), count)) {
			t.Errorf("rank %d has a wrong sum", rank)
		}
	})
}

func TestEveryOperationOnEveryType(t *testing.T) {
	for _, c := range []struct {
		ranks        int
		schedule     braid.Schedule
		reproducible bool
	}{{1, braid.Auto, false}, {1, braid.Ring, false}, {2, braid.Auto, false}, {2, braid.Ring, false},
		{3, braid.Auto, false}, {3, braid.Ring, false}, {3, braid.Trees, false}, {3, braid.Auto, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cfg := jobConfig(t, c.ranks, 0)
			cfg.Schedule, cfg.Reproducible = c.schedule, c.reproducible
			members := joinAll(t, shared.endpoints, cfg)
			for _, count := range []int{0, 1, 2, 1001, 70001} {
				checks := make([][]func(), c.ranks)
				wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
					checks[rank] = startEveryOperation(t, s, g, rank, c.ranks, count)
				}))
				for _, check := range slices.Concat(checks...) {
					check()
				}
			}
		})
	}
}

// startEveryOperation returns the checks to make once the step has committed.
func startEveryOperation(t *testing.T, s *braid.Step, g *braid.Group, rank, ranks, count int) (checks []func()) {
	ctx := t.Context()
	expect := func(what string, want []byte) (dst []byte) {
		dst = garbage(len(want))
		checks = append(checks, func() {
			if !bytes.Equal(dst, want) {
				t.Errorf("%s of %d elements is wrong at rank %d", what, count, rank)
			}
		})
		return dst
	}
	for _, dtype := range []braid.DType{braid.F32, braid.BF16, braid.F16} {
		src := gradient(dtype, rank, count)
		for _, r := range []braid.Reduction{braid.Sum, braid.Average} {
			want := reduced(dtype, r, ranks, count)
			part := want[rank*count/ranks*dtype.Size() : (rank+1)*count/ranks*dtype.Size()]
			s.AllReduce(ctx, g, expect(fmt.Sprint("all-reduce ", dtype, r), want), src, dtype, r)
			s.ReduceScatter(ctx, g, expect(fmt.Sprint("reduce-scatter ", dtype, r), part), src, dtype, r)
		}
	}
	odd := func(rank int) []byte { return gradient(braid.F16, rank, count)[count:] }
	var all []byte
	for root := range ranks {
		s.Broadcast(ctx, g, expect("broadcast", odd(root)), odd(rank), root)
		all = append(all, odd(root)...)
	}
	s.AllGather(ctx, g, expect("all-gather", all), odd(rank))
	root := count % ranks
	atRoot := func(want []byte) []byte {
		if rank != root {
			return nil
		}
		return want
	}
	s.Reduce(ctx, g, expect("reduce", atRoot(reduced(braid.F32, braid.Sum, ranks, count))), gradient(braid.F32, rank, count), braid.F32, braid.Sum, root)
	s.Gather(ctx, g, expect("gather", atRoot(all)), odd(rank), root)
	s.Scatter(ctx, g, expect("scatter", odd(rank)), all, root)
	s.AllToAll(ctx, g, expect("all-to-all", bytes.Repeat(odd(rank), ranks)), all)
	if err := s.Barrier(ctx, g).Wait(ctx); err != nil {
		t.Error(err)
	}
	return checks
}

func TestNaNAndInfinitiesGiveTheSameBitsEverywhere(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, jobConfig(t, 3, 0))
	for dtype, v := range map[braid.DType]struct{ one, most, inf, sign uint32 }{
		braid.F32:  {0x3f800000, 0x7f7fffff, 0x7f800000, 1 << 31},
		braid.BF16: {0x3f80, 0x7f7f, 0x7f80, 1 << 15},
		braid.F16:  {0x3c00, 0x7bff, 0x7c00, 1 << 15},
	} {
		const nan = 1 // stands for any
		cases := []struct {
			inputs [3]uint32
			want   uint32
		}{
			{[3]uint32{v.inf, v.one, v.one}, v.inf},
			{[3]uint32{v.one, v.inf | v.sign, v.one}, v.inf | v.sign},
			{[3]uint32{v.most, v.most, v.most}, v.inf},
			{[3]uint32{v.sign, v.sign, v.sign}, v.sign},
			{[3]uint32{v.inf, v.one, v.inf | v.sign}, nan},
			{[3]uint32{v.inf | 1, v.inf | 2, v.inf | v.sign | 3}, nan},
		}
		var results [3][]byte
		wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
			var src []byte
			for _, c := range cases {
				src = append(src, binary.LittleEndian.AppendUint32(nil, c.inputs[rank])[:dtype.Size()]...)
			}
			results[rank] = garbage(len(src))
			s.AllReduce(t.Context(), g, results[rank], src, dtype, braid.Sum)
		}))
		if !bytes.Equal(results[0], results[1]) || !bytes.Equal(results[0], results[2]) {
			t.Errorf("%v: the results differ: %x", dtype, results)
		}
		for i, c := range cases {
			var element [4]byte
			copy(element[:dtype.Size()], results[0][i*dtype.Size():])
			if got := binary.LittleEndian.Uint32(element[:]); (c.want != nan && got != c.want) || (c.want == nan && got&^v.sign <= v.inf) {
				t.Errorf("%v: %x sum to %x", dtype, c.inputs, got)
			}
		}
	}
}

func TestMembersThatDisagreeAreAllToldHow(t *testing.T) {
	type op func(ctx context.Context, s *braid.Step, g *braid.Group)
	allReduce := func(size int, dtype braid.DType, r braid.Reduction) op {
		return func(ctx context.Context, s *braid.Step, g *braid.Group) {
			s.AllReduce(ctx, g, make([]byte, size), make([]byte, size), dtype, r)
		}
	}
	broadcast := func(root int) op {
		return func(ctx context.Context, s *braid.Step, g *braid.Group) {
			s.Broadcast(ctx, g, make([]byte, 8), make([]byte, 8), root)
		}
	}
	usual, nothing := allReduce(400, braid.F32, braid.Sum), func(context.Context, *braid.Step, *braid.Group) {}
	for name, c := range map[string]struct {
		most, odd op
		words     []string
	}{
		"size":            {usual, allReduce(404, braid.F32, braid.Sum), []string{"400 bytes", "404 bytes"}},
		"empty":           {usual, allReduce(0, braid.F32, braid.Sum), []string{"400 bytes", " 0 bytes"}},
		"type":            {usual, allReduce(400, braid.BF16, braid.Sum), []string{"f32", "bf16"}},
		"reduction":       {usual, allReduce(400, braid.F32, braid.Average), []string{"sum", "average"}},
		"kind":            {usual, broadcast(0), []string{"all-reduce", "broadcast"}},
		"root":            {broadcast(0), broadcast(1), []string{"rank 0", "rank 1"}},
		"missing":         {usual, nothing, []string{"all-reduce", "no such operation"}},
		"extra":           {nothing, usual, []string{"all-reduce", "no such operation"}},
		"extra broadcast": {nothing, broadcast(0), []string{"broadcast", "no such operation"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := joinAll(t, shared.endpoints, jobConfig(t, 3, 0))
			for odd := range members {
				wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
					if rank == odd {
						c.odd(t.Context(), s, g)
					} else {
						c.most(t.Context(), s, g)
					}
				}), c.words...)
			}
			wantASumToCommit(t, members)
		})
	}
}

// Each of these used to commit, with a wrong result or with an input destroyed.
func TestOperationsOfAStepMayNotWriteEachOthersBuffers(t *testing.T) {
	t.Parallel()
	members, ctx := joinAll(t, shared.endpoints, jobConfig(t, 2, 0)), t.Context()
	const size, firstDst, firstSrc, free, alsoFree = 8, 0, 16, 32, 48
	for name, second := range map[string]struct{ dst, src int }{
		"dst on dst":                  {firstDst + 4, free},
		"dst on src":                  {firstSrc - 4, free},
		"src on a dst with no result": {alsoFree, firstDst + 4},
	} {
		t.Run(name, func(t *testing.T) {
			started := make(chan struct{})
			wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
				b, at := make([]byte, 64), second
				if rank == 0 {
					<-started // so that the other rank's first operation cannot finish
					at.dst, at.src = alsoFree, free
				} else {
					defer close(started)
				}
				s.AllReduce(ctx, g, b[firstDst:][:size], b[firstSrc:][:size], braid.F32, braid.Sum)
				s.AllReduce(ctx, g, b[at.dst:][:size], b[at.src:][:size], braid.F32, braid.Sum)
			}), "because of west", "overlaps")
		})
	}
}

func TestOperationsOfAStepMayShareAnInputOrReadAResult(t *testing.T) {
	t.Parallel()
	members, ctx := joinAll(t, shared.endpoints, jobConfig(t, 2, 0)), t.Context()
	const count = 100
	wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
		src, sum, again, mean := gradient(braid.F32, rank, count), garbage(4*count), garbage(4*count), garbage(4*count)
		first := s.AllReduce(ctx, g, sum, src, braid.F32, braid.Sum)
		s.AllReduce(ctx, g, again, src, braid.F32, braid.Sum)
		err := first.Wait(ctx)
		err = errors.Join(err, s.AllReduce(ctx, g, mean, sum, braid.F32, braid.Average).Wait(ctx))
		if err != nil || !bytes.Equal(mean, reduced(braid.F32, braid.Sum, 2, count)) {
			t.Errorf("rank %d has a wrong result, or %v", rank, err)
		}
	}))
}

func TestAWrongCallAbortsTheStepAndSaysWhy(t *testing.T) {
	t.Parallel()
	members, ctx, b := joinAll(t, shared.endpoints, jobConfig(t, 2, 0)), t.Context(), make([]byte, 64)
	for word, call := range map[string]func(*braid.Step, *braid.Group) *braid.Op{
		"overlaps": func(s *braid.Step, g *braid.Group) *braid.Op {
			return s.AllReduce(ctx, g, b[:8], b[4:12], braid.F32, braid.Sum)
		},
		"whole number": func(s *braid.Step, g *braid.Group) *braid.Op {
			return s.AllReduce(ctx, g, b[:7], b[8:15], braid.F32, braid.Sum)
		},
		"element type": func(s *braid.Step, g *braid.Group) *braid.Op {
			return s.ReduceScatter(ctx, g, b[:4], b[8:16], 99, braid.Sum)
		},
		"reduction": func(s *braid.Step, g *braid.Group) *braid.Op {
			return s.AllReduce(ctx, g, b[:8], b[8:16], braid.F32, braid.Xor+1)
		},
		"they need 16":      func(s *braid.Step, g *braid.Group) *braid.Op { return s.AllGather(ctx, g, b[:8], b[8:16]) },
		"root":              func(s *braid.Step, g *braid.Group) *braid.Op { return s.Broadcast(ctx, g, b[:8], nil, -1) },
		"they need 6 and 6": func(s *braid.Step, g *braid.Group) *braid.Op { return s.AllToAll(ctx, g, b[:7], b[8:15]) },
		"scatter: the root": func(s *braid.Step, g *braid.Group) *braid.Op { return s.Scatter(ctx, g, b[:8], nil, 2) },
		"group":             func(s *braid.Step, _ *braid.Group) *braid.Op { return s.Barrier(ctx, nil) },
	} {
		wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
			if rank == 1 {
				if err := call(s, g).Wait(ctx); err == nil || !strings.Contains(err.Error(), word) {
					t.Errorf("got %v, want the words %q", err, word)
				}
			}
		}), "because of west", word)
	}
}

func TestAnAbortLeavesInputsIntactAndTheRetryCommits(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, jobConfig(t, 3, 0))
	const count = 500000
	var inputs [3][]byte
	wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
		inputs[rank] = gradient(braid.F32, rank, count)
		s.AllReduce(t.Context(), g, garbage(4*count), inputs[rank], braid.F32, braid.Sum)
		if rank == 2 {
			s.Abort("the loss diverged")
		}
	}), "because of north", "the loss diverged")
	for rank, src := range inputs {
		if !bytes.Equal(src, gradient(braid.F32, rank, count)) || members[rank].Commits() != 0 {
			t.Errorf("rank %d: its input has changed, or it counts a commit", rank)
		}
		clear(src) // which the race detector would catch anyone still reading
	}
	wantASumToCommit(t, members)
	if step, ok := members[0].LastCommit(); members[0].Commits() != 1 || step != 1 || !ok {
		t.Errorf("%d commits, the last being step %d", members[0].Commits(), step)
	}
}

func TestACancelledContextAbortsTheStepEverywhere(t *testing.T) {
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	for name, giveUp := range map[string]func(context.Context, *braid.Step, *braid.Group) error{
		"operation": func(ctx context.Context, s *braid.Step, g *braid.Group) error {
			return s.Barrier(cancelled, g).Wait(ctx)
		},
		"wait": func(ctx context.Context, s *braid.Step, g *braid.Group) error {
			return s.Barrier(ctx, g).Wait(cancelled)
		},
		"commit": func(ctx context.Context, s *braid.Step, g *braid.Group) error {
			s.Barrier(ctx, g)
			return s.Commit(cancelled)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, gaveUp := joinAll(t, shared.endpoints, jobConfig(t, 3, 0)), make(chan struct{})
			wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
				if rank == 0 {
					if giveUp(t.Context(), s, g) == nil {
						t.Error("a barrier ended though the others had not begun it")
					}
					close(gaveUp)
				}
				<-gaveUp
			}))
			wantASumToCommit(t, members)
		})
	}
}

// A host that gives a step up skips the rest of its operations. That is not a
// mismatch, which would be reported first and might name another site.
func TestAnAbortMidwayNamesTheSiteThatAskedForIt(t *testing.T) {
	t.Parallel()
	members, ctx := joinAll(t, shared.endpoints, jobConfig(t, 3, 0)), t.Context()
	for range 20 {
		aborted := wantAborted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
			barrier := s.Barrier(ctx, g)
			if rank > 0 {
				s.AllGather(ctx, g, make([]byte, 24), make([]byte, 8))
			} else if barrier.Wait(ctx) == nil {
				s.Abort("changed its mind")
			}
		}), "changed its mind")
		if want := members[0].Sites()[0]; aborted.Site != want {
			t.Fatalf("%v: want %s named", aborted, want)
		}
	}
}

func TestEveryElementTypeAddsAsItself(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, jobConfig(t, 2, 0))
	wantDouble[float32](t, members, 1.5, 3)
	wantDouble[float64](t, members, 1.5, 3)
	wantDouble[braid.BFloat16](t, members, 0x3fc0, 0x4040)
	wantDouble[braid.Float16](t, members, 0x3e00, 0x4200)
	wantDouble[uint8](t, members, 100, 200)
	wantDouble[int8](t, members, -3, -6)
	wantDouble[int16](t, members, 200, 400)
	wantDouble[int32](t, members, 1<<15, 1<<16)
	wantDouble[int64](t, members, 1<<31, 1<<32)
}

func wantDouble[T braid.Element](t *testing.T, members []member, value, want T) {
	each(len(members), func(site int) {
		m, src, whole, part := members[site], []T{value, value}, make([]T, 2), make([]T, 1)
		s := must(m.Begin(t.Context()))
		braid.AllReduce(t.Context(), s, m.group, whole, src, braid.Sum)
		braid.ReduceScatter(t.Context(), s, m.group, part, src, braid.Sum)
		if err := s.Commit(t.Context()); err != nil || whole[1] != want || part[0] != want {
			t.Errorf("twice %v of %T gave %v and %v: %v", value, value, whole, part, err)
		}
	})
}
