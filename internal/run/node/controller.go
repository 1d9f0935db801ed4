package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/braid-net/braid/internal/control/controller"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/pki"
)

// Controller is the controller on the network.
type Controller struct {
	node   *config.Node
	log    *slog.Logger
	driver *drive.Driver
	core   *controller.Controller // guarded by driver

	observer watch.Observer
}

// NewController returns a controller. The caller must then call Run.
func NewController(node *config.Node, log *slog.Logger) (*Controller, error) {
	if node.Role != pki.Controller {
		return nil, fmt.Errorf("%v is not a controller: give the controller's node file", node.Identity)
	}
	core := controller.New(controller.Config{Site: node.SiteID(), Hosts: node.Cluster.HostCounts(),
		Relays: node.Cluster.RelayIDs(node.SiteID())}, time.Now())
	core.Access.Revision = node.Cluster.Revision
	c := &Controller{node: node, log: log, core: core, driver: drive.New(core, nil)}
	return c, nil
}

// Inspect calls f with the controller's state machine locked.
func (c *Controller) Inspect(f func(now time.Time, core *controller.Controller)) {
	c.driver.Do(func(now time.Time) { f(now, c.core) })
}

// Run publishes plans until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	defer c.driver.Stop()
	book := contact.NewBook(c.node, c.log)
	defer drive.Every(contact.Period, func() {
		c.driver.Do(func(now time.Time) { book.Raise(now, &c.core.Access.Findings, c.core.Access.Table.Revision()) })
	})()
	defer drive.Go(ctx, func(ctx context.Context) { c.observer.Run(ctx, c.look) })()
	defer c.explain(ctx)()
	c.log.Info("controller is running", "site", c.node.Site)
	lan.Run(ctx, c.node, book, c.log, lan.Handler{
		Attach: func(id uint8, port access.Port) {
			c.driver.Do(func(time.Time) { c.core.Access.Attach(id, port) })
		},
		Receive: func(id uint8, f *wire.Frame) {
			c.driver.Do(func(now time.Time) { c.core.FromRelay(now, id, f) })
		},
		Follow: func(cluster *config.Cluster) {
			c.driver.Do(func(time.Time) {
				c.core.Access.SetRelays(cluster.RelayIDs(c.node.SiteID()))
				c.core.SetHosts(cluster.HostCounts())
				c.core.Access.Revision = cluster.Revision
			})
		},
	})
}

// explain lets the page say why steps were slow. Only a watcher may ask that, so one is attached when the page first needs it.
func (c *Controller) explain(ctx context.Context) (stop func()) {
	var watcher *watch.Watcher
	stopExplaining := c.observer.Explain(ctx, func() *watch.Watcher {
		if watcher == nil {
			watcher = watch.Attach(c.node, nil, slog.New(slog.DiscardHandler))
		}
		return watcher
	})
	return func() {
		stopExplaining()
		if watcher != nil {
			watcher.Close()
		}
	}
}
