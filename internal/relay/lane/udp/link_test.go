package udp

import (
	"bytes"
	"cmp"
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/rival"
	"github.com/braid-net/braid/internal/lab/weather"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	mbit = 1e6 / 8 // bytes a second
	ms   = time.Millisecond
)

var origin = time.Unix(1e9, 0)

func testKeys(acks bool, epoch uint32) []byte {
	sum := sha256.Sum256(fmt.Append(nil, acks, epoch))
	return sum[:KeySize]
}

// link is a path in virtual time: a drop-tail queue, a bottleneck, then a delay.
// Its settings may be changed between runs.
type link struct {
	rate    float64       // bytes a second
	delay   time.Duration // each way
	buffer  time.Duration // of the queue
	mtu     int           // the largest UDP payload
	tenant  float64       // bytes a second of another's traffic, which never slows down
	policer float64       // bytes a second beyond which packets are dropped, with no queue
	drift   float64       // of the receivers' clocks
	jitter  time.Duration // of the senders' timers
	stalled time.Duration // until when the receivers do not run

	loss, duplicate, reorder, corrupt float64 // chances, each way

	wander weather.Jitter // on the way out
	bursts weather.Bursts // likewise
	rivals []*rival.Flow
	routes []*route // if any, a packet first takes one of these, by its port

	t      *testing.T
	rand   *rand.Rand
	now    time.Duration
	events events
	posted int
	buf    []byte
	flows  []*flow
	lead   *lead // of the flows that are added next

	free, tenantAt   time.Duration
	tokens           float64
	tokensAt         time.Duration
	darkFrom, darkTo time.Duration // the first and last packets of the present burst
	cuts             int           // bursts for so long that a lane is meant to go down
	tally            tally
	spare            [][]byte
	lose             func(packet []byte) bool
}

// tally is what the link has seen during one run.
type tally struct {
	span                        time.Duration
	offered, overflow           int // the lanes' bytes
	tenantOffered, tenantPassed int
	delivered                   int // of frames
	rivals                      int // the bytes that they got through
	queued                      time.Duration
	packets                     int
}

func (t tally) goodput() float64         { return float64(t.delivered) / t.span.Seconds() }
func (t tally) overflowShare() float64   { return float64(t.overflow) / float64(max(t.offered, 1)) }
func (t tally) meanQueue() time.Duration { return t.queued / time.Duration(max(t.packets, 1)) }

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || (e[i].at == e[j].at && e[i].order < e[j].order)
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newLink(t *testing.T, rate float64, rtt time.Duration) *link {
	l := &link{t: t, rate: rate, delay: rtt / 2, buffer: 100 * ms, mtu: 1472, jitter: ms,
		rand: rand.New(rand.NewPCG(1, uint64(rtt))), buf: make([]byte, MaxBatch)}
	l.newCluster()
	return l
}

// newCluster gives the flows that are added from now on a lead of their own.
func (l *link) newCluster() {
	own := new(lead)
	l.lead = own
	var decide func()
	decide = func() {
		probe := own.decide(l.clock())
		for _, f := range l.flows {
			if probe && f.lead == own {
				f.wake()
			}
		}
		l.at(l.now+leadPeriod, decide)
	}
	l.at(l.now, decide)
}

func (l *link) clock() time.Duration { return time.Hour + l.now }

func (l *link) at(when time.Duration, do func()) {
	l.posted++
	heap.Push(&l.events, event{when, l.posted, do})
}

func (l *link) run(span time.Duration) tally {
	l.tally = tally{span: span}
	for _, f := range l.flows {
		f.bytes = 0
	}
	end := l.now + span
	for len(l.events) > 0 && l.events[0].at <= end {
		e := heap.Pop(&l.events).(event)
		l.now = e.at
		e.do()
	}
	l.now = end
	return l.tally
}

// best returns the frame bytes a second that a rate can carry, after headers and loss.
func (l *link) best(rate float64) float64 {
	return rate * float64(l.mtu-headerSize-tagSize) / float64(l.mtu+ipOverhead) * (1 - l.loss)
}

func (l *link) chance(p float64) bool { return p > 0 && l.rand.Float64() < p }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// enqueue returns when a packet that comes at the given time leaves the bottleneck.
func (l *link) enqueue(at time.Duration, size int) (leaves time.Duration, ok bool) {
	if l.free-at > l.buffer {
		return 0, false
	}
	l.free = max(l.free, at) + seconds(float64(size)/l.rate)
	return l.free, true
}

