// Package transport carries messages between endpoints, over many paths at
// once. A message arrives intact and at least once, in no order, unless it is
// cancelled or its destination restarts. Duplicates are the receiver's to drop,
// by the name that each message carries; nothing from a process that has since
// been replaced is ever delivered.
//
// A message waits in its destination site's queue (route.go, queue.go) until no throttle holds it (throttle.go)
// and a way has been chosen (choose.go). It is then in flight until acknowledged (flight.go, ack.go).
// Package peers says which process it is for, and package ways how that can be reached.
//
// Transport is a state machine, and not safe for concurrent use.
package transport

import (
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/host/peers"
	"github.com/braid-net/braid/internal/host/questions"
	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	busyTick = 10 * time.Millisecond
	idleTick = 250 * time.Millisecond
)

// Type says which layer a packet is for.
type Type uint8

// Those that are not exported are the transport's own.
const (
	typeHello Type = iota + 1
	typeAck
	typePing
	TypeStream
	TypeCollective
	TypeCommit
	TypeTransfer
	typeScout
	typeWant
	typeReferral
	types
)

// Mode says how a message's path is chosen. Every mode escapes a dead link.
type Mode uint8

const (
	// Planned follows the controller's routes.
	Planned Mode = iota
	// Edge goes direct, as the controller planned for it to, unless the link
	// has fallen far behind. But see Message.Edges.
	Edge
	// Direct takes the shortest working path.
	Direct
	// Modes is how many there are.
	Modes
)

// Message is one unit to deliver. Its fields must not change once it is sent,
// except as Owner.Sending allows.
type Message struct {
	To       mesh.Host
	Type     Type
	Class    wire.Class // Send may give it another of the same base: see parties.go
	Mode     Mode
	Urgent   bool
	Priority int64  // among messages of one class and mode to one site, lowest first
	Head     []byte // the payload is Head then Body, borrowed until acknowledged or cancelled
	Body     []byte
	Owner    Owner // may be nil
	// Lasting makes the message outlive the news that its destination has
	// restarted. That news may be old: the sender can have meant the new process.
	Lasting bool
	// Background makes a bulk message give way to all others: see background.go.
	Background bool
	// Everywhere is for background traffic that uses all links at once. It takes half the share, and gives way to a step on every link.
	Everywhere bool
	// Avoid is the sites that a detour should not pass through. The shortest path may, and so may a message that keeps failing.
	Avoid mesh.SiteSet
	// Topic, if not 0, is shared by messages of one type that their receiver would refuse for one reason: see refusal.go and control.go.
	Topic uint64
	// Flow, if not 0, is shared by chunks that together are sure of a part of their queue, whatever the others' priorities: see queue.go.
	Flow uint64
	// Party is whose share of each link a chunk takes.
	Party mesh.Party
	// Edges, if set, may give the chunk paths of its job's own. It takes them in any mode, unless it is Planned and the controller has routes for it.
	Edges ways.Edges

	done      bool
	admitted  bool // it counts for its class
	sent      bool
	resend    mesh.Resend // why it is to be sent again
	held      Hold
	deferred  bool // until its receiver asks for it
	failures  int
	refusals  int
	bounces   int
	size      int
	order     uint64
	numbers   []uint64 // of its flights
	first     [1]uint64
	avoidPath *ways.Path
	failedBy  []*access.Relay // since it last tried them all
	queue     *queue          // that it waits in, if any
	place     int             // in that
	earlier   *Message        // its flow's neighbours there, in order of arrival
	later     *Message
	overdue   bool // it is next there, whatever its priority
	peer      *peer
	epoch     uint32 // the peer's, when the message was sent
}

// Owner hears what becomes of a message. It may call Send and Cancel.
type Owner interface {
	// Sending comes before the first transmission, and may set Urgent.
	Sending(now time.Time)
	// Acked means that the far handler has accepted the message.
	Acked(now time.Time)
}

// Shelver is an Owner that knows better than a timer when a refused message is worth sending again.
type Shelver interface {
	// Shelve reports whether the owner will call Resend. It must not call back.
	Shelve() bool
}

// Verdict is what a Handler did with a message.
type Verdict uint8

