package udp

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// FuzzReceiver plays a sender that has the keys and obeys no rule. Each 12 bytes
// of the script are a step in the packet number, a header and a payload's size.
func FuzzReceiver(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 1, 0, 100, 0, 1, 0, 0, 0})
	f.Add([]byte{1, 0, 0, 0, 1, 8, 0, 0, 2, 0, 0, 0, 1, 0, 0, 0, 1, 8, 0, 8, 2, 0, 0, 0})
	f.Add([]byte{1, 255, 255, 255, 255, 255, 255, 63, 57, 0, 0, 0, 200, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 1})
	f.Fuzz(func(t *testing.T, script []byte) {
		r := NewReceiver(1, testKeys, func(frame *wire.Frame) {
			if len(frame.B) == 0 || len(frame.B) > wire.MaxFrame {
				t.Fatalf("a frame of %d bytes", len(frame.B))
			}
			frame.Release()
		}, origin)
		if r.Receive(origin, append([]byte{0, 0, 1}, script...)) == nil {
			t.Fatal("a packet that was never sealed was taken")
		}
		out, now, number := box{id: 1, keys: testKeys}, origin, uint64(1000)
		for ; len(script) >= 12; script = script[12:] {
			number, now = uint64(max(int64(number)+int64(int8(script[0])), 1)), now.Add(time.Duration(script[11])*50*ms)
			length, data, size := int(binary.BigEndian.Uint16(script[5:])), int(script[8]), int(binary.BigEndian.Uint16(script[9:]))
			if size == 0 && data > 0 {
				size = (length + data - 1) / data
			}
			packet := out.seal(append(out.appendPrefix(nil, number), script[1:9]...), headerSize, number, noise[:size])
			_ = r.Receive(now, packet)
			if ack := r.Ack(now, nil); len(ack) > MaxAck {
				t.Fatalf("an acknowledgement of %d bytes", len(ack))
			}
		}
	})
}

// FuzzSender lets a receiver that has the keys alter its acknowledgements at
// will. Each 3 bytes of the script say how many to leave alone, then which byte to change and how.
func FuzzSender(f *testing.F) {
	f.Add([]byte{3, 7, 1, 2, 8, 0x40, 0, 16, 0xff, 5, 27, 1, 0, 30, 0xff})
	f.Add([]byte{9, 12, 0x10, 0, 12, 0x20, 0, 20, 0x80, 1, 255, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		l := newLink(t, 10*mbit, 20*ms)
		l.loss = 0.02
		lane, keys := l.addFlow(), box{keys: testKeys, acks: true}
		lane.size = anySize(l)
		lane.alterAck = func(ack []byte) []byte {
			if len(script) < 3 {
				return ack
			}
			if script[0] > 0 {
				script = append([]byte{script[0] - 1}, script[1:]...)
				return ack
			}
			number, payload, _ := keys.open(ack, prefixSize, 0)
			if at := int(script[1]); at < len(payload) {
				payload[at] ^= script[2]
			} else {
				payload = payload[:int(script[2])%len(payload)]
			}
			script = script[3:]
			return keys.seal(ack[:prefixSize], prefixSize, number, payload)
		}
		lane.offer(100)
		l.run(time.Second)
		if s := l.lead.trunk; math.IsNaN(s.Capacity+s.Loss+l.lead.pace.Rate) || s.Capacity > 10*l.rate || s.Loss < 0 || s.Loss >= 1 || lane.state.RTT < 0 {
			t.Fatalf("it reports %+v", s)
		}
		lane.sender.Close(lane.now())
		if lane.sender.held != 0 {
			t.Fatalf("it holds %d bytes after Close", lane.sender.held)
		}
	})
}

func TestFramesThatNeverCompleteCostBoundedMemory(t *testing.T) {
	r, out := NewReceiver(1, testKeys, nil, origin), box{id: 1, keys: testKeys}
	for n := uint64(1); n < 5*maxPartial; n++ {
		header := append(binary.BigEndian.AppendUint32(out.appendPrefix(nil, n), uint32(n)), 8, 0, 0, 2)
		if err := r.Receive(origin, out.seal(header, headerSize, n, noise[:1024])); err != nil {
			t.Fatal(err)
		}
	}
	if len(r.partials)+len(r.spare) > maxPartial {
		t.Errorf("it holds %d frames", len(r.partials))
	}
}

// The sender never repeats a shard that was acknowledged, so the receiver must not forget it.
func TestAFrameThatArrivesSlowlyIsNotDropped(t *testing.T) {
	const shards, slowFrame = 4, 1
	delivered := 0
	r, out := NewReceiver(1, testKeys, func(*wire.Frame) { delivered++ }, origin), box{id: 1, keys: testKeys}
	number := uint64(0)
	receive := func(now time.Time, frame uint32, index byte) {
		number++
		header := append(binary.BigEndian.AppendUint32(out.appendPrefix(nil, number), frame), 4*shards, 0, index, shards)
		if err := r.Receive(now, out.seal(header, headerSize, number, noise[:1024])); err != nil {
			t.Fatal(err)
		}
	}
	for i := range byte(shards) {
		now := origin.Add(time.Duration(i) * partialLife / 2)
		receive(now, slowFrame+1+uint32(i), 0) // a new frame makes it look for stale ones
		receive(now, slowFrame, i)
	}
	if delivered != 1 {
		t.Errorf("%d frames were delivered", delivered)
	}
}
