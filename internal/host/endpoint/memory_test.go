package endpoint_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// outages are the ways in which site 1 can be lost to site 0. Messages wait in a different place in each.
var outages = map[string]func(o *overlay){
	"dead host": func(o *overlay) { o.tamper = func(p *wire.Packet) { p.From = 0 } },
	"no path": func(o *overlay) {
		o.sites[0].status[1].Up = false
		o.step()
	},
}

// loseSiteOne leaves site 0 with a message that is never acknowledged or cancelled, for others to wait behind.
func loseSiteOne(o *overlay, outage func(*overlay)) {
	near, _ := o.connect(o.listen(1))
	outage(o)
	near.Abort(o.now)
	for range 1000 {
		o.step()
	}
}

func TestCancelledMessagesForALostHostCostNoMemory(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			o := newOverlay(t, 2)
			loseSiteOne(o, outage)
			wantPlateau(t, o, func() {
				for range 1000 {
					for range 100 {
						o.sites[0].Streams.Dial(o.now, mesh.Host{Site: 1}, port).Abort(o.now)
					}
					o.step()
				}
			})
		})
	}
}

func TestAnAbortedStepsBuffersAreFreed(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			o := newOverlay(t, 2)
			_, steps := o.begin(0)
			loseSiteOne(o, outage)
			step, dst := steps[0], make([]byte, len(megabyte))
			watched := weak.Make(&dst[0])
			step.Submit(o.now, 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: len(dst)}, dst, megabyte, nil)
			step.Abort(o.now, "a test")
			o.until(time.Minute, "aborting", func() bool { _, decided := step.Outcome(); return decided })
			steps[0] = nil
			runtime.GC()
			if watched.Value() != nil {
				t.Error("the endpoint still holds dst")
			}
			runtime.KeepAlive(o)
		})
	}
}

// broadcast commits a step that gives both sites size random bytes, and returns site 1's copy.
func (o *overlay) broadcast(steps []*collective.Step, size int) (result []byte) {
	src := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(src)
	for _, s := range steps {
		result = make([]byte, size)
		s.Submit(o.now, 0, collective.Spec{Kind: collective.Broadcast, Size: size}, result, src, nil)
	}
	o.commit(steps)
	return result
}

func (o *overlay) await(fetch *transfer.Download) (err error) {
	o.until(time.Minute, "fetching", func() (done bool) {
		done, err = fetch.Result()
		return done
	})
	return err
}

// What is copied in answer to one message is copied with the endpoint locked.
func TestAFetchIsServedALittleAtATime(t *testing.T) {
	const size = 96 << 20
	o := newOverlay(t, 2)
	jobs, steps := o.begin(0)
	result, got := o.broadcast(steps, size), make([]byte, size)
	asked := false
	o.tamper = func(p *wire.Packet) { asked = asked || p.Type == uint8(transport.TypeTransfer) }
	before := liveHeap()
	fetch := jobs[0].Fetch(o.now, 0, 0, got)
	o.until(time.Second, "asking", func() bool { return asked })
	if copied := liveHeap() - before; copied > size/8 {
		t.Errorf("one request made its server copy %d MB", copied>>20)
	}
	if err := o.await(fetch); err != nil || !bytes.Equal(got, result) {
		t.Errorf("the result was not fetched: %v", err)
	}
}

// A result is read while it is being served, so its owner can take it away halfway.
func TestAResultThatGoesDuringAFetchIsNotServed(t *testing.T) {
	const size = 32 << 20
	o := newOverlay(t, 2)
	jobs, steps := o.begin(0)
	result := o.broadcast(steps, size)
	o.tamper = func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeTransfer) && len(p.Payload) > 1000 {
			result[size-1], o.tamper = ^result[size-1], nil
		}
	}
	got, want := make([]byte, size), bytes.Clone(result)
	err := o.await(jobs[0].Fetch(o.now, 0, 0, got))
	if (err == nil && !bytes.Equal(got, want)) || (err != nil && !errors.Is(err, transfer.ErrUnavailable)) {
		t.Errorf("got %v; want the committed bytes or %v", err, transfer.ErrUnavailable)
	}
}

// After the next commit the caller may free the buffer, and the agent unmaps it.
func TestAResultIsNotReadAfterTheNextCommit(t *testing.T) {
	const size = 96 << 20
	o := newOverlay(t, 2)
	jobs, steps := o.begin(0)
	o.broadcast(steps, size)
	serving := false
	o.tamper = func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeTransfer) && len(p.Payload) > 1000 {
			serving, p.From = true, 0 // lost, so that the fetch outlasts the next step
		}
	}
	fetch := jobs[0].Fetch(o.now, 0, 0, make([]byte, size))
	o.until(time.Second, "serving", func() bool { return serving })
	o.commit([]*collective.Step{jobs[0].Begin(o.now), jobs[1].Begin(o.now)})
	o.tamper = nil
	if err := o.await(fetch); !errors.Is(err, transfer.ErrUnavailable) {
		t.Errorf("got %v, want %v", err, transfer.ErrUnavailable)
	}
}