// Only a refused or deferred message will come again.
const (
	Used     Verdict = iota
	Kept             // the handler now owns the frame
	Repeated         // a duplicate, or no longer wanted
	Refused          // no room yet
	Invalid
	Deferred // no room yet, and the handler will ask for it: see deferral.go
)

// Handler is a layer above.
type Handler interface {
	// Deliver hands over a payload, which lies within f.
	Deliver(now time.Time, from mesh.Host, payload []byte, f *wire.Frame) Verdict
	// PeerRestarted says that another process now answers for a host. All
	// messages to the old one have been cancelled, unless they are Lasting.
	PeerRestarted(now time.Time, h mesh.Host)
}

// Config is what an endpoint is told.
type Config struct {
	Self        mesh.Host
	Hosts       []int // how many each site has
	Relays      []uint8
	Multipath   bool
	Rand        *rand.Rand // must differ from one start to the next
	Credentials keyring.Credentials
	// Lend leaves the copying and sealing of long bodies to the ports, which must read frames by wire.Frame.Bytes.
	Lend bool
}

// Stats are a transport's counters.
type Stats struct {
	Resent     uint64 // messages sent again
	Duplicates uint64 // messages received again
	Rejected   uint64 // frames that failed a check

	ResentFor [mesh.Resends]uint64
	SentBytes uint64 // of messages, each time
}

// Transport is one endpoint's transport.
type Transport struct {
	*peers.Directory
	*questions.Asker
	Access  *access.Client
	Keys    *keyring.Ring
	Parties Parties
	// Unqueued, if set, gives the bulk bytes for a site that will follow those queued.
	Unqueued func(to mesh.Site, background bool) int

	cfg         Config
	incarnation uint64
	atlas       *ways.Atlas
	scouts      *ways.Scouts
	handlers    [types]Handler
	peers       map[mesh.Host]*peer
	attended    []*peer // those that need hellos or keep-alives
	acking      []*peer // those that are owed acknowledgements
	echoing     []*peer // those that will get them again
	outboxes    []*outbox
	flights     map[uint64]*flight
	delayed     []delay
	backoffs    []*backoff
	backoffOf   map[topic]*backoff
	states      []state
	counter     uint64    // numbers flights, and orders messages
	order       []*outbox // see inTurn
	chunks      uint64    // that have been sent
	stats       Stats

	dirty      bool // something may now be sendable
	stale      bool // routes must be recomputed
	changes    uint64
	ticked     time.Time
	surgeUntil time.Time
	graceUntil time.Time // no flight times out before this
	deadline   time.Time
}

// New returns a transport with no connections.
func New(cfg Config, now time.Time) *Transport {
	t := &Transport{
		Access:      access.NewClient(cfg.Self.Site, len(cfg.Hosts), cfg.Relays, int(cfg.Self.ID)),
		Parties:     Parties{known: make(map[mesh.Party]*party), ranks: []wire.Class{wire.Collective, wire.Bulk, backgroundRank}, jobs: []wire.Class{wire.Collective}},
		cfg:         cfg,
		incarnation: cfg.Rand.Uint64() | 1,
		peers:       make(map[mesh.Host]*peer),
		flights:     make(map[uint64]*flight),
		backoffOf:   make(map[topic]*backoff),
		deadline:    now,
	}
	t.Keys = keyring.New(cfg.Credentials, cfg.Self, t.incarnation)
	t.Directory = peers.New(peers.Config{Self: cfg.Self, Incarnation: t.incarnation, Keys: t.Keys, Access: t.Access, Rand: cfg.Rand, Carrier: carrier{t}}, now)
	t.Asker = questions.New(questions.Config{Self: cfg.Self, Client: panel.NewClient(cfg.Credentials, t.incarnation), Access: t.Access,
		Peers: t.Directory, Rand: cfg.Rand, Carrier: carrier{t}})
	t.atlas = ways.NewAtlas(t.Access, cfg.Self.Site, cfg.Multipath)
	t.scouts = ways.NewScouts(t.atlas, t.incarnation, cfg.Rand, carrier{t})
	t.SetHosts(cfg.Hosts)
	return t
}

// Handle sets the handler for a type.
func (t *Transport) Handle(typ Type, h Handler) { t.handlers[typ] = h }

