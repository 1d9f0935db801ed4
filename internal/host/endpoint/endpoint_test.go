package endpoint_test

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/stream"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var megabyte = make([]byte, 1<<20)

// pump writes all that a stream takes and, unless far is nil, reads all that has arrived.
func (o *overlay) pump(near, far *stream.Stream) (read int) {
	for n := 1; n > 0; o.sites[0].Flush(o.now) {
		n, _ = near.Write(o.now, megabyte)
	}
	for n := 1; far != nil && n > 0; read += n {
		n, _ = far.Read(o.now, megabyte)
	}
	return read
}

func TestAFastReaderThatStopsStallsOnlyItsOwnStream(t *testing.T) {
	o := newOverlay(t, 2)
	l := o.listen(1)
	near, far := o.connect(l)
	for range 60 {
		o.pump(near, far)
		o.step()
	}
	for range 100 {
		o.pump(near, nil)
		o.step()
	}
	if held := o.sites[1].Streams.Buffered(); held > 256<<20 {
		t.Errorf("the reader's endpoint holds %d bytes", held)
	}
	near, far = o.connect(l)
	read := 0
	o.until(time.Second, "sending 20 MB beside the stalled stream", func() bool {
		read += o.pump(near, far)
		return read > 20<<20
	})
}

func TestSmallWritesThatAreNotReadCostLittleMemory(t *testing.T) {
	for _, size := range []int{8, 2100} {
		o := newOverlay(t, 2)
		near, far := o.connect(o.listen(1))
		var sent []byte
		for i := 0; i < 20000 && len(sent) < 400<<10; i++ {
			piece := bytes.Repeat([]byte{byte(i)}, size)
			n, _ := near.Write(o.now, piece)
			sent = append(sent, piece[:n]...)
			if i%100 == 0 {
				o.step()
			}
			o.sites[0].Flush(o.now)
		}
		o.until(time.Second, "delivering", func() bool { return o.sites[0].Streams.Buffered() == 0 })
		if held := o.sites[1].Streams.Buffered(); held > 3*len(sent) {
			t.Errorf("%d bytes in writes of %d take %d of memory", len(sent), size, held)
		}
		got := make([]byte, len(sent)+1)
		if n, _ := far.Read(o.now, got); !bytes.Equal(got[:n], sent) {
			t.Errorf("writes of %d: the %d bytes read are not the %d written", size, n, len(sent))
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// wantPlateau fails if attacking for as long again costs the victim more memory.
func wantPlateau(t *testing.T, o *overlay, attack func()) {
	t.Helper()
	attack()
	before := liveHeap()
	attack()
	if grown := liveHeap() - before; grown > 8<<20 {
		t.Errorf("memory grew by another %d MB", grown>>20)
	}
	runtime.KeepAlive(o)
}

func TestAPeerThatBreaksStreamsAndNeverAcknowledgesCostsBoundedMemory(t *testing.T) {
	o := newOverlay(t, 2)
	l := o.listen(1)
	o.connect(l)
	const kindOpen, kindData = 1, 5
	victim, id := o.sites[1], uint64(1)
	message := func(kind byte, id, number uint64) []byte {
		b, draft := wire.Begin(nil)
		return draft.End(wire.AppendU64s(append(b, kind), id, number))
	}
	wantPlateau(t, o, func() {
		for range 150000 {
			id++
			o.forge(0, 1, transport.TypeStream, message(kindOpen, id, port))
			o.forge(0, 1, transport.TypeStream, message(kindData, id, 1<<60)) // far beyond its window
			l.Accept()
			victim.Flush(o.now)
			for _, f := range victim.outbox {
				f.Release()
			}
			victim.outbox = nil
		}
	})
}

func TestFetchingOneResultOverAndOverCostsBoundedMemory(t *testing.T) {
	o := newOverlay(t, 2)
	jobs, steps := o.begin(0)
	for _, s := range steps {
		s.Submit(o.now, 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: 1 << 20}, make([]byte, 1<<20), megabyte, nil)
	}
	o.commit(steps)
	var request []byte
	o.tamper = func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeTransfer) && request == nil {
			request = bytes.Clone(p.Payload)
		}
	}
	fetch := jobs[0].Fetch(o.now, 0, 0, make([]byte, 1<<20))
	o.until(time.Second, "fetching", func() bool { done, err := fetch.Result(); return done && err == nil })
	wantPlateau(t, o, func() {
		for range 50 {
			request[wire.MessageOverhead+16]++ // the digest, which means nothing in a request
			o.forge(0, 1, transport.TypeTransfer, request)
		}
	})
}

