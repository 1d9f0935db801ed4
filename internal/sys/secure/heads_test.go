package secure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var testCipher = NewCipher(make([]byte, keySize))

// chunk returns a frame that a host has sealed, or is about to.
func chunk(sites, size int, loan *wire.Loan) *wire.Frame {
	h, key := wire.Header{Class: wire.Bulk, Route: make([]mesh.Site, sites)}, wire.Key{Cipher: testCipher}
	if loan != nil {
		return wire.Lend(h, wire.Packet{From: 0x1122334455667788}, make([]byte, size), key, loan)
	}
	return wire.Seal(h, wire.Packet{From: 0x1122334455667788}, make([]byte, size), key)
}

func TestOnlyWhatAHostHasSealedCrossesAsItIs(t *testing.T) {
	client, server, between := taped(t)
	table := wire.With(wire.Header{Kind: wire.KindBulletin}, bytes.Repeat([]byte{0xff}, 3000))
	hello := wire.Clear(wire.Header{Route: []mesh.Site{0}}, wire.Packet{Payload: make([]byte, 3000)})
	for name, c := range map[string]struct {
		sent, want *wire.Frame
		asItIs     bool
	}{
		"a chunk":         {chunk(2, 3000, nil), chunk(2, 3000, nil), true},
		"a lent one":      {chunk(6, wire.ChunkSize, new(wire.Loan)), chunk(6, wire.ChunkSize, nil), true},
		"a short one":     {chunk(2, 100, nil), chunk(2, 100, nil), false},
		"a long route":    {chunk(7, 3000, new(wire.Loan)), chunk(7, 3000, nil), false},
		"a clear packet":  {hello, hello, false},
		"any other frame": {table, table, false},
	} {
		want := c.want.B
		check(t, client.WriteFrames(c.sent))
		if bytes.HasSuffix(between.Bytes(), want[wire.OpaqueHead:]) != c.asItIs || bytes.Contains(between.Bytes(), wire.AppendU64s(nil, 0x1122334455667788)) {
			t.Errorf("%s: the wrong part is sealed", name)
		}
		got, err := server.ReadFrame()
		if err != nil || !bytes.Equal(got.B, want) {
			t.Fatalf("%s differs: %v", name, err)
		}
	}
}

// Real sockets take part of a write, and give a tail with the start of what follows it.
func TestChunksAndOtherFramesArriveWholeInAnyMix(t *testing.T) {
	for _, real := range []bool{true, false} {
		client, server := connect(t)
		if !real {
			client, server, _ = taped(t)
		}
		random := rand.New(rand.NewPCG(3, 4))
		var sent, want []*wire.Frame
		for range 1500 { // more parts than one call takes
			size, loan := random.IntN([]int{600, longTail, wire.ChunkSize}[random.IntN(3)]), []*wire.Loan{nil, nil, new(wire.Loan)}[random.IntN(3)]
			sent, want = append(sent, chunk(2, size, loan)), append(want, chunk(2, size, nil))
		}
		written := make(chan error, 1)
		go func() { written <- client.WriteFrames(sent...) }()
		if !real {
			written <- <-written
		}
		for i := range want {
			if got, err := server.ReadFrame(); err != nil || !bytes.Equal(got.B, want[i].B) {
				t.Fatalf("frame %d differs: %v", i, err)
			}
		}
		check(t, <-written)
	}
}

func TestNoByteOfAChunksRecordCanBeDamagedUnseen(t *testing.T) {
	client, server, between := taped(t)
	f := chunk(2, 600, nil)
	for at := lengthSize; at < RecordOverhead+len(f.B); at++ {
		check(t, client.WriteFrames(f))
		between.Bytes()[at] ^= 1 << (at % 8)
		if _, err := server.ReadFrame(); !errors.Is(err, errRecord) {
			t.Fatalf("byte %d: %v", at, err)
		}
	}
}

func FuzzRecord(f *testing.F) {
	sender := records{aead: testCipher, nonce: [nonceSize]byte{nonceSize - 1: 1}}
	short, long := chunk(2, 100, nil), chunk(2, 600, nil)
	for _, frame := range []*wire.Frame{short, long} {
		b := batch{bytes: make([]byte, 0, 1000)}
		b.add(&sender, frame)
		f.Add(slices.Concat(append(b.parts, b.bytes[b.taken:])...))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		c := &Conn{socket: newSocket(nil), in: records{number: 1, aead: testCipher}}
		c.socket.stream = plain{bytes.NewBuffer(stream)}
		if got, err := c.ReadFrame(); err == nil && !bytes.Equal(got.B, short.B) && !bytes.Equal(got.B, long.B) {
			t.Fatalf("%x opens", stream)
		}
	})
}

func BenchmarkHop(b *testing.B) {
	const header, size = 16, 1440
	var heads Heads
	nonce, text, record := make([]byte, nonceSize), make([]byte, size), make([]byte, header+size+tagSize)
	b.Run("whole", func(b *testing.B) {
		for b.SetBytes(size); b.Loop(); {
			sealed := testCipher.Seal(record[header:header], nonce, text, record[:header])
			_, _ = testCipher.Open(sealed[:0], nonce, sealed, record[:header])
		}
	})
	b.Run("head", func(b *testing.B) {
		for b.SetBytes(size); b.Loop(); {
			copy(record[header+SealedHead:], text[wire.OpaqueHead:])
			sealed := heads.Seal(testCipher, record[header:header], nonce, record[:header], text)
			heads.Open(testCipher, record[header+tagSize:], nonce, record[:header], sealed)
		}
	})
}
