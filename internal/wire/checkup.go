package wire

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/mesh"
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
	Loss  float64       // the share of what it sends on the LAN that it must send again
	Rate  float64       // bytes a second that it forwards
}

const checkupSize = 16

func (c Checkup) append(b []byte) []byte {
	b = AppendBool(AppendBool(binary.BigEndian.AppendUint32(b, c.Round), c.Last), c.Answer)
	return AppendAmount(AppendAmount(AppendDuration(b, c.Vitals.Stall), c.Vitals.Loss), c.Vitals.Rate)
}

// Frame encodes the checkup, followed by padding zeros.
func (c Checkup) Frame(padding int) *Frame {
	f := New(Header{Kind: KindCheckup}, checkupSize+padding)
	f.B = c.append(f.B)
	end := len(f.B)
	f.B = f.B[:end+padding]
	clear(f.B[end:]) // the buffer has held someone's data
	return f
}

// Answered returns the answer to the checkup that came in f.
func (c Checkup) Answered(f *Frame, v Vitals) *Frame {
	c.Answer, c.Vitals = true, v
	return c.Frame(min(len(f.Body())-checkupSize, ChunkSize))
}

// DecodeCheckup ignores the padding.
func DecodeCheckup(body []byte) (Checkup, error) {
	r := NewReader(body)
	c := Checkup{Round: r.U32(), Last: r.Bool(), Answer: r.Bool(),
		Vitals: Vitals{Stall: r.Duration(), Loss: min(r.Amount(), 1), Rate: r.Amount()}}
	r.Rest()
	return c, r.Err()
}

func appendLags(b []byte, lags []mesh.Lag) []byte {
	b = append(b, byte(len(lags)))
	for _, lag := range lags {
		b = AppendBool(AppendDuration(binary.BigEndian.AppendUint16(b, lag.Host), lag.Wait), lag.Choked)
	}
	return b
}

func readLags(r *Reader) []mesh.Lag {
	count := int(r.U8())
	r.Require(count <= mesh.MaxLags)
	return list(r, count, func() mesh.Lag { return mesh.Lag{Host: r.U16(), Wait: r.Duration(), Choked: r.Bool()} })
}
