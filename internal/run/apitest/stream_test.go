package apitest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

func connect(t *testing.T, from, to *braid.Endpoint) (near, far *braid.Conn) {
	listener := must(to.Listen(0))
	defer listener.Close()
	near = must(from.Dial(t.Context(), listener.Addr().String()))
	far = must(listener.Accept()).(*braid.Conn)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

// wantEcho sends bytes, closes that half, and has the far end answer only then.
func wantEcho(t *testing.T, near, far *braid.Conn, size int) {
	t.Helper()
	sent := noise(size)
	each(2, func(end int) {
		if end == 1 {
			request, err := io.ReadAll(far)
			if _, failed := far.Write(request); err != nil || failed != nil {
				t.Error(err, failed)
			}
			far.Close()
			return
		}
		if _, err := near.Write(sent); err != nil || near.CloseWrite() != nil {
			t.Error("writing failed:", err)
		}
		if _, err := near.Write([]byte{0}); !errors.Is(err, net.ErrClosed) {
			t.Errorf("writing after CloseWrite: %v", err)
		}
		if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d bytes came back for %d, with %v", len(got), size, err)
		}
	})
}

func TestHalfClose(t *testing.T) {
	t.Parallel()
	for _, to := range shared.endpoints[:2] { // the first is the dialler itself
		for _, size := range []int{0, 1, 5<<20 + 3} {
			near, far := connect(t, shared.endpoints[0], to)
			wantEcho(t, near, far, size)
		}
	}
}

