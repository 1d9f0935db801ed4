package forward

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// socket returns the forwarder's end of the program's connection.
func (s side) socket() *socket {
	for _, program := range s.inquiries.programs.Range {
		return program.(*socket)
	}
	panic("it has no connection")
}

// fill writes until nothing more is taken, and returns how much was.
func fill(program net.Conn) (size int) {
	for piece := make([]byte, 1<<20); ; {
		program.SetWriteDeadline(time.Now().Add(lookEvery))
		n, err := program.Write(piece)
		size += n
		if n == 0 && (size > 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return size
		}
	}
}

func TestAnEndIsKnownWhateverFollowsIt(t *testing.T) {
	answer := func(s *socket) {
		for ; !s.over(); time.Sleep(time.Millisecond) {
			s.Write([]byte("answer"))
		}
	}
	reset := func(program *net.TCPConn, s *socket) { program.SetLinger(0); program.Close(); answer(s) }
	for name, test := range map[string]struct {
		then func(*net.TCPConn, *socket)
		want bool
	}{
		"open":                 {func(*net.TCPConn, *socket) {}, false},
		"given an end":         {func(_ *net.TCPConn, s *socket) { s.CloseWrite() }, false},
		"reset":                {reset, false},
		"half-closed":          {func(p *net.TCPConn, _ *socket) { p.CloseWrite() }, true},
		"behind a full buffer": {func(p *net.TCPConn, _ *socket) { fill(p); p.Close() }, true},
		"closed and answered":  {func(p *net.TCPConn, s *socket) { p.Close(); answer(s) }, true},
		"both have ended":      {func(p *net.TCPConn, s *socket) { s.CloseWrite(); p.Close() }, true},
	} {
		for read := range 3 {
			t.Run(fmt.Sprint(name, " with ", read, " read"), func(t *testing.T) {
				t.Parallel()
				ln := must(listen(t.Context(), "127.0.0.1:0"))
				defer ln.Close()
				program := must(net.Dial("tcp", ln.Addr().String())).(*net.TCPConn)
				defer program.Close()
				s := new(Forwarder).adopt(must(ln.Accept()).(*net.TCPConn))
				defer s.release()
				must(program.Write([]byte("xx")))
				must(io.ReadFull(s, make([]byte, read)))
				test.then(program, s)
				if got := s.endCame(); got != test.want {
					t.Errorf("an end came: %v", got)
				}
			})
		}
	}
}

// The outage keeps the forwarder from resetting its program, which it no longer reads.
func TestWhatEndsWhileAForwarderStopsInAnOutageIsDeliveredOrReported(t *testing.T) {
	for _, way := range []string{"up", "down"} {
		for _, writes := range []string{"nothing", "a line", "all that fits"} {
			for _, answered := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, answered %v", way, writes, answered), func(t *testing.T) {
					var outage sync.RWMutex
					writer, reader := interruptibleConnection(t, &outage)
					if way == "down" {
						writer, reader = reader, writer
					}
					outage.Lock()
					heal := sync.OnceFunc(outage.Unlock)
					defer heal()
					if answered {
						reader.talk(1)
					}
					writer.finish()
					writer.awaitForsaken()
					size := 0
					switch writes {
					case "a line":
						size = must(writer.program.Write([]byte("last words")))
					case "all that fits":
						size = fill(writer.program)
					}
					if size > 0 { // an idle one stays open
						writer.program.Close()
					}
					heal()
					err := writer.Finish(t.Context())
					if got, _ := io.ReadFull(reader.program, make([]byte, size)); (got < size) != (err != nil) {
						t.Errorf("%d bytes of %d arrived, and the forwarder ends with %v", got, size, err)
					}
				})
			}
		}
	}
}

// A stopping forwarder gives up on its program with one last line, which the stream no longer takes.
func TestALastLineThatIsRefusedCutsNoClosedUpload(t *testing.T) {
	uploadEachWay(t, func(t *testing.T, _ string, writer, reader side, size int) {
		must(0, <-writer.stop(t.Context()))
		program := reader.socket()
		program.starved = stallLimit + 1
		reader.talk(1)
		for !program.unreadable.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		reader.finish()
		time.Sleep(3 * stallLimit) // it is busy
		if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
			t.Errorf("it was cut after %d bytes of %d, with %v", got, size, err)
		}
		if err := reader.Finish(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestALineFromItsReaderCutsNoUploadThatAClosedProgramsKernelHolds(t *testing.T) {
	for _, way := range []string{"up", "down"} {
		t.Run(way, func(t *testing.T) {
			writer, reader := connectionBehind(t, func(addr string) string { return addr })
			if way == "down" {
				writer, reader = reader, writer
			}
			size := fill(writer.program)
			writer.program.Close()
			reader.talk(1)
			if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
				t.Errorf("it was cut after %d bytes of %d, with %v", got, size, err)
			}
		})
	}
}
