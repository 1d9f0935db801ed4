package wan

import (
	"encoding/binary"
	"time"
)

// flowBurst is how much of its rate a capped flow may send at once.
const flowBurst = 10 * time.Millisecond

// flowKey is a flow's two addresses and two ports.
type flowKey struct {
	from, to, ports uint32
}

func (p *packet) flow() flowKey {
	key := flowKey{from: p.source(), to: p.destination()}
	if p.hasTransportHeader() {
		key.ports = binary.BigEndian.Uint32(p.frame[virtioLen+p.ipLen:])
	}
	return key
}

func (k flowKey) hash() uint64 {
	return (uint64(k.from^k.to<<7)<<32 | uint64(k.ports)) * 0x9e3779b97f4a7c15 >> 61
}

// flowCaps polices each flow of a link, as clouds do. It holds when each one's debt will be paid.
type flowCaps map[flowKey]time.Duration

// admit counts a segment of p against its flow's cap and UDP's, or returns false if it is over either.
func (caps flowCaps) admit(now time.Duration, p *packet, bytes int, opt *Options) bool {
	if !p.hasTransportHeader() {
		return true
	}
	var allUDP flowKey
	return caps.charge(now, p.flow(), bytes, opt.FlowMbps) && (p.protocol() != protocolUDP || caps.charge(now, allUDP, bytes, opt.UDPMbps))
}

func (caps flowCaps) charge(now time.Duration, key flowKey, bytes int, mbps float64) bool {
	if mbps == 0 {
		return true
	}
	paid := max(caps[key], now)
	if paid-now > flowBurst {
		return false
	}
	caps[key] = paid + time.Duration(float64(bytes)/(mbps*bytesPerMbit)*float64(time.Second))
	return true
}
