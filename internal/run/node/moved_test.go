package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/secure"
)

// start runs a site's only relay, at the address that its file has now.
func (e *estate) start(name string) (r *Relay, stop func()) {
	e.ports[name]()
	relay := e.load(name)
	relay.Listen = relay.Cluster.Site(relay.SiteID()).Relays[0].LAN
	r, err := NewRelay(relay, slog.New(slog.DiscardHandler))
	e.must(err)
	stop = drive.Go(context.Background(), r.Run)
	e.Cleanup(stop)
	return r, stop
}

func (e *estate) published() *config.Cluster {
	c, err := config.LoadCluster(filepath.Join(e.store, "host-b-0", "cluster.yaml"))
	e.must(err)
	return c
}

// rowSays returns a test of what a relay knows of a site.
func rowSays(r *Relay, site mesh.Site, test func(*mesh.Row) bool) func() bool {
	return func() (ok bool) {
		r.driver.Do(func(now time.Time) { ok = test(&r.core.Table(now)[site]) })
		return ok
	}
}

func TestAHostKeepsToARelayUntilThatAnswersAtItsNewAddress(t *testing.T) {
	t.Parallel()
	t.Run("the old one stops first", func(t *testing.T) { moveRelay(newEstate(t), true) })
	t.Run("the old one runs on", func(t *testing.T) { moveRelay(newEstate(t), false) })
}

func moveRelay(e *estate, stopsFirst bool) {
	e.machines = e.store // so that what is published arrives
	_, stopOld := e.start("relay-b-0")
	host, quiet := e.load("host-b-0"), slog.New(slog.DiscardHandler)
	var changes, revision atomic.Uint32
	endHost := drive.Go(context.Background(), func(ctx context.Context) {
		lan.Run(ctx, host, contact.NewBook(host, quiet), quiet, lan.Handler{
			Process: 1,
			Attach:  func(uint8, access.Port) { changes.Add(1) },
			Receive: func(_ uint8, f *wire.Frame) { f.Release() },
			Follow:  func(c *config.Cluster) { revision.Store(c.Revision) },
		})
	})
	defer endHost()
	e.until("the host attached", func() bool { return changes.Load() > 0 })

	c := e.published()
	c.Sites[1].Relays[0] = config.Relay{Addr: e.reserve("relay-b-0")}
	for published := range uint32(2) { // the second shows that the first has been acted on
		c.LaneMbps++
		e.must(config.Init(c, e.store))
		e.until("the host had the file", func() bool { return revision.Load() == published+2 })
	}
	attached := func() bool { return changes.Load()%2 == 1 }
	if !attached() {
		e.Fatal("the host has left a relay that works, for an address where none listens")
	}
	if stopsFirst {
		stopOld()
		e.until("the host noticed", func() bool { return !attached() })
	}
	before := changes.Load()
	moved, _ := e.start("relay-b-0")
	e.until("the host followed", func() bool { return changes.Load() > before && attached() })
	endHost()
	e.until("the new relay saw the host end", rowSays(moved, 1, func(row *mesh.Row) bool { return len(row.Ended) > 0 }))
}

func TestAMovedRelayThatOnlyDialsOutGetsTheLanesOfItsOldProcess(t *testing.T) {
	e := newEstate(t)
	e.run("relay-b-0")
	old, _ := e.start("relay-c-0")
	hearsB := func(row *mesh.Row) bool { return row.Age < mesh.RowLife }
	e.until("the old process had a lane", rowSays(old, 1, hearsB))

	c := e.published()
	c.Sites[2].Relays[0] = config.Relay{LAN: e.reserve("relay-c-0")}
	e.must(config.Init(c, e.store))
	file, err := os.ReadFile(filepath.Join(e.store, "relay-c-0", "cluster.yaml"))
	e.must(err)
	e.must(os.WriteFile(filepath.Join(e.machines, "relay-c-0", "cluster.yaml"), file, 0o600))
	moved, _ := e.start("relay-c-0")
	for end := time.Now().Add(mesh.RowLife + 5*time.Second); !rowSays(moved, 1, hearsB)() || rowSays(old, 1, hearsB)(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the lane has not gone over to the new process")
		}
	}
}

func isFresh(row *mesh.Row) bool { return row.Age < mesh.RowLife }

func TestAMovedRelayGetsTheLanesOfAnOldProcessThatNeverGotTheNewFile(t *testing.T) {
	e := newEstate(t)
	e.run("relay-b-0")
	old, _ := e.start("relay-c-0")
	e.until("the old process had a lane", rowSays(old, 1, isFresh))
	e.republish(func(c *config.Cluster) { c.Sites[2].Relays[0] = config.Relay{LAN: e.reserve("relay-c-0")} })
	moved, _ := e.start("relay-c-0")
	e.until("the lane went over", func() bool { return rowSays(moved, 1, isFresh)() && !rowSays(old, 1, isFresh)() })
}

// republish changes the cluster file, for the nodes that are loaded from now on.
func (e *estate) republish(edit func(*config.Cluster)) {
	c := e.published()
	edit(c)
	e.must(config.Init(c, e.store))
	e.machines = e.store
}

func TestALaneIsNeverSplitBetweenTwoProcesses(t *testing.T) {
	e := newEstate(t)
	relay := e.run("relay-a-0")
	pair := e.connect(e.load("relay-c-0"), relay, secure.Offer)
	_, err := pair.Write(wire.Append(nil, greeting{laneID: 1}))
	e.must(err)
	_, err = pair.ReadByte()
	e.must(err)
	other := e.connect(e.load("relay-c-0"), relay, secure.Offer)
	_, _ = other.ReadByte() // its purpose
	if _, err := other.ReadFrame(); err == nil {
		t.Error("a process that has not made the pairing was sent the lane's frames")
	}
}
