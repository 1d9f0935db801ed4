package udp

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/secure"
)

const incarnation = 0x1122334455667788

func sealedChunk(flags wire.Flags, size int) *wire.Frame {
	return wire.Seal(wire.Header{Class: wire.Bulk, Flags: flags, Route: []mesh.Site{0, 1}}, wire.Packet{From: incarnation},
		noise[:size], wire.Key{Cipher: secure.NewCipher(make([]byte, KeySize))})
}

func TestNoHeaderOfASealedChunkShowsOnALink(t *testing.T) {
	for _, flags := range []wire.Flags{0, wire.Urgent} { // urgent ones travel in bundles
		l, bare, delivered := newLink(t, 100*mbit, 30*ms), 0, 0
		l.loss = 0.05
		l.lose = func(packet []byte) bool {
			if bytes.Contains(packet, wire.AppendU64s(nil, incarnation)) {
				t.Fatalf("%x", packet)
			}
			bare += int(packet[headerSize-1] / headOnly)
			return false
		}
		f := l.addFlow()
		f.receiver.deliver = func(frame *wire.Frame) {
			if bytes.Equal(frame.B, sealedChunk(flags, 3000).B) {
				delivered++
			}
		}
		for range 100 {
			f.returned = append(f.returned, sealedChunk(flags, 3000))
		}
		l.run(5 * time.Second)
		if delivered != 100 || (flags == 0 && bare < 300) {
			t.Errorf("with flags %d, %d chunks arrived, and %d packets had only their heads sealed", flags, delivered, bare)
		}
	}
}

func TestAShardThatIsDamagedOrCutShortIsRejected(t *testing.T) {
	out := box{id: 1, keys: testKeys}
	const size = 600
	genuine := out.sealHead(append(out.appendPrefix(nil, 1), 0, 0, 0, 1, size>>8, size&0xff, 0, 1), 1, noise[:size])
	r := NewReceiver(1, testKeys, (*wire.Frame).Release, origin)
	for bit := range 8 * len(genuine) {
		damaged := slices.Clone(genuine)
		damaged[bit/8] ^= 1 << (bit % 8)
		if r.Receive(origin, damaged) == nil || r.Receive(origin, slices.Clone(genuine[:bit/8])) == nil {
			t.Fatalf("bit %d does not matter", bit)
		}
	}
	if err := r.Receive(origin, genuine); err != nil {
		t.Error(err)
	}
}
