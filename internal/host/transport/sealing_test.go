package transport_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// met returns a network whose hosts have met, and the far one's inbox.
func met(t *testing.T) (*tabletop.Network, *inbox) {
	n := tabletop.New(t)
	in, first := listen(n.Hosts[1]), send(n, "first", transport.Message{})
	n.Until("the two have met", func() bool { return first.acks == 1 })
	return n, in
}

func TestKeysAreAgreedInTheFourHellosThatAMeetingTakes(t *testing.T) {
	n, crossings := tabletop.New(t), 0
	in := listen(n.Hosts[1])
	n.Step()
	send(n, "first", transport.Message{})
	for ; len(in.order) == 0 && crossings < 100; crossings++ {
		n.Step()
	}
	if crossings != 5 {
		t.Errorf("the first message took %d crossings", crossings)
	}
}

func TestARelayReadsNothingAndSeesNoNonceTwice(t *testing.T) {
	n := tabletop.New(t)
	n.Loss, n.Repeat, n.Delay = 0.2, 0.2, 0.5
	type use struct {
		process uint64
		count   [6]byte
	}
	used := map[use]bool{}
	n.Meddle = func(f *wire.Frame) {
		if bytes.Contains(f.B, []byte("secret")) {
			t.Fatalf("a relay has seen %q", f.B)
		}
		if p, _ := f.Peek(); p.Sealed {
			nonce := f.Nonce()
			u := use{p.From, [6]byte(nonce[:])}
			if used[u] {
				t.Fatalf("%x was used twice", u)
			}
			used[u] = true
		}
	}
	for round := range 9 {
		in := listen(n.Hosts[1])
		for i := range 50 {
			send(n, fmt.Sprint("secret ", round, i), transport.Message{Lasting: true})
		}
		n.Until("all have arrived", func() bool { return len(in.times) >= 50 && n.Hosts[0].Quiet() })
		if round%3 < 2 {
			n.Wait(2 * time.Second)
			n.Restart(mesh.Site(round % 3))
		} else {
			n.Hosts[0].Badge.Revoke(far, n.Hosts[1].Badge.Serial)
			n.Hosts[1].Badge.Serial++
		}
	}
}

func TestWhatARelayAltersIsSentAgain(t *testing.T) {
	n, random := tabletop.New(t), rand.New(rand.NewPCG(1, 1))
	in := listen(n.Hosts[1])
	n.Meddle = func(f *wire.Frame) {
		if body := f.Body(); random.IntN(4) == 0 {
			body[random.IntN(len(body))] ^= 1 << random.IntN(8)
		}
	}
	for i := range 300 {
		send(n, fmt.Sprint(i), transport.Message{})
	}
	n.Until("all have arrived", func() bool { return len(in.times) >= 300 && n.Hosts[0].Quiet() })
	for i := range 300 {
		delete(in.times, fmt.Sprint(i))
	}
	if len(in.times) > 0 || in.restarts > 0 || n.Hosts[1].Stats().Rejected == 0 {
		t.Errorf("%v came too, with %d restarts", in.times, in.restarts)
	}
}

// The relay knows both incarnations and the flight's number, and can compute a clear packet's check.
func TestARelayCannotSpeakForAHost(t *testing.T) {
	n, in := met(t)
	var seen wire.Packet
	n.Meddle = func(f *wire.Frame) {
		if f.Class() == wire.Bulk {
			seen, _ = f.Peek()
		}
	}
	n.Loss = 1
	lost := send(n, "lost", transport.Message{})
	n.Step()
	forge := func(to mesh.Site, p wire.Packet) {
		f := wire.Clear(wire.Header{Route: []mesh.Site{1 - to, to}}, p)
		f.Advance()
		n.Hosts[to].FromRelay(n.Now, 0, f)
	}
	const hello, ack = 1, 2
	type dismissal struct {
		Challenge, Echo [8]byte
		Ask             bool
		Dismissed       [8]byte
		Most, Least     uint64
		Serial          [16]byte
		Waited          uint64
	}
	forge(1, wire.Packet{From: seen.From, To: seen.To, Type: seen.Type, Payload: []byte("forged")})
	forge(0, wire.Packet{From: seen.To, To: seen.From, Type: ack, Payload: append(wire.AppendU64s(wire.Append(nil, uint8(1)), seen.Number), 0, 0, 0)})
	dismiss := wire.Packet{From: seen.To, Type: hello,
		Payload: wire.Append(nil, dismissal{Dismissed: [8]byte(wire.AppendU64s(nil, seen.From))})}
	forge(0, dismiss)
	if len(in.order) != 1 || lost.acks != 0 || n.Hosts[0].Replaced() || n.Hosts[0].Stats().Rejected != 2 {
		t.Errorf("%q arrived, with %d acknowledgements; replaced: %v", in.order, lost.acks, n.Hosts[0].Replaced())
	}
	forge(0, n.Hosts[1].Keys.Sign(mesh.Host{}, dismiss))
	if !n.Hosts[0].Replaced() {
		t.Error("the forgery lacked more than a signature")
	}
}

func TestARevokedPeerIsCutOffUntilItHasANewCertificate(t *testing.T) {
	for judge := range mesh.Site(2) {
		n, in := met(t)
		n.Hosts[judge].Badge.Revoke(mesh.Host{Site: 1 - judge}, 0)
		n.Step()
		later := send(n, "later", transport.Message{})
		n.Wait(20 * time.Second)
		if len(in.order) != 1 || later.acks != 0 {
			t.Errorf("once site %d knew of the revocation, %q had arrived", judge, in.order)
		}
		n.Hosts[1-judge].Badge.Serial++
		n.Until("it arrives after all", func() bool { return later.acks == 1 })
		if in.restarts != 0 {
			t.Error("a new certificate passed for a restart")
		}
	}
}
