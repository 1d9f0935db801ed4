// Package stream builds ordered byte streams on the transport. What a reader
// gets is always a prefix of what was written, and io.EOF means all of it.
//
// Opening takes three messages, so that a repeated or late one cannot conjure a
// stream: open (the dialler's ID), accept (both IDs), and the dialler's first
// window. IDs are never reused by a process. After that each direction is
// chunks placed by offset (send.go, receive.go), and windows back.
//
// It is a state machine, and not safe for concurrent use.
package stream

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Errors that end a stream or a dial.
var (
	ErrRefused   = errors.New("connection refused")
	ErrReset     = errors.New("stream reset by peer")
	ErrPortInUse = errors.New("port is already in use")
)

// Every message starts with its kind, the receiver's ID for the stream, and one number.
// From a stream that its user has closed, a stop or a last then has one more than the bytes that were read.
const (
	kindOpen   = iota + 1 // the ID is the dialler's own; the number is the port
	kindAccept            // the acceptor's ID
	kindRefuse
	kindWindow // the offset up to which the receiver may send
	kindData   // the offset; then the data
	kindLast   // as kindData, and the stream ends there
	kindStop   // the sender reads no more, but finishes writing; hasAll if that is because it has read the end, or see hasOnly
	kindReset  // if the sender's endpoint is closing or takes the receiver's for dead, one more than the bytes that it has
	kindResume // the reader has caught up, so the chunks that were refused are worth sending again

	hasAll  = 1
	hasOnly = 2 // plus the bytes that it has: it wanted the rest, which is lost
	hasNone = 1 // in a reset: no program accepted the stream, so even what was acknowledged is lost

	headSize = wire.MessageOverhead + 25
)

const (
	maxStreams = 1 << 16 // that other hosts have dialled
	maxBacklog = 8192    // accepted and not yet handed over, for each listener
	// halfOpenLife is how long a half-open stream keeps its place in a crowded backlog.
	halfOpenLife = 5 * time.Minute
	// sweepEvery is seldom, because a sweep visits every stream.
	sweepEvery = 30 * time.Second
	// mournEvery is how often it looks for far processes that have ended.
	mournEvery = time.Second
)

// Mux is all the streams of one endpoint.
type Mux struct {
	transport *transport.Transport
	streams   map[uint64]*Stream
	opened    map[opening]*Stream // accepted streams, by the dialler's name for them
	listeners map[uint16]*Listener
	lastID    uint64
	swept     time.Time
	mourned   time.Time
	lost      map[mesh.Host]bool // see Lost
	// The IDs of streams that are closed and delivered, but may still wait in the far listener's backlog. The far end's next word settles each.
	unaccepted map[uint64]mesh.Host
	receipts   map[mesh.Host]*receipts

	send    sendPool
	receive receivePool
}

type opening struct {
	peer mesh.Host
	id   uint64
}

// New returns a mux, and makes it t's handler for streams.
func New(t *transport.Transport) *Mux {
	m := &Mux{transport: t, streams: make(map[uint64]*Stream), opened: make(map[opening]*Stream),
		listeners: make(map[uint16]*Listener), lost: make(map[mesh.Host]bool), unaccepted: make(map[uint64]mesh.Host),
		receipts: make(map[mesh.Host]*receipts)}
	m.send.limit, m.receive.limit = sendMemory, receiveMemory
	t.Handle(transport.TypeStream, m)
	t.Unqueued = func(to mesh.Site, background bool) int { return *m.send.unsentTo(to, background) }
	return m
}

// LimitMemory sets the size of the pools for sending and for receiving.
func (m *Mux) LimitMemory(bytes int) { m.send.limit, m.receive.limit = bytes, bytes }

// Listener queues the streams that peers open to a port.
type Listener struct {
	// Notify is called when Accept may have something. It must not call back.
	Notify func()

	mux     *Mux
	port    uint16
	ready   []*Stream
	pending int // streams whose dialler has not confirmed
	closed  bool
}

// Listen opens a port; 0 picks a free one.
func (m *Mux) Listen(port uint16) (*Listener, error) {
	for try := uint16(1 << 15); port == 0 && try != 0; try++ {
		if m.listeners[try] == nil {
			port = try
		}
	}
	if port == 0 || m.listeners[port] != nil {
		return nil, ErrPortInUse
	}
	return m.listen(port), nil
}

// ListenOwn opens port 0, which no program can have, for the endpoint itself. Call it once.
func (m *Mux) ListenOwn() *Listener { return m.listen(0) }

func (m *Mux) listen(port uint16) *Listener {
	m.listeners[port] = &Listener{mux: m, port: port, Notify: func() {}}
	return m.listeners[port]
}

