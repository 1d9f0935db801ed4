package node

import (
	"context"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/panel"
)

// rememberRevocations keeps all that the relay knows to be revoked in its state directory, until stop is called. So an older
// list in its folder takes nothing back, even if every node restarts with one. It returns once it has read what was
// kept. Neither it nor stop waits long for a disk.
func (r *Relay) rememberRevocations(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	recalled, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		r.syncRevocations(ctx, sync.OnceFunc(func() { close(recalled) }))
	}()
	awaitDisk(recalled)
	return func() {
		cancel()
		awaitDisk(stopped)
	}
}

// syncRevocations looks even when nothing new is revoked, since the directory may have been emptied or mounted again.
func (r *Relay) syncRevocations(ctx context.Context, tried func()) {
	for failing := false; ctx.Err() == nil; drive.Sleep(ctx, time.Second) {
		err := r.node.SyncRevocations()
		tried()
		if err != nil && !failing {
			r.log.Warn("the relay cannot keep revocations in its state directory", "error", err)
		}
		failing = err != nil
	}
}

func awaitDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(panel.SlowDisk):
	}
}
