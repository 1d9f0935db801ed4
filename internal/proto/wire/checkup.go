package wire

import (
	"time"
)

// Checkup is a relay's question to a node of its site, and the answer, which is as large.
type Checkup struct {
	Round  uint32
	Last   bool // of the frames of its round
	Answer bool
	Vitals Vitals // only in a relay's answer
}

// Vitals is what only a relay itself can measure.
type Vitals struct {
	Stall time.Duration // how late its timers are, on average
	Loss  float64       `wire:"share"` // the share of what it sends on the LAN that it must send again
	Rate  float64       // bytes a second that it forwards
	// Capacity is the most that it can; 0 unless it has been full.
	Capacity float64
}

const checkupSize = MessageOverhead + 17 // at most

// Frame encodes the checkup, followed by padding zeros.
func (c Checkup) Frame(padding int) *Frame {
	f := New(Header{Kind: KindCheckup}, checkupSize+padding)
	f.B = Append(f.B, c)
	f.B = append(f.B, make([]byte, padding)...)
	return f
}

// Answered returns the answer to the checkup that came in f.
func (c Checkup) Answered(f *Frame, v Vitals) *Frame {
	c.Answer, c.Vitals = true, v
	r := NewReader(f.Body())
	r.Bytes(int(r.U16()))
	return c.Frame(min(r.Len(), ChunkSize))
}
