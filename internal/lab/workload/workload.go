// Package workload is all that the lab tells a host: the work to do, and the
// commands that pace it. Nothing here describes a link.
package workload

import (
	"fmt"
	"math"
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
	Shards       []int // bytes in each ring's shard; none without a job
	DType        string
	Schedule     string
	Reproducible bool
	Streams      []Stream // a stream's position is its name
}

// Stream is one plain byte stream, sent afresh in every step.
type Stream struct {
	From, To Host
	Bytes    int
}

// Split cuts total into count whole parts, with part i (from 1) proportional
// to i^-skew.
func Split(total, count int, skew float64) []int {
	upTo := make([]float64, count)
	var sum float64
	for i := range upTo {
		sum += math.Pow(float64(i+1), -skew)
		upTo[i] = sum
	}
	parts, dealt := make([]int, count), 0
	for i := range parts {
		end := int(math.Round(upTo[i] / sum * float64(total)))
		parts[i], dealt = end-dealt, end
	}
	return parts
}