func TestDialsThatFail(t *testing.T) {
	t.Parallel()
	e := shared.endpoints[0]
	if _, err := e.Dial(t.Context(), "west/0:1"); !errors.Is(err, braid.ErrRefused) {
		t.Errorf("to a port with no listener: %v", err)
	}
	for _, address := range []string{"", "west", "mars/0:1", "west/99:1", "west/0:70000"} {
		if _, err := e.Dial(t.Context(), address); err == nil || errors.Is(err, braid.ErrRefused) {
			t.Errorf("to %q: %v", address, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := e.Dial(ctx, braid.Addr{Site: "west", Host: absentHost, Port: 1}.String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("to a host that is not running: %v", err)
	}
}

func TestAnAbortedStreamNeverEndsInEOF(t *testing.T) {
	t.Parallel()
	near, far := connect(t, shared.endpoints[0], shared.endpoints[1])
	sent := noise(400 << 10)
	must(near.Write(sent))
	near.Abort()
	if got, err := io.ReadAll(far); !errors.Is(err, braid.ErrReset) || !bytes.HasPrefix(sent, got) {
		t.Errorf("it read %d bytes, and then %v", len(got), err)
	}
}

func TestWritingToAClosedStreamFails(t *testing.T) {
	t.Parallel()
	near, far := connect(t, shared.endpoints[0], shared.endpoints[1])
	far.Close()
	if _, err := near.Write(make([]byte, 16<<20)); !errors.Is(err, braid.ErrReset) {
		t.Errorf("got %v", err)
	}
}

func TestAStalledReaderStallsOnlyItsOwnStream(t *testing.T) {
	t.Parallel()
	from, to := open(0, stalledHost), open(1, stalledHost)
	t.Cleanup(func() { from.Close(); to.Close() })
	near, far := connect(t, from, to)
	sent, written := noise(32<<20), 0
	for n := 1; n > 0; written += n {
		var err error
		near.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		n, err = near.Write(sent[written:])
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("with nobody reading, %d bytes were taken: %v", written+n, err)
		}
	}
	if held := from.Stats().BufferedBytes + to.Stats().BufferedBytes; held > 8<<20 {
		t.Errorf("the two ends hold %d bytes", held)
	}
	otherNear, otherFar := connect(t, from, to)
	wantEcho(t, otherNear, otherFar, 8<<20)

	near.Close()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent[:written]) {
		t.Errorf("it then read %d bytes of %d, and %v", len(got), written, err)
	}
	far.Close()
	otherNear.Close()
	eventually(func() bool {
		a, b := from.Stats(), to.Stats()
		return a.BufferedBytes+b.BufferedBytes == 0 && a.Streams+b.Streams == 0
	})
}

func TestClosingAnEndpointEndsEveryCall(t *testing.T) {
	t.Parallel()
	e, ctx := open(0, closingHost), t.Context()
	near, far := connect(t, e, shared.endpoints[1])
	listener, absent := must(e.Listen(0)), braid.Addr{Site: "west", Host: absentHost, Port: 1}
	calls := []func() error{
		func() error { _, err := near.Read(make([]byte, 1)); return err },
		func() error { _, err := near.Write(make([]byte, 16<<20)); return err },
		func() error { _, err := listener.Accept(); return err },
		func() error { _, err := e.Dial(ctx, absent.String()); return err },
		func() error { _, err := e.Ping(ctx, absent); return err },
		func() error { _, err := e.Join(ctx, braid.JobConfig{Name: t.Name()}); return err },
	}
	check := func(i int) {
		if err := calls[i](); !errors.Is(err, net.ErrClosed) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	each(len(calls)+1, func(i int) {
		if i < len(calls) {
			check(i)
			return
		}
		eventually(func() bool { return e.Stats().Streams == 2 })
		if err := e.Close(); err != nil {
			t.Error(err)
		}
	})
	each(len(calls), check)
	if _, err := io.ReadAll(far); !errors.Is(err, braid.ErrReset) {
		t.Errorf("the far end got %v", err)
	}
}

func TestStrangersAreCountedAndDropped(t *testing.T) {
	relay, addr := shared.relays[1], shared.addrs[1]
	before := relay.Refused()
	conn := must(net.Dial("tcp", addr))
	defer conn.Close()
	must(conn.Write([]byte("GET / HTTP/1.1\r\n\r\n")))
	_, _ = io.ReadAll(conn) // until the relay hangs up
	eventually(func() bool { return relay.Refused() > before })

	packets := must(net.Dial("udp", addr))
	defer packets.Close()
	for _, size := range []int{0, 1, 24, 32, 1400, 60000} {
		before = relay.Refused()
		eventually(func() bool {
			must(packets.Write(noise(size)))
			return relay.Refused() > before
		})
	}
	near, far := connect(t, shared.endpoints[0], shared.endpoints[1])
	wantEcho(t, near, far, 1<<20)
	packets.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if n, err := packets.Read(make([]byte, 1)); err == nil {
		t.Errorf("the relay answered a stranger with %d bytes", n)
	}
}

func FuzzParseAddr(f *testing.F) {
	for _, s := range []string{"tokyo/3:9000", "tokyo/3", "a/b/1", "/1:2", "x/65536", "x/1:", "x/+1:0"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if addr, err := braid.ParseAddr(s); err == nil {
			if again, err := braid.ParseAddr(addr.String()); err != nil || again != addr {
				t.Errorf("%q is %+v, which comes back as %+v, %v", s, addr, again, err)
			}
		}
	})
}

func TestAnEndpointThatEndsDeliversAClosedStreamOrBreaksIt(t *testing.T) {
	t.Parallel()
	sent := noise(1 << 20) // more than a reader's window
	for _, patient := range []bool{true, false} {
		e := open(2, closingHost)
		near, far := connect(t, e, shared.endpoints[1])
		must(near.Write(sent))
		near.Close()
		ctx, giveUp := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- e.Shutdown(ctx, time.Hour) }()
		if !patient {
			giveUp()
			if err := <-ended; err == nil || !strings.Contains(err.Error(), "west/0") {
				t.Errorf("giving up, it says %v", err)
			}
		}
		far.SetReadDeadline(time.Now().Add(time.Minute))
		got, err := io.ReadAll(far)
		if patient && (errors.Join(err, <-ended) != nil || !bytes.Equal(got, sent)) {
			t.Errorf("the reader got %d bytes of %d, and %v", len(got), len(sent), err)
		} else if !patient && !errors.Is(err, braid.ErrReset) {
			t.Errorf("the reader of what was given up got %v", err)
		}
		giveUp()
	}
}

func TestShutdownSaysThatTheFarEndEndedWithoutItsData(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 1 << 20} { // the second is more than a reader's window
		e, other := open(0, bereavedHost), open(1, bereavedHost)
		near, far := connect(t, e, other)
		must(near.Write(noise(size)))
		near.Close()
		must(far.Read(make([]byte, 1)))
		other.Close()
		err := e.Shutdown(t.Context(), time.Hour)
		if told := err != nil && strings.Contains(err.Error(), other.Addr().String()); told != (size > 1) {
			t.Errorf("of %d bytes, one was read; Shutdown says %v", size, err)
		}
	}
}

func TestShutdownSaysThatAStreamWasNeverAccepted(t *testing.T) {
	t.Parallel()
	e, other := open(0, unheardHost), open(1, unheardHost)
	near := must(e.Dial(t.Context(), must(other.Listen(0)).Addr().String()))
	must(near.Write(noise(1 << 20)))
	near.Close()
	other.Close()
	if err := e.Shutdown(t.Context(), time.Hour); err == nil || !strings.Contains(err.Error(), other.Addr().String()) {
		t.Errorf("Shutdown says %v", err)
	}
}
