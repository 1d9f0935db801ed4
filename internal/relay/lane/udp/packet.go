// Package udp is the paced lane. It cuts each frame into equal shards, one a
// packet, and repairs loss over its own hop with Reed-Solomon parity: afterwards,
// and for urgent frames also beforehand (shard.go). Package rate sets its pace.
//
// Sender and Receiver are state machines, not safe for concurrent use. Lane and
// Server put them on sockets.
//
// Packets are sealed with AES-GCM, under keys exported from the TLS connection
// that paired the two relays. The nonce is the protocol and the packet's number.
//
// Of a frame whose payload its host has sealed, only the head of each shard is sealed again (secure.Heads). Parity works on
// each column of bytes alone, so the frame's own headers follow only from sealed bytes, whichever shards arrive.
package udp

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/secure"
)

// Every packet starts with the lane's ID (3 bytes) and the low bits of its own number (5).
// A data packet's header goes on, still in the clear and authenticated:
//
//	8 frame ID (4) | 12 frame length (2) | 14 shard index | 15 data shards, plus 128 if only the head is sealed
//
// No data shards means a ping, which is answered at once, or padding.
const (
	prefixSize = 8
	headerSize = 16
	tagSize    = 16
	ipOverhead = 28 // IPv4 and UDP

	// MaxLaneID is the largest ID that a receiver can give a lane.
	MaxLaneID  = 1<<24 - 1
	numberBits = 40
	numberMask = 1<<numberBits - 1
	// Keys change every 2^epochBits packets, which is AES-GCM's limit in RFC 9001.
	epochBits = 23

	headOnly = 0x80

	shardPing    = 0
	shardPadding = 1
)

// ErrRejected is returned for a packet that is forged, damaged, repeated or senseless.
var ErrRejected = errors.New("packet rejected")

// KeySize is the length of a key.
const KeySize = 16

// Keys gives both ends of a lane the same secret key for each direction and epoch.
type Keys func(acks bool, epoch uint32) []byte

// LaneID returns the lane that a packet claims to belong to.
func LaneID(packet []byte) (id uint32, ok bool) {
	if len(packet) < prefixSize+tagSize {
		return 0, false
	}
	return uint32(binary.BigEndian.Uint64(packet) >> numberBits), true
}

// box seals or opens the packets of one direction.
type box struct {
	id     uint32
	keys   Keys
	acks   bool
	cached [2]struct {
		epoch uint32
		aead  cipher.AEAD
	}
	nonce [12]byte
	heads secure.Heads
}

func (b *box) aead(number uint64) cipher.AEAD {
	epoch := uint32(number >> epochBits)
	c := &b.cached[epoch%2]
	if c.aead == nil || c.epoch != epoch {
		c.epoch, c.aead = epoch, secure.NewCipher(b.keys(b.acks, epoch))
	}
	b.nonce[3] = wire.Protocol // a data packet does not say its protocol, and must not be read by another
	binary.BigEndian.PutUint64(b.nonce[4:], number)
	return c.aead
}

func (b *box) appendPrefix(dst []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(b.id)<<numberBits|number&numberMask)
}

// seal appends the sealed payload to dst, whose last clear bytes are the header.
func (b *box) seal(dst []byte, clear int, number uint64, payload []byte) []byte {
	return b.aead(number).Seal(dst, b.nonce[:], payload, dst[len(dst)-clear:])
}

// sealHead is seal for the shard of an opaque frame.
func (b *box) sealHead(dst []byte, number uint64, shard []byte) []byte {
	dst[len(dst)-1] |= headOnly
	return append(b.heads.Seal(b.aead(number), dst, b.nonce[:], dst[len(dst)-headerSize:], shard), shard[wire.OpaqueHead:]...)
}

