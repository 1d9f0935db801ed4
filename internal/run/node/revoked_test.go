package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/tcp"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// hangTime is longer than anything but a hang takes.
const hangTime = time.Minute

// estate is a cluster on loopback whose nodes run from copies of their folders, which change only when a test says so.
// Site a has two relays, b has one, and that of c only dials out.
type estate struct {
	*testing.T
	store, machines string
	ports           map[string]func() // by relay, what frees its port
}

func (e *estate) must(err error) {
	e.Helper()
	if err != nil {
		e.Fatal(err)
	}
}

func newEstate(t *testing.T) *estate {
	t.Parallel()
	e := &estate{T: t, store: t.TempDir(), machines: t.TempDir(), ports: map[string]func(){}}
	e.must(config.Init(&config.Cluster{Name: "test", Lanes: config.LanesTCP, Sites: []config.Site{
		{Name: "a", Hosts: 2, Relays: []config.Relay{{Addr: e.reserve("relay-a-0")}, {ID: 1, Addr: e.reserve("relay-a-1")}}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{{Addr: e.reserve("relay-b-0")}}},
		{Name: "c", Hosts: 1, Relays: []config.Relay{{LAN: e.reserve("relay-c-0")}}},
	}}, e.store))
	e.must(os.CopyFS(e.machines, os.DirFS(e.store)))
	return e
}

// reserve holds a port for a relay until it runs. Meanwhile whoever calls is turned away at once.
func (e *estate) reserve(relay string) (addr string) {
	for {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		e.must(err)
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err != nil {
			tcp.Close()
			continue
		}
		go func() {
			for conn, err := tcp.Accept(); err == nil; conn, err = tcp.Accept() {
				conn.Close()
			}
		}()
		e.ports[relay] = func() { tcp.Close(); udp.Close() }
		e.Cleanup(e.ports[relay])
		return tcp.Addr().String()
	}
}

func (e *estate) load(name string) *config.Node {
	node, err := config.LoadNode(filepath.Join(e.machines, name, "node.yaml"))
	e.must(err)
	return node
}

func (e *estate) run(name string) *config.Node {
	node, start := e.bind(name)
	start()
	return node
}

// bind gives a relay its port. Until it is started, its callers wait.
func (e *estate) bind(name string) (node *config.Node, start func()) {
	node = e.load(name)
	relay, _ := node.Cluster.Site(node.SiteID()).Relay(node.ID)
	node.Listen = relay.LAN
	e.ports[name]()
	r, err := NewRelay(node, slog.New(slog.DiscardHandler))
	e.must(err)
	return node, func() { e.Cleanup(drive.Go(context.Background(), r.Run)) }
}

// revoke withdraws a node's key, and gives the list to just one node.
func (e *estate) revoke(id pki.Identity, told string) {
	store, err := config.OpenStore(e.store)
	e.must(err)
	e.must(store.Revoke(id))
	list, err := os.ReadFile(filepath.Join(e.store, told, "revoked.pem"))
	e.must(err)
	e.must(os.WriteFile(filepath.Join(e.machines, told, "revoked.pem"), list, 0o600))
}

func (e *estate) dial(from, to *config.Node, purpose secure.Purpose) (*secure.Conn, error) {
	conn, err := dial(e.T, from, to.Listen, to.Identity, purpose)
	if err == nil {
		e.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func (e *estate) until(what string, done func() bool) {
	e.Helper()
	for end := time.Now().Add(hangTime); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			e.Fatal("it never happened that ", what)
		}
	}
}

func (e *estate) connect(from, to *config.Node, purpose secure.Purpose) (conn *secure.Conn) {
	e.until("a connection opened", func() bool {
		conn, _ = e.dial(from, to, purpose)
		return conn != nil
	})
	return conn
}

func (e *estate) wantEnded(conn *secure.Conn) {
	e.Helper()
	_ = conn.Socket().SetReadDeadline(time.Now().Add(hangTime))
	_, err := io.Copy(io.Discard, conn.Socket())
	if errors.Is(err, os.ErrDeadlineExceeded) {
		e.Fatalf("the revoked key's connection of kind %d is still open", conn.Purpose)
	}
}

func TestARelayWithAnOldFolderLearnsOfRevocationsBeforeItAnswers(t *testing.T) {
	for _, informed := range []string{"relay-a-0", "relay-b-0"} {
		t.Run("from "+informed, func(t *testing.T) {
			e := newEstate(t)
			thief := e.load("host-a-0")
			e.revoke(thief.Identity, informed)
			e.run(informed)
			_, err := e.dial(thief, e.run("relay-a-1"), secure.Attach)
			if err == nil {
				t.Error("the revoked key was let in")
			}
		})
	}
}

func TestRelaysThatAllHaveOldFoldersDoNotTakeEachOthersWord(t *testing.T) {
	e := newEstate(t)
	thief := e.load("host-a-0")
	e.revoke(thief.Identity, "relay-b-0")
	_, startFar := e.bind("relay-b-0")
	defer startFar()
	relay, start := e.bind("relay-a-0")
	_, startSibling := e.bind("relay-a-1")
	began := time.Now()
	start()
	startSibling()
	_, err := e.dial(thief, relay, secure.Attach)
	if err == nil && time.Since(began) < secure.HandshakeTime {
		t.Error("the revoked key was let in while a far site had yet to answer")
	}
}

