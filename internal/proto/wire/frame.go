// Package wire defines the frames that nodes exchange, and their encodings.
// Decoders never panic and never allocate more than a frame's size warrants.
// docs/wire.md describes the conversation; all integers are big-endian.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// MaxFrame is the largest frame, so that its length fits 16 bits.
	MaxFrame = 1<<16 - 1
	// ChunkSize is the most data in one frame. With its headers a full chunk
	// is 40 packets of 1,500 bytes, and with parity still one offloaded write.
	ChunkSize = 56 << 10

	// BadgeSize is what a chunk's header has more than a control frame's.
	BadgeSize = 6

	// SmallFrame is the size of the smallest buffer.
	SmallFrame = 2 << 10
	// The others have padRoom to spare, for a lane to pad its last shard.
	padRoom = 256
)

// ErrMalformed is returned for input that does not decode.
var ErrMalformed = errors.New("malformed frame")

// Kind says what a frame holds.
type Kind uint8

// Frames with a route cross sites; the others cross one LAN connection.
const (
	KindPacket   Kind = iota + 1 // routed, endpoint to endpoint: a Packet
	KindBounce                   // routed, relay to source: the number of a packet it gave up on
	KindGossip                   // routed, lead to lead: a mesh.Table
	KindEcho                     // routed, watcher to a site and back: a ping
	KindPlan                     // routed, controller to lead; then over the LAN: a mesh.Plan
	KindStatus                   // relay to client: a Status
	KindWork                     // client to its home relay: a mesh.Work
	KindReport                   // relay to lead: a Report
	KindBulletin                 // lead to relay to client: a Bulletin
	KindCheckup                  // relay to sibling or host, and back: a Checkup
	KindAccused                  // relay to client: the siblings that it finds ill
	KindHosts                    // relay to sibling: the hosts that are attached to it
	KindQuestion                 // routed, host to a site's relays: a panel.Question
	KindAnswer                   // routed, relay to host: a panel.Answer
	KindPull                     // routed, a relay that has started to another, and back: a panel.Pull

	KindTraceQuestion // routed, watcher to one host or relay: a trace.Question
	KindTraceAnswer   // routed, back to all who watch at that site: a trace.Answer
)

// Class is the queue that a frame takes in a host and on the LAN. Each has credit of its own.
type Class uint8

// Control always goes first. The classes after Bulk are further ones of the two kinds, in turn: a host
// gives one to each party that is sending beside others. So none of three jobs waits for another's credit.
const (
	Control Class = iota
	Collective
	Bulk
	ClassStride = 2
	Classes     = 7
)

// Base returns Control, Collective or Bulk.
func (c Class) Base() Class {
	if c <= Bulk {
		return c
	}
	return Bulk - c%ClassStride
}

// Flags are hints to relays, outside the end-to-end check.
type Flags uint8

const (
	// Urgent asks lanes to spend parity so that no loss costs a round trip.
	Urgent Flags = 1 << iota
	// Passed marks a frame that a relay has passed to another of its own site,
	// which must not pass it on again.
	Passed
	// Again marks a frame that has been sent before. It is only for counting.
	Again
	// Strayed marks one that a relay with no way onward has given to any sibling, in case that knows one.
	Strayed
	// Elsewhere, on a control frame, asks each relay on the way to find its lane another partner: its source can reach its destination by none.
	Elsewhere
	turnShift = iota
)

// Patient is Elsewhere's bit on a chunk. Its source has found no better way and has slowed down, so a relay lets it wait for up to Patience.
const (
	Patient  = Elsewhere
	Patience = 10 * time.Second
)

// Turns is how many values Frame.Turn has.
const Turns = 1 << (8 - turnShift)

// Turn returns the flags that give a frame that value of Frame.Turn.
func Turn(turn uint8) Flags { return Flags(turn << turnShift) }

// The header that starts every frame:
//
//	0 kind | 1 class | 2 flags | 3 hop | 4 wait (2) | 6 source host (2) |
//	8 destination host (2) | 10 route length | 11 route, a byte a site
//
// On a chunk, which is a frame of any class but Control, its badge follows: party (4) | weight (2)
const (
	offClass, offFlags, offHop, offWait = 1, 2, 3, 4
	offSource, offDest, offRouteLen     = 6, 8, 10
	fixedHeader                         = 11

	waitUnit = 100 * time.Microsecond
)

