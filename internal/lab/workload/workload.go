// Package workload is all that the lab tells a host: the work to do, and the
// commands that pace it. Nothing here describes a link.
package workload

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// Host names a training host.
type Host struct {
	Site string
	ID   int
}

func (h Host) String() string { return fmt.Sprintf("host/%s/%d", h.Site, h.ID) }

// Workload is the work of every step.
type Workload struct {
	Seed         uint64
	Hosts        map[string][]int // the job's, by site
	Shards       []int            // bytes in each ring's shard; none without a job
	Dealt        bool             // the rings may move among a site's hosts
	DType        string
	Values       gradient.Values
	Backward     time.Duration // over which the shards become ready, the last as the host enters
	Schedule     string
	Reproducible bool
	Codec        string
	MinSites     int           // of an elastic job
	Grace        time.Duration // likewise
	StateShard   int           // bytes of its state in each ring
	Streams      []Stream      // a stream's position is its name
}

// Stream is one plain byte stream, sent afresh in every step.
type Stream struct {
	From, To Host
	Bytes    int
}
