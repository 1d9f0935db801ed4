package apitest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
)

// The race detector cannot see what assembly touches, but the kernel can. Here a step's
// buffers are made unreadable as soon as it ends, so a late worker or port would crash the test.
func TestBuffersMayBeUnmappedAsSoonAsAStepEnds(t *testing.T) {
	const ranks, count = 3, 1 << 20
	want := reduced(braid.F32, braid.Sum, ranks, count)
	for _, codec := range []braid.Codec{braid.Raw, braid.Lossless} {
		t.Run(codec.String(), func(t *testing.T) {
			cfg := jobConfig(t, ranks, 0)
			cfg.Codec = codec
			members := joinAll(t, shared.endpoints, cfg)
			var memory [ranks][]byte
			for rank := range ranks {
				memory[rank] = must(unix.Mmap(-1, 0, 2*len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
				defer unix.Munmap(memory[rank])
				copy(memory[rank], gradient(braid.F32, rank, count))
			}
			whole := time.Hour // so that the first step commits, and shows how long one takes
			for round := range 30 {
				began, abortAfter := time.Now(), whole
				if round > 0 {
					abortAfter = rand.N(whole)
				}
				each(ranks, func(rank int) {
					src, dst := memory[rank][:len(want)], memory[rank][len(want):]
					s := must(members[rank].Begin(t.Context()))
					_ = unix.Mprotect(memory[rank], unix.PROT_READ|unix.PROT_WRITE)
					s.AllReduce(t.Context(), members[rank].group, dst, src, braid.F32, braid.Sum)
					if rank == round%ranks {
						defer time.AfterFunc(abortAfter, func() { s.Abort("a test") }).Stop()
					}
					err := s.Commit(t.Context())
					_, aborted := errors.AsType[*braid.AbortedError](err)
					if !aborted && (err != nil || !bytes.Equal(dst, want)) {
						t.Errorf("round %d at rank %d has a wrong sum, or the error %v", round, rank, err)
					}
					_ = unix.Mprotect(memory[rank], unix.PROT_NONE)
				})
				if round == 0 {
					whole = time.Since(began)
				}
			}
		})
	}
}

func TestAFetchFromAHostThatHasFreedItsResultFindsNone(t *testing.T) {
	const size = 1 << 20
	members := joinAll(t, shared.endpoints, jobConfig(t, 2, 0))
	results := [][]byte{must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)), make([]byte, size)}
	wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
		s.AllReduce(t.Context(), g, results[rank], make([]byte, size), braid.F32, braid.Sum)
	}))
	defer unix.Munmap(results[0])
	_ = unix.Mprotect(results[0], unix.PROT_NONE)
	err := members[1].Fetch(t.Context(), members[1].group, 0, make([]byte, size))
	if !errors.Is(err, braid.ErrNoResult) {
		t.Errorf("got %v, want ErrNoResult", err)
	}
}
