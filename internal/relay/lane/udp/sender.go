package udp

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

const (
	// MaxBatch is the most bytes that the kernel takes in one offloaded write, and maxSegments the most packets: kernels before 2021 refuse 64.
	MaxBatch    = 65000
	maxSegments = 63
	// catchUp is how much lateness of its own timer the sender makes up for.
	catchUp = 10 * time.Millisecond
	// Bounds on the frames that have not been acknowledged.
	maxHeld  = 96 << 20
	maxSpan  = replayWindow / 2
	tailPing = 3 * time.Millisecond // after the last packet, to learn whether it was lost
	busyPing = 25 * time.Millisecond
	downPing = 100 * time.Millisecond
	idlePing = 400 * time.Millisecond
	// silence is how long overdue an acknowledgement must be for the lane to be down.
	silence = 250 * time.Millisecond
	// On a slow link it is longer, by the time that silentBytes take.
	silentBytes = 24 * 1500
	reportTime  = 10 * time.Millisecond
	// Silence is blamed on this machine's own stalls only so many times in a row.
	// One that is always stalling would otherwise never find that its link is cut.
	maxStalls = 4
	// A lane that is lane.Slow tries no larger packets, which would cost more than they save. It gives up a control frame after controlLife, by when its sender has sent it again, or a newer one.
	controlLife = 4 * time.Second
	// And it sends no parity unless it loses slowLoss; nor does one that is crowded or thronged, or a thrifty one with its chunks.
	slowLoss = 0.05
	// No lane gives gossip parity unless it loses gossipLoss.
	gossipLoss = 0.02
	// throngLife is how long a lane stays thrifty after control frames have filled it.
	throngLife = time.Second
	// Packets that meet a queue longer than overfull are likely to need repairs.
	overfull = 75 * time.Millisecond
	// A lane that is down pings at least every slowestPing, so that it is up again before its partner is given up.
	slowestPing = 2 * time.Second
	// A machine that is stopped again within starvedGap is starved, and its lanes make up for as much as starvedCatchUp.
	starvedGap     = 250 * time.Millisecond
	starvedCatchUp = 100 * time.Millisecond
)

// birth is when a lane begins. Starting well after zero makes every zero time long ago.
const birth = time.Hour

// Sender is the sending end of a lane.
type Sender struct {
	out, in box
	source  lane.Source
	epoch   time.Time
	now     time.Duration // all times here are since epoch

	control, repairs, fresh fifo.Queue[shardOf]
	frames                  fifo.Queue[*outgoing] // by ID, from the oldest not yet delivered
	lastFrame               uint64
	held                    int
	spare                   []*outgoing

	precedence lane.Precedence
	spell      spell

	history
	rate  rate.Meter
	ports ports
	mtu   mtuSearch
	jumbo bool // this machine's own network carries jumbo frames

	up         bool
	crowded    bool // see lane.Advice
	thrifty    bool
	drained    bool          // there was nothing to send when the pace last allowed it
	pace       time.Duration // when the next batch may go
	unfed      time.Duration // when that last ended: such time is not made up for
	woke       time.Duration // from the last stop of this machine
	starved    bool          // that came soon after the one before
	rationed   time.Duration // when control frames had last used up their precedence
	lastSent   time.Duration
	probed     time.Duration // when the last probe began
	shedAt     time.Duration // when shedRepairs last looked
	lastData   time.Duration
	lastPing   time.Duration
	reported   time.Duration
	unreported mesh.Sent // since then
	delivered  int       // likewise
	deadline   time.Duration
	scratch    [maxPacket]byte
}

// outgoing is a frame that has not been delivered.
type outgoing struct {
	block
	id       uint64
	urgent   bool
	control  bool
	opaque   bool
	cut      time.Duration
	capacity float64 // the lane's, then
	next     uint8   // the index of the next shard to send
	pending  int     // shards that are queued or in flight
	refs     int     // pending, and one for Sender.frames
}

type shardOf struct {
	frame   *outgoing
	index   int
	purpose mesh.Purpose
}

// NewSender returns the sender of a lane.
func NewSender(id uint32, keys Keys, source lane.Source, now time.Time) *Sender {
	epoch := now.Add(-birth)
	return &Sender{out: box{id: id, keys: keys}, in: box{id: id, keys: keys, acks: true}, source: source,
		epoch: epoch, history: history{first: 1}, rate: rate.NewMeter(), ports: ports{most: 1}, mtu: mtuSearch{size: minPacket}}
}

// Deadline returns when Poll is next due, if neither a frame nor an acknowledgement comes first.
func (s *Sender) Deadline() time.Time { return s.epoch.Add(s.deadline) }

