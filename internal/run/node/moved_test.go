package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
)

func TestAHostKeepsToARelayUntilThatAnswersAtItsNewAddress(t *testing.T) {
	e, quiet := newEstate(t), slog.New(slog.DiscardHandler)
	e.machines = e.store // so that what is published arrives
	run := func() {
		e.ports["relay-b-0"]()
		relay := e.load("relay-b-0")
		relay.Listen = relay.Cluster.Sites[1].Relays[0].LAN
		r, err := NewRelay(relay, quiet)
		e.must(err)
		t.Cleanup(drive.Go(context.Background(), r.Run))
	}
	run()
	host := e.load("host-b-0")
	var changes, revision atomic.Uint32
	t.Cleanup(drive.Go(context.Background(), func(ctx context.Context) {
		lan.Run(ctx, host, contact.NewBook(host, quiet), quiet, lan.Handler{
			Attach:  func(uint8, access.Port) { changes.Add(1) },
			Receive: func(_ uint8, f *wire.Frame) { f.Release() },
			Follow:  func(c *config.Cluster) { revision.Store(c.Revision) },
		})
	}))
	e.until("the host attached", func() bool { return changes.Load() > 0 })

	c, err := config.LoadCluster(filepath.Join(e.store, "host-b-0", "cluster.yaml"))
	e.must(err)
	c.Sites[1].Relays[0] = config.Relay{Addr: e.reserve("relay-b-0")}
	for published := range uint32(2) { // the second shows that the first has been acted on
		c.LaneMbps++
		e.must(config.Init(c, e.store))
		e.until("the host had the file", func() bool { return revision.Load() == published+2 })
	}
	attached := func() bool { return changes.Load()%2 == 1 }
	if !attached() {
		t.Fatal("the host has left a relay that works, for an address where none listens")
	}
	run() // beside the old one, which other sites' relays will now pass over
	e.until("the host followed", func() bool { return changes.Load() > 1 && attached() })
}
