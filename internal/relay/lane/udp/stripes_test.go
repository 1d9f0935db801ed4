package udp

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// wideLink is a source that never runs dry, on a link that is said to be fast and is sent on slowly.
type wideLink struct{}

func (wideLink) Next(_ time.Time, controlOnly bool) *wire.Frame {
	if controlOnly {
		return nil
	}
	return sealedChunk(0, 5000)
}

func (wideLink) Return(_ time.Time, f *wire.Frame) { f.Release() }

func (wideLink) Report(time.Time, lane.State) lane.Advice {
	return lane.Advice{Pace: mesh.Pace{Rate: 40 * mbit, Capacity: 100_000 * mbit, Batch: MaxBatch}}
}

func TestEveryStripeOfAFastLaneCarries(t *testing.T) {
	const stripes, enough = 3, 100
	server, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer drive.Go(t.Context(), server.Run)()
	var keys []Keys
	for i := range byte(stripes) {
		keys = append(keys, func(acks bool, _ uint32) []byte { return wire.AppendBool(bytes.Repeat([]byte{i}, KeySize-1), acks) })
	}
	want, delivered := sealedChunk(0, 5000).B, drive.NewSignal()
	id, remove := server.Add(func(f *wire.Frame) {
		if !bytes.Equal(f.B, want) {
			t.Error("a frame has changed")
		}
		delivered.Raise()
	}, keys...)
	defer remove()
	var carrying sync.WaitGroup
	var firsts [stripes]sync.Once
	carrying.Add(stripes)
	defer drive.Go(t.Context(), lane.NewStripes(wideLink{}, stripes, func(i int, source lane.Source) lane.Lane {
		l := NewLane(0, id+uint32(i), keys[i], counted{source, func() { firsts[i].Do(carrying.Done) }})
		l.Aim(server.Addr().AddrPort())
		return l
	}).Run)()
	carrying.Wait()
	for range enough {
		<-delivered
	}
}

// counted tells of each report that frames have been acknowledged.
type counted struct {
	lane.Source
	acknowledged func()
}

func (c counted) Report(now time.Time, s lane.State) lane.Advice {
	if s.Delivered > 0 {
		c.acknowledged()
	}
	return c.Source.Report(now, s)
}
