package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

var gateway = pki.Identity{Role: pki.Relay, Site: "a"}

// issue makes two sites' folders under a new authority, and returns a way to load them.
func issue(t *testing.T) func(name string) *config.Node {
	t.Helper()
	dir := t.TempDir()
	cluster := &config.Cluster{Name: "test", Controller: &config.Controller{Site: "a"}, Sites: []config.Site{
		{Name: "a", Hosts: 2, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:2"}}},
	}}
	if err := config.Init(cluster, dir); err != nil {
		t.Fatal(err)
	}
	return func(name string) *config.Node {
		t.Helper()
		id, err := pki.ParseIdentity(name)
		if err != nil {
			t.Fatal(err)
		}
		if id.Role == pki.Operator {
			store, err := config.OpenStore(dir)
			if err == nil {
				err = store.Issue(id, pki.DefaultLifetime)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		node, err := config.LoadNode(config.NodeFile(dir, id))
		if err != nil {
			t.Fatal(err)
		}
		return node
	}
}

func dial(t *testing.T, from *config.Node, addr string, to pki.Identity, purpose secure.Purpose) (*secure.Conn, error) {
	return secure.Call{From: from, To: to, Addr: addr, Purpose: purpose}.Dial(t.Context())
}

// logLines is a log that a test can wait on.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// runGateway runs site a's relay, whose cluster file lacks host 1, and returns its address.
func runGateway(t *testing.T, node *config.Node, errorLog io.Writer) string {
	t.Helper()
	node.Listen, node.Cluster.Sites[0].Hosts = "127.0.0.1:0", 1
	relay, err := NewRelay(node, slog.New(slog.NewTextHandler(errorLog, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		t.Fatal(err)
	}
	// Only the door is needed: Run would read the cluster file again.
	ctx, cancel := context.WithCancel(context.Background())
	relay.wg.Go(func() { relay.accept(ctx) })
	relay.wg.Go(func() { relay.packets.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		relay.listener.Close()
		relay.wg.Wait()
		relay.offers.close()
		relay.driver.Stop()
	})
	return relay.listener.Addr().String()
}

func TestOnlyTheRightRoleAndSiteGetIn(t *testing.T) {
	load := issue(t)
	addr := runGateway(t, load("relay-a-0"), io.Discard)
	const local, lanes = 1<<secure.Attach | 1<<secure.Watch | 1<<secure.Compare, 1<<secure.Pair | 1<<secure.Carry | 1<<secure.Offer | 1<<secure.Compare
	for _, c := range []struct {
		node    *config.Node
		allowed int
	}{
		{load("host-a-0"), local | 1<<secure.Claim | 1<<secure.Lifeline},
		{load("relay-a-0"), local},
		{load("controller-a-0"), local},
		{load("operator-a-0"), local},
		{load("relay-b-0"), lanes},
		{load("host-b-0"), 0},
		{load("operator-b-0"), 0},
		{load("host-a-1"), 0},      // not in the relay's cluster file
		{issue(t)("relay-b-0"), 0}, // another authority's
	} {
		for purpose := range secure.Lifeline + 2 {
			conn, err := dial(t, c.node, addr, gateway, purpose)
			if err == nil {
				conn.Close()
			}
			if want := c.allowed&(1<<purpose) != 0; want != (err == nil) {
				t.Errorf("%v with purpose %d: allowed should be %v; got %v", c.node.Identity, purpose, want, err)
			}
		}
	}
	if _, err := dial(t, load("host-a-0"), addr, pki.Identity{Role: pki.Relay, Site: "b"}, secure.Attach); err == nil {
		t.Error("one relay passed for another")
	}
}

func TestAVersionMismatchIsExplainedAtBothEnds(t *testing.T) {
	for name, versions := range map[string][2]byte{"protocol 1": {1, 1}, "protocols 2 to 3": {2, 3}, fmt.Sprint("protocol ", wire.Protocol+1): {wire.Protocol + 1, wire.Protocol + 1}} {
		t.Run(name, func(t *testing.T) { meetVersion(t, versions[0], versions[1], name) })
	}
}

func meetVersion(t *testing.T, least, most byte, name string) {
	want := fmt.Sprintf("relay-b-0 speaks wire %s and this node protocol %d: stop the jobs at a checkpoint, upgrade every node", name, wire.Protocol)
	load, log := issue(t), make(logLines, 1)
	far := load("relay-b-0")

	conn, err := tls.Dial("tcp", runGateway(t, load("relay-a-0"), log), far.Credentials.Client(gateway))
	if err == nil {
		defer conn.Close()
		_, err = conn.Write([]byte{least, most, byte(secure.Pair)})
	}
	if err != nil {
		t.Fatal(err)
	}
	if answer, _ := io.ReadAll(conn); string(answer) != string([]byte{wire.Protocol, wire.Protocol}) {
		t.Errorf("the relay answered %v", answer)
	}
	if line := <-log; !strings.Contains(line, want) {
		t.Errorf("the relay logged %s", line)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := tls.NewListener(listener, far.Credentials.Server()).Accept(); err == nil {
			defer conn.Close()
			_, _ = conn.Write([]byte{least, most})
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	_, err = dial(t, load("relay-a-0"), listener.Addr().String(), far.Identity, secure.Pair)
	if _, ok := errors.AsType[*secure.VersionError](err); !ok || !strings.Contains(err.Error(), want) {
		t.Errorf("dialling such a relay gave %v", err)
	}
}

func TestFilesThatNumberSitesDifferentlyAreRefusedAtBothEnds(t *testing.T) {
	load, log := issue(t), make(logLines, 1)
	addr := runGateway(t, load("relay-a-0"), log)

	ahead := load("relay-b-0")
	ahead.Cluster.Sites = append(ahead.Cluster.Sites, config.Site{ID: new(5), Name: "c"})
	conn, err := dial(t, ahead, addr, gateway, secure.Pair)
	if err != nil {
		t.Fatalf("a file with one more site was refused: %v", err)
	}
	conn.Close()

	swapped := load("host-a-0")
	sites := swapped.Cluster.Sites
	sites[0].ID, sites[1].ID = sites[1].ID, sites[0].ID
	if _, err := dial(t, swapped, addr, gateway, secure.Attach); err == nil || !strings.Contains(err.Error(), "site id 0 is a, not b") {
		t.Errorf("the host was told: %v", err)
	}
	if line := <-log; !strings.Contains(line, "host-a-0") || !strings.Contains(line, "site id 0 is b, not a") {
		t.Errorf("the relay logged %s", line)
	}
	if _, err := dial(t, load("host-a-1"), addr, gateway, secure.Attach); err == nil || !strings.Contains(err.Error(), "host-a-1 is not listed") {
		t.Errorf("a host that the relay does not list was told: %v", err)
	}
}
