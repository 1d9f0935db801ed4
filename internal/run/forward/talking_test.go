package forward

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

// closedUploadEachWay has one program write and close. The rest of it then waits in the reader's kernel, the reader's forwarder, or the writer's.
func closedUploadEachWay(t *testing.T, then func(t *testing.T, writer, reader side, size int)) {
	for name, test := range map[string]struct {
		most   int
		narrow bool
	}{"small": {1 << 20, false}, "medium": {1 << 20, true}, "all that fits": {mostDrained / 4 * 3, true}} {
		for _, way := range []string{"up", "down"} {
			t.Run(name+" "+way, func(t *testing.T) {
				writer, reader := connectionBehind(t, func(addr string) string { return addr })
				if way == "down" {
					writer, reader = reader, writer
				}
				reader.program.SetReadBuffer(64 << 10)
				if test.narrow {
					reader.narrow()
				}
				size := must(writer.program.Write(make([]byte, 1<<20)))
				for n := 1; n > 0 && size < test.most; size += n {
					writer.program.SetWriteDeadline(time.Now().Add(lookEvery))
					var err error
					n, err = writer.program.Write(make([]byte, 1<<20))
					if !errors.Is(err, os.ErrDeadlineExceeded) {
						must(0, err)
					}
				}
				writer.program.Close()
				then(t, writer, reader, size)
			})
		}
	}
}

// talk writes a line now and then, as a busy program does, until that fails or it has written so many.
func (s side) talk(lines int) (err error) {
	for ; lines > 0 && err == nil; lines-- {
		_, err = s.program.Write([]byte("working"))
		time.Sleep(lookEvery / 10)
	}
	return err
}

func TestAReaderThatWritesFromTheStartOfAStopGetsAllOfAClosedUpload(t *testing.T) {
	closedUploadEachWay(t, func(t *testing.T, writer, reader side, size int) {
		writer.finish()
		stopped := writer.stop(t.Context())
		reader.talk(int(30 * stallLimit / lookEvery))
		if got, err := io.ReadFull(reader.program, make([]byte, size)); err != nil {
			t.Errorf("it was cut after %d bytes of %d, with %v", got, size, err)
		}
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}

func TestAClosedUploadThatItsReaderBreaksByWritingIsReportedLost(t *testing.T) {
	closedUploadEachWay(t, func(t *testing.T, writer, reader side, _ int) {
		writer.awaitEnd()
		if reader.talk(int(100*remoteLimit/lookEvery)) == nil {
			t.Fatal("it can write for ever to a program that is gone")
		}
		if errors.Join(<-reader.stop(t.Context()), <-writer.stop(t.Context())) == nil {
			t.Error("data with a clean end behind it was dropped, and no error says so")
		}
	})
}

// The upload has stalled, so the writer's kernel holds its end. The reader writes before that can be taken into memory.
func TestAnUploadThatItsClosedWritersKernelDropsIsDeliveredOrReported(t *testing.T) {
	known.Issue(t, "stopping-forwarder-and-a-talking-reader", "it was cut after .* and no forwarder says so")
	for try := 0; try < 10 && !t.Failed(); try++ { // the forwarder may look just between the close and the write
		t.Run("in turn", func(t *testing.T) { t.Run("upload", closeAsTheReaderWrites) })
	}
}

func closeAsTheReaderWrites(t *testing.T) {
	writer, reader := connectionBehind(t, func(addr string) string { return addr })
	reader.narrow()
	size := 0
	for n := 1; n > 0; size += n {
		writer.program.SetWriteDeadline(time.Now().Add(lookEvery))
		n, _ = writer.program.Write(make([]byte, 1<<20))
	}
	writer.program.Close()
	reader.talk(1)
	got, _ := io.ReadFull(reader.program, make([]byte, size))
	if err := errors.Join(<-reader.stop(t.Context()), <-writer.stop(t.Context())); got < size && err == nil {
		t.Errorf("it was cut after %d bytes of %d, and no forwarder says so", got, size)
	}
}