// Precise reports whether the deadline should be met to a fraction of a millisecond, because batches are that short.
func (s *Sender) Precise() bool {
	return s.deadline == s.pace && s.rate.TimeFor(s.rate.Batch()) < timerGrain*3/4
}

// Rest returns how long to sleep beyond the deadline, where the lead's batch is more than one write. Waking for each would cost as much as making it.
func (s *Sender) Rest() time.Duration {
	const longest = time.Millisecond
	if s.deadline != s.pace {
		return 0
	}
	return min(s.rate.TimeFor(max(s.rate.Batch()-MaxBatch, 0)), longest)
}

// Wake says that the source may have new advice.
func (s *Sender) Wake() {
	if s.now-s.lastData > reportTime {
		s.reported = 0
	}
}

// Poll writes the next batch of packets into buf, which has room for MaxBatch
// bytes. They all have the size given. Call it until the batch is empty.
func (s *Sender) Poll(now time.Time, buf []byte) (batch []byte, size int) {
	s.now = now.Sub(s.epoch)
	if s.now-s.deadline > silence/4 && s.stalls < maxStalls {
		s.acked = s.now // this machine has stalled, and the acknowledgements are waiting to be read
		s.stalls++
	}
	if s.now-s.deadline > 2*catchUp && s.now != s.woke {
		s.starved, s.woke = s.now-s.woke < starvedGap, s.now
	}
	if s.up && s.now > s.downAt() {
		s.fail(now)
	}
	if s.now-s.reported >= reportTime {
		s.report(now)
	}
	batch, size = s.next(now, buf[:0])
	if len(batch) > 0 {
		s.charge(len(batch) / size * (size + ipOverhead))
		s.choosePort(len(batch)/size, size)
		s.lastSent, s.deadline = s.now, s.now
	}
	return batch, size
}

// choosePort chooses the port for the last so many packets. Chunks and padding are spread, unless
// they are too few to fill any one port, and would only wait for the longest route.
func (s *Sender) choosePort(packets, size int) {
	start := s.sent.Len() - packets
	p := s.sent.At(start)
	spread := p.why == sentPadding || (p.why == sentShard && !p.shard.frame.control)
	spread = spread && s.rate.TimeFor(s.inFlight-packets*size) > s.rate.RTT()/(2*maxPorts)
	port := s.ports.choose(s.now, s.first+uint64(start)-1, packets*size, s.rate.Capacity(), spread)
	for i := range packets {
		s.sent.At(start + i).port = uint8(port)
	}
}

// charge moves the pace on by a batch that has just gone.
func (s *Sender) charge(bytes int) {
	takes := time.Duration(float64(bytes) / s.rate.Rate(s.now) * float64(time.Second))
	owed := catchUp
	if s.starved && s.now-s.woke < starvedCatchUp {
		owed = starvedCatchUp
	}
	s.pace = max(s.pace, s.now-owed, s.unfed) + takes
}

func (s *Sender) next(now time.Time, buf []byte) ([]byte, int) {
	s.deadline = s.pingAt()
	if s.up {
		s.deadline = min(s.deadline, s.downAt()+1)
		if at := s.rate.ProbeAt(); at > s.now {
			s.deadline = min(s.deadline, at)
		} else if at > s.probed+mesh.SlotTime {
			s.probed, s.pace = at, s.now // on a very slow link, the debt of one packet would outlast the probe
		}
		if batch, size := s.ahead(now, buf); len(batch) > 0 {
			return batch, size
		}
		if at, inDoubt := s.mtu.retryAt(s.rate.TimeFor(2*s.mtu.size), s.pingRest()); inDoubt && at > s.now {
			s.deadline = min(s.deadline, at)
		} else if inDoubt {
			s.mtu.tried = s.now
			return s.filler(buf, shardPing, s.mtu.size, sentProbe), s.mtu.size
		}
		if size := s.mtu.probe(s.now, s.rate.RTT(), s.jumbo, s.rate.Capacity() < lane.Slow || s.rate.Bloated()); size > 0 {
			return s.filler(buf, shardPing, size, sentProbe), size
		}
		if batch, size := s.paced(now, buf); len(batch) > 0 {
			return batch, size
		}
	}
	if s.now < s.pingAt() {
		return nil, 0
	}
	return s.ping(buf)
}

