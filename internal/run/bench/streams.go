package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

const (
	streamPort = 2
	// block is each stream's buffer: small, as a host may have thousands.
	block = 32 << 10
	// redialPause spaces the attempts to reach a host that is restarting.
	redialPause = 250 * time.Millisecond
)

// A streamID opens each stream. The data follows, and the receiver answers with
// a clean end once it has checked it all.
type streamID struct{ Iteration, Index uint32 }

func (id streamID) content() gradient.Stream {
	return gradient.NewStream(0, int(id.Iteration), int(id.Index))
}

// A flow is a stream that this host sends in every iteration.
type flow struct {
	index  uint32
	to     string
	length int64
	conn   *braid.Conn // dialled ahead of the start, if possible
}

// A receipt sums up the streams that this host received in one iteration.
type receipt struct {
	count, failed int
	wrong         int64 // streams
	end           time.Time
}

// An inbox is one iteration's incoming streams.
type inbox struct {
	receipt
	seen     map[uint32]bool
	complete chan struct{}
}

// streams is this host's part in the plain streams.
type streams struct {
	endpoint *braid.Endpoint
	log      *slog.Logger
	outgoing []flow
	incoming map[uint32]int64 // length by index

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	inboxes map[uint32]*inbox // by iteration
}

// listen deals the streams to the sites' hosts in turn, and starts receiving.
func listen(endpoint *braid.Endpoint, sets []StreamSet, hosts map[string][]int, log *slog.Logger) (*streams, error) {
	s := &streams{endpoint: endpoint, log: log, incoming: map[uint32]int64{}, inboxes: map[uint32]*inbox{}}
	self, index := endpoint.Addr(), 0
	for _, set := range sets {
		for _, length := range divide(set.Bytes, set.Count, set.Skew) {
			to := braid.Addr{Site: set.To, Host: hosts[set.To][index%len(hosts[set.To])], Port: streamPort}
			if set.From == self.Site && hosts[set.From][index%len(hosts[set.From])] == self.Host {
				s.outgoing = append(s.outgoing, flow{index: uint32(index), to: to.String(), length: length})
			}
			if to.Site == self.Site && to.Host == self.Host {
				s.incoming[uint32(index)] = length
			}
			index++
		}
	}
	ln, err := endpoint.Listen(streamPort)
	if err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	context.AfterFunc(s.ctx, func() { ln.Close() })
	s.running.Go(func() {
		for {
			conn, err := ln.Accept()
			if err != nil {
				return
			}
			s.running.Go(func() { s.receive(conn.(*braid.Conn)) })
		}
	})
	return s, nil
}

func (s *streams) close() {
	s.stop()
	s.running.Wait()
}

// open dials the coming iteration's streams, off the clock. A stream that
// cannot be dialled now is dialled again after the start.
func (s *streams) open(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var dialling sync.WaitGroup
	for i := range s.outgoing {
		f := &s.outgoing[i]
		dialling.Go(func() { f.conn, _ = s.endpoint.Dial(ctx, f.to) })
	}
	dialling.Wait()
}

// run starts an iteration's streams. The function that it returns waits for
// this host's to end, both those it sends and those it receives, or for ctx.
func (s *streams) run(ctx context.Context, iteration int) (wait func() receipt) {
	var sending sync.WaitGroup
	for _, f := range s.outgoing {
		sending.Go(func() { s.deliver(ctx, f, streamID{uint32(iteration), f.index}) })
	}
	return func() receipt {
		sending.Wait()
		s.mu.Lock()
		in := s.inboxLocked(uint32(iteration))
		s.mu.Unlock()
		select {
		case <-in.complete:
		case <-ctx.Done():
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.inboxes, uint32(iteration))
		in.failed = len(s.incoming) - in.count
		return in.receipt
	}
}

// deliver sends a stream, from its start again if the far host restarts.
func (s *streams) deliver(ctx context.Context, f flow, id streamID) {
	for conn := f.conn; ctx.Err() == nil; conn = nil {
		var err error
		if conn == nil {
			conn, err = s.endpoint.Dial(ctx, f.to)
		}
		if err == nil {
			err = send(ctx, conn, id, f.length)
			if err == nil {
				return
			}
		}
		s.log.Warn("stream failed", "to", f.to, "err", err)
		drive.Sleep(ctx, redialPause)
	}
}

func send(ctx context.Context, conn *braid.Conn, id streamID, length int64) (err error) {
	defer context.AfterFunc(ctx, conn.Abort)()
	defer func() { finish(conn, err) }()
	if err := binary.Write(conn, binary.LittleEndian, id); err != nil {
		return err
	}
	buf := bufferFor(length)
	for offset := int64(0); offset < length; offset += block {
		id.content().From(offset).Fill(buf)
		if _, err := conn.Write(buf[:min(block, length-offset)]); err != nil {
			return err
		}
	}
	if err := conn.CloseWrite(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn)
	return err
}

func (s *streams) receive(conn *braid.Conn) {
	defer context.AfterFunc(s.ctx, conn.Abort)()
	var id streamID
	err := binary.Read(conn, binary.LittleEndian, &id)
	length, ours := s.incoming[id.Index]
	if err == nil && !ours {
		err = fmt.Errorf("stream %d is not for this host", id.Index)
	}
	exact := false
	if err == nil {
		exact, err = verify(conn, id.content(), length)
	}
	finish(conn, err)
	if err != nil {
		return // the sender tries again
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	in := s.inboxLocked(id.Iteration)
	if !exact {
		in.wrong++
	}
	if !in.seen[id.Index] {
		in.seen[id.Index], in.end = true, time.Now()
		in.count++
		if in.count == len(s.incoming) {
			close(in.complete)
		}
	}
}

// verify reads to the clean end, and reports whether exactly the right bytes came.
func verify(r io.Reader, want gradient.Stream, length int64) (exact bool, err error) {
	got := bufferFor(length)
	exact = true
	for offset := int64(0); ; {
		n, err := io.ReadFull(r, got)
		exact = exact && want.From(offset).Check(got[:n]) == nil
		offset += int64(n)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return exact && offset == length, nil
		}
		if err != nil {
			return false, err
		}
	}
}

func bufferFor(length int64) []byte { return make([]byte, min(block, length&^7+8)) }

func finish(conn *braid.Conn, err error) {
	if err != nil {
		conn.Abort()
	}
	conn.Close()
}

func (s *streams) inboxLocked(iteration uint32) *inbox {
	in := s.inboxes[iteration]
	if in == nil {
		in = &inbox{seen: map[uint32]bool{}, complete: make(chan struct{})}
		if len(s.incoming) == 0 {
			close(in.complete)
		}
		s.inboxes[iteration] = in
	}
	return in
}
