// Goclient is sending_client.py for the Go library.
package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"time"

	"github.com/braid-net/braid"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	endpoint, err := braid.Open(os.Getenv("BRAID_CONFIG"))
	check(err)
	defer endpoint.Close()
	say := func(at time.Time, data []byte) { fmt.Println(float64(at.UnixMicro())/1e6, crc32.ChecksumIEEE(data)) }
	if publisher := os.Args[1]; publisher != endpoint.Addr().Site {
		for from := endpoint.Subscribe(braid.Addr{Site: publisher, Host: endpoint.Addr().Host}, "weights"); ; {
			_, data, err := from.Next(context.Background())
			check(err)
			say(time.Now(), data)
		}
	}
	for {
		var number, size int
		if _, err := fmt.Scan(&number, &size); err != nil {
			return
		}
		data := bytes.Repeat(fmt.Appendf(nil, "%11d", number), size/11+1)[:size]
		began := time.Now()
		check(endpoint.Publish("weights", uint64(number), data))
		say(began, data)
	}
}
