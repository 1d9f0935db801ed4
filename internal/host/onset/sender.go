package onset

import (
	"context"
	"time"
)

type commandKey struct{}

// WithCommand says that a copy is made for a command on this machine that was started earlier, and may have waited for its agent.
func WithCommand(ctx context.Context, started time.Time) context.Context {
	return context.WithValue(ctx, commandKey{}, started)
}

// CommandOf returns what WithCommand was given.
func CommandOf(ctx context.Context) (started time.Time, ok bool) {
	started, ok = ctx.Value(commandKey{}).(time.Time)
	return started, ok
}

// Age bounds the time since a copy was started.
type Age struct {
	Least time.Duration `json:"least"`
	Most  time.Duration `json:"most"`
}

// Sent is a copy's start as its sender knows it. Goroutines may share it.
type Sent struct {
	Start Start
	clock Clock
}

// Begin notes that a copy starts now, or started with its command. Only the wall clock says when that was, so the start is anywhere between the two.
func (c Clock) Begin(ctx context.Context) Sent {
	now, wall := c.Now(), sinceEpoch(c.Wall())
	var waited time.Duration
	if command, ok := CommandOf(ctx); ok {
		waited = max(0, wall-sinceEpoch(command))
	}
	return Sent{Start{c.Name: {now - waited, now}, senderWall: {wall - waited, wall}}, c}
}

// Age allows for a steady clock that stood still, as a paused virtual machine's may, and for two that each run as far off as NTP lets them.
func (s Sent) Age() Age {
	now, start := s.clock.Now(), s.Start[s.clock.Name]
	least, most := now-start.Latest, max(now-start.Earliest, sinceEpoch(s.clock.Wall())-s.Start[senderWall].Earliest)
	return Age{least - least/1000, most + most/1000}
}