func (l *link) policed(size int) bool {
	if l.policer == 0 {
		return false
	}
	const bucket = 0.02 // seconds
	l.tokens, l.tokensAt = min(l.tokens+l.policer*(l.now-l.tokensAt).Seconds(), l.policer*bucket), l.now
	if l.tokens < float64(size) {
		return true
	}
	l.tokens -= float64(size)
	return false
}

func (l *link) forward(packet []byte, by *route, receive func([]byte)) {
	for l.tenant > 0 && l.tenantAt < l.now {
		l.tally.tenantOffered++
		if _, ok := l.enqueue(l.tenantAt, 1500); ok {
			l.tally.tenantPassed++
		}
		l.tenantAt += seconds(l.rand.ExpFloat64() * 1500 / l.tenant)
	}
	l.tenantAt = max(l.tenantAt, l.now)
	if len(packet) > l.mtu || (l.lose != nil && l.lose(packet)) {
		return
	}
	size := len(packet) + ipOverhead
	l.tally.offered += size
	if clear, ok := by.pass(l, size); ok && !l.policed(size) {
		if leaves, ok := l.enqueue(l.now, size); ok {
			l.tally.queued, l.tally.packets = l.tally.queued+leaves-l.now, l.tally.packets+1
			if !l.dark(leaves) {
				l.propagate(max(l.wander.Release(leaves), clear)+by.longer, packet, receive)
			}
			return
		}
	}
	l.tally.overflow += size
}

// dark reports whether a packet that leaves at a time meets a burst of loss.
func (l *link) dark(at time.Duration) bool {
	if l.bursts.Advance(at) {
		l.darkFrom, l.darkTo = cmp.Or(l.darkFrom, at), at
		return true
	}
	if l.darkTo-l.darkFrom > silence {
		l.cuts++
	}
	l.darkFrom, l.darkTo = 0, 0
	return false
}

func (l *link) propagate(from time.Duration, packet []byte, receive func([]byte)) {
	for again := !l.chance(l.loss); again; again = l.chance(l.duplicate) {
		var own []byte
		if n := len(l.spare); n > 0 {
			own, l.spare = l.spare[n-1], l.spare[:n-1]
		}
		own = append(own[:0], packet...)
		if l.chance(l.corrupt) {
			own[l.rand.IntN(len(own))] ^= 1 << l.rand.IntN(8)
		}
		arrives := from + l.delay
		if l.chance(l.reorder) {
			arrives += 10 * ms
		}
		l.at(max(arrives, l.stalled), func() {
			receive(own)
			l.spare = append(l.spare, own)
		})
	}
}

// flow is one lane on the link, with its source and the check of what it delivers.
type flow struct {
	link     *link
	sender   *Sender
	receiver *Receiver
	routes   map[uint16]*route // by port
	alarm    time.Duration     // the latest timer set

	backlog  int // frames that the source has yet to make
	chatter  int // and control frames
	size     func() int
	flags    wire.Flags
	alterAck func(ack []byte) []byte
	returned []*wire.Frame
	lead     *lead
	state    lane.State
	downs    int

	sizes   []int // of the frames made
	arrived []int // how often each has
	bytes   int   // in this run
	lastAt  time.Duration
}

const endless = 1 << 30

func (l *link) addFlow() *flow {
	f := &flow{link: l, lead: l.lead, size: func() int { return wire.ChunkSize }}
	id := uint32(len(l.flows))
	f.sender, f.receiver = NewSender(id, testKeys, f, f.now()), NewReceiver(id, testKeys, f.deliver, f.farNow())
	f.sender.ports.most = maxPorts
	l.flows = append(l.flows, f)
	f.poll()
	return f
}

func (f *flow) now() time.Time { return origin.Add(f.link.now) }

func (f *flow) farNow() time.Time {
	return origin.Add(17*time.Hour + f.link.now + time.Duration(float64(f.link.now)*f.link.drift))
}

func (f *flow) offer(frames int) {
	f.backlog = frames
	f.wake()
}

func (f *flow) wake() {
	f.sender.Wake()
	f.poll()
}

