package udp

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Packets are acknowledged when ackTime has passed or ackPackets have come.
	// There is no timer: the sender follows its last packet with a ping.
	ackTime    = 2 * time.Millisecond
	ackPackets = 128
	// Fewer than fewPackets wait for slowAckTime, or a slow lane would have an answer to each. A probe's do not, since it is timed by them.
	fewPackets  = 6
	slowAckTime = 8 * time.Millisecond
	// ackRepeats is how many acknowledgements in a row may be lost at no cost.
	ackRepeats = 6

	// A frame that gets no shard for partialLife is dropped, and there are at most
	// maxPartial. The endpoints repair what the lane could not. Counting from a frame's
	// first shard would lose, on a slow link, shards that have been acknowledged. There
	// a frame's repairs also wait for those of the frames before it, several seconds each.
	maxPartial  = 1024
	partialLife = time.Minute
)

// Receiver is the receiving end of a lane.
type Receiver struct {
	in, out box
	deliver func(*wire.Frame)
	epoch   time.Time
	tally   Tally

	packets  window
	arrived  time.Time // of the newest
	late     reordering
	sources  sources
	unacked  int
	pinged   bool
	padded   bool // the last packet was a probe's
	acks     uint64
	ackedAt  time.Time
	ackedTo  [ackRepeats]uint64 // the newest packet at each of the last acknowledgements
	frames   window             // those delivered
	newest   uint64             // the highest frame ID seen
	partials map[uint64]*partial
	last     *partial // the one that the last packet was for
	spare    []*partial
	swept    time.Time
	scratch  equations
}

type partial struct {
	assembly
	id    uint64
	grown time.Time // when its last shard came
}

// NewReceiver returns the receiver of a lane. deliver keeps the frames, and must not call back.
func NewReceiver(id uint32, keys Keys, deliver func(*wire.Frame), now time.Time) *Receiver {
	return &Receiver{in: box{id: id, keys: keys}, out: box{id: id, keys: keys, acks: true},
		deliver: deliver, epoch: now, swept: now, partials: make(map[uint64]*partial)}
}

// Arrival returns the time to give Receive for a packet that has waited in its
// socket. A short wait is this machine's scheduling, which must not be taken for
// a queue on the link. A long one is overload, and should slow the sender.
func Arrival(now time.Time, waited time.Duration) time.Time {
	const forgiven = 60 * time.Millisecond
	return now.Add(-min(max(waited, 0), forgiven))
}

// From says which port the next packets come from.
func (r *Receiver) From(port uint16) { r.sources.next = port }

// Receive takes one packet, which it borrows and overwrites.
func (r *Receiver) Receive(now time.Time, packet []byte) error {
	number, payload, err := r.in.open(packet, headerSize, r.packets.newest)
	if err != nil {
		r.tally.Damaged++
		return ErrRejected
	}
	if r.packets.has(number) {
		r.tally.Repeated++
		return ErrRejected
	}
	r.tally.Taken++
	if number > r.packets.newest {
		r.arrived = now
		if number > r.packets.newest+1 {
			r.late.skip(now, number)
		}
	} else {
		r.late.add(now, number, r.acks+1)
	}
	if r.sources.add(now, number, r.acks+1) { // that another port's route is shorter is no defect
		r.tally.Reordered++
	}
	r.packets.add(number)
	r.unacked++
	h := wire.NewReader(packet[prefixSize:headerSize])
	id, length, index, data := h.U32(), int(h.U16()), int(h.U8()), int(h.U8()&^headOnly)
	r.padded = data == 0
	if data == 0 {
		r.pinged = r.pinged || index == shardPing
		return nil
	}
	tooFinelyCut := data > maxData || (data > 1 && length <= minPacket-headerSize-tagSize)
	if tooFinelyCut || length < data || len(payload) != (length+data-1)/data || len(payload) > maxPacket {
		return ErrRejected
	}
	// IDs wrap on the wire: take the nearest to the newest.
	return r.place(now, uint64(max(int64(r.newest)+int64(int32(id-uint32(r.newest))), 0)), length, index, data, payload)
}

