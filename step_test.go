package braid

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// patchCable stands for the relays between endpoints. It has no sockets,
// so that a test can run the blocking calls on synctest's clock.
type patchCable struct {
	ends map[mesh.Host]*Endpoint
	cut  atomic.Bool
}

func newPatchCable(t *testing.T) *patchCable {
	c := &patchCable{ends: make(map[mesh.Host]*Endpoint)}
	for i, host := range []mesh.Host{{Site: 0}, {Site: 0, ID: 1}, {Site: 1}} {
		e := &Endpoint{names: mesh.Numbering{"near", "far"}, jobs: make(map[*Job]bool), closed: t.Context()}
		e.core = endpoint.New(transport.Config{Self: host, Hosts: []int{2, 1}, Relays: []uint8{0},
			Credentials: badge.Of(host), Rand: rand.New(rand.NewPCG(1, uint64(i)))}, e.names[:], time.Now())
		e.core.Access.Attach(0, c)
		e.core.FromRelay(time.Now(), 0, (&wire.Status{{Up: true, Rate: 1e9}, {Up: true, Rate: 1e9}}).Frame())
		e.driver = drive.New(e.core, e.core.Flush)
		t.Cleanup(e.driver.Stop)
		c.ends[host] = e
	}
	return c
}

func (c *patchCable) Send(f *wire.Frame) bool {
	if f.Kind() != wire.KindPacket || c.cut.Load() {
		f.Release()
		return true
	}
	if f.Sites() > 1 {
		f.Advance()
	}
	to := c.ends[f.Dest()]
	time.AfterFunc(time.Millisecond, func() { to.driver.Do(func(now time.Time) { to.core.FromRelay(now, 0, f) }) })
	return true
}

func TestAStepHasOneGraceHoweverManyCallsWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cable := newPatchCable(t)
		// A site's first host could abort alone, so it is the second that is watched.
		go cable.ends[mesh.Host{Site: 0}].Join(t.Context(), JobConfig{})
		go cable.ends[mesh.Host{Site: 1}].Join(t.Context(), JobConfig{})
		job, err := cable.ends[mesh.Host{Site: 0, ID: 1}].Join(t.Context(), JobConfig{})
		if err != nil {
			t.Fatal(err)
		}
		group, _ := job.Group(1)
		step, err := job.Begin(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		cable.cut.Store(true)

		const timeout = time.Second
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		waits := []func(context.Context) error{step.Barrier(ctx, group).Wait, step.Barrier(ctx, group).Wait, step.Commit}
		for i, wait := range waits {
			err := wait(ctx)
			if _, doubt := errors.AsType[*InDoubtError](err); !doubt || time.Since(start) != timeout+decisionTime {
				t.Errorf("call %d returned %v after %v, want doubt after %v", i, err, time.Since(start), timeout+decisionTime)
			}
		}
	})
}
