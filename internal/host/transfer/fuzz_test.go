package transfer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

type inMemory []byte

func (m inMemory) ReadAt(p []byte, at int64) (int, error)  { return copy(p, m[at:][:len(p)]), nil }
func (m inMemory) WriteAt(p []byte, at int64) (int, error) { return copy(m[at:][:len(p)], p), nil }

func encode(m message) []byte { return append(m.appendHead(nil), m.body...) }

func TestFrozenNews(t *testing.T) {
	m := message{kind: kindHolds, name: Name{Job: 1}, first: 2, serial: 3, body: wire.AppendU64s([]byte{0, 0, 0, 4}, 5, 7)}
	frozen.Check(t, "news", encode(m), func(b []byte) error { _, err := decode(b); return err })
}

// No two messages make an origin or a receiver panic, touch storage out of bounds, or call a wrong copy whole.
func FuzzObject(f *testing.F) {
	const size = 2*wire.ChunkSize + 3
	for id := range uint64(2) {
		name := Name{Job: id}
		f.Add(encode(message{kind: kindAsk, manner: fresh, name: name, count: 8}), encode(message{kind: kindAsk, name: name, first: 2, count: 8}))
		f.Add(encode(message{kind: kindHolds, name: name, body: bytes.Repeat([]byte{255}, wordSize)}), encode(message{kind: kindLack, name: name}))
		f.Add(encode(message{kind: kindHave, name: name, digest: Digest{size: 3, pieces: 1}}), encode(message{kind: kindPiece, name: name, first: 2, body: []byte("abc")}))
	}
	self, origin, stranger := mesh.Host{}, mesh.Host{Site: 1}, mesh.Host{ID: 1}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		now := time.Unix(1e9, 0)
		s := New(transport.New(transport.Config{Hosts: []int{2, 1}, Credentials: badge.Of(self), Rand: rand.New(rand.NewPCG(1, 1))}, now),
			func(mesh.Host, Name) (*Blob, bool) { return nil, false })
		var later []func(time.Time)
		s.Offload = func(work func(), done func(time.Time)) {
			work()
			later = append(later, done)
		}
		s.Offer(0, make(inMemory, size), size)
		received := s.Receive(now, 1, make(inMemory, size), size, origin, nil, nil)
		for _, from := range []mesh.Host{stranger, origin} {
			s.Deliver(now, from, first, nil)
			s.Deliver(now, from, second, nil)
			for ; len(later) > 0; later = later[1:] {
				later[0](now)
			}
			now = now.Add(time.Minute)
			s.Tick(now)
		}
		if received.Whole() {
			t.Error("two messages made three pieces")
		}
	})
}
