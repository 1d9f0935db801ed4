package wire

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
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

const checkupSize = MessageOverhead + 14

func (c Checkup) append(b []byte) []byte {
	b, draft := Newest.Begin(b)
	b = AppendBool(AppendBool(binary.BigEndian.AppendUint32(b, c.Round), c.Last), c.Answer)
	return draft.End(AppendAmount(AppendAmount(AppendDuration(b, c.Vitals.Stall), c.Vitals.Loss), c.Vitals.Rate))
}

// Frame encodes the checkup, followed by padding zeros.
func (c Checkup) Frame(padding int) *Frame {
	f := New(Header{Kind: KindCheckup}, checkupSize+padding)
	f.B = c.append(f.B)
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

// DecodeCheckup ignores the padding.
func DecodeCheckup(body []byte) (Checkup, error) {
	r := NewReader(body)
	outside := r.Enter()
	c := Checkup{Round: r.U32(), Last: r.Bool(), Answer: r.Bool(),
		Vitals: Vitals{Stall: r.Duration(), Loss: min(r.Amount(), 1), Rate: r.Amount()}}
	r.Leave(outside)
	return c, r.Err()
}

// Accused returns the frame in which a relay names the siblings that it finds ill.
func Accused(p Protocol, relays []uint8) *Frame { return listFrame(p, KindAccused, relays) }

// DecodeAccused returns a list that aliases body.
func DecodeAccused(body []byte) ([]uint8, error) { return decodeList(body) }

// Hosts returns a frame that tells a sibling which hosts are attached.
func Hosts(p Protocol, hosts mesh.HostSet) *Frame { return listFrame(p, KindHosts, hosts) }

// DecodeHosts returns a set that aliases body.
func DecodeHosts(body []byte) (mesh.HostSet, error) { return decodeList(body) }

func listFrame(p Protocol, kind Kind, list []byte) *Frame {
	b, draft := p.Begin(nil)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(list))), list...)
	return With(Header{Kind: kind}, draft.End(b))
}

func decodeList(body []byte) ([]uint8, error) {
	r := NewReader(body)
	outside := r.Enter()
	relays := r.Bytes(int(r.U16()))
	r.Leave(outside)
	return relays, r.Err()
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
