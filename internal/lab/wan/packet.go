package wan

import (
	"encoding/binary"
	"math/rand/v2"
)

// A TUN frame is a virtio_net_hdr, in the machine's byte order, and then an IP
// packet. With segmentation offload, one frame stands for a burst of segments
// that share its headers.
const (
	virtioLen       = 10
	virtioFlags     = 0
	virtioGSOType   = 1
	virtioHeaderLen = 2
	virtioGSOSize   = 4

	virtioNeedsChecksum = 1

	maxFrame = virtioLen + 1<<16
	// maxHead covers the virtio header and the longest IP and TCP headers.
	maxHead = virtioLen + 60 + 60

	protocolTCP = 6
	protocolUDP = 17

	tcpFIN = 0x01
	tcpPSH = 0x08
	tcpCWR = 0x80
)

// packet is a parsed IPv4 frame. It borrows the frame.
type packet struct {
	frame      []byte
	ipLen      int // of the IP header
	headerLen  int // of the headers that every segment repeats
	segmentLen int // of the payload of each segment but the last
	segments   int
}

// parsePacket reports false for all that is not well-formed IPv4.
func parsePacket(frame []byte) (p packet, ok bool) {
	if len(frame) < virtioLen+20 || frame[virtioLen]>>4 != 4 {
		return p, false
	}
	ip := frame[virtioLen:]
	p = packet{frame: frame, ipLen: int(ip[0]&15) * 4, segments: 1}
	p.headerLen = p.ipLen
	switch {
	case p.ipLen < 20:
		return p, false
	case binary.BigEndian.Uint16(ip[6:])&0x3fff != 0: // a fragment is opaque
	case p.protocol() == protocolUDP:
		p.headerLen += 8
	case p.protocol() == protocolTCP:
		if len(ip) < p.ipLen+20 || ip[p.ipLen+12]>>4 < 5 {
			return p, false
		}
		p.headerLen += int(ip[p.ipLen+12]>>4) * 4
	}
	p.segmentLen = len(ip) - p.headerLen
	if frame[virtioGSOType] != 0 {
		size := int(binary.NativeEndian.Uint16(frame[virtioGSOSize:]))
		if size == 0 || !p.hasTransportHeader() {
			return p, false
		}
		p.segments = max(1, (p.segmentLen+size-1)/size)
		p.segmentLen = size
	}
	return p, p.headerLen <= len(ip)
}

func (p *packet) protocol() byte           { return p.frame[virtioLen+9] }
func (p *packet) source() uint32           { return binary.BigEndian.Uint32(p.frame[virtioLen+12:]) }
func (p *packet) destination() uint32      { return binary.BigEndian.Uint32(p.frame[virtioLen+16:]) }
func (p *packet) hasTransportHeader() bool { return p.headerLen > p.ipLen }

// payload returns the payload of the segments from first up to end.
func (p *packet) payload(first, end int) []byte {
	all := p.frame[virtioLen+p.headerLen:]
	return all[first*p.segmentLen : min(end*p.segmentLen, len(all))]
}

// wireLen returns the size of a segment as an IP packet of its own.
func (p *packet) wireLen(segment int) int { return p.headerLen + len(p.payload(segment, segment+1)) }

// head writes to scratch the headers that make the segments from first up to
// end a frame of their own.
func (p *packet) head(scratch *[maxHead]byte, first, end int) []byte {
	head := scratch[:copy(scratch[:], p.frame[:virtioLen+p.headerLen])]
	if p.segments == 1 {
		return head
	}
	binary.NativeEndian.PutUint16(head[virtioHeaderLen:], uint16(p.headerLen))
	head[virtioFlags] = virtioNeedsChecksum
	if end-first == 1 {
		head[virtioGSOType] = 0
		binary.NativeEndian.PutUint16(head[virtioGSOSize:], 0)
	}

	be := binary.BigEndian
	ip, transport := head[virtioLen:][:p.ipLen], head[virtioLen+p.ipLen:]
	transportLen := len(transport) + len(p.payload(first, end))
	be.PutUint16(ip[2:], uint16(p.ipLen+transportLen))
	be.PutUint16(ip[4:], be.Uint16(ip[4:])+uint16(first))
	be.PutUint16(ip[10:], 0)
	be.PutUint16(ip[10:], ^checksum(ip, 0))

	// An offloaded checksum holds just the sum of the pseudo-header.
	pseudo := checksum(ip[12:20], uint32(p.protocol())+uint32(transportLen))
	if p.protocol() == protocolUDP {
		be.PutUint16(transport[4:], uint16(transportLen))
		be.PutUint16(transport[6:], pseudo)
		return head
	}
	be.PutUint32(transport[4:], be.Uint32(transport[4:])+uint32(first*p.segmentLen))
	be.PutUint16(transport[16:], pseudo)
	if first > 0 {
		transport[13] &^= tcpCWR
	}
	if end < p.segments {
		transport[13] &^= tcpFIN | tcpPSH
	}
	return head
}

// corrupt damages a segment's payload and keeps its checksum: what it adds to
// one 16-bit word it takes from another. Payloads under two words are spared.
func (p *packet) corrupt(segment int, random *rand.Rand) {
	payload := p.payload(segment, segment+1)
	words := len(payload) / 2
	if words < 2 || !p.hasTransportHeader() {
		return
	}
	i := random.IntN(words)
	j := (i + 1 + random.IntN(words-1)) % words
	bit := uint16(1) << random.IntN(16)
	raised, lowered := payload[2*i:][:2], payload[2*j:][:2]
	binary.BigEndian.PutUint16(raised, checksum(raised, uint32(bit)))
	binary.BigEndian.PutUint16(lowered, checksum(lowered, uint32(^bit)))
}

// checksum adds an even number of bytes to sum, in ones' complement.
func checksum(data []byte, sum uint32) uint16 {
	for ; len(data) >= 2; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
