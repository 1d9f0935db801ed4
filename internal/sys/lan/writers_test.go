package lan

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/secure"
)

func numbered(sender, n int) *wire.Frame {
	body := bytes.Repeat([]byte{byte(n)}, 8+n*7919%wire.ChunkSize)
	binary.BigEndian.PutUint32(body, uint32(sender))
	binary.BigEndian.PutUint32(body[4:], uint32(n))
	return wire.With(wire.Header{Kind: wire.KindEcho, Class: wire.Bulk}, body)
}

func expect(t *testing.T, conn *secure.Conn, senders, each int) {
	t.Helper()
	check(t, conn.Socket().SetReadDeadline(time.Now().Add(time.Minute)))
	next := make([]int, senders)
	for range senders * each {
		f, err := conn.ReadFrame()
		check(t, err)
		sender := int(binary.BigEndian.Uint32(f.Body()))
		if !bytes.Equal(f.B, numbered(sender, next[sender]).B) {
			t.Fatalf("frame %d of sender %d is another", next[sender], sender)
		}
		next[sender]++
	}
}

func run(t *testing.T, p *Port, receive func(*wire.Frame)) {
	var running sync.WaitGroup
	running.Go(func() { _ = p.Run(receive) })
	t.Cleanup(func() {
		p.conn.Close()
		running.Wait()
	})
}

func TestWhoeverQueuesAFrameWritesIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	near, far := attach(t)
	p := NewPort(near) // it never runs, so it has no writer of its own
	p.Writers = new(Writers)
	p.Writers.Hold()
	for n := range 3 {
		p.Send(numbered(0, n))
	}
	p.Writers.Release(false)
	expect(t, far, 1, 3)
	if len(p.wake) > 0 {
		t.Error("the writer was woken too")
	}
}

func TestAPeerThatReadsNothingHoldsUpNobodyAndLosesNothing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const senders, each = 4, 100 // far more than the kernel takes
	near, far := attach(t)
	p := NewPort(near)
	p.Writers = new(Writers)
	run(t, p, (*wire.Frame).Release)
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for n := range each {
				if sender > 0 { // one never holds, as a tick does not
					p.Writers.Hold()
				}
				if !p.Send(numbered(sender, n)) {
					t.Error("the port is full")
				}
				if sender > 0 {
					p.Writers.Release(n%10 == sender)
				}
			}
		})
	}
	sending.Wait()
	expect(t, far, senders, each)
}

func TestAWriteThatIsCutShortIsFinishedByThePortsWriter(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	near, far := attach(t)
	p, sent := NewPort(near), 0
	p.Writers = new(Writers)
	for ; len(p.batch) == 0; sent++ {
		p.Writers.Hold()
		p.Send(numbered(0, sent))
		p.Writers.Release(false)
	}
	if len(p.wake) == 0 {
		t.Error("nobody is to write the rest")
	}
	run(t, p, (*wire.Frame).Release)
	expect(t, far, 1, sent)
}

func TestABurstEndsBeforeItsReaderWaits(t *testing.T) {
	for _, rest := range [][]byte{nil, {0xff}, {0xff, 0, 0, 1, 2, 3}} { // of a record that never comes whole
		near, far := attach(t)
		p, open, ended := NewPort(near), 0, make(chan int, 100)
		p.EndBurst = func(bool) {
			ended <- open
			open = 0
		}
		const frames = 5
		for n := range frames {
			check(t, far.WriteFrames(numbered(0, n)))
		}
		_, err := far.Socket().Write(rest)
		check(t, err)
		run(t, p, func(*wire.Frame) { open++ })
		for got := 0; got < frames; {
			select {
			case n := <-ended:
				got += n
			case <-time.After(time.Minute):
				t.Fatalf("before %x, only %d frames' bursts have ended", rest, got)
			}
		}
	}
}
