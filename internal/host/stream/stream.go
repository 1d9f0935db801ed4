package stream

import (
	"net"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Stream is one end of a stream. None of its methods blocks.
type Stream struct {
	// Notify is called when Read, Write or a dial may get further. It must not call back.
	Notify func()

	mux         *Mux
	peer        mesh.Host
	id, peerID  uint64
	port        uint16
	listener    *Listener // until the dialler confirms
	handshake   *transport.Message
	established bool
	planned     bool // a controller has been alive since it opened
	closed      bool // by its user
	gone        bool // from the mux
	short       bool // the far end ended or shut without all that was written
	forgone     bool
	accepted    bool   // a program at the listening end is known to have taken it
	farClosedAt uint64 // once the far end has closed, one more than the bytes that it read
	background  bool
	party       mesh.Party
	err         error
	created     time.Time

	out sender
	in  receiver
}

// Ended reports whether the stream has broken, or has nothing more to carry.
func (s *Stream) Ended() bool { return s.gone }

// Peer returns the far host.
func (s *Stream) Peer() mesh.Host { return s.peer }

// Port returns the port that was dialled.
func (s *Stream) Port() uint16 { return s.port }

// Established reports whether the far end has accepted the stream.
func (s *Stream) Established() bool { return s.established }

// Err returns what broke the stream, if anything has.
func (s *Stream) Err() error { return s.err }

func (s *Stream) dialling() bool { return !s.established && s.listener == nil }

// abandoned reports whether to give up on a stream that no user holds. Time alone
// is no reason: its reader may be slow, paused or cut off, and still want the data.
// But diallers that died halfway must not fill a listener's backlog for good.
func (s *Stream) abandoned(now time.Time) bool {
	if s.listener != nil {
		crowded := s.listener.pending > maxBacklog/2
		return (crowded || s.listener.closed) && now.Sub(s.created) > halfOpenLife
	}
	return s.closed && s.mux.leftCluster(s.peer)
}

func (m *Mux) leftCluster(h mesh.Host) bool { return int(h.ID) >= m.transport.Hosts()[h.Site] }

func (s *Stream) control(now time.Time, kind byte, number uint64) *transport.Message {
	return s.mux.sendHead(now, s.peer, s.head(make([]byte, 0, headSize), kind, number))
}

func (s *Stream) head(b []byte, kind byte, number uint64) []byte {
	var closedAt uint64
	if s.closed {
		closedAt = 1 + s.in.read
	}
	return appendHead(b, kind, s.peerID, number, closedAt)
}

// leftUnread reports whether the far end has closed the stream without reading all that was written here.
func (s *Stream) leftUnread() bool { return s.farClosedAt > 0 && s.farClosedAt-1 < s.out.written }

func (s *Stream) deliver(now time.Time, kind byte, number uint64, data []byte, f *wire.Frame) transport.Verdict {
	switch {
	case kind == kindAccept && s.dialling():
		s.peerID, s.established = number, true
		s.in.update = s.control(now, kindWindow, s.in.limit)
		s.Notify()
		return transport.Used
	case kind == kindAccept && number != s.peerID:
		s.mux.turnAway(now, s.peer, kindReset, number)
		return transport.Refused
	case kind == kindRefuse && s.dialling():
		s.fail(ErrRefused)
		return transport.Used
	case kind == kindAccept || kind == kindRefuse:
		return transport.Repeated
	case kind == kindReset && number > 0:
		s.short = s.short || (s.out.err == nil && number-1 < s.out.written) // whatever was acknowledged
		s.bereave(number - 1)
		return transport.Used
	case kind == kindReset:
		s.fail(ErrReset)
		return transport.Used
	case s.dialling():
		return transport.Invalid
	}
	if s.listener != nil && !s.confirm(now) {
		return transport.Used
	}
	s.accepted = true // one that waits in a backlog sends none of these
	switch kind {
	case kindWindow:
		s.out.limit = max(s.out.limit, number)
		s.issue(now)
	case kindResume:
		s.resume(now)
	case kindStop:
		if number >= hasOnly {
			s.noteLoss(number - hasOnly)
		}
		if number == hasAll && s.out.ended {
			s.stopSending(nil)
		} else {
			s.stopSending(ErrReset)
		}
		s.finish()
	default:
		return s.receive(now, number, data, kind == kindLast, f)
	}
	return transport.Used
}

// confirm hands an accepted stream to its listener, now that the dialler is known to want it.
func (s *Stream) confirm(now time.Time) bool {
	l := s.listener
	if l.closed {
		s.reset(now, hasNone)
		return false
	}
	s.listener, s.established = nil, true
	l.pending--
	l.ready = append(l.ready, s)
	l.Notify()
	return true
}

// Close ends both directions. What was written is still delivered. If the far
// end has written more than was read here, or writes more, it gets an error.
func (s *Stream) Close(now time.Time) {
	if s.closed {
		return
	}
	if !s.established {
		s.Abort(now)
		return
	}
	s.closed = true
	switch {
	case s.gone || s.in.shut:
	case !s.in.ended || s.in.read < s.in.end:
		s.endReading(now, kindStop, 0)
	case s.in.end > 0: // its acknowledgements may be lost, and this process may end before it can repeat them
		s.endReading(now, kindStop, hasAll)
	}
	s.reportLoss()
	s.dropReceived()
	_ = s.CloseWrite(now) // if writing has already failed, the far end knows
	s.finish()
	s.Notify()
}

// Abort breaks the stream at both ends.
func (s *Stream) Abort(now time.Time) { s.reset(now, 0) }

// Abandon is Abort, as by an endpoint that closes.
func (s *Stream) Abandon(now time.Time) { s.reset(now, 1+s.in.next) }

func (s *Stream) reset(now time.Time, number uint64) {
	if !s.gone && s.peerID != 0 {
		s.endReading(now, kindReset, number)
	}
	s.closed = true
	s.fail(net.ErrClosed)
}

// bereave breaks a stream whose far endpoint has ended, and is known to have had so many bytes.
func (s *Stream) bereave(had uint64) {
	s.noteLoss(had)
	s.fail(ErrReset)
}

// noteLoss remembers that bytes are about to be dropped, since no call on a closed stream can say so.
func (s *Stream) noteLoss(had uint64) {
	o := &s.out
	s.short = s.short || (o.chunks.Len() > 0 && max(had, (*o.chunks.At(0)).offset) < o.written)
	s.reportLoss()
}

func (s *Stream) reportLoss() {
	if s.short && s.closed && !s.forgone {
		s.mux.lost[s.peer] = true
	}
}

// Forgo says that what was written is no loss if it never arrives.
func (s *Stream) Forgo(time.Time) { s.forgone = true }

// fail breaks the stream here. If all that the far end wrote has arrived, it can still be read.
func (s *Stream) fail(err error) {
	if s.err == nil {
		s.err = err
	}
	s.stopSending(err)
	if s.closed || !s.in.complete() {
		s.dropReceived()
	}
	s.remove()
}

// finish forgets a closed stream once it has nothing left to deliver.
func (s *Stream) finish() {
	if s.gone || !s.closed || s.out.chunks.Len() > 0 {
		return
	}
	if !s.accepted && !s.forgone && s.out.written > 0 {
		s.mux.unaccepted[s.id] = s.peer
	}
	s.remove()
}

func (s *Stream) remove() {
	if s.gone {
		return
	}
	s.gone = true
	m := s.mux
	if s.listener != nil {
		s.listener.pending--
	}
	if name := (opening{s.peer, s.peerID}); m.opened[name] == s {
		delete(m.opened, name)
	}
	delete(m.streams, s.id)
	m.transport.Cancel(s.handshake)
	m.transport.Unwatch(s.peer)
}
