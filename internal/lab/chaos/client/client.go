// Package client is a chaos run's training host. It uses Braid's public API
// alone, keeps it as busy as it can, and records all that it sends and gets
// back. It judges nothing.
package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/chaos/record"
)

const countEvery = 250 * time.Millisecond

type client struct {
	joined   func(*record.Setup, *braid.Job)
	endpoint *braid.Endpoint
	setup    *record.Setup
	self     record.Host
	out      *record.Writer
	frost    frost
	stop     context.CancelCauseFunc
}

// Run works until ctx ends. It is a whole process's work: it leaves the
// endpoint and its goroutines to end with the process, as a crash would.
// It calls joined with each job, before the first step.
func Run(ctx context.Context, nodeFile, recordDir string, joined func(*record.Setup, *braid.Job)) error {
	in, err := record.Open(recordDir)
	if err != nil {
		return err
	}
	defer in.Close()
	c := &client{joined: joined}
	c.setup, err = in.Setup()
	if err != nil {
		return err
	}
	c.out, err = record.Append(recordDir)
	if err != nil {
		return err
	}
	c.endpoint, err = braid.Open(nodeFile)
	if err != nil {
		return err
	}
	c.self = record.Host{Site: c.endpoint.Addr().Site, N: c.endpoint.Addr().Host}
	working, stop := context.WithCancelCause(context.Background())
	c.stop = stop
	go c.frost.watch()
	c.add(record.Event{Kind: record.Started})
	if err := c.startStreams(working); err != nil {
		return err
	}
	for _, job := range c.setup.Jobs {
		if slices.Contains(job.Hosts, c.self) {
			go c.train(working, job)
		}
	}
	if c.setup.Elastic != nil {
		go c.trainElastic(working, *c.setup.Elastic)
	}
	for tick := time.Tick(countEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-working.Done():
			return context.Cause(working)
		case <-tick:
			s := c.endpoint.Stats()
			c.add(record.Event{Kind: record.Counted, Counters: &record.Counters{
				Resent: s.Resent, Duplicates: s.Duplicates, Rejected: s.Rejected, Buffered: s.BufferedBytes, Planned: s.Planned,
			}})
		}
	}
}

func (c *client) add(e record.Event) {
	e.Host = c.self
	c.stopOn(c.out.Add(e))
}

// stopOn ends the process if the record cannot be written.
func (c *client) stopOn(err error) {
	if err != nil {
		c.stop(fmt.Errorf("write the record: %w", err))
	}
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
