package braid_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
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

			mine, total := []float32{1, float32(10 * job.Rank())}, make([]float32, 2)
			step := must(job.Begin(ctx))
			braid.AllReduce(ctx, step, must(job.Group(0)), total, mine, braid.Sum)
			if err := step.Commit(ctx); err != nil {
				log.Fatal(err)
			}
			fmt.Println(site, total)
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
			gradient, total := []float32{1, 2, 3, 4}, make([]float32, 4)

			for attempt := 1; ; attempt++ {
				step := must(job.Begin(ctx))
				braid.AllReduce(ctx, step, group, total[:2], gradient[:2], braid.Sum)
				braid.AllReduce(ctx, step, group, total[2:], gradient[2:], braid.Sum)
				if site == "tokyo" && attempt == 1 {
					step.Abort("a rehearsal")
				}
				err := step.Commit(ctx)
				if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
					err = step.Resolve(ctx) // apply nothing until the outcome is known
				}
				if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
					fmt.Println(site, "retries:", aborted.Cause, "at", aborted.Site)
					continue
				}
				if err != nil {
					log.Fatal(err)
				}
				fmt.Println(site, "commits", total)
				return
			}
		})
	}
	hosts.Wait()
	// Unordered output:
	// oregon retries: requested at tokyo
	// tokyo retries: requested at tokyo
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

// An endpoint needs no files, if the program has their contents.
func ExampleConfig() {
	cluster := startCluster("oregon")
	defer cluster.stop()
	secret := func(name string) []byte { // in place of a store of secrets
		return must(os.ReadFile(filepath.Join(filepath.Dir(cluster.nodeFile("oregon")), name)))
	}

	endpoint := must(braid.Config{Site: "oregon", Cluster: secret("cluster.yaml"), Authority: secret("ca.pem"),
		Certificate: secret("cert.pem"), Key: secret("key.pem"), Revocations: secret("revoked.pem")}.Open())
	defer endpoint.Close()
	fmt.Println(endpoint.Addr().Site, endpoint.Ready(context.Background()))
	// Output: oregon <nil>
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
