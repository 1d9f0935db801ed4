package node

import (
	"context"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

// rememberRevocations keeps all that the relay knows to be revoked in its state directory, until stop is called. So an older
// list in its folder takes nothing back, even if every node restarts with one. It returns once it has read what was
// kept. Neither it nor stop waits long for a disk.
func (r *Relay) rememberRevocations(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // connections may still teach it something while they close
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

// syncRevocations saves each revocation as it is learnt, and once more after ctx has ended.
// It looks even when nothing new is revoked, since the directory may have been emptied or mounted again.
func (r *Relay) syncRevocations(ctx context.Context, tried func()) {
	for failing, last := false, false; !last; {
		last = ctx.Err() != nil
		news := r.node.Credentials.NextRevocation()
		err := r.node.SyncRevocations()
		tried()
		if err != nil && !failing {
			r.log.Warn("the relay cannot keep revocations in its state directory", "error", err)
		}
		failing = err != nil
		select {
		case <-news:
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func awaitDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(panel.SlowDisk):
	}
}
