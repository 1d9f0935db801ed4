package procs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestNapsLetOthersRunAndThenEnd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	naps := &napper{round: hostRound, wake: make(chan struct{}, 1)}
	var napping sync.WaitGroup
	napping.Go(func() { naps.run(ctx) })
	for i := range 50 {
		naps.want(i%10 != 0)
		time.Sleep(time.Millisecond)
	}
	cancel()
	napping.Wait()
}