// Self returns the endpoint's name.
func (t *Transport) Self() mesh.Host { return t.cfg.Self }

// Hosts returns how many hosts each site has.
func (t *Transport) Hosts() []int { return t.cfg.Hosts }

// SetHosts changes how many hosts each site has, and may add sites.
func (t *Transport) SetHosts(hosts []int) {
	t.cfg.Hosts = mesh.Pad(hosts, len(t.outboxes))
	t.Access.Widen(len(hosts))
	t.Access.SetBlock(access.Block(t.cfg.Hosts[t.cfg.Self.Site], len(t.Access.Relays())))
	t.atlas.SetHosts(t.cfg.Hosts)
	for to := len(t.outboxes); to < len(hosts); to++ {
		t.outboxes = append(t.outboxes, &outbox{to: mesh.Site(to)})
	}
}

// Multipath reports whether the endpoint may take detours for speed.
func (t *Transport) Multipath() bool { return t.cfg.Multipath }

// Stats returns the counters.
func (t *Transport) Stats() Stats { return t.stats }

// Send queues a message. Nothing leaves until Flush.
func (t *Transport) Send(now time.Time, m *Message) {
	t.counter++
	m.order, m.size, m.numbers = t.counter, len(m.Head)+len(m.Body), m.first[:0]
	m.peer = t.peer(m.To)
	m.epoch = m.peer.Epoch()
	if m.isNotice() {
		m.peer.notices++
	}
	if !t.cfg.Multipath || m.Class == wire.Control {
		m.Mode, m.Edges = Direct, nil
	}
	if m.Class != wire.Control {
		t.Parties.admit(now, m)
	}
	t.enqueue(now, m)
}

// Resend queues a message that its owner shelved.
func (t *Transport) Resend(now time.Time, m *Message) { t.enqueue(now, m) }

// Replan lets a chunk that was sent in another mode follow the controller's routes from now on.
func (t *Transport) Replan(now time.Time, m *Message) {
	if !t.cfg.Multipath {
		return
	}
	m.Mode = Planned
	if m.queue != nil {
		t.enqueue(now, m)
	}
}

// Ping sends a message that the far transport acknowledges by itself.
func (t *Transport) Ping(now time.Time, to mesh.Host, owner Owner) *Message {
	m := &Message{To: to, Type: typePing, Owner: owner, Lasting: true}
	t.Send(now, m)
	return m
}

// Cancel withdraws a message, which may arrive all the same. Its payload is no
// longer borrowed, and its owner hears no more.
func (t *Transport) Cancel(m *Message) {
	if !m.done && m.peer != nil && m.isNotice() {
		m.peer.notices--
	}
	m.leaveQueue()
	t.Parties.release(m)
	m.done, m.Head, m.Body, m.Owner = true, nil, nil, nil
	for _, n := range m.numbers {
		if f := t.flights[n]; f != nil {
			t.land(f)
			t.forget(n)
		}
	}
	m.numbers = nil
}

func (m *Message) isNotice() bool { return m.Class == wire.Control && !m.isRequest() }

// Notices returns how many control messages, other than requests, a host has yet to acknowledge.
func (t *Transport) Notices(h mesh.Host) int { return t.peer(h).notices }

// Post sends a payload once, at once, and with no promise.
func (t *Transport) Post(now time.Time, to mesh.Host, typ Type, head, body []byte) {
	if p := t.peer(to); p.Confirmed() {
		t.post(now, p, typ, head, body)
	} else {
		t.Greet(now, p.Peer)
	}
}

// FromRelay takes a frame from one of the site's relays.
func (t *Transport) FromRelay(now time.Time, relay uint8, f *wire.Frame) {
	verdict := Used
	if t.Access.Receive(now, relay, f) != nil {
		verdict = Invalid
	} else {
		switch f.Kind() {
		case wire.KindPacket:
			verdict = t.receive(now, f)
		case wire.KindAnswer:
			verdict = usedIf(t.TakeAnswer(now, f))
		case wire.KindBounce:
			t.bounced(now, f.Source().Site, f.Body())
		case wire.KindStatus:
			t.dirty = true
		case wire.KindBulletin, wire.KindPlan:
			t.stale = true
			t.atlas.NoteWork(now)
		}
	}
	switch verdict {
	case Kept:
		return
	case Invalid:
		t.stats.Rejected++
	case Repeated:
		t.stats.Duplicates++
	}
	f.Release()
}

