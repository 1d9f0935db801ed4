package stream_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/stream"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const port = 9

type ends struct {
	*tabletop.Network
	t     *testing.T
	muxes [2]*stream.Mux
}

func newEnds(t *testing.T) *ends {
	e := &ends{Network: tabletop.New(t), t: t}
	e.start(0)
	e.start(1)
	return e
}

func (e *ends) start(site int) {
	e.muxes[site] = stream.New(e.Hosts[site].Transport)
	e.Hosts[site].Above = e.muxes[site].Tick
}

func (e *ends) connect() (near, far *stream.Stream) {
	l, err := e.muxes[1].Listen(port)
	if err != nil {
		e.t.Fatal(err)
	}
	near = e.muxes[0].Dial(e.Now, mesh.Host{Site: 1}, port)
	e.Until("the stream is accepted", func() bool {
		far = l.Accept()
		return far != nil
	})
	return near, far
}

// carry writes data and then calls end, while it reads until the stream has ended.
func (e *ends) carry(near, far *stream.Stream, data []byte, end func(time.Time)) (got []byte, err error) {
	room := make([]byte, 100_000)
	e.Until("the reader sees an end", func() bool {
		if len(data) > 0 {
			n, _ := near.Write(e.Now, data)
			data = data[n:]
		} else if end != nil {
			end(e.Now)
			end = nil
		}
		var n int
		n, err = far.Read(e.Now, room)
		got = append(got, room[:n]...)
		return err != nil
	})
	return got, err
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestAReaderGetsExactlyWhatWasWritten(t *testing.T) {
	for _, size := range []int{0, 1, 56 << 10, 5<<20 + 1} {
		e := newEnds(t)
		e.Loss, e.Repeat, e.Delay = 0.1, 0.2, 0.5
		near, far := e.connect()
		data := noise(size)
		got, err := e.carry(near, far, data, near.Close)
		if err != io.EOF || !bytes.Equal(got, data) {
			t.Errorf("of %d bytes it read %d, and then %v", size, len(got), err)
		}
		far.Close(e.Now)
		e.Until("both ends have forgotten it", func() bool { return e.muxes[0].Streams()+e.muxes[1].Streams() == 0 })
		if held := e.muxes[0].Buffered() + e.muxes[1].Buffered(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	}
}

func TestAStreamThatIsCutShortNeverEndsCleanly(t *testing.T) {
	for _, how := range []string{"abort", "restart"} {
		e := newEnds(t)
		near, far := e.connect()
		e.Loss = 0.3
		data := noise(3 << 20)
		got, err := e.carry(near, far, data, func(now time.Time) {
			if how == "abort" {
				near.Abort(now)
				return
			}
			e.Restart(0)
			e.start(0)
		})
		if !errors.Is(err, stream.ErrReset) || !bytes.HasPrefix(data, got) {
			t.Errorf("%s: it read %d bytes, and then %v", how, len(got), err)
		}
	}
}

func TestAWriterWaitsForItsReader(t *testing.T) {
	e := newEnds(t)
	near, far := e.connect()
	data, written := noise(64<<20), 0
	for range 500 {
		n, _ := near.Write(e.Now, data[written:])
		written += n
		e.Step()
	}
	if written == len(data) {
		t.Fatalf("all %d bytes were taken, with none read", written)
	}
	got, err := e.carry(near, far, data[written:], near.Close)
	if err != io.EOF || !bytes.Equal(got, data) {
		t.Errorf("it read %d bytes, and then %v", len(got), err)
	}
}

func TestDiallingAClosedPortIsRefused(t *testing.T) {
	e := newEnds(t)
	s := e.muxes[0].Dial(e.Now, mesh.Host{Site: 1}, port)
	e.Until("it has an answer", func() bool { return s.Err() != nil })
	if !errors.Is(s.Err(), stream.ErrRefused) {
		t.Error(s.Err())
	}
}

func TestBytesThatDieWithTheFarProcessAreReported(t *testing.T) {
	for _, closes := range []string{"before", "after"} {
		e := newEnds(t)
		near, _ := e.connect()
		near.Write(e.Now, noise(1<<20)) // more than a reader's window
		if closes == "before" {
			near.Close(e.Now)
		}
		e.Restart(1)
		e.start(1)
		e.Until("the stream breaks", func() bool { return near.Err() != nil })
		near.Close(e.Now)
		if len(e.muxes[0].Lost()) != 1 {
			t.Errorf("closed %s its reader died, and no loss is reported", closes)
		}
	}
}

func TestAReaderThatEndsAsSoonAsItHasAllIsNoLoss(t *testing.T) {
	e := newEnds(t)
	near, far := e.connect()
	e.Wait(time.Second)
	near.Write(e.Now, noise(1000))
	near.Close(e.Now)
	e.Until("the reader has it all", func() bool {
		far.Read(e.Now, make([]byte, 1000))
		_, err := far.Read(e.Now, make([]byte, 1))
		return err == io.EOF
	})
	e.Loss = 1 // for its acknowledgements
	e.Wait(20 * time.Millisecond)
	e.Loss = 0
	far.Close(e.Now)
	e.Hosts[1].Flush(e.Now)
	e.Restart(1)
	e.start(1)
	e.Until("the writer forgets the stream", func() bool { return e.muxes[0].Streams() == 0 })
	if len(e.muxes[0].Lost()) != 0 {
		t.Error("a loss is reported of a stream that was read to its end")
	}
}

func TestBytesThatWereForgoneAreNoLoss(t *testing.T) {
	e := newEnds(t)
	near, far := e.connect()
	far.CloseRead(e.Now)
	near.Write(e.Now, noise(4))
	near.Forgo(e.Now)
	near.Close(e.Now)
	e.Until("the writer forgets the stream", func() bool { return e.muxes[0].Streams() == 0 })
	if len(e.muxes[0].Lost()) != 0 {
		t.Error("a loss is reported")
	}
}

// A reader gives up at each moment of a transfer, while its notice may be lost and overtaken by acknowledgements.
func TestWhatAReaderGaveUpOnIsReportedLost(t *testing.T) {
	for name, giveUp := range map[string]func(*stream.Stream, time.Time){"shut": (*stream.Stream).CloseRead, "abandoned": (*stream.Stream).Abandon} {
		for moment := range 60 {
			e := newEnds(t)
			near, far := e.connect()
			e.Wait(time.Second)
			e.Loss = 0.3
			data, room := noise(1+moment%3*60_000), make([]byte, 200_000)
			near.Write(e.Now, data)
			near.Close(e.Now)
			for range moment / 6 {
				e.Step()
			}
			got, _ := far.Read(e.Now, room)
			giveUp(far, e.Now)
			if name == "shut" && moment%2 == 0 {
				far.Close(e.Now)
			}
			e.Until("the writer forgets the stream", func() bool { return e.muxes[0].Streams() == 0 })
			if more, err := far.Read(e.Now, room); more > 0 || err == nil {
				t.Fatalf("%s at %d: it read %d bytes more, and then %v", name, moment, more, err)
			}
			if lost := len(e.muxes[0].Lost()) > 0; lost != (got < len(data)) {
				t.Fatalf("%s at %d: %d bytes of %d were read, and a loss is reported: %v", name, moment, got, len(data), lost)
			}
		}
	}
}

func TestAReaderThatEndsWithAllOnALossyLinkIsNoLoss(t *testing.T) {
	for size := range 40 {
		e := newEnds(t)
		near, far := e.connect()
		e.Loss = 0.3
		e.carry(near, far, noise(1+size<<12), near.Close)
		far.Close(e.Now)
		e.Until("nothing is in flight", e.Hosts[1].Transport.Quiet)
		e.Restart(1)
		e.start(1)
		e.Until("the writer forgets the stream", func() bool { return e.muxes[0].Streams() == 0 })
		if len(e.muxes[0].Lost()) != 0 {
			t.Fatal("a loss is reported of a stream that was read to its end")
		}
	}
}
