// Package inside is the lab's and the agent's way into the root package's types, which adds nothing to their API.
//
// The root package sets the functions. It imports this one, so its types appear here as any.
package inside

import (
	"context"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Parts are what a braid.Endpoint needs to run jobs.
type Parts struct {
	Core   *endpoint.Endpoint // guarded by Driver
	Driver *drive.Driver
	Closed context.Context
	Stop   func() // ends Closed
}

var (
	// NewEndpoint returns a *braid.Endpoint with no sockets, files or workers, in a cluster whose sites have these names and so many hosts.
	NewEndpoint func(parts Parts, names mesh.Numbering, hosts []int) any
	// PartsOf returns those of a *braid.Job's endpoint.
	PartsOf func(job any) Parts
	// JobCore returns that of a *braid.Job. It needs the endpoint locked.
	JobCore func(job any) *collective.Job
)
