package forward

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// reservePort holds a loopback port for both TCP and UDP, as a relay needs, until release is called.
func reservePort() (addr string, release func()) {
	for {
		tcp := must(net.Listen("tcp", "127.0.0.1:0"))
		if udp, err := net.ListenPacket("udp", tcp.Addr().String()); err == nil {
			return tcp.Addr().String(), func() { tcp.Close(); udp.Close() }
		}
		tcp.Close()
	}
}

// twoHosts returns east/0 and east/1, with their relay running.
func twoHosts(t *testing.T) (near, far *braid.Endpoint) {
	return twoHostsBehind(t, func(addr string) string { return addr })
}

func twoHostsBehind(t *testing.T, wayTo func(relay string) string) (near, far *braid.Endpoint) {
	dir := t.TempDir()
	addr, release := reservePort()
	site := config.Site{Name: "east", Hosts: 2, Relays: []config.Relay{{Addr: wayTo(addr), Listen: addr}}}
	if err := config.Init(&config.Cluster{Name: "test", Sites: []config.Site{site}}, dir); err != nil {
		t.Fatal(err)
	}
	file := func(role pki.Role, id int) string {
		return config.NodeFile(dir, pki.Identity{Role: role, Site: site.Name, ID: id})
	}
	settings := must(config.LoadNode(file(pki.Relay, 0)))
	release()
	relay := must(node.NewRelay(settings, quiet))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { relay.Run(ctx) })
	near, far = must(braid.Open(file(pki.Host, 0), braid.WithLogger(quiet))), must(braid.Open(file(pki.Host, 1), braid.WithLogger(quiet)))
	t.Cleanup(func() {
		near.Close()
		far.Close()
		cancel()
		running.Wait()
	})
	return near, far
}

// An open client stands for one that has closed, with its tail in its own kernel: the forwarder sees the same of both.
func TestAClientOnAnotherMachineThatIsCutBeforeItsEndMayBeALoss(t *testing.T) {
	type scene struct {
		near, far *Forwarder
		client    *net.TCPConn
	}
	reset := func(s scene) {
		s.client.SetLinger(0)
		s.client.Close()
	}
	tests := []struct {
		name    string
		refused bool
		then    func(scene)
		want    error
	}{
		{"the far one stops", false, func(s scene) { s.far.Finish(t.Context()) }, errUnsure},
		{"both stop", false, func(s scene) { s.near.finish(); s.far.Finish(t.Context()) }, errUnsure},
		{"it fails during the wait", false, func(s scene) { s.near.finish(); reset(s) }, errUnsure},
		{"it is refused", true, func(scene) {}, errUnsure},
		{"it had left by itself", false, reset, nil},
		{"it had ended", false, func(s scene) { s.client.Close() }, nil},
	}
	nearHost, farHost := twoHosts(t)
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			server, entrance := must(net.Listen("tcp", "127.0.0.1:0")), must(listen(t.Context(), "127.0.0.1:0"))
			defer server.Close()
			defer entrance.Close()
			tunnel := config.Tunnel{Via: "east/1", To: server.Addr().String()}
			var rules config.Forward
			if !test.refused {
				rules.Allow = []config.Destination{{To: tunnel.To}}
			}
			near, far := must(Start(nearHost, config.Forward{}, quiet)), must(Start(farHost, rules, quiet))
			defer near.Close()
			defer far.Close()
			client := must(net.Dial("tcp", entrance.Addr().String())).(*net.TCPConn)
			defer client.Close()
			must(client.Write([]byte("x")))
			program := near.adopt(must(entrance.Accept()).(*net.TCPConn))
			program.elsewhere = true
			var carrying sync.WaitGroup
			carrying.Go(func() { near.carry(program, tunnel) })
			if !test.refused {
				destination := must(server.Accept())
				must(destination.Read(make([]byte, 1)))
				carrying.Go(func() {
					io.Copy(io.Discard, destination)
					destination.Close()
				})
			}
			test.then(scene{near, far, client})
			carrying.Wait()
			if err := near.Finish(t.Context()); !errors.Is(err, test.want) {
				t.Errorf("the near forwarder ends with %v, want %v", err, test.want)
			}
		})
	}
}