func (r *Receiver) place(now time.Time, id uint64, length, index, data int, shard []byte) error {
	p := r.last
	if p == nil || p.id != id {
		if r.frames.has(id) {
			return nil
		}
		p = r.partials[id]
		if p == nil {
			p = r.begin(now, id, length, data)
		}
		r.last = p
	}
	if len(p.frame.B) != length || p.data != data {
		return ErrRejected
	}
	p.put(index, shard)
	p.grown = now
	if p.complete() {
		p.decode(&r.scratch)
		r.frames.add(id)
		unbundle(p.frame, r.deliver)
		p.frame = nil
		r.end(p)
	}
	return nil
}

func (r *Receiver) begin(now time.Time, id uint64, length, data int) *partial {
	if now.Sub(r.swept) > partialLife/10 {
		r.swept = now
		for _, p := range r.partials {
			if now.Sub(p.grown) > partialLife {
				r.end(p)
			}
		}
	}
	if len(r.partials) >= maxPartial {
		oldest := ^uint64(0)
		for other := range r.partials {
			oldest = min(oldest, other)
		}
		r.end(r.partials[oldest])
	}
	frame := wire.Alloc((length + data - 1) / data * data)
	frame.B = frame.B[:length]
	if len(r.spare) == 0 {
		r.spare = append(r.spare, new(partial))
	}
	p := r.spare[len(r.spare)-1]
	r.spare = r.spare[:len(r.spare)-1]
	*p = partial{assembly{block: newBlock(frame, data)}, id, now}
	r.partials[id], r.newest = p, max(r.newest, id)
	return p
}

func (r *Receiver) end(p *partial) {
	p.release()
	delete(r.partials, p.id)
	r.spare, r.last = append(r.spare, p), nil
}

// Ack appends an acknowledgement to dst, if one is due. Call it after each batch of packets.
func (r *Receiver) Ack(now time.Time, dst []byte) []byte {
	wait := ackTime
	if r.unacked < fewPackets && !r.padded {
		wait = slowAckTime
	}
	if r.unacked == 0 || (!r.pinged && r.unacked < ackPackets && now.Sub(r.ackedAt) < wait) {
		return dst
	}
	newest, oldest := r.packets.newest, &r.ackedTo[r.acks%ackRepeats]
	back := newest/64 - *oldest/64
	if r.sources.several(r.acks + 1) { // those that take a slow route back are overtaken, and as good as lost
		back *= 3
	}
	words := min(back+2, newest/64+1, maxAckWords)
	var room [maxStragglers]byte
	stragglers := room[:0]
	if r.late.lately(now) {
		words, stragglers = min(newest/64+1, maxAckWords), r.late.stragglers(stragglers, newest, r.acks+1)
	}
	*oldest, r.unacked, r.pinged, r.ackedAt = newest, 0, false, now
	r.acks++

	be := binary.BigEndian
	dst = r.out.appendPrefix(dst, r.acks)
	start := len(dst)
	dst, draft := wire.Begin(dst)
	dst = be.AppendUint64(be.AppendUint64(dst, newest), uint64(r.arrived.Sub(r.epoch)))
	dst = append(be.AppendUint32(dst, r.late.count), r.late.milliseconds(), byte(len(stragglers)))
	dst = draft.End(r.sources.appendMarks(dst, r.acks, newest, r.arrived))
	for _, back := range stragglers {
		dst = be.AppendUint64(append(dst, back), *r.packets.word(newest/64 - uint64(back)))
	}
	for i := range words {
		dst = be.AppendUint64(dst, *r.packets.word(newest/64 - i))
	}
	return r.out.seal(dst[:start], prefixSize, r.acks, dst[start:])
}