func TestALifelineToARevokedRelayDoesNotEndAsADeadHostsDoes(t *testing.T) {
	e := newEstate(t)
	host, relay := e.load("host-a-0"), e.load("relay-a-0")
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	e.must(err)
	defer ln.Close()
	relay.Listen = ln.Addr().String()
	accepted := make(chan *secure.Conn, 1)
	go func() {
		for raw, err := ln.Accept(); err == nil; raw, err = ln.Accept() {
			if conn, bad := secure.Accept(t.Context(), relay, raw, func(pki.Identity, secure.Purpose) error { return nil }); bad == nil {
				accepted <- conn
				return
			}
		}
	}()
	_, err = e.connect(host, relay, secure.Lifeline).Write(make([]byte, 4))
	e.must(err)
	far := <-accepted
	defer far.Close()
	e.revoke(relay.Identity, "host-a-0")
	e.must(host.Credentials.LearnRevocations(e.load("host-a-0").Credentials.AllRevocations()))
	if _, ended := lan.AwaitEnd(far); ended {
		t.Error("the relay takes the host's process to have ended")
	}
}

func TestARevocationThatReachesOneNodeReachesThemAll(t *testing.T) {
	for _, told := range []string{"relay-a-1", "relay-b-0", "relay-c-0", "host-a-1"} {
		t.Run(told, func(t *testing.T) {
			e := newEstate(t)
			nodes := []*config.Node{e.run("relay-a-0"), e.run("relay-a-1"), e.run("relay-b-0"), e.run("relay-c-0"), e.load("host-a-1")}
			host, thief, quiet := nodes[4], e.load("host-a-0"), slog.New(slog.DiscardHandler)
			t.Cleanup(drive.Go(context.Background(), func(ctx context.Context) {
				lan.Run(ctx, host, contact.NewBook(host, quiet), quiet, lan.Handler{
					Attach: func(uint8, access.Port) {}, Receive: func(_ uint8, f *wire.Frame) { f.Release() }})
			}))
			stolen := e.connect(thief, nodes[0], secure.Attach)
			cert, err := thief.Credentials.Server().GetCertificate(nil)
			e.must(err)
			presented := tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}}
			time.Sleep(3 * time.Second) // most connections are then made, and no handshake of theirs can carry the news
			e.revoke(thief.Identity, told)
			e.wantEnded(stolen)
			for _, node := range nodes {
				e.until(node.Identity.String()+" refused the key", func() bool { return node.Credentials.Check(presented) != nil })
			}
		})
	}
}

func TestEveryKindOfConnectionEndsWhenItsKeyIsRevoked(t *testing.T) {
	e := newEstate(t)
	relay := e.run("relay-a-0")
	waiting := e.connect(e.load("relay-b-0"), relay, secure.Offer) // which is never taken, since b can be dialled
	e.revoke(pki.Identity{Role: pki.Relay, Site: "b"}, "relay-a-0")
	e.wantEnded(waiting)

	// Like those of a TCP lane, this one is dialled and then only read.
	far := e.run("relay-a-1")
	dialled := e.connect(relay, far, secure.Watch)
	e.revoke(far.Identity, "relay-a-0")
	e.wantEnded(dialled)
}

// The key's replacement has made the pairing, so the lane outlives the revocation.
func TestARevokedRelaysConnectionsLeaveALaneThatGoesOn(t *testing.T) {
	e := newEstate(t)
	relay, thief := e.run("relay-a-0"), e.load("relay-c-0")
	store, err := config.OpenStore(e.store)
	e.must(err)
	e.must(errors.Join(store.Revoke(thief.Identity), store.Issue(thief.Identity, pki.DefaultLifetime)))
	deliver := func(node, file string) {
		data, err := os.ReadFile(filepath.Join(e.store, node, file))
		e.must(err)
		e.must(os.WriteFile(filepath.Join(e.machines, node, file), data, 0o600))
	}
	deliver("relay-c-0", "key.pem") // but not the list, which its first handshake would pass on
	deliver("relay-c-0", "cert.pem")
	taken := func(from *config.Node, want secure.Purpose) *secure.Conn {
		conn := e.connect(from, relay, secure.Offer)
		if purpose, err := conn.ReadByte(); err != nil || secure.Purpose(purpose) != want {
			t.Fatalf("an offer was taken for purpose %d: %v", purpose, err)
		}
		return conn
	}
	replacement := e.load("relay-c-0")
	thief.Process = replacement.Process // which any handshake would tell it
	pair := taken(replacement, secure.Pair)
	_, err = pair.Write(wire.Append(nil, greeting{laneID: 1}))
	e.must(err)
	var stolen []*secure.Conn
	for range 9 { // all of a TCP lane's
		stolen = append(stolen, taken(thief, secure.Carry))
	}
	ended := make(chan error, len(stolen))
	for _, conn := range stolen {
		go func() { ended <- tcp.Serve(conn, (*wire.Frame).Release) }()
	}
	deliver("relay-a-0", "revoked.pem")
	e.until("the thief's connections ended", func() bool { return len(ended) == len(stolen) })
}

func TestASitesOnlyRelayDoesNotWaitForOthersToTakeOver(t *testing.T) {
	e := newEstate(t)
	settings := e.load("relay-b-0")
	settings.Listen = "127.0.0.1:0"
	relay, err := NewRelay(settings, slog.New(slog.DiscardHandler))
	e.must(err)
	stop, began := drive.Go(context.Background(), relay.Run), time.Now()
	stop()
	if took := time.Since(began); took >= drainTime {
		t.Errorf("it kept its site silent for %v", took)
	}
}
