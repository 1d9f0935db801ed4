package tcp

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// numbered is a source of frames that each hold their own number.
type numbered struct {
	mu       sync.Mutex
	made     uint32
	limit    uint32
	returned []*wire.Frame
}

func (s *numbered) Next(_ time.Time, controlOnly bool) (f *wire.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case controlOnly:
	case len(s.returned) > 0:
		f, s.returned = s.returned[0], s.returned[1:]
	case s.made < s.limit:
		s.made++
		f = wire.With(wire.Header{Kind: wire.KindPacket, Class: wire.Bulk}, binary.BigEndian.AppendUint32(nil, s.made))
	}
	return f
}

func (s *numbered) Return(_ time.Time, f *wire.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.returned = append(s.returned, f)
}

func (s *numbered) Report(time.Time, lane.State) lane.Advice { return lane.Advice{} }

// runLane runs a lane on loopback, whose every connection is given to serve, until stop.
func runLane(t *testing.T, source lane.Source, serve func(*secure.Conn)) (stop func()) {
	dir, id := t.TempDir(), pki.Identity{Role: pki.Relay, Site: "a"}
	if err := config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir); err != nil {
		t.Fatal(err)
	}
	node, err := config.LoadNode(config.NodeFile(dir, id))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			running.Go(func() {
				if conn, err := secure.Accept(ctx, node, raw, func(pki.Identity, secure.Purpose) error { return nil }); err == nil {
					defer conn.Close()
					serve(conn)
				}
			})
		}
	})
	running.Go(func() {
		New(source, func(ctx context.Context) (*secure.Conn, error) {
			return secure.Call{From: node, To: id, Addr: listener.Addr().String(), Purpose: secure.Carry}.Dial(ctx)
		}).Run(ctx)
	})
	return func() { cancel(); listener.Close(); running.Wait() }
}

func TestEveryFrameArrivesThoughConnectionsBreak(t *testing.T) {
	const frames = 5000
	var mu sync.Mutex
	seen, all, breaks := make(map[uint32]bool), make(chan struct{}), 0
	defer runLane(t, &numbered{limit: frames}, func(conn *secure.Conn) {
		_ = Serve(conn, func(f *wire.Frame) {
			defer f.Release()
			mu.Lock()
			defer mu.Unlock()
			if len(seen)/500 > breaks { // the frame is lost, with all behind it
				breaks++
				conn.Close()
			} else if number := binary.BigEndian.Uint32(f.Body()); !seen[number] {
				seen[number] = true
				if len(seen) == frames {
					close(all)
				}
			}
		})
	})()
	<-all
}

func TestAPartnerThatNeverAnswersCostsBoundedMemory(t *testing.T) {
	source := &numbered{limit: 20000}
	stop := runLane(t, source, func(conn *secure.Conn) {
		for f, err := conn.ReadFrame(); err == nil; f, err = conn.ReadFrame() {
			f.Release()
		}
	})
	for last, quiet := uint32(0), 0; quiet < 10; time.Sleep(reportTime) { // until it takes no more
		source.mu.Lock()
		quiet++
		if source.made != last || last == 0 {
			last, quiet = source.made, 0
		}
		source.mu.Unlock()
	}
	stop()
	if source.made == source.limit || len(source.returned) != int(source.made) {
		t.Errorf("it took %d frames, and gave back %d", source.made, len(source.returned))
	}
}

// A connection freezes if a length in it is damaged, or if it meets a black hole. The one that carries pings goes on.
func TestFrozenConnectionsAreReplaced(t *testing.T) {
	const frames = 20000
	var mu sync.Mutex
	seen, all, frozen := make(map[uint32]bool), make(chan struct{}), 0
	thaw := make(chan struct{})
	defer runLane(t, &numbered{limit: frames}, func(conn *secure.Conn) {
		first := true
		_ = Serve(conn, func(f *wire.Frame) {
			defer f.Release()
			mu.Lock()
			defer mu.Unlock()
			if first && frozen < dataConns {
				frozen++
				mu.Unlock()
				<-thaw
				mu.Lock()
			}
			first = false
			if number := binary.BigEndian.Uint32(f.Body()); !seen[number] {
				seen[number] = true
				if len(seen) == frames {
					close(all)
				}
			}
		})
	})()
	defer close(thaw)
	select {
	case <-all:
	case <-time.After(time.Minute):
		t.Error("the frames have not crossed in a minute")
	}
}
