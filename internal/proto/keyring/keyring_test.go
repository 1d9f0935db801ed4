package keyring_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

type process struct {
	*keyring.Ring
	host        mesh.Host
	incarnation uint64
}

func start(site mesh.Site, incarnation uint64) process {
	h := mesh.Host{Site: site}
	return process{keyring.New(badge.Of(h), h, incarnation), h, incarnation}
}

func (p process) hello(to process) wire.Packet {
	return p.Sign(to.host, wire.Packet{From: p.incarnation, To: to.incarnation, Type: 1, Payload: []byte("hello")})
}

func meet(t testing.TB, a, b process) {
	for range 2 {
		payload, card, err := b.Verify(a.host, a.hello(b))
		if err != nil || string(payload) != "hello" || b.Trust(card) != nil {
			t.Fatalf("%q, %v", payload, err)
		}
		a, b = b, a
	}
}

// seal returns a packet that says it is between two processes, under any key.
func seal(from, to process, key wire.Key) *wire.Frame {
	return wire.Seal(wire.Header{Route: []mesh.Site{from.host.Site, to.host.Site}},
		wire.Packet{From: from.incarnation, To: to.incarnation, Payload: []byte("text")}, nil, key)
}

func (p process) opens(f *wire.Frame) bool {
	p.Decrypt(f)
	got, err := wire.Open(f)
	return err == nil && got.Sealed && string(got.Payload) == "text"
}

func TestAKeyIsForOneDirectionBetweenTwoProcesses(t *testing.T) {
	a, b, c, twin := start(0, 1), start(1, 2), start(2, 3), start(0, 4)
	meet(t, twin, b)
	old := twin.Next(b.host)
	meet(t, a, b)
	meet(t, a, c)
	meet(t, b, c)
	if !b.opens(seal(a, b, a.Next(b.host))) {
		t.Error("a genuine packet does not open")
	}
	for name, key := range map[string]wire.Key{"the other direction": b.Next(a.host), "another receiver": a.Next(c.host), "another sender": c.Next(b.host), "an earlier process": old} {
		if b.opens(seal(a, b, key)) {
			t.Errorf("the key of %s passes", name)
		}
	}
	if b.opens(seal(twin, b, old)) {
		t.Error("a process that has been replaced is still heard")
	}
}

func TestKeysChangeAndLatePacketsStillOpen(t *testing.T) {
	a, b := start(0, 1), start(1, 2)
	meet(t, a, b)
	var keys []wire.Key
	for i := range 2<<20 + 1 {
		if key := a.Next(b.host); i%(1<<20) == 0 {
			keys = append(keys, key)
		}
	}
	for _, i := range []int{2, 0, 1, 2} {
		if !b.opens(seal(a, b, keys[i])) || b.opens(seal(a, b, wire.Key{Cipher: keys[(i+1)%3].Cipher, Nonce: keys[i].Nonce})) {
			t.Errorf("epoch %d does not have a key of its own", i)
		}
	}
}

func TestNoNonceComesBackWhenKeysAreAgreedAgain(t *testing.T) {
	a, b := start(0, 1), start(1, 2)
	meet(t, a, b)
	first := a.Next(b.host).Nonce
	meet(t, a, b)
	if second := a.Next(b.host).Nonce; bytes.Compare(first[:6], second[:6]) >= 0 || bytes.Equal(first[6:], second[6:]) {
		t.Errorf("%x came after %x", second, first)
	}
}

func TestASignatureCoversItsPacketAndBothHosts(t *testing.T) {
	a, b, c := start(0, 1), start(1, 2), start(2, 3)
	for name, change := range map[string]func(*wire.Packet){
		"source": func(p *wire.Packet) { p.From++ }, "destination": func(p *wire.Packet) { p.To++ },
		"number": func(p *wire.Packet) { p.Number++ }, "type": func(p *wire.Packet) { p.Type++ },
		"reader": func(p *wire.Packet) { *p = a.hello(c) }, "signer": func(p *wire.Packet) { *p = c.hello(b) },
	} {
		p := a.hello(b)
		change(&p)
		if _, _, err := b.Verify(a.host, p); err == nil {
			t.Errorf("a hello with another %s passes", name)
		}
	}
}

func TestAKnownProcessKeepsItsShare(t *testing.T) {
	a, b := start(0, 1), start(1, 2)
	meet(t, a, b)
	stolen := badge.Of(a.host)
	stolen.Draw(make([]byte, 1))
	thief := process{keyring.New(stolen, a.host, a.incarnation), a.host, a.incarnation}
	if _, _, err := b.Verify(a.host, thief.hello(b)); err == nil {
		t.Error("another share passes")
	}
}

func TestAPeerIsJudgedByItsLatestCertificate(t *testing.T) {
	h := [2]mesh.Host{{Site: 0}, {Site: 1}}
	its, own := badge.Of(h[0]), badge.Of(h[1])
	a, b := process{keyring.New(its, h[0], 1), h[0], 1}, process{keyring.New(own, h[1], 2), h[1], 2}
	meet(t, a, b)
	its.Serial++
	_, _, before := b.Verify(a.host, a.hello(b))
	own.Revoke(a.host, its.Serial)
	if _, _, after := b.Verify(a.host, a.hello(b)); before != nil || after == nil || len(b.DropRevoked()) != 1 {
		t.Errorf("before its revocation: %v; after: %v; keys are kept: %v", before, after, b.Has(a.host))
	}
}

func TestFrozenPackets(t *testing.T) {
	a, b := start(0, 1), start(1, 2)
	meet(t, a, b)
	frozen.Check(t, "signed", a.hello(b).Payload, nil)
	frozen.Check(t, "sealed", seal(a, b, a.Next(b.host)).B, nil)
}

func FuzzSignedPacket(f *testing.F) {
	a, known, stranger := start(0, 1), start(1, 2), start(1, 2)
	meet(f, a, known)
	genuine := a.hello(known)
	f.Add(genuine.Payload)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, payload []byte) {
		p := genuine
		p.Payload = payload
		for _, reader := range []process{known, stranger} {
			if _, _, err := reader.Verify(a.host, p); (err == nil) != reflect.DeepEqual(p, genuine) {
				t.Fatalf("%x: %v", payload, err)
			}
		}
	})
}

func FuzzSealedPacket(f *testing.F) {
	a, b := start(0, 1), start(1, 2)
	meet(f, a, b)
	genuine := seal(a, b, a.Next(b.host))
	f.Add(genuine.B)
	f.Fuzz(func(t *testing.T, raw []byte) {
		frame := &wire.Frame{B: bytes.Clone(raw)}
		b.Decrypt(frame)
		p, err := wire.Open(frame)
		if err == nil && p.Sealed && (!bytes.HasSuffix(raw, genuine.Body()) || frame.Source() != a.host || frame.Dest() != b.host) {
			t.Fatalf("%x opens", raw)
		}
	})
}
