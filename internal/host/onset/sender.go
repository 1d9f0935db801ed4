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

// Command is a command's start, as it tells its agent.
type Command struct {
	WallNS   int64         `json:"started_ns,omitempty"` // in Unix time
	Clock    string        `json:"clock,omitempty"`      // the name of a steady one, which a container need not share
	SteadyNS time.Duration `json:"steady_ns,omitempty"`
}

// Tell takes a time that this process has read.
func Tell(started time.Time) Command {
	clock := SinceBoot("")
	return Command{started.UnixNano(), clock.Name, clock.Now() - time.Since(started)}
}

// Started returns the earliest start that either clock allows, as a time of this process's.
func (c Command) Started() time.Time {
	clock, now := SinceBoot(""), time.Now()
	waited := now.Sub(time.Unix(0, c.WallNS))
	if c.Clock == clock.Name {
		waited = max(waited, clock.Now()-c.SteadyNS)
	}
	return now.Add(-waited)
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

// Begin notes that a copy starts now, or started with its command. Either clock may have lost time since, so the start is anywhere between now and the earlier of their answers.
func (c Clock) Begin(ctx context.Context) Sent {
	now, wall := c.Now(), sinceEpoch(c.Wall())
	var waited time.Duration
	if command, ok := CommandOf(ctx); ok {
		waited = max(0, wall-sinceEpoch(command), time.Since(command))
	}
	return Sent{Start{c.Name: {now - waited, now}, senderWall: {wall - waited, wall}}, c}
}

// Age allows for a steady clock that stood still, as a paused virtual machine's may, and for two that each run as far off as NTP lets them.
func (s Sent) Age() Age {
	now, start := s.clock.Now(), s.Start[s.clock.Name]
	least, most := now-start.Latest, max(now-start.Earliest, sinceEpoch(s.clock.Wall())-s.Start[senderWall].Earliest)
	return Age{least - least/1000, most + most/1000}
}
