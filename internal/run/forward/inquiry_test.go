package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/sys/config"
)

// slowWayTo returns an address that leads to another, and passes on at most 200 kB a second, or nothing while outage is locked.
func slowWayTo(t *testing.T, addr string, outage *sync.RWMutex) string {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { ln.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		io.Copy(to, readerFunc(func(p []byte) (int, error) {
			time.Sleep(10 * time.Millisecond)
			n, err := from.Read(p[:2000])
			outage.RLock()
			defer outage.RUnlock()
			return n, err
		}))
	}
	go func() {
		for caller, err := ln.Accept(); err == nil; caller, err = ln.Accept() {
			if called, err := net.Dial("tcp", addr); err == nil {
				go pass(called, caller)
				go pass(caller, called)
			}
		}
	}()
	return ln.Addr().String()
}

// side is one end of a forwarded connection.
type side struct {
	*Forwarder
	host    *braid.Endpoint
	program *net.TCPConn
}

// stop is what a process does when it is told to.
func (s side) stop(ctx context.Context) <-chan error {
	done := make(chan error, 1)
	go func() { done <- errors.Join(s.Finish(ctx), s.host.Shutdown(ctx, time.Hour)) }()
	return done
}

// slowSize takes a slow connection over seven seconds.
const slowSize = 3 << 19

func slowConnection(t *testing.T) (near, far side) {
	return interruptibleConnection(t, new(sync.RWMutex))
}

func interruptibleConnection(t *testing.T, outage *sync.RWMutex) (near, far side) {
	return connectionBehind(t, func(addr string) string { return slowWayTo(t, addr, outage) })
}

func connectionBehind(t *testing.T, wayTo func(relay string) string) (near, far side) {
	t.Parallel()
	near.host, far.host = twoHostsBehind(t, wayTo)
	server := must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	to := server.Addr().String()
	far.Forwarder = must(Start(far.host, config.Forward{Allow: []config.Destination{{To: to}}}, quiet))
	near.Forwarder = must(Start(near.host, config.Forward{Tunnels: []config.Tunnel{{Listen: "127.0.0.1:0", Via: "east/1", To: to}}}, quiet))
	near.program = must(net.Dial("tcp", near.Tunnels()[0].String())).(*net.TCPConn)
	far.program = must(server.Accept()).(*net.TCPConn)
	t.Cleanup(func() {
		for _, s := range []side{near, far} {
			s.program.Close()
			s.Close()
		}
	})
	must(near.program.Write([]byte("x")))
	must(far.program.Read(make([]byte, 1)))
	return near, far
}