// ahead returns control frames, which do not wait for the pace.
func (s *Sender) ahead(now time.Time, buf []byte) ([]byte, int) {
	if wait := s.precedence.Wait(now); wait > 0 {
		s.deadline, s.rationed = min(s.deadline, s.now+wait), s.now
		return nil, 0
	}
	for s.control.Len() < maxSegments && s.pull(now, true) {
	}
	batch, size := s.batch(buf, &s.control, s.burst())
	s.precedence.Spend(now, len(batch), s.rate.Rate(s.now))
	return batch, size
}

// thronged reports whether control frames alone take most of the lane, as when the jobs of many sites share one thin link.
func (s *Sender) thronged() bool { return s.now-s.rationed < throngLife }

func (s *Sender) burst() int { return min(max(s.rate.Batch(), s.mtu.size), MaxBatch) }

func (s *Sender) ping(buf []byte) ([]byte, int) {
	s.lastPing = s.now
	return s.filler(buf, shardPing, s.mtu.pingSize(), sentPing), s.mtu.pingSize()
}

// paced returns repairs, new shards or a probe's padding, if the pace allows.
func (s *Sender) paced(now time.Time, buf []byte) ([]byte, int) {
	if s.pace > s.now {
		s.deadline = min(s.deadline, s.pace)
		return nil, 0
	}
	if s.inFlight > s.rate.Window(s.now)+2*MaxBatch || s.rate.Squeezed(s.now) {
		return nil, 0
	}
	if pause := s.rate.Pause(s.now); pause > 0 {
		s.drained = true
		s.deadline = min(s.deadline, s.now+pause, s.pingAt())
		return nil, 0
	}
	if s.drained {
		s.drained, s.unfed = false, s.now
	}
	burst := s.burst()
	s.shedRepairs(now)
	s.shed(now)
	if batch, size := s.batch(buf, &s.repairs, burst); len(batch) > 0 {
		return batch, size
	}
	for s.fresh.Len() > 0 || s.pull(now, false) {
		if s.fresh.Len() == 0 { // no chunk is waiting
			return s.batch(buf, &s.control, burst)
		}
		if rest := s.now - max(s.lastData, s.reordered); rest > idlePing && s.reordered != 0 { // a rest says nothing against the link's reordering
			s.reordered += rest
		}
		s.lastData = s.now
		if batch, size := s.batch(buf, &s.fresh, burst); len(batch) > 0 {
			return batch, size
		}
	}
	// A lane that is behind its pace is on a busy machine, which padding would only load more.
	if !s.rate.Probing(s.now) || s.now-max(s.pace, s.unfed) > catchUp {
		s.drained = true
		s.deadline = min(s.deadline, s.pingAt())
		return nil, 0
	}
	for size := s.mtu.size; len(buf)+size <= burst && len(buf) < maxSegments*size; {
		buf = s.filler(buf, shardPadding, size, sentPadding)
	}
	return buf, s.mtu.size
}

// shedRepairs gives back chunks that were largely lost when the link shrank. Mending them all could take seconds, in which
// neither the table nor their hosts would know of them, while other links have room.
func (s *Sender) shedRepairs(now time.Time) {
	const longest, shrunk = 300 * time.Millisecond, 1.5
	if s.rate.Capacity() < lane.Slow || s.now-s.shedAt < reportTime || s.rate.TimeFor(s.repairs.Len()*s.mtu.size) < longest {
		return
	}
	s.shedAt = s.now
	for i := range s.repairs.Len() {
		if f := s.repairs.At(i).frame; f.capacity > shrunk*s.rate.Capacity() && 4*f.count < 3*f.data {
			s.giveBack(now, f)
		}
	}
}

// shed gives back the chunks that a lane took on before its link collapsed, and has hardly begun.
// They would share the link for minutes with other lanes' chunks, and many are copies that their hosts no longer need.
func (s *Sender) shed(now time.Time) {
	const longest, collapse = 4 * time.Second, 3
	if s.rate.TimeFor((s.repairs.Len()+s.fresh.Len())*s.mtu.size) < longest {
		return
	}
	for i := range s.frames.Len() {
		if f := *s.frames.At(i); !f.control && f.capacity > collapse*s.rate.Capacity() && 2*f.count < f.data {
			s.giveBack(now, f)
		}
	}
}

// pull takes a frame from the source and queues its shards.
func (s *Sender) pull(now time.Time, controlOnly bool) bool {
	if (s.held >= maxHeld && !controlOnly) || s.held >= 2*maxHeld || s.frames.Len() >= maxSpan {
		return false
	}
	frame := s.source.Next(now, controlOnly)
	if frame == nil {
		return false
	}
	if bundles(frame) {
		purpose := lane.PurposeOf(frame)
		whole, other := s.bundle(now, frame)
		s.cut(whole, purpose, true)
		frame = other
	}
	if frame != nil {
		s.cut(frame, lane.PurposeOf(frame), frame.Class() == wire.Control || frame.Has(wire.Urgent))
	}
	return true
}