// Port returns the listener's port.
func (l *Listener) Port() uint16 { return l.port }

// Closed reports whether Close has been called.
func (l *Listener) Closed() bool { return l.closed }

// Accept returns the next stream, or nil if there is none yet.
func (l *Listener) Accept() *Stream {
	if len(l.ready) == 0 {
		return nil
	}
	s := l.ready[0]
	l.ready[0], l.ready = nil, l.ready[1:]
	return s
}

// Close frees the port, and resets the streams that were not accepted.
func (l *Listener) Close(now time.Time) {
	if !l.closed {
		l.closed = true
		delete(l.mux.listeners, l.port)
		for s := l.Accept(); s != nil; s = l.Accept() {
			s.reset(now, hasNone) // nobody has refused its bytes, so a writer that has closed must hear that they are lost
		}
		l.Notify()
	}
}

// Dial begins to open a stream. It is ready when Established, or has failed when Err is set.
func (m *Mux) Dial(now time.Time, to mesh.Host, port uint16) *Stream {
	s := m.add(now, to, port)
	s.askToOpen(now)
	return s
}

func (s *Stream) askToOpen(now time.Time) {
	port := uint64(s.port)
	s.handshake = &transport.Message{To: s.peer, Type: transport.TypeStream, Topic: 1 + port, Head: appendHead(nil, kindOpen, s.id, port, 0)}
	s.mux.transport.Send(now, s.handshake)
}

func (m *Mux) add(now time.Time, peer mesh.Host, port uint16) *Stream {
	m.lastID++
	s := &Stream{mux: m, id: m.lastID, peer: peer, port: port, Notify: func() {}, created: now}
	s.out.limit, s.in.limit = baseWindow, baseWindow
	m.streams[s.id] = s
	m.transport.Watch(now, peer)
	return s
}

func appendHead(b []byte, kind byte, id, number, closedAt uint64) []byte {
	b, draft := wire.Begin(b)
	b = wire.AppendU64s(append(b, kind), id, number)
	if tellsOfClose(kind) {
		b = wire.AppendU64s(b, closedAt)
	}
	return draft.End(b)
}

func tellsOfClose(kind byte) bool { return kind == kindStop || kind == kindLast }

func (m *Mux) control(now time.Time, to mesh.Host, kind byte, id, number uint64) *transport.Message {
	return m.sendHead(now, to, appendHead(make([]byte, 0, headSize), kind, id, number, 0))
}

func (m *Mux) sendHead(now time.Time, to mesh.Host, head []byte) *transport.Message {
	msg := &transport.Message{To: to, Type: transport.TypeStream, Head: head}
	m.transport.Send(now, msg)
	return msg
}

// turnAway answers a message that belongs to no stream. The answer keeps no
// state here, so that a flood of such messages costs no memory.
func (m *Mux) turnAway(now time.Time, to mesh.Host, kind byte, id uint64) {
	m.transport.Post(now, to, transport.TypeStream, appendHead(nil, kind, id, 0, 0), nil)
}

// Deliver implements transport.Handler.
func (m *Mux) Deliver(now time.Time, from mesh.Host, payload []byte, f *wire.Frame) transport.Verdict {
	r := wire.NewReader(payload)
	outside := r.Enter()
	kind, id, number := r.U8(), r.U64(), r.U64()
	var closedAt uint64
	if tellsOfClose(kind) {
		closedAt = r.U64()
	}
	r.Leave(outside)
	if r.Err() != nil || kind < kindOpen || kind > kindResume {
		return transport.Invalid
	}
	if kind == kindOpen {
		return m.open(now, opening{from, id}, uint16(number))
	}
	if peer, ok := m.unaccepted[id]; ok && peer == from {
		if kind != kindAccept && kind != kindRefuse { // which are late copies
			delete(m.unaccepted, id)
		}
		if kind == kindReset && number == hasNone {
			m.lost[from] = true
		}
		return turnDown(r.Rest())
	}
	s := m.streams[id]
	if s == nil || s.peer != from {
		// Whoever ends a stream early says so reliably. Only an accept can have
		// a sender who does not know: its dial was given up, or was a late copy.
		if kind == kindAccept {
			m.turnAway(now, from, kindReset, number)
			return transport.Refused // so that it comes again if the answer is lost
		}
		return turnDown(r.Rest())
	}
	s.farClosedAt = max(s.farClosedAt, closedAt)
	return s.deliver(now, kind, number, r.Rest(), f)
}

// turnDown is the verdict on what nobody will read. Its sender would take an acknowledgement
// for delivery, if that overtook the stop or reset that says how much has arrived.
func turnDown(data []byte) transport.Verdict {
	if len(data) > 0 {
		return transport.Refused
	}
	return transport.Repeated
}