// poll does what Lane.Run does.
func (f *flow) poll() {
	l := f.link
	for {
		batch, size := f.sender.Poll(f.now(), l.buf)
		if len(batch) == 0 {
			break
		}
		from := f.sender.ports.chosen()
		port := from.number(from.port)
		for packet := range slices.Chunk(batch, size) {
			l.forward(packet, l.routeOf(f, port), func(packet []byte) {
				f.receiver.From(port)
				f.receive(packet, from)
			})
		}
	}
	due := f.sender.Deadline().Sub(origin)
	if due <= l.now {
		l.t.Fatalf("at %v the sender has nothing to send, yet is due at %v", l.now, due)
	}
	if due == f.alarm {
		return
	}
	f.alarm = due
	l.at(due+time.Duration(l.rand.Float64()*float64(l.jitter)), func() {
		if due == f.alarm {
			f.poll()
		}
	})
}

func (f *flow) receive(packet []byte, from choice) {
	if f.receiver.Receive(f.farNow(), packet) != nil {
		return
	}
	if ack := f.receiver.Ack(f.farNow(), make([]byte, 0, MaxAck)); len(ack) > 0 {
		if f.alterAck != nil {
			ack = f.alterAck(ack)
		}
		f.link.propagate(f.link.now, ack, func(ack []byte) {
			if f.link.routeOf(f, from.number(from.port)).mute || f.sender.Receive(f.now(), ack) != nil {
				return
			}
			f.sender.ports.answered(from.port, from.lives[from.port])
			if f.sender.Stirred() {
				f.poll()
			}
		})
	}
}

var noise = func() []byte {
	b := make([]byte, 2*wire.MaxFrame)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func content(number, size int) []byte { return noise[number%wire.MaxFrame:][:size] }

func (f *flow) Next(_ time.Time, controlOnly bool) *wire.Frame {
	if f.chatter > 0 && (controlOnly || f.backlog+len(f.returned) == 0) {
		f.chatter--
		return f.frame(wire.Control, 2500)
	}
	if controlOnly {
		return nil
	}
	if n := len(f.returned); n > 0 {
		frame := f.returned[n-1]
		f.returned = f.returned[:n-1]
		return frame
	}
	if f.backlog == 0 {
		return nil
	}
	f.backlog--
	return f.frame(wire.Bulk, f.size())
}

func (f *flow) frame(class wire.Class, size int) *wire.Frame {
	number := len(f.sizes)
	if class != wire.Control { // the size includes its badge
		size = max(size-wire.BadgeSize, 0)
	}
	f.sizes, f.arrived = append(f.sizes, size), append(f.arrived, 0)
	frame := wire.New(wire.Header{Kind: wire.KindPacket, Class: class, Flags: f.flags}, 4+size)
	frame.B = append(binary.BigEndian.AppendUint32(frame.B, uint32(number)), content(number, size)...)
	return frame
}

func (f *flow) Return(_ time.Time, frame *wire.Frame) { f.returned = append(f.returned, frame) }

func (f *flow) Report(_ time.Time, s lane.State) lane.Advice {
	if f.state.Up && !s.Up {
		f.downs++
	}
	f.lead.waiting = f.lead.waiting || f.backlog > 0
	return f.lead.report(f.link.clock(), &f.state, s)
}

func (f *flow) deliver(frame *wire.Frame) {
	defer frame.Release()
	number := int(binary.BigEndian.Uint32(frame.Body()))
	if number >= len(f.sizes) || !bytes.Equal(frame.Body()[4:], content(number, f.sizes[number])) {
		f.link.t.Fatalf("frame %d is not what was sent", number)
	}
	f.arrived[number]++
	if f.arrived[number] == 1 {
		f.bytes, f.lastAt = f.bytes+len(frame.B), f.link.now
		f.link.tally.delivered += len(frame.B)
	}
}

// wantAll checks that every frame has arrived, at most the given number of times.
func (f *flow) wantAll(most int) {
	f.link.t.Helper()
	if f.backlog > 0 || f.sender.held > 0 {
		f.link.t.Errorf("%d frames were never taken, and the sender holds %d bytes", f.backlog, f.sender.held)
	}
	for number, times := range f.arrived {
		if times < 1 || times > most {
			f.link.t.Fatalf("frame %d of %d (%d bytes) arrived %d times", number, len(f.arrived), f.sizes[number], times)
		}
	}
}