// Only the order within a group is prescribed. Here the leader starts a large
// operation first, which the others start only once they have a small one's result.
func TestGroupsDoNotWaitForEachOther(t *testing.T) {
	o := newOverlay(t, 3)
	_, steps := o.begin(0)
	o.sites[0].FromRelay(o.now, 0, wire.With(wire.Header{Kind: wire.KindPlan}, wire.AppendPlan(nil, treePlan(1e6), 0)))
	o.sites[0].Tick(o.now)
	const large, small = 0, 1
	submit := func(rank mesh.Site, group uint32) *collective.Op {
		src := make([]byte, [...]int{large: 4 << 20, small: 4}[group])
		return steps[rank].Submit(o.now, group, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: len(src)}, bytes.Clone(src), src, nil)
	}
	submit(0, large)
	submit(0, small)
	one, two := submit(1, small), submit(2, small)
	o.until(10*time.Second, "the small operation", func() bool { return one.Complete() && two.Complete() })
	submit(1, large)
	submit(2, large)
	o.commit(steps)
}

func TestAClosedStreamWaitsForItsReader(t *testing.T) {
	for name, cutOff := range map[string]bool{"that is slow": false, "that is cut off": true} {
		o := newOverlay(t, 2)
		near, far := o.connect(o.listen(1))
		o.writeAndClose(near, megabyte)
		o.passTime(6*time.Minute, cutOff)
		if read, err := o.readAll(far); read != len(megabyte) || err != io.EOF {
			t.Errorf("a reader %s got %d bytes of %d, and then %v", name, read, len(megabyte), err)
		}
	}
}

func TestAStreamWaitsThoughItsListenerHasNotHeardThatItIsOpen(t *testing.T) {
	o := newOverlay(t, 2)
	l := o.listen(1)
	near := o.sites[0].Streams.Dial(o.now, mesh.Host{Site: 1}, port)
	o.until(time.Second, "dialling", near.Established)
	o.writeAndClose(near, []byte("all of it"))
	o.passTime(6*time.Minute, true)
	var far *stream.Stream
	o.until(time.Minute, "accepting", func() bool {
		far = l.Accept()
		return far != nil
	})
	if read, err := o.readAll(far); read != len("all of it") || err != io.EOF {
		t.Errorf("the reader got %d bytes, and then %v", read, err)
	}
}

func TestAClosedStreamIsDroppedWhenItsHostLeavesTheCluster(t *testing.T) {
	o := newOverlay(t, 2)
	near, _ := o.connect(o.listen(1))
	o.writeAndClose(near, megabyte)
	o.sites[0].SetHosts([]int{1, 0})
	o.until(time.Minute, "dropping it", func() bool { return o.sites[0].Streams.Buffered() == 0 })
}

func (o *overlay) writeAndClose(s *stream.Stream, data []byte) {
	o.until(time.Second, "writing", func() bool {
		n, _ := s.Write(o.now, data)
		data = data[n:]
		return len(data) == 0
	})
	s.Close(o.now)
}

func (o *overlay) readAll(s *stream.Stream) (read int, err error) {
	buffer := make([]byte, 1<<20)
	o.until(time.Minute, "reading", func() bool {
		var n int
		n, err = s.Read(o.now, buffer)
		read += n
		return err != nil
	})
	return read, err
}

// passTime steps for a while; if cutOff, with every packet made invalid.
func (o *overlay) passTime(d time.Duration, cutOff bool) {
	if cutOff {
		o.tamper = func(p *wire.Packet) { p.From = 0 }
	}
	for end := o.now.Add(d); o.now.Before(end); {
		o.step()
	}
	o.tamper = nil
}
