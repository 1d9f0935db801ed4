package client

import (
	"context"
	"hash/fnv"
	"math"
	"math/rand/v2"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

var (
	kinds = []string{
		record.AllReduce, record.AllReduce, record.AllReduce, record.AllReduce,
		record.ReduceScatter, record.AllGather, record.Broadcast, record.Barrier,
	}
	types = []string{sample.F32, sample.BF16, sample.F16}
)

// drawFor returns the same numbers to all who give the same arguments.
func drawFor(seed uint64, name string, n uint64) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(seed^hash.Sum64(), n))
}

// callsOf returns the operations of a job's iteration, at all of its hosts. A
// retry makes the same calls, so that a chunk of the last attempt would fit.
func callsOf(seed uint64, job *record.Job, iteration uint64) (calls []record.Call) {
	random := drawFor(seed, job.Name, iteration)
	groups := 1 + random.IntN(1+random.IntN(record.MaxGroups))
	for group := range groups {
		for index := range 1 + random.IntN(2) {
			call := record.Call{Group: group, Index: index, Kind: kinds[random.IntN(len(kinds))]}
			bytes := random.IntN(job.MaxBytes / groups / 2)
			if random.IntN(4) == 0 { // down to fewer elements than sites, and none
				bytes = int(math.Pow(float64(bytes), random.Float64()))
			}
			switch call.Kind {
			case record.AllReduce, record.ReduceScatter:
				call.Type = types[random.IntN(len(types))]
				call.Average, call.Rounds = random.IntN(3) == 0, random.IntN(4) == 0
			case record.AllGather:
				bytes /= len(job.Sites())
			case record.Broadcast:
				call.Root = random.IntN(len(job.Sites()))
			case record.Barrier:
				bytes = 0
			}
			call.Count = bytes / sample.Size(call.Type)
			call.Rounds = call.Rounds || job.Rounding(call) > 0
			calls = append(calls, call)
		}
	}
	return calls
}

// resultBytes returns the size of dst at one of the sites.
func resultBytes(call record.Call, rank, sites int) int {
	switch call.Kind {
	case record.AllGather:
		return call.Count * sites
	case record.ReduceScatter:
		return ((rank+1)*call.Count/sites - rank*call.Count/sites) * sample.Size(call.Type)
	}
	return call.Count * sample.Size(call.Type)
}

func start(ctx context.Context, step *braid.Step, group *braid.Group, call record.Call, dst, src []byte) *braid.Op {
	dtype := map[string]braid.DType{sample.F32: braid.F32, sample.BF16: braid.BF16, sample.F16: braid.F16}[call.Type]
	reduction := braid.Sum
	if call.Average {
		reduction = braid.Average
	}
	switch call.Kind {
	case record.AllReduce:
		return step.AllReduce(ctx, group, dst, src, dtype, reduction)
	case record.ReduceScatter:
		return step.ReduceScatter(ctx, group, dst, src, dtype, reduction)
	case record.AllGather:
		return step.AllGather(ctx, group, dst, src)
	case record.Broadcast:
		return step.Broadcast(ctx, group, dst, src, call.Root)
	}
	return step.Barrier(ctx, group)
}

func waitForAll(ctx context.Context, ops []*braid.Op) {
	for _, op := range ops {
		_ = op.Wait(ctx) // Commit gives the same error
	}
}