func (m *Mux) open(now time.Time, name opening, port uint16) transport.Verdict {
	l := m.listeners[port]
	switch {
	case m.opened[name] != nil:
		return transport.Repeated
	case l == nil:
		m.turnAway(now, name.peer, kindRefuse, name.id)
		return transport.Refused // so that it asks again if the answer is lost
	case l.pending+len(l.ready) >= maxBacklog || len(m.opened) >= maxStreams,
		m.transport.Notices(name.peer) >= maxStreams: // the resets of streams that are gone outlive them
		return transport.Refused
	}
	s := m.add(now, name.peer, port)
	s.peerID, s.listener = name.id, l
	m.opened[name] = s
	l.pending++
	s.handshake = m.control(now, name.peer, kindAccept, name.id, s.id)
	return transport.Used
}

// all returns the streams in the order of their IDs.
func (m *Mux) all() []*Stream {
	var all []*Stream
	for _, id := range slices.Sorted(maps.Keys(m.streams)) {
		all = append(all, m.streams[id])
	}
	return all
}

// PeerRestarted implements transport.Handler.
func (m *Mux) PeerRestarted(now time.Time, h mesh.Host) {
	maps.DeleteFunc(m.unaccepted, func(_ uint64, peer mesh.Host) bool { return peer == h })
	delete(m.receipts, h)
	for _, s := range m.all() {
		switch {
		case s.peer != h:
		case s.dialling(): // ask the new process
			s.askToOpen(now)
		default:
			s.bereave(0)
		}
	}
}

// Tick gives up on streams that nobody will ever finish.
func (m *Mux) Tick(now time.Time) {
	if now.Sub(m.mourned) >= mournEvery {
		m.mourned = now
		m.mourn(now)
		m.forgetReceipts(now)
		m.reviewSenders(now)
	}
	if now.Sub(m.swept) < sweepEvery {
		return
	}
	m.swept = now
	for _, s := range m.all() {
		if s.abandoned(now) {
			s.noteLoss(0)
			s.Abort(now)
		}
	}
}

// Awaited returns the hosts that are being dialled, though their last process is known to have ended.
func (m *Mux) Awaited(now time.Time) (hosts []mesh.Host) {
	for _, s := range m.streams {
		if s.dialling() && !slices.Contains(hosts, s.peer) && m.transport.Vacant(now, s.peer) {
			hosts = append(hosts, s.peer)
		}
	}
	return hosts
}

// mourn breaks the streams whose far process has ended. A dial goes on, for the host's next process.
func (m *Mux) mourn(now time.Time) {
	var orphans []*Stream
	for _, s := range m.streams {
		if !s.dialling() && m.transport.Ended(now, s.peer) {
			orphans = append(orphans, s)
		}
	}
	slices.SortFunc(orphans, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
	for _, s := range orphans {
		s.control(now, kindReset, 1+s.in.next) // in case something between the host and its relay only feigned that end
		s.bereave(0)
	}
}

// Owed returns the hosts, in no order, for which closed streams are still delivering.
func (m *Mux) Owed() []mesh.Host {
	owed := map[mesh.Host]bool{}
	for _, s := range m.streams {
		if s.closed {
			owed[s.peer] = true
		}
	}
	return slices.Collect(maps.Keys(owed))
}

// Lost returns the hosts, in no order, whose endpoint or listener ended before it had all that was written to a stream that has been closed.
func (m *Mux) Lost() []mesh.Host { return slices.Collect(maps.Keys(m.lost)) }

// AbortAll breaks every stream at both ends, even those that were closed and are still delivering. It is for an endpoint that closes.
func (m *Mux) AbortAll(now time.Time) {
	for _, s := range m.all() {
		s.reset(now, 1+s.in.next)
	}
}

// Shutdown closes the listeners, and resets every stream that is not closed.
func (m *Mux) Shutdown(now time.Time) {
	for _, port := range slices.Sorted(maps.Keys(m.listeners)) {
		m.listeners[port].Close(now)
	}
	for _, s := range m.all() {
		if !s.closed {
			s.reset(now, 1+s.in.next)
		}
	}
}

// Streams returns how many streams are open, or closed and still delivering.
func (m *Mux) Streams() int { return len(m.streams) }

// Unsent returns the bytes for a site that writers have offered and the transport has not been given.
func (m *Mux) Unsent(to mesh.Site) int { return m.send.unsent[to] + m.send.background[to] }

// Reorder returns the bytes held out of order now, and the most there have been.
func (m *Mux) Reorder() (now, peak int) { return m.receive.disordered, m.receive.peak }

// Buffered returns the memory that streams hold, for sending and for reading.
func (m *Mux) Buffered() int { return m.send.memory + m.receive.memory }
