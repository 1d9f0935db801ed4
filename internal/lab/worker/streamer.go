package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

const (
	streamPort = 9000
	// headerSize is the start of every stream: its step and its name, 32 bits
	// each. It counts towards the stream's size.
	headerSize = 8
	// retryAfter keeps a sender from spinning while its receiver restarts.
	retryAfter = 200 * time.Millisecond
)

// streamer sends and receives this host's plain streams. A stream that fails
// visibly is sent again from its start; one that delivers a wrong byte, or ends
// cleanly at the wrong length, is reported.
type streamer struct {
	endpoint  *braid.Endpoint
	log       *slog.Logger
	work      *workload.Workload
	listener  *braid.Listener
	accepting sync.WaitGroup
	out       map[int][]byte // by stream, header included
	in        map[int][]byte // by stream, header left out

	mu    sync.Mutex // guards round and its mutable fields; a leaf
	round *round     // nil between steps
}

// round is the streams of one step.
type round struct {
	step    int
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	allRead chan struct{}

	started  bool
	claimed  map[int]bool // streams whose standing buffer is taken
	received []received   // every copy, complete or not
	complete map[int]bool
	readAt   map[string]time.Time
	wrong    []string
	retries  int
}

type received struct {
	id   int
	data []byte
}

func newStreamer(endpoint *braid.Endpoint, work *workload.Workload, log *slog.Logger) (*streamer, error) {
	listener, err := endpoint.Listen(streamPort)
	if err != nil {
		return nil, fmt.Errorf("listen for streams: %w", err)
	}
	s := &streamer{endpoint: endpoint, log: log, work: work, listener: listener, out: map[int][]byte{}, in: map[int][]byte{}}
	self := hostOf(endpoint)
	for id, stream := range work.Streams {
		body := max(stream.Bytes-headerSize, 0)
		if stream.From == self {
			s.out[id] = make([]byte, headerSize+body)
		}
		if stream.To == self {
			s.in[id] = touched(body)
		}
	}
	s.accepting.Go(s.accept)
	return s, nil
}

func (s *streamer) prepare(step int) {
	s.endRound()
	for id, data := range s.out {
		binary.LittleEndian.PutUint32(data, uint32(step))
		binary.LittleEndian.PutUint32(data[4:], uint32(id))
		gradient.NewStream(s.work.Seed, step, id).Fill(data[headerSize:])
	}
	r := &round{step: step, allRead: make(chan struct{}), claimed: map[int]bool{}, complete: map[int]bool{}, readAt: map[string]time.Time{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if len(s.in) == 0 {
		close(r.allRead)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.round = r
}

// endRound resets whatever the last step left open, which frees its buffers.
func (s *streamer) endRound() {
	s.mu.Lock()
	r := s.round
	s.round = nil
	s.mu.Unlock()
	if r != nil {
		r.cancel()
		r.running.Wait()
	}
}

func (s *streamer) close() {
	s.listener.Close()
	s.accepting.Wait()
	s.endRound()
}

// start dials every stream of the prepared step.
func (s *streamer) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.round
	r.started = true
	for id := range s.out {
		r.running.Go(func() { s.send(r, id) })
	}
}

// resend sends again the streams bound for a host that has restarted.
func (s *streamer) resend(to workload.Host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.round
	if r == nil || !r.started {
		return
	}
	for id := range s.out {
		if s.work.Streams[id].To == to {
			r.running.Go(func() { s.send(r, id) })
		}
	}
}

func (s *streamer) send(r *round, id int) {
	for {
		err := s.sendOnce(r.ctx, id)
		if err == nil || r.ctx.Err() != nil {
			return
		}
		s.log.Warn("stream failed", "step", r.step, "stream", id, "err", err)
		s.mu.Lock()
		r.retries++
		s.mu.Unlock()
		sleep(r.ctx, retryAfter)
	}
}

func (s *streamer) sendOnce(ctx context.Context, id int) error {
	to := s.work.Streams[id].To
	conn, err := s.endpoint.Dial(ctx, braid.Addr{Site: to.Site, Host: to.ID, Port: streamPort}.String())
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Abort)()
	_, err = conn.Write(s.out[id])
	if err == nil {
		err = conn.CloseWrite()
	}
	if err == nil {
		err = expectEnd(conn) // the receiver closes once it has read it all
	}
	if err != nil {
		conn.Abort()
		return err
	}
	return conn.Close()
}

var (
	errTooLong  = errors.New("it is longer than what was sent")
	errTooShort = errors.New("it ended cleanly before all was read")
	errStranger = errors.New("its header names no stream bound for this host")
	errStale    = errors.New("it belongs to an earlier step")
)

func expectEnd(conn io.Reader) error {
	switch _, err := io.ReadFull(conn, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return errTooLong
	default:
		return err
	}
}

func readAll(conn io.Reader, dst []byte) (int, error) {
	n, err := io.ReadFull(conn, dst)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = errTooShort
	}
	return n, err
}