// Frame is a pooled buffer. It has one owner, who passes it on or releases it.
// The accessors need a frame that was built here or has passed Validate.
type Frame struct {
	B              []byte
	pooled         bool
	tried, genuine bool  // see Decrypt
	loan           *Loan // see Lend
	lent           int   // the bytes that are not in B
}

// Credit counts bytes, and queues count buffers. So no buffer but the smallest is much over half as large again as its frame.
var (
	bufferSizes = [...]int{SmallFrame, 3<<10 + padRoom, 4<<10 + padRoom, 6<<10 + padRoom, 8<<10 + padRoom, 12<<10 + padRoom,
		16<<10 + padRoom, 24<<10 + padRoom, 32<<10 + padRoom, 44<<10 + padRoom, MaxFrame + padRoom}
	pools [len(bufferSizes)]sync.Pool
)

// Alloc returns a buffer of n bytes with arbitrary contents.
func Alloc(n int) *Frame {
	size := 0
	for n > SmallFrame && size < len(bufferSizes)-1 && n+padRoom > bufferSizes[size] {
		size++
	}
	f, _ := pools[size].Get().(*Frame)
	if f == nil {
		f = &Frame{B: make([]byte, bufferSizes[size])}
	}
	*f = Frame{B: f.B[:n]}
	return f
}

// Release returns the buffer to its pool. It accepts nil.
func (f *Frame) Release() {
	if f != nil && f.loan != nil {
		f.loan.end(nil)
		f.loan = nil
	}
	switch {
	case f == nil:
	case f.pooled:
		panic("wire: a frame was released twice") // two owners of one buffer would corrupt each other's data
	default:
		if size := slices.Index(bufferSizes[:], cap(f.B)); size >= 0 {
			f.pooled = true
			pools[size].Put(f)
		}
	}
}

// Clone returns a copy with its own buffer.
func (f *Frame) Clone() *Frame {
	c := Alloc(len(f.B))
	copy(c.B, f.B)
	return c
}

// Trim moves a frame that leaves much of the smallest buffer empty to one of its own size, which is not pooled.
func (f *Frame) Trim() {
	const padding = 8 // it has two shards at most
	if 3*len(f.B) < 2*SmallFrame {
		f.B = append(make([]byte, 0, len(f.B)+padding), f.B...)
	}
}

// Header is what a sender puts in front of a frame's body.
type Header struct {
	Kind         Kind
	Class        Class
	Flags        Flags
	Source, Dest uint16      // hosts, at the route's two ends
	Route        []mesh.Site // every site on the way, both ends included
	Badge        mesh.Badge  // only a chunk has one
}

func headerSize(class Class, sites int) int {
	if class == Control {
		return fixedHeader + sites
	}
	return fixedHeader + sites + BadgeSize
}

// New returns a frame with the header written, and room to append size bytes.
func New(h Header, size int) *Frame {
	f := Alloc(headerSize(h.Class, len(h.Route)) + size)
	b := append(f.B[:0], byte(h.Kind), byte(h.Class), byte(h.Flags), 0, 0, 0)
	b = binary.BigEndian.AppendUint16(b, h.Source)
	b = binary.BigEndian.AppendUint16(b, h.Dest)
	f.B = AppendSites(b, h.Route)
	if h.Class != Control {
		f.B = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(f.B, h.Badge.Party), uint16(h.Badge.Weight))
	}
	return f
}

// With returns a frame with a copy of body, or nil if that is too large.
func With(h Header, body []byte) *Frame {
	if headerSize(h.Class, len(h.Route))+len(body) > MaxFrame {
		return nil
	}
	f := New(h, len(body))
	f.B = append(f.B, body...)
	return f
}

// Validate checks the header alone: the route may name a site that is new to the reader.
// A valid route visits no site twice, so no frame can circle.
func (f *Frame) Validate() error {
	if len(f.B) < fixedHeader || len(f.B) < f.headerSize() ||
		f.Kind() < KindPacket || f.Kind() > KindTraceAnswer || f.Class() >= Classes || f.Hop() >= max(f.Sites(), 1) {
		return ErrMalformed
	}
	if routed := f.Sites() > 0; f.Kind() != KindPlan && routed != (f.Kind() < KindPlan || f.Kind() >= KindQuestion) {
		return ErrMalformed
	}
	var seen mesh.SiteSet
	for i := range f.Sites() {
		s := f.Site(i)
		if s >= mesh.MaxSites || seen.Has(s) {
			return ErrMalformed
		}
		seen = seen.With(s)
	}
	return nil
}

