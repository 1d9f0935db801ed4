package watch

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/secure"
)

// Watcher is a read-only client of a site's relays. It can use any node's
// credentials while that node runs. Goroutines may share it.
type Watcher struct {
	node   *config.Node
	book   *contact.Book
	driver *drive.Driver
	core   *watcherCore // guarded by driver
	stop   func()
}

type watcherCore struct {
	*access.Client
	deadline time.Time
	echoes   map[uint64]chan<- time.Time
	polls    map[*why.Poll]bool
}

func (c *watcherCore) Deadline() time.Time { return c.deadline }

func (c *watcherCore) Tick(now time.Time) {
	c.deadline = now.Add(100 * time.Millisecond)
	c.Client.Tick(now)
	c.Report(now, false, func() mesh.Work { return mesh.NewWork(len(c.Table)) })
}

func (c *watcherCore) receive(now time.Time, relay uint8, f *wire.Frame) {
	defer f.Release()
	if c.Receive(now, relay, f) != nil {
		return
	}
	for p := range c.polls {
		p.Receive(now, f)
	}
	if f.Kind() != wire.KindEcho {
		return
	}
	if echo, err := wire.Decode[wire.Echo](f.Body()); err == nil && c.echoes[echo.Number] != nil {
		c.echoes[echo.Number] <- now
		delete(c.echoes, echo.Number)
	}
}

// Attach starts connecting to the relays of the node's site, through dialer if it is not nil.
func Attach(node *config.Node, dialer secure.Dialer, log *slog.Logger) *Watcher {
	site := node.SiteID()
	w := &Watcher{node: node, book: contact.NewBook(node, log)}
	w.core = &watcherCore{Client: access.NewClient(site, node.Cluster.Width(), node.Cluster.RelayIDs(site), 0),
		echoes: map[uint64]chan<- time.Time{}, polls: map[*why.Poll]bool{}}
	w.driver = drive.New(w.core, nil)
	w.stop = drive.Go(context.Background(), func(ctx context.Context) {
		lan.Run(ctx, node, w.book, log, lan.Handler{
			Watch:   true,
			Dialer:  dialer,
			Attach:  func(id uint8, port access.Port) { w.driver.Do(func(time.Time) { w.core.Attach(id, port) }) },
			Receive: func(id uint8, f *wire.Frame) { w.driver.Do(func(now time.Time) { w.core.receive(now, id, f) }) },
			Follow:  func(c *config.Cluster) { w.driver.Do(func(time.Time) { w.core.SetRelays(c.RelayIDs(site)) }) },
		})
	})
	return w
}

// Close ends the connections.
func (w *Watcher) Close() {
	w.stop()
	w.driver.Stop()
}

// Look returns what the watcher knows now.
func (w *Watcher) Look() (s Sight) {
	w.driver.Do(func(now time.Time) { s = SightOf(now, w.node.Latest(), w.node.SiteID(), w.core.Client) })
	s.Local, s.Outdated = w.book.Diagnoses(s.Now), s.Table.Revision() > s.Cluster.Revision
	return s
}

// AwaitNames returns once the name of one of the site's relays has resolved, or none will. It comes before any time is allowed for Await.
func (w *Watcher) AwaitNames(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lookups sync.WaitGroup
	for _, relay := range w.node.Cluster.Site(w.node.SiteID()).Relays {
		lookups.Go(func() {
			if secure.Resolve(ctx, relay.LAN) {
				cancel()
			}
		})
	}
	lookups.Wait()
}

// Await returns a sight that is not blind, or a blind one once ctx ends.
func (w *Watcher) Await(ctx context.Context) Sight {
	return confirmed(ctx, func() Sight {
		time.Sleep(10 * time.Millisecond)
		return w.Look()
	})
}

// confirmed returns a sight that lacks only the relays which no table has listed for confirmTime.
// A lead that is late, or has just taken over, leaves healthy relays out of a table or two.
func confirmed(ctx context.Context, look func() Sight) Sight {
	s := look()
	for s.Blind() && ctx.Err() == nil {
		s = look()
	}
	down := func(p diagnosis.Problem) bool { return p.Code == diagnosis.RelayDown }
	for began := s.Now; slices.ContainsFunc(s.problems(), down) && s.Now.Sub(began) < confirmTime; {
		last := s.Table
		s = look()
		for site, row := range last {
			s.Table[site].Relays = slices.Concat(s.Table[site].Relays, row.Relays)
		}
	}
	return s
}

// Echo times a frame along a route from the watcher's site, and back.
func (w *Watcher) Echo(ctx context.Context, route []mesh.Site) (time.Duration, error) {
	number, answered := rand.Uint64(), make(chan time.Time, 1)
	var sent time.Time
	w.driver.Do(func(now time.Time) {
		if relay, _ := w.core.First(route, wire.Control, nil); relay != nil && relay.Send(now, wire.Echo{Number: number}.Frame(route)) {
			sent, w.core.echoes[number] = now, answered
		}
	})
	if sent.IsZero() {
		return 0, errors.New("no relay has a lane for the first hop")
	}
	defer w.driver.Do(func(time.Time) { delete(w.core.echoes, number) })
	select {
	case at := <-answered:
		return at.Sub(sent), nil
	case <-ctx.Done():
		return 0, errors.New("no answer")
	}
}
