package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/braid-net/braid"
)

const patience = 12 * time.Second

// dtypes are those of a step's three all-reduces. The last is of floats.
var dtypes = []braid.DType{braid.F32, braid.BF16, braid.F32}

// takeSteps returns only with an error. It withholds its vote while the file hold exists.
func takeSteps(endpoint *braid.Endpoint, name, hold string, record recorder) error {
	ctx := context.Background()
	hosts := map[string][]int{}
	for _, site := range endpoint.Sites() {
		hosts[site.Name] = []int{endpoint.Addr().Host}
	}
	job, err := endpoint.Join(ctx, braid.JobConfig{Name: name, Hosts: hosts, Patience: patience, Schedule: braid.Trees})
	if err != nil {
		return err
	}
	group, err := job.Group(0)
	if err != nil {
		return err
	}
	iteration := int(job.Commits())
	record("joined", fields{"commits": iteration})
	if iteration > 0 {
		results := operands(iteration-1, 0)
		for op, dst := range results {
			if err := job.Fetch(ctx, group, op, dst); err != nil {
				return err
			}
		}
		record("fetched", fields{"iteration": iteration - 1, "results": summaries(results)})
	}
	for {
		committed, err := attempt(job, group, iteration, hold, record)
		if err != nil {
			return err
		}
		if committed {
			iteration++
		}
	}
}

func attempt(job *braid.Job, group *braid.Group, iteration int, hold string, record recorder) (committed bool, err error) {
	nonce, spoil := rand.Uint32(), rand.Float64() < 0.01
	record("begin", fields{"iteration": iteration, "nonce": nonce, "spoil": spoil})
	step, err := job.Begin(context.Background())
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	inputs, results := operands(iteration, nonce), operands(iteration, 0)
	for op, dtype := range dtypes {
		step.AllReduce(ctx, group, results[op], inputs[op], dtype, braid.Sum)
	}
	if spoil {
		step.Abort("on purpose")
	}
	if exists(hold) {
		record("withheld", fields{"step": step.Number()})
		for exists(hold) {
			time.Sleep(10 * time.Millisecond)
		}
		record("released", nil)
	}
	err = step.Commit(ctx)
	if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
		record("doubt", fields{"why": err.Error()})
		err = step.Resolve(context.Background())
	}
	end := fields{"iteration": iteration, "step": step.Number(), "intact": slices.EqualFunc(inputs, operands(iteration, nonce), bytes.Equal)}
	if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
		end["outcome"], end["blames"], end["why"] = "aborted", aborted.Site, aborted.Reason
	} else if err == nil {
		end["outcome"], end["results"] = "committed", summaries(results)
	} else {
		return false, err
	}
	record("end", end)
	return err == nil, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func operands(iteration int, nonce uint32) [][]byte {
	all := make([][]byte, len(dtypes))
	for op, dtype := range dtypes {
		for i := range 1 + iteration*7919%60_000>>op {
			h := word(nonce+uint32(op)*0x51ED27, i)
			value := float32(h%8 + 1)
			if op == len(dtypes)-1 {
				value = float32(int32(h)>>8) / (1 << 20)
			} else if h&256 != 0 {
				value = -value
			}
			if bits := math.Float32bits(value); dtype == braid.BF16 {
				all[op] = binary.LittleEndian.AppendUint16(all[op], uint16(bits>>16))
			} else {
				all[op] = binary.LittleEndian.AppendUint32(all[op], bits)
			}
		}
	}
	return all
}

// summaries gives each result's hash and a sample of it, both as float32.
func summaries(results [][]byte) (all []fields) {
	for op, result := range results {
		if dtypes[op] == braid.BF16 {
			var wide []byte
			for half := range slices.Chunk(result, 2) {
				wide = append(wide, 0, 0, half[0], half[1])
			}
			result = wide
		}
		var sample []float64
		for i, count := 0, len(result)/4; i < count; i += count/32 + 1 {
			value := float64(math.Float32frombits(binary.LittleEndian.Uint32(result[4*i:])))
			if math.IsNaN(value) || math.IsInf(value, 0) {
				value = math.MaxFloat64 // as wrong, and JSON can say it
			}
			sample = append(sample, value)
		}
		all = append(all, fields{"sha": fmt.Sprintf("%x", sha256.Sum256(result)), "sample": sample})
	}
	return all
}
