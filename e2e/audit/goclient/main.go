// Command goclient is the audit's Go client. Through the public API alone it takes
// steps and carries streams without pause, and records what it sent and got back.
// Its data and its record are those of work.py.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/braid-net/braid"
)

type fields = map[string]any

// recorder appends an event to the record. Goroutines may share one.
type recorder func(event string, f fields)

func newRecorder(file *os.File, common fields) recorder {
	return func(event string, f fields) {
		all := fields{"t": float64(time.Now().UnixMicro()) / 1e6, "event": event, "process": os.Getpid()}
		maps.Copy(all, common)
		maps.Copy(all, f)
		if err := json.NewEncoder(file).Encode(all); err != nil {
			log.Fatal(err)
		}
	}
}

// word is the i'th of the words that a nonce stands for.
func word(nonce uint32, i int) uint32 {
	h := uint32(i)*2654435761 + nonce
	h = (h ^ h>>15) * 0x2C1B3C6D
	h = (h ^ h>>12) * 0x297A2D39
	return h ^ h>>15
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: goclient RECORD-DIRECTORY JOB")
	}
	file, err := os.OpenFile(filepath.Join(os.Args[1], fmt.Sprint(os.Getpid(), ".jsonl")), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	endpoint, err := braid.Open(os.Getenv("BRAID_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	here := endpoint.Addr()
	if err := startStreams(endpoint, newRecorder(file, fields{"carrier": "go", "site": here.Site})); err != nil {
		log.Fatal(err)
	}
	record := newRecorder(file, fields{"job": os.Args[2], "site": here.Site, "host": here.Host, "seat": "0"})
	record("start", nil)
	err = takeSteps(endpoint, os.Args[2], filepath.Join(os.Args[1], "hold-"+here.Site), record)
	if errors.Is(err, braid.ErrJobLost) {
		record("raised", fields{"kind": "JobLostError", "why": err.Error()})
		select {} // the streams go on, and the audit launches a new job
	}
	record("raised", fields{"kind": fmt.Sprintf("%T", err), "why": err.Error()})
	log.Fatal(err)
}