// cut takes over a frame or a bundle, and queues its first round of shards.
func (s *Sender) cut(frame *wire.Frame, purpose mesh.Purpose, urgent bool) {
	if len(s.spare) == 0 {
		s.spare = append(s.spare, new(outgoing))
	}
	f := s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	room := s.mtu.size - headerSize - tagSize
	s.lastFrame++
	*f = outgoing{block: newBlock(frame, (len(frame.B)+room-1)/room), id: s.lastFrame, urgent: urgent, control: purpose == mesh.Control, opaque: frame.Opaque(),
		cut: s.now, capacity: s.rate.Capacity(), refs: 1}
	s.frames.Push(f)
	s.held += cap(frame.B)
	shards, margin := f.data, urgentMargin
	if !f.control {
		margin = s.spell.margin(s.now)
	}
	switch {
	case f.control && frame.Kind() == wire.KindGossip && s.rate.Loss() < gossipLoss: // the next replaces it
	case (s.crowded || (s.thrifty && !f.control) || s.thronged() || s.rate.Capacity() < lane.Slow) && s.rate.Loss() < slowLoss: // a packet is dearer than a round trip
	case f.urgent:
		shards = shardsFor(f.data, min(s.rate.Loss(), mostUrgentLoss), margin)
	case s.rate.Overflows(): // nearly every frame would need the parity anyway, a round trip later
		shards = shardsFor(f.data, s.rate.Loss(), 0)
	}
	f.pad()
	queue := &s.fresh
	if purpose == mesh.Control {
		queue = &s.control
	}
	f.queue(queue, f.data, purpose)
	f.queue(queue, shards-f.data, mesh.Parity)
}

// queue adds the frame's next shards to q.
func (f *outgoing) queue(q *fifo.Queue[shardOf], shards int, purpose mesh.Purpose) {
	for range shards {
		q.Push(shardOf{f, int(f.next), purpose})
		f.next++
		f.pending++
		f.refs++
	}
}

// batch seals shards of one size from the front of a queue.
func (s *Sender) batch(buf []byte, q *fifo.Queue[shardOf], limit int) (batch []byte, size int) {
	// A batch may run over to finish a frame, which saves a write of a few packets.
	if rest := q.Len(); rest > 0 {
		if all := rest * (q.At(0).frame.size + headerSize + tagSize); all <= min(limit*3/2, MaxBatch) {
			limit = all
		}
	}
	for q.Len() > 0 {
		f, index := q.At(0).frame, q.At(0).index
		if f.frame != nil && f.control && s.now-f.cut > controlLife && s.rate.Capacity() < lane.Slow {
			s.release(f)
		}
		if f.frame == nil { // delivered meanwhile
			s.settle(q.Pop())
			continue
		}
		if len(buf) == 0 {
			size = f.size + headerSize + tagSize
		} else if f.size+headerSize+tagSize != size || len(buf)+size > limit || len(buf) == maxSegments*size {
			break
		}
		number := s.record(q.Pop(), size, sentShard)
		buf = binary.BigEndian.AppendUint32(s.out.appendPrefix(buf, number), uint32(f.id))
		buf = append(binary.BigEndian.AppendUint16(buf, uint16(len(f.frame.B))), byte(index), byte(f.data))
		if shard := f.shard(index, s.scratch[:]); f.opaque {
			buf = s.out.sealHead(buf, number, shard)
		} else {
			buf = s.out.seal(buf, headerSize, number, shard)
		}
	}
	return buf, size
}

var zeros [maxPacket]byte

// filler appends a packet that carries no frame.
func (s *Sender) filler(buf []byte, index byte, size int, why purpose) []byte {
	purpose := mesh.Probes
	if why == sentPing {
		purpose = mesh.Control
	}
	number := s.record(shardOf{purpose: purpose}, size, why)
	buf = append(s.out.appendPrefix(buf, number), 0, 0, 0, 0, 0, 0, index, 0)
	return s.out.seal(buf, headerSize, number, zeros[:size-headerSize-tagSize])
}

func (s *Sender) pingAt() time.Duration { return max(s.pingDue(), s.lastPing+s.pingRest()) }

func (s *Sender) pingRest() time.Duration { return min(s.rate.PingRest(), slowestPing) }

