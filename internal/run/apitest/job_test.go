package apitest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

func TestSeveralJobsAndGroupsAtOnce(t *testing.T) {
	for n := range 4 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			ranks := 2 + n%2
			members := joinAll(t, shared.endpoints, jobConfig(t, ranks, 0))
			for range 3 {
				wantCommitted(t, step(t, members, func(rank int, s *braid.Step, _ *braid.Group) {
					each(16, func(group int) {
						count := 1000*group + n
						dst := garbage(2 * count)
						op := s.AllReduce(t.Context(), must(members[rank].Group(group)), dst, gradient(braid.BF16, rank, count), braid.BF16, braid.Sum)
						if err := op.Wait(t.Context()); err != nil || !bytes.Equal(dst, reduced(braid.BF16, braid.Sum, ranks, count)) {
							t.Errorf("group %d at rank %d has a wrong sum, or %v", group, rank, err)
						}
					})
				}))
			}
		})
	}
}

func TestJoinSaysWhatIsWrong(t *testing.T) {
	t.Parallel()
	taken := jobConfig(t, 1, 0)
	joinAll(t, shared.endpoints, taken)
	for word, cfg := range map[string]braid.JobConfig{
		"already joined":   taken,
		"no site is named": {Hosts: map[string][]int{"east": {0}, "mars": {0}}},
		"has no host 99":   {Hosts: map[string][]int{"east": {0, 99}}},
		"do not include":   {Hosts: map[string][]int{"west": {0}}},
		"unknown":          {Schedule: 9},
		"waiting for west": {Name: "nobody comes", Hosts: map[string][]int{"east": {0}, "west": {absentHost}}},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := shared.endpoints[0].Join(ctx, cfg); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("got %v, want the words %q", err, word)
		}
		cancel()
	}
}

func TestClosingAJobAbortsItsStepEverywhere(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, jobConfig(t, 3, 0))
	errs := step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
		s.Barrier(t.Context(), g)
		if rank == 2 {
			members[rank].Close()
		}
	})
	wantAborted(t, errs[:2], "because of north")
	if _, err := members[2].Begin(t.Context()); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Begin after Close: %v", err)
	}
}

func TestARestartedHostFetchesTheLastResult(t *testing.T) {
	t.Parallel()
	endpoints := []*braid.Endpoint{open(0, restartingHost), open(1, restartingHost), open(2, restartingHost)}
	t.Cleanup(func() { each(3, func(rank int) { endpoints[rank].Close() }) })
	cfg, ctx := jobConfig(t, 3, restartingHost), t.Context()
	members := joinAll(t, endpoints, cfg)
	got := garbage(4 * 60001)
	if err := members[0].Fetch(ctx, members[0].group, 0, got); !errors.Is(err, braid.ErrNoResult) {
		t.Errorf("before any commit: %v", err)
	}
	var results [3][]byte
	wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
		results[rank] = garbage(len(got))
		s.AllReduce(ctx, g, results[rank], gradient(braid.F32, rank, len(got)/4), braid.F32, braid.Average)
	}))
	results[0][5]++ // so the first peer that is asked no longer holds what was committed

	endpoints[2].Close()
	endpoints[2] = open(2, restartingHost)
	members[2] = join(endpoints[2], cfg)
	back := members[2]
	if err := back.Fetch(ctx, back.group, 0, got); err != nil || back.Commits() != 1 || !bytes.Equal(got, results[1]) {
		t.Fatalf("it counts %d commits, and fetched a wrong result or %v", back.Commits(), err)
	}
	for _, err := range []error{back.Fetch(ctx, back.group, 1, got), back.Fetch(ctx, back.group, 0, got[4:])} {
		if !errors.Is(err, braid.ErrNoResult) {
			t.Errorf("fetching what was never computed: %v", err)
		}
	}
	if wraps := uint64(1) << 32; int(wraps) != 0 && back.Fetch(ctx, back.group, int(wraps), got) == nil {
		t.Error("an index beyond 32 bits fetched another operation's result")
	}
	if back.Fetch(ctx, nil, 0, got) == nil {
		t.Error("fetching from no group succeeded")
	}

	// The restart aborts one step, which the restarted host may have joined after.
	each(3, func(rank int) {
		for members[rank].Commits() < 2 {
			err := members[rank].group.AllReduce(ctx, make([]byte, 4), make([]byte, 4), braid.F32, braid.Sum)
			if _, aborted := errors.AsType[*braid.AbortedError](err); err != nil && !aborted {
				t.Error(err)
				return
			}
		}
	})
	wantASumToCommit(t, members)
}

func TestASealedStepCommitsWhileItsHostComputes(t *testing.T) {
	t.Parallel()
	const count = 50001
	members := joinAll(t, shared.endpoints, jobConfig(t, 3, 0))
	busy, err := members[0].Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	result := garbage(4 * count)
	busy.AllReduce(t.Context(), members[0].group, result, gradient(braid.F32, 0, count), braid.F32, braid.Sum)
	busy.Seal()
	wantCommitted(t, step(t, members[1:], func(rank int, s *braid.Step, g *braid.Group) {
		s.AllReduce(t.Context(), g, garbage(4*count), gradient(braid.F32, rank+1, count), braid.F32, braid.Sum)
	}))
	if err := busy.Commit(t.Context()); err != nil || !bytes.Equal(result, reduced(braid.F32, braid.Sum, 3, count)) {
		t.Errorf("the host that waited last has a wrong sum, or %v", err)
	}
}