// Kind returns what the frame holds.
func (f *Frame) Kind() Kind { return Kind(f.B[0]) }

// Class returns the frame's queue.
func (f *Frame) Class() Class { return Class(f.B[offClass]) }

// Has reports whether the flag is set.
func (f *Frame) Has(flag Flags) bool { return Flags(f.B[offFlags])&flag != 0 }

// Set sets the flag.
func (f *Frame) Set(flag Flags) { f.B[offFlags] |= byte(flag) }

// Turn returns 0 if third sites are to choose the frame's lanes as they see fit. Any other value picks one of each trunk's.
func (f *Frame) Turn() int { return int(f.B[offFlags] >> turnShift) }

// Sites returns the length of the route; 0 for a LAN frame.
func (f *Frame) Sites() int { return int(f.B[offRouteLen]) }

// Site returns the route's i'th site.
func (f *Frame) Site(i int) mesh.Site { return mesh.Site(f.B[fixedHeader+i]) }

// Hop returns the position in the route of the site that holds the frame.
func (f *Frame) Hop() int { return int(f.B[offHop]) }

// Arrived reports whether the frame is at the last site of its route.
func (f *Frame) Arrived() bool { return f.Hop() == f.Sites()-1 }

// Advance records that the frame has crossed a trunk.
func (f *Frame) Advance() {
	f.B[offHop]++
	f.B[offFlags] &^= byte(Passed | Strayed)
}

// Source returns the host that sent a routed frame.
func (f *Frame) Source() mesh.Host {
	return mesh.Host{Site: f.Site(0), ID: binary.BigEndian.Uint16(f.B[offSource:])}
}

// Dest returns the host that a routed frame is for.
func (f *Frame) Dest() mesh.Host {
	return mesh.Host{Site: f.Site(f.Sites() - 1), ID: binary.BigEndian.Uint16(f.B[offDest:])}
}

// Wait returns how long the frame has queued at third sites.
func (f *Frame) Wait() time.Duration {
	return time.Duration(binary.BigEndian.Uint16(f.B[offWait:])) * waitUnit
}

// AddWait adds to Wait.
func (f *Frame) AddWait(d time.Duration) { AppendDuration(f.B[:offWait], f.Wait()+d) }

// Body returns what follows the header.
func (f *Frame) Body() []byte { return f.B[f.headerSize():] }

func (f *Frame) headerSize() int { return headerSize(f.Class(), f.Sites()) }

// Badge returns a chunk's.
func (f *Frame) Badge() mesh.Badge {
	b := f.B[fixedHeader+f.Sites():]
	return mesh.Badge{Party: binary.BigEndian.Uint32(b), Weight: mesh.Weight(binary.BigEndian.Uint16(b[4:]))}
}

// Bounce returns the notice that tells a packet's source that the packet will
// go no further, or nil if the frame is not one that a source waits on.
func (f *Frame) Bounce() *Frame {
	if f.Kind() != KindPacket || f.Class() == Control || len(f.Body()) < packetHeader {
		return nil
	}
	number := binary.BigEndian.Uint64(f.Body()[offNumber:])
	return With(Header{Kind: KindBounce, Dest: f.Source().ID, Route: f.wayBack()}, Append(nil, number))
}

// Back returns the header, but for its kind, of an answer that takes the way by which f came.
func (f *Frame) Back() Header {
	return Header{Flags: Turn(uint8(f.Turn())), Dest: f.Source().ID, Route: f.wayBack()}
}

// wayBack returns the route from the site that holds the frame to its first.
func (f *Frame) wayBack() (back []mesh.Site) {
	for hop := f.Hop(); hop >= 0; hop-- {
		back = append(back, f.Site(hop))
	}
	return back
}

// Telling returns a frame that takes one message over the LAN.
func Telling[T any](kind Kind, v T) *Frame {
	return With(Header{Kind: kind}, Append(nil, v))
}