// open decrypts in place. newest is the highest number opened so far.
func (b *box) open(packet []byte, clear int, newest uint64) (number uint64, payload []byte, err error) {
	if id, ok := LaneID(packet); !ok || id != b.id || len(packet) < clear+tagSize {
		return 0, nil, ErrRejected
	}
	// Of the numbers that end in these bits, take the first that is not too old.
	oldest := newest - min(newest, replayWindow-1)
	number = oldest + (binary.BigEndian.Uint64(packet)-oldest)&numberMask
	if number>>epochBits > newest>>epochBits+1 {
		return 0, nil, ErrRejected
	}
	var ok bool
	if !b.acks && packet[headerSize-1]&headOnly != 0 {
		payload = packet[headerSize+tagSize:]
		ok = len(payload) >= wire.OpaqueHead && b.heads.Open(b.aead(number), payload, b.nonce[:], packet[:headerSize], packet[headerSize:][:secure.SealedHead])
	} else {
		payload, err = b.aead(number).Open(packet[clear:clear], b.nonce[:], packet[clear:], packet[:clear])
		ok = err == nil
	}
	if !ok {
		return 0, nil, ErrRejected
	}
	return number, payload, nil
}

// replayWindow is how far behind the newest a packet or a frame may be and still be taken.
const replayWindow = 1 << 14

// window remembers which of the latest numbers have been seen. Numbers start at 1.
type window struct {
	newest uint64
	words  [2 * replayWindow / 64]uint64
}

func (w *window) word(i uint64) *uint64 { return &w.words[i%uint64(len(w.words))] }

func (w *window) has(n uint64) bool {
	return n+replayWindow <= w.newest || (n <= w.newest && *w.word(n / 64)>>(n%64)&1 != 0)
}

func (w *window) add(n uint64) {
	for i := w.newest/64 + 1; i <= n/64 && i <= w.newest/64+uint64(len(w.words)); i++ {
		*w.word(i) = 0
	}
	w.newest = max(w.newest, n)
	*w.word(n / 64) |= 1 << (n % 64)
}

// ack is the receiver's answer. It is sent the moment that a packet arrives, so it needs no delay of its own.
type ack struct {
	newest     uint64        // the highest packet number received
	arrived    time.Duration // when, on the receiver's clock
	late       uint32        // packets that came after a higher number
	lateBy     time.Duration // the most that one has lately been overtaken by
	marks      []byte        // see sources.go
	stragglers []byte        // earlier words that have lately changed: how many words back, and the word
	words      []byte        // which packets have come: 64 a word, from the word of newest back
}

const (
	maxAckWords   = 32
	maxAckMessage = 128
	// With so many stragglers an acknowledgement still fits minPacket.
	maxStragglers = 80
	stragglerSize = 9
	// MaxAck is the size of the largest acknowledgement.
	MaxAck = prefixSize + maxAckMessage + stragglerSize*maxStragglers + 8*maxAckWords + tagSize
)

func decodeAck(payload []byte) (ack, error) {
	r := wire.NewReader(payload)
	outside := r.Enter()
	a := ack{newest: r.U64(), arrived: time.Duration(r.U64() % (1 << 62)), late: r.U32()}
	a.lateBy = time.Duration(r.U8()) * time.Millisecond
	size := int(r.U8()) * stragglerSize
	a.marks = r.Rest()
	r.Leave(outside)
	rest := r.Rest()
	if size > len(rest) {
		return a, ErrRejected
	}
	a.stragglers, a.words = rest[:size], rest[size:]
	return a, r.Err()
}

// word returns which packets are known to have arrived, of the 64 that share a word with one that is no newer than a.newest.
func (a *ack) word(n uint64) uint64 {
	back := a.newest/64 - n/64
	if back*8+8 <= uint64(len(a.words)) {
		return binary.BigEndian.Uint64(a.words[back*8:])
	}
	for s := a.stragglers; len(s) > 0; s = s[stragglerSize:] {
		if uint64(s[0]) == back {
			return binary.BigEndian.Uint64(s[1:])
		}
	}
	return 0
}
