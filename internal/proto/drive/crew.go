package drive

import (
	"context"
	"slices"
)

// Crew keeps one goroutine running for each of a changing set of keys. The zero value runs none. Calls must not overlap.
type Crew[K comparable] struct{ stops map[K]func() }

// Keep ends the goroutines whose keys are not listed, waits for them, and then starts those that are missing.
func (c *Crew[K]) Keep(ctx context.Context, keys []K, run func(context.Context, K)) {
	old := c.stops
	for key, stop := range old {
		if !slices.Contains(keys, key) {
			stop()
		}
	}
	c.stops = map[K]func(){}
	for _, key := range keys {
		c.stops[key] = old[key]
		if old[key] == nil {
			c.stops[key] = Go(ctx, func(ctx context.Context) { run(ctx, key) })
		}
	}
}

// Stop ends them all, and waits.
func (c *Crew[K]) Stop() { c.Keep(context.Background(), nil, nil) }

// Go runs f on a goroutine of its own. stop ends its context, and waits for it.
func Go(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		f(ctx)
	}()
	return func() { cancel(); <-done }
}