func TestAStoppingForwarderWaitsForAnUploadThatHasEndedOnASlowLink(t *testing.T) {
	for name, test := range map[string]struct{ download, halfClose, bothStop bool }{
		"closed":      {},
		"half-closed": {halfClose: true},
		"both stop":   {bothStop: true},
		"a download":  {download: true},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader := slowConnection(t)
			if test.download {
				writer, reader = reader, writer
			}
			must(writer.program.Write(make([]byte, slowSize)))
			if test.halfClose {
				writer.program.CloseWrite()
			} else {
				writer.program.Close()
			}
			var writerStopped <-chan error
			if test.bothStop {
				writerStopped = writer.stop(t.Context())
			}
			readerStopped := reader.stop(t.Context())
			if got, err := io.ReadAll(reader.program); err != nil || len(got) != slowSize {
				t.Fatalf("the upload was cut after %d bytes of %d, with %v", len(got), slowSize, err)
			}
			if !test.bothStop {
				writerStopped = writer.stop(t.Context())
			}
			if err := errors.Join(<-readerStopped, <-writerStopped); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAStoppingForwarderWaitsForNoReaderOfAnUploadThatWasReset(t *testing.T) {
	near, far := slowConnection(t)
	far.program.SetReadBuffer(1)
	far.inquiries.programs.Range(func(_, program any) bool { return program.(*socket).SetWriteBuffer(1) == nil })
	must(near.program.Write(make([]byte, slowSize)))
	near.program.SetLinger(0)
	near.program.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := <-far.stop(ctx); err != nil {
		t.Error(err)
	}
}

func TestTwoStoppingForwardersDoNotWaitForEachOther(t *testing.T) {
	near, far := slowConnection(t)
	ctx, cancel := context.WithTimeout(t.Context(), remoteLimit)
	defer cancel()
	first, second := near.stop(ctx), far.stop(ctx)
	if err := errors.Join(<-first, <-second); err != nil {
		t.Error(err)
	}
}

func TestAProgramThatEndsAfterItWasGivenUpIsNotAwaited(t *testing.T) {
	program, s := drainedElsewhere(t)
	program.Close()
	s.Read(make([]byte, 1))
	before := s.standing()
	s.forsaken.Store(true)
	if after := s.standing(); before != nothingMore || after != stillOpen {
		t.Errorf("the answer was %d, and is now %d", before, after)
	}
}

// narrow makes the kernel hold little between a program and its forwarder.
func (s side) narrow() {
	const size = 64 << 10
	s.program.SetReadBuffer(size)
	s.inquiries.programs.Range(func(_, program any) bool { return program.(*socket).SetWriteBuffer(size) == nil })
}

func (s side) awaitForsaken() {
	for forsaken := false; !forsaken; time.Sleep(10 * time.Millisecond) {
		forsaken = true
		for _, program := range s.inquiries.programs.Range {
			forsaken = forsaken && program.(*socket).forsaken.Load()
		}
	}
}

// awaitEnd returns once the program's end has reached its forwarder's kernel.
func (s side) awaitEnd() {
	for _, program := range s.inquiries.programs.Range {
		for program.(*socket).open() {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// uploadEachWay has one program write more than the other's kernel holds, and end. The name is the reader's.
func uploadEachWay(t *testing.T, then func(t *testing.T, name string, writer, reader side, size int)) {
	for _, name := range []string{"destination", "client"} {
		t.Run(name, func(t *testing.T) {
			writer, reader := slowConnection(t)
			if name == "client" {
				writer, reader = reader, writer
			}
			reader.narrow()
			const size = 512 << 10
			must(writer.program.Write(make([]byte, size)))
			writer.program.CloseWrite()
			then(t, name, writer, reader, size)
		})
	}
}

func TestAStoppingForwarderDeliversToAProgramThatWritesBeforeItReads(t *testing.T) {
	uploadEachWay(t, func(t *testing.T, name string, writer, reader side, size int) {
		stopped := reader.stop(t.Context())
		reader.awaitForsaken()
		reader.program.SetDeadline(time.Now().Add(2 * remoteLimit))
		if _, err := reader.program.Write(make([]byte, mostDrained)); err != nil {
			t.Fatalf("the program could not get as far as reading: %v", err)
		}
		reader.program.CloseWrite()
		for program := (&socket{TCPConn: reader.program}); program.unsent() > 0; {
			time.Sleep(10 * time.Millisecond)
		}
		if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
			t.Fatalf("it was cut after %d bytes of %d, with %v", got, size, err)
		}
		if _, err := io.ReadAll(writer.program); err == nil {
			t.Error("what was discarded had a clean end")
		}
		if err := <-stopped; (err != nil) != (name == "client") {
			t.Errorf("the forwarder stopped with %v", err)
		}
	})
}

func TestAForwarderThatStopsInALongOutageReportsWhatItMayHaveCut(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for remoteLimit")
	}
	var outage sync.RWMutex
	near, far := interruptibleConnection(t, &outage)
	outage.Lock()
	defer outage.Unlock()
	must(near.program.Write([]byte("last words")))
	near.program.Close()
	if err := far.Finish(t.Context()); err == nil {
		t.Error("a closed program's data was dropped, and no error says so")
	}
}

func TestASlowReaderThatWritesGetsAllThatAStoppedForwarderHadSent(t *testing.T) {
	uploadEachWay(t, func(t *testing.T, _ string, writer, reader side, size int) {
		must(0, <-writer.stop(t.Context()))
		for range 2 * stallLimit / lookEvery { // it is busy, and says so
			reader.program.Write([]byte("working"))
			time.Sleep(lookEvery)
		}
		if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
			t.Errorf("it was cut after %d bytes of %d, with %v", got, size, err)
		}
	})
}

func TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone(t *testing.T) {
	for name, leave := range map[string]func(side){
		"closed":  func(s side) { s.program.Close(); s.awaitEnd() },
		"stopped": func(s side) { must(0, <-s.stop(context.Background())) },
	} {
		t.Run(name, func(t *testing.T) {
			client, server := slowConnection(t)
			client.narrow()
			must(server.program.Write(make([]byte, 512<<10)))
			server.program.CloseWrite()
			leave(server)
			var err error
			for sent, piece := 0, make([]byte, 1<<20); err == nil; sent += len(piece) {
				if sent > 16*mostDiscarded || (sent > mostDrained && name != "stopped") {
					t.Fatalf("it has written %d bytes with no error", sent)
				}
				_, err = client.program.Write(piece)
				time.Sleep(2 * time.Millisecond)
			}
			err = client.Finish(t.Context())
			if err == nil && name == "closed" { // the end may not have crossed in time
				err = <-server.stop(t.Context())
			}
			if err == nil {
				t.Error("data with a clean end behind it was dropped, and no error says so")
			}
		})
	}
}

// The next two programs do the same for their first mostDrained bytes.
func TestAProgramThatWritesBeforeItReadsGetsAllThatAStoppedForwarderHadSent(t *testing.T) {
	uploadEachWay(t, func(t *testing.T, _ string, writer, reader side, size int) {
		must(0, <-writer.stop(t.Context()))
		reader.program.SetDeadline(time.Now().Add(2 * remoteLimit))
		if _, err := reader.program.Write(make([]byte, mostDrained)); err != nil {
			t.Fatalf("the program could not get as far as reading: %v", err)
		}
		if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
			t.Errorf("it was cut after %d bytes of %d, with %v", got, size, err)
		}
	})
}

func TestAWriterThatNeverReadsIsSoonResetOnceTheOtherForwarderHasStopped(t *testing.T) {
	known.Issue(t, "forwarder-drops-past-its-limit", "with no error")
	client, server := slowConnection(t)
	client.narrow()
	must(server.program.Write(make([]byte, 512<<10)))
	server.program.CloseWrite()
	must(0, <-server.stop(t.Context()))
	client.program.SetDeadline(time.Now().Add(2 * remoteLimit))
	switch _, err := client.program.Write(make([]byte, mostDrained)); {
	case err == nil:
		t.Error("it has written more than its kernel holds, with no error")
	case errors.Is(err, os.ErrDeadlineExceeded):
		t.Error("it is never reset")
	}
}