func (s *streamer) accept() {
	for {
		accepted, err := s.listener.Accept()
		if err != nil {
			return
		}
		conn := accepted.(*braid.Conn)
		s.mu.Lock()
		r := s.round
		if r != nil {
			r.running.Go(func() { s.receive(r, conn) })
		}
		s.mu.Unlock()
		if r == nil {
			conn.Abort()
		}
	}
}

func (s *streamer) receive(r *round, conn *braid.Conn) {
	defer context.AfterFunc(r.ctx, conn.Abort)()
	err := s.read(r, conn)
	if err == nil {
		conn.Close()
		return
	}
	conn.Abort()
	if err == errTooLong || err == errTooShort || err == errStranger {
		s.mu.Lock()
		defer s.mu.Unlock()
		r.wrong = append(r.wrong, fmt.Sprintf("stream from %v: %v", conn.RemoteAddr(), err))
	}
}

// read keeps what a stream delivers, for checking once the step is over.
func (s *streamer) read(r *round, conn io.Reader) error {
	var header [headerSize]byte
	if _, err := readAll(conn, header[:]); err != nil {
		return err
	}
	step, id := int(binary.LittleEndian.Uint32(header[:])), int(binary.LittleEndian.Uint32(header[4:]))
	data, expected := s.in[id]
	switch {
	case !expected || step > r.step:
		return errStranger
	case step < r.step:
		return errStale
	}
	s.mu.Lock()
	again := r.claimed[id]
	r.claimed[id] = true
	s.mu.Unlock()
	if again {
		data = make([]byte, len(data))
	}

	n, err := readAll(conn, data)
	if err == nil {
		err = expectEnd(conn)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.received = append(r.received, received{id, data[:n]})
	if err == nil && !r.complete[id] {
		r.complete[id], r.readAt[s.work.Streams[id].From.Site] = true, time.Now()
		if len(r.complete) == len(s.in) {
			close(r.allRead)
		}
	}
	return err
}

// wait returns when every stream has been read to its end, or ctx ends.
func (s *streamer) wait(ctx context.Context) (readAt map[string]time.Time, unread int) {
	s.mu.Lock()
	r := s.round
	s.mu.Unlock()
	select {
	case <-r.allRead:
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(r.readAt), len(s.in) - len(r.complete)
}

func (s *streamer) check(checked *workload.Checked) {
	s.mu.Lock()
	r := s.round
	copies := r.received
	checked.Wrong, checked.StreamRetries = append(checked.Wrong, r.wrong...), r.retries
	s.mu.Unlock()
	for _, c := range copies {
		if err := gradient.NewStream(s.work.Seed, r.step, c.id).Check(c.data); err != nil {
			checked.Wrong = append(checked.Wrong, fmt.Sprintf("stream %d: %v", c.id, err))
		}
	}
}
