package udp

import (
	"encoding/binary"
	"math"
	"time"
)

// An acknowledgement times the newest packet, which is seldom one from a slow port. So where packets
// come from several, it also has marks: when the last packet came of each of the latest runs from one port.

const (
	maxMarks = 8
	markSize = 6 // how far its number is behind the newest (2), and how many microseconds later it came (4, signed)
	// A mark is in markRepeats acknowledgements, since those too take several routes.
	markRepeats = 4
)

// sources is a receiver's record of the ports that packets came from.
type sources struct {
	next   uint16 // of the packets that are about to come
	marks  [maxMarks]mark
	runs   uint64
	latest [4 * maxPorts]mark // by port, unless two collide: its highest number
}

type mark struct {
	port   uint16
	number uint64
	at     time.Time
	ack    uint64 // the first to tell of it
}

// add notes a genuine packet, and reports whether a later one from the same port came before it.
func (s *sources) add(now time.Time, number, ack uint64) (overtaken bool) {
	if last := &s.marks[s.runs%maxMarks]; last.port != s.next && last.number != 0 {
		s.runs++
	}
	s.marks[s.runs%maxMarks] = mark{s.next, number, now, ack}
	latest := &s.latest[int(s.next)%len(s.latest)]
	if latest.port == s.next && latest.number > number {
		return true
	}
	latest.port, latest.number = s.next, number
	return false
}

// several reports whether the packets that an acknowledgement is to mark came from more than one port.
func (s *sources) several(ack uint64) bool {
	return s.runs > 0 && s.marks[(s.runs-1)%maxMarks].ack+markRepeats > ack
}

// appendMarks appends those of an acknowledgement, the oldest first.
func (s *sources) appendMarks(dst []byte, ack, newest uint64, arrived time.Time) []byte {
	if !s.several(ack) {
		return dst
	}
	for i := range uint64(maxMarks) {
		m := &s.marks[(s.runs+1+i)%maxMarks]
		later := m.at.Sub(arrived).Microseconds()
		if m.number != 0 && m.number != newest && m.ack+markRepeats > ack && max(later, -later) < math.MaxInt32 {
			dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(dst, uint16(newest-m.number)), uint32(later))
		}
	}
	return dst
}

// timeMarks gives each port the delays that an acknowledgement tells of.
func (s *Sender) timeMarks(a ack) {
	take := func(back uint64, later time.Duration) {
		if back <= a.newest-s.first {
			p := s.sent.At(int(a.newest - back - s.first))
			s.ports.time(s.now, int(p.port), a.newest-back, a.arrived+later-p.at)
		}
	}
	take(0, 0)
	for m := a.marks; len(m) >= markSize; m = m[markSize:] {
		take(uint64(binary.BigEndian.Uint16(m)), time.Duration(int32(binary.BigEndian.Uint32(m[2:])))*time.Microsecond)
	}
}
