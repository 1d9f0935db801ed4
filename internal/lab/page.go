package lab

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/sys/admin"
)

// servePage serves the live page on addr, outside the lab's network; "" serves
// none. It watches from a machine of its own at the first site, so it outlives
// the controller, and shows only what a real cluster would say of its faults.
func servePage(c *cluster.Cluster, addr string, observer *watch.Observer, display *display) (stop func(), err error) {
	if addr == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--page: %w", err)
	}
	watcher, err := attachWatcher(c)
	if err != nil {
		listener.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var observing sync.WaitGroup
	observing.Go(func() { observer.Run(ctx, watcher.Look) })
	stopExplaining := observer.Explain(ctx, func() *watch.Watcher { return watcher })
	stopServing := admin.ServeOn(listener, addr, observer.Page())
	display.line("watch it at http://%s/", listener.Addr())
	return func() {
		stopServing()
		cancel()
		stopExplaining()
		observing.Wait()
		watcher.Close()
	}, nil
}
