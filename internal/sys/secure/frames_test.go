package secure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns both ends of a connection. The server writes one frame straight after its hello.
func connect(t *testing.T) (client, server *Conn) {
	listener, err := Listen("127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dir := t.TempDir()
	check(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{
		{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:2"}}},
	}}, dir))
	relay, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"}))
	check(t, err)
	host, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}))
	check(t, err)
	accepted := make(chan error, 1)
	go func() {
		raw, err := listener.Accept()
		if err == nil {
			server, err = Accept(t.Context(), relay, raw, func(pki.Identity, Purpose) error { return nil })
		}
		if err == nil {
			err = server.WriteFrames(&wire.Frame{B: []byte("first")})
		}
		accepted <- err
	}()
	client, err = Call{From: host, To: relay.Identity, Addr: listener.Addr().String(), Purpose: Attach, Dialer: new(net.Dialer)}.Dial(t.Context())
	check(t, err)
	check(t, <-accepted)
	t.Cleanup(func() { client.Close(); server.Close() })
	first, err := client.ReadFrame()
	if err != nil || string(first.B) != "first" {
		t.Fatalf("the frame that followed the hello was lost: %v", err)
	}
	return client, server
}

// tape stands in for the network, and gives what was written in pieces of any size.
type tape struct {
	bytes.Buffer
	rand *rand.Rand
}

func (t *tape) Read(p []byte) (int, error) {
	return t.Buffer.Read(p[:min(len(p), 1+t.rand.IntN(1<<t.rand.IntN(18)))])
}

func taped(t *testing.T) (client, server *Conn, between *tape) {
	client, server = connect(t)
	between = &tape{rand: rand.New(rand.NewPCG(1, 2))}
	client.socket.stream, server.socket.stream = plain{between}, plain{between}
	return client, server, between
}

func TestFramesOfAnySizeArriveWholeAcrossAChangeOfKey(t *testing.T) {
	client, server, between := taped(t)
	source := rand.NewChaCha8([32]byte{})
	sizes := []int{0, wire.MaxFrame, wire.MaxFrame, 0, 1}
	for range 500 {
		sizes = append(sizes, between.rand.IntN(1<<between.rand.IntN(17)))
	}
	for round := range 2 {
		var sent []*wire.Frame
		for _, size := range sizes {
			f := &wire.Frame{B: make([]byte, size)}
			source.Read(f.B)
			sent = append(sent, f)
		}
		before := client.out.aead
		check(t, client.WriteFrames(sent...))
		if client.out.aead == before {
			t.Errorf("round %d kept its key", round)
		}
		for i, want := range sent {
			got, err := server.ReadFrame()
			if err != nil || !bytes.Equal(got.B, want.B) {
				t.Fatalf("frame %d of round %d differs: %v", i, round, err)
			}
		}
		client.out.number, server.in.number = 1<<epochBits-100, 1<<epochBits-100
	}
}

func TestARecordThatWasTamperedWithIsRefused(t *testing.T) {
	const size = RecordOverhead + len("one")
	for name, tamper := range map[string]func(two []byte) []byte{
		"altered":   func(two []byte) []byte { two[size+recordHeader] ^= 1; return two },
		"shortened": func(two []byte) []byte { two[size+1]--; return two },
		"repeated":  func(two []byte) []byte { return append(two[:size], two[:size]...) },
		"dropped":   func(two []byte) []byte { return two[size:] },
	} {
		client, server, between := taped(t)
		check(t, client.WriteFrames(&wire.Frame{B: []byte("one")}, &wire.Frame{B: []byte("two")}))
		between.Buffer = *bytes.NewBuffer(tamper(between.Bytes()))
		_, err := server.ReadFrame()
		if err == nil {
			_, err = server.ReadFrame()
		}
		if !errors.Is(err, errRecord) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARecordCannotBeSentBackToItsWriter(t *testing.T) {
	client, _, between := taped(t)
	check(t, client.WriteFrames(&wire.Frame{B: []byte("one")}))
	between.Reset() // the client has read one record, so now expects the number that it will write next
	check(t, client.WriteFrames(&wire.Frame{B: []byte("two")}))
	_, err := client.ReadFrame()
	if !errors.Is(err, errRecord) {
		t.Error(err)
	}
}