func (t *Transport) receive(now time.Time, f *wire.Frame) Verdict {
	from := f.Source()
	pkt, ok := f.Peek()
	readable := !pkt.Sealed || t.Keys.Decrypt(f)
	if ok && readable {
		var err error
		pkt, err = wire.Open(f)
		ok = err == nil
	}
	if !ok || f.Dest() != t.cfg.Self || pkt.From == 0 {
		return Invalid
	}
	if int(from.Site) >= len(t.cfg.Hosts) || int(from.ID) >= t.cfg.Hosts[from.Site] {
		return Used // it has been removed, or its cluster file arrived before this host's
	}
	p, typ := t.peer(from), Type(pkt.Type)
	switch {
	case t.Replaced():
		return Used
	case !readable:
		t.Rebuff(now, p.Peer, pkt.From) // one of us has restarted, or the packet is old
		return Used
	case typ == typeHello:
		valid, settled := t.TakeHello(now, p.Peer, pkt)
		if settled {
			t.heard(now, p)
		}
		return usedIf(valid)
	case typ == typeScout:
		sightings, err := wire.Decode[[]uint64](pkt.Payload)
		if err == nil {
			p.ways.Take(now, pkt.From, ways.Scout{Number: pkt.Number, To: pkt.To, Sightings: sightings})
		}
		return usedIf(err == nil)
	case !pkt.Sealed:
		return Invalid
	}
	t.heard(now, p)
	wait, class, verdict := f.Wait(), f.Class(), Used
	switch {
	case typ == typeAck:
		return t.acked(now, p, pkt.Payload)
	case typ == typeWant:
		verdict = t.takeWanted(now, p, pkt.Payload)
	case typ == typeReferral:
		verdict = usedIf(t.TakeReferral(now, from, pkt.Payload))
	case typ < types && t.handlers[typ] != nil:
		verdict = t.handlers[typ].Deliver(now, from, pkt.Payload, f)
	case typ != typePing:
		verdict = Invalid
	}
	if pkt.Number != 0 {
		t.acknowledge(now, p, pkt.Number, wait, verdict)
	}
	if class != wire.Control {
		t.echoLater(now, p)
	}
	return verdict
}

func usedIf(valid bool) Verdict {
	if valid {
		return Used
	}
	return Invalid
}

// Flush sends all that there is room for. Call it after any other method.
func (t *Transport) Flush(now time.Time) {
	if changes := t.Access.Changes(); t.stale || changes != t.changes {
		t.stale, t.changes, t.dirty = false, changes, true
		t.atlas.Outdate()
		t.rescue(now)
	}
	for t.dirty {
		t.dirty = false
		for _, o := range t.inTurn() {
			if t.serve(now, o) {
				t.dirty = true
			}
		}
	}
}

// Deadline returns when Tick is next due.
func (t *Transport) Deadline() time.Time { return t.deadline }

// TickBy brings the next tick forward.
func (t *Transport) TickBy(when time.Time) {
	if when.Before(t.deadline) {
		t.deadline = when
	}
}

// Tick does all that is due.
func (t *Transport) Tick(now time.Time) {
	awake := now.Sub(t.ticked)
	if awake > 2*idleTick {
		awake, t.graceUntil = 0, now.Add(retryDelay) // after a pause, the acknowledgements are waiting to be read
	}
	t.ticked, t.deadline = now, now.Add(idleTick)
	t.Directory.Tick(now, awake)
	t.Access.Tick(now)
	t.tickPeers(now)
	t.tickEchoes(now)
	t.tickFlights(now)
	t.tickBackoffs(now)
	t.scouts.Tick(now, now.Before(t.graceUntil))
	t.tickStates(now)
	t.Parties.sweep(now)
	if len(t.flights) > 0 || len(t.delayed) > 0 || len(t.backoffs) > 0 {
		t.TickBy(now.Add(busyTick))
	}
	t.dirty = true
}
