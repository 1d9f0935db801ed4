package secure

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// pipes gives each connection to the next of its far ends.
type pipes chan func(net.Conn)

func (p pipes) DialContext(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go (<-p)(far)
	return near, nil
}

func TestAnAttemptThatIsHungUpOnEndsACallOnlyIfItIsTheNewest(t *testing.T) {
	dir := t.TempDir()
	err := config.Init(&config.Cluster{Name: "test", Sites: []config.Site{
		{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:2"}}},
	}}, dir)
	a, errA := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"}))
	if err := errors.Join(err, errA); err != nil {
		t.Fatal(err)
	}
	hangsUpAfter := func(wait time.Duration) func(net.Conn) {
		return func(far net.Conn) {
			_ = far.SetReadDeadline(time.Now().Add(wait))
			_, _ = io.Copy(io.Discard, far)
			far.Close()
		}
	}
	for _, c := range []struct {
		first, second, took time.Duration
		want                error
	}{
		{time.Second, time.Hour, time.Second, io.EOF},
		{2 * time.Second, 2 * time.Second, hangTime + 2*time.Second, io.EOF},
		{2 * time.Second, time.Hour, HandshakeTime, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ends, began := make(pipes, 2), time.Now()
			ends <- hangsUpAfter(c.first)
			ends <- hangsUpAfter(c.second)
			_, err := Call{From: a, To: pki.Identity{Role: pki.Relay, Site: "b"}, Purpose: Pair, Dialer: ends}.Dial(t.Context())
			if took := time.Since(began); took != c.took || !errors.Is(err, c.want) {
				t.Errorf("hung up on after %v and %v, it ended after %v with %v; want %v and %v", c.first, c.second, took, err, c.took, c.want)
			}
		})
	}
}