func (s *Sender) pingDue() time.Duration {
	every := max(busyPing, s.rate.TimeEitherWay(3*minPacket))
	gap := s.rate.PingGap()
	switch {
	case !s.up && s.lastAck == 0: // its pings may be waiting in a queue that they only keep from draining
		return s.lastPing + max(downPing, min(max(gap, (s.lastPing-birth)*2/3), slowestPing))
	case !s.up:
		return s.lastPing + max(downPing, min(gap, slowestPing))
	case s.lastPing < s.mtu.tried && s.rate.Capacity() < lane.Slow: // only a later packet shows that the try was lost, and none may go for seconds
		return s.mtu.tried + tailPing
	case s.awaited > 0 && s.lastPing < s.lastSent && s.drained:
		return s.lastSent + tailPing
	case s.awaited > 0:
		return s.lastSent + every
	case s.sent.Len() > 0:
		every = max(every, min(gap, s.rate.TimeEitherWay(silentBytes/4)))
		return max(s.lastSent+every, s.sent.At(0).at+s.rate.RTT()+every)
	case gap > idlePing:
		return s.lastSent + gap
	}
	return drive.NextBeat(s.epoch.Add(s.lastSent+busyPing), idlePing).Sub(s.epoch)
}

// downAt returns when the lane must have been acknowledged, to count as up.
func (s *Sender) downAt() time.Duration {
	if s.sent.Len() == 0 {
		return s.now + time.Hour
	}
	// Whatever was last measured, a lane to a dead relay must go down.
	trip, queue := min(s.rate.RoundTrip(), packetLife/2), min(s.rate.Queue(), packetLife/2)
	if s.awaited == 0 { // a lost ping is repeated only after a round trip, and that one's answer takes another
		trip += max(min(s.rate.RTT(), packetLife/2)-silence/2, 0)
	}
	return max(s.acked, s.sent.At(0).at+trip) + silence + queue + 2*s.pingRest() + s.rate.TimeEitherWay(silentBytes)
}

// fail marks the lane as down, and gives its frames back.
func (s *Sender) fail(now time.Time) {
	s.up = false
	s.mtu.restart() // it may be the large packets that are lost
	s.report(now)
	s.returnAll(now)
}

// Close reports the lane as down, and gives its frames back.
func (s *Sender) Close(now time.Time) { s.fail(now) }

// returnAll keeps the record of packets in flight. If they are only stuck in a
// collapsed link's queue, their acknowledgements will tell its new capacity.
func (s *Sender) returnAll(now time.Time) {
	for s.frames.Len() > 0 {
		f := s.frames.Pop()
		s.giveBack(now, f)
		s.unref(f)
	}
	for _, q := range []*fifo.Queue[shardOf]{&s.control, &s.repairs, &s.fresh} {
		for q.Len() > 0 {
			s.settle(q.Pop())
		}
	}
}

// giveBack returns a frame to the source, unless it has been delivered.
func (s *Sender) giveBack(now time.Time, f *outgoing) {
	if frame := f.frame; frame != nil {
		s.held -= cap(frame.B)
		f.frame = nil
		unbundle(frame, func(each *wire.Frame) { s.source.Return(now, each) })
	}
}

// release ends a frame that needs no more shards.
func (s *Sender) release(f *outgoing) {
	s.held -= cap(f.frame.B)
	f.frame.Release()
	f.frame = nil
}

// settle notes that a shard is no longer queued or in flight.
func (s *Sender) settle(shard shardOf) {
	shard.frame.pending--
	s.unref(shard.frame)
}

func (s *Sender) unref(f *outgoing) {
	f.refs--
	if f.refs == 0 {
		s.spare = append(s.spare, f)
	}
}

func (s *Sender) report(now time.Time) {
	state := s.rate.State()
	state.Up, state.Sent, state.Delivered = s.up, s.unreported, s.delivered
	state.Full = s.rate.Capacity() < lane.Slow && s.fresh.Len()+s.repairs.Len() > 0
	state.Mending = s.repairs.Len() > 0 || (s.rate.Queue() > overfull && s.inFlight > wire.ChunkSize)
	state.Feedback.Payload = float64(s.mtu.size-headerSize-tagSize) / float64(s.mtu.size+ipOverhead)
	state.Feedback.Arriving, state.Feedback.Squeezed = s.rate.Arriving(s.now), s.rate.Squeezed(s.now)
	if s.sent.Len() > 0 {
		state.Feedback.Through = s.rate.Slot(s.sent.At(0).at)
	}
	s.reported, s.unreported, s.delivered = s.now, mesh.Sent{}, 0
	advice := s.source.Report(now, state)
	s.crowded, s.thrifty = advice.Crowded, advice.Thrifty
	s.rate.Follow(s.now, advice)
}
