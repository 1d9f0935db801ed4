package braid

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// closeTime is how long Close waits for peers to hear the last of it.
	closeTime = 5 * time.Second
	// partingTime is a few round trips, for resets and the last acknowledgements.
	partingTime = 2 * time.Second
	// remindEvery is how often Shutdown logs whom it waits for.
	remindEvery = 30 * time.Second
)

// Close is [Endpoint.Shutdown], but gives up after a few seconds.
func (e *Endpoint) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTime)
	defer cancel()
	return e.Shutdown(ctx, math.MaxInt64)
}

// Shutdown closes the endpoint's jobs and resets its open streams. It then waits until other hosts have all that it owes
// them, and closes the endpoint. It owes what was written to streams that were closed, and each job's last outcome. So a
// program that ends with it loses nothing to an outage or a slow reader. A host whose process has ended is not waited for.
// But if it ended, at any time, before it had all of a stream that was closed here, the error says so.
// So it also waits until writers know which of their bytes have arrived here, though giving up on that is no error.
//
// It gives up when ctx ends, or on a host that has been silent for longer than patience. It then resets the streams that are
// left, and its error names the hosts. Only the first call of Shutdown or Close does anything, and others wait for it.
func (e *Endpoint) Shutdown(ctx context.Context, patience time.Duration) (err error) {
	e.closing.Do(func() {
		var jobs sync.WaitGroup
		e.driver.Do(func(now time.Time) {
			e.core.Streams.Shutdown(now)
			for j := range e.jobs {
				jobs.Go(func() { j.Close() })
			}
		})
		jobs.Wait()
		err = e.payDebts(ctx, patience)
		e.driver.Do(func(now time.Time) {
			for _, lost := range e.describe("the data of closed streams", e.core.Streams.Lost()) {
				err = errors.Join(err, fmt.Errorf("close: the far end was gone before it had acknowledged %s", lost))
			}
			e.core.Streams.AbortAll(now)
		})
		parting, cancel := context.WithTimeout(context.Background(), partingTime)
		defer cancel()
		e.stay(ctx, closeTime, func() (string, bool) { // a writer that has just ended takes some seconds to be seen so
			untold := e.core.Streams.Untold(time.Now(), patience)
			return strings.Join(e.describe("word that data has arrived", untold), ""), len(untold) == 0
		})
		_ = e.poll(parting, e.core.Quiet) // whoever misses a reset hears from its relays that this process has ended
		time.Sleep(10 * time.Millisecond) // for the last acknowledgements to leave
		e.stop()
		e.running.Wait()
		e.closeStepLog() // no sooner: a process that has been replaced still records its last steps
		e.driver.Stop()
	})
	return err
}

// payDebts waits until nothing is owed to any host that is worth waiting for, and returns an error if something still is.
func (e *Endpoint) payDebts(ctx context.Context, patience time.Duration) error {
	owed := e.stay(ctx, time.Second, func() (string, bool) {
		streams, outcomes := e.core.Streams.Owed(), e.core.Collectives.Owed()
		owed := strings.Join(slices.Concat(e.describe("the data of closed streams", streams), e.describe("a job's last outcome", outcomes)), "; ")
		return owed, !slices.ContainsFunc(slices.Concat(streams, outcomes), func(h mesh.Host) bool { return time.Since(e.core.Heard(h)) < patience })
	})
	if owed != "" {
		return fmt.Errorf("close: gave up delivering %s", owed)
	}
	return nil
}

// stay polls until look says that it is done, or ctx ends. After quietFor it logs what is owed, and it returns what was at the last look.
func (e *Endpoint) stay(ctx context.Context, quietFor time.Duration, look func() (owed string, done bool)) (owed string) {
	paid := func() (done bool) {
		owed, done = look()
		return done
	}
	for wait := quietFor; ; wait = remindEvery {
		round, cancel := context.WithTimeout(ctx, wait)
		err := e.poll(round, paid)
		cancel()
		if err == nil || ctx.Err() != nil || e.ended() != nil {
			return owed
		}
		e.log.Warn("waiting for other hosts before closing", "owed", owed)
	}
}

// describe says to whom a thing is owed, if to any. It needs the endpoint locked.
func (e *Endpoint) describe(thing string, hosts []mesh.Host) []string {
	if len(hosts) == 0 {
		return nil
	}
	var names []string
	for _, h := range hosts {
		names = append(names, Addr{Site: e.names[h.Site], Host: int(h.ID)}.String())
	}
	slices.Sort(names)
	return []string{thing + " to " + strings.Join(slices.Compact(names), ", ")}
}
