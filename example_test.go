package braid_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"sync"

	"github.com/braid-net/braid"
)

// Each site adds its numbers to the others', and all get the same bits.
func Example() {
	cluster := startCluster("oregon", "dublin", "tokyo") // in place of braid init and braid relay
	defer cluster.stop()
	ctx := context.Background()

	var hosts sync.WaitGroup
	for _, site := range cluster.sites {
		hosts.Go(func() {
			endpoint := must(braid.Open(cluster.nodeFile(site)))
			defer endpoint.Close()
			job := must(endpoint.Join(ctx, braid.JobConfig{Name: "example"}))
			defer job.Close()

			mine := must(binary.Append(nil, binary.LittleEndian, []float32{1, float32(10 * job.Rank())}))
			total := make([]byte, len(mine))
			if err := must(job.Group(0)).AllReduce(ctx, total, mine, braid.F32, braid.Sum); err != nil {
				log.Fatal(err)
			}
			fmt.Println(site, floats(total))
		})
	}
	hosts.Wait()
	// Unordered output:
	// oregon [3 30]
	// dublin [3 30]
	// tokyo [3 30]
}

// A step's operations commit or abort together. An abort leaves the inputs
// intact, so a retry is simply the next step.
func ExampleStep() {
	cluster := startCluster("oregon", "tokyo")
	defer cluster.stop()
	ctx := context.Background()

	var hosts sync.WaitGroup
	for _, site := range cluster.sites {
		hosts.Go(func() {
			endpoint := must(braid.Open(cluster.nodeFile(site)))
			defer endpoint.Close()
			job := must(endpoint.Join(ctx, braid.JobConfig{Name: "example"}))
			defer job.Close()
			group := must(job.Group(0))
			gradient := must(binary.Append(nil, binary.LittleEndian, []float32{1, 2, 3, 4}))
			total := make([]byte, len(gradient))

			for attempt := 1; ; attempt++ {
				step := must(job.Begin(ctx))
				step.AllReduce(ctx, group, total[:8], gradient[:8], braid.F32, braid.Sum)
				step.AllReduce(ctx, group, total[8:], gradient[8:], braid.F32, braid.Sum)
				if site == "tokyo" && attempt == 1 {
					step.Abort("a rehearsal")
				}
				err := step.Commit(ctx)
				if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
					err = step.Resolve(ctx) // apply nothing until the outcome is known
				}
				if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
					fmt.Println(site, "retries because of", aborted.Site)
					continue
				}
				if err != nil {
					log.Fatal(err)
				}
				fmt.Println(site, "commits", floats(total))
				return
			}
		})
	}
	hosts.Wait()
	// Unordered output:
	// oregon retries because of tokyo
	// tokyo retries because of tokyo
	// oregon commits [2 4 6 8]
	// tokyo commits [2 4 6 8]
}

// A stream is a net.Conn whose chunks take many paths.
func ExampleEndpoint_Dial() {
	cluster := startCluster("oregon", "tokyo")
	defer cluster.stop()
	oregon := must(braid.Open(cluster.nodeFile("oregon")))
	defer oregon.Close()
	tokyo := must(braid.Open(cluster.nodeFile("tokyo")))
	defer tokyo.Close()

	listener := must(tokyo.Listen(9000))
	defer listener.Close()
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		fmt.Fprintf(conn, "tokyo got %d bytes", must(io.Copy(io.Discard, conn)))
	}()

	conn := must(oregon.Dial(context.Background(), "tokyo/0:9000"))
	defer conn.Close()
	must(conn.Write(make([]byte, 1<<20)))
	if err := conn.CloseWrite(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", must(io.ReadAll(conn)))
	// Output: tokyo got 1048576 bytes
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func floats(data []byte) []float32 {
	values := make([]float32, len(data)/4)
	must(binary.Decode(data, binary.LittleEndian, values))
	return values
}
