package endpoint_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

// firstOfEach returns a tamperer that keeps the first payload under each name, but for those with none.
func firstOfEach(payloads map[string][]byte, name func(*wire.Packet) string) func(*wire.Packet) {
	return func(p *wire.Packet) {
		if n := name(p); n != "" && payloads[n] == nil {
			payloads[n] = bytes.Clone(p.Payload)
		}
	}
}

// These have no decoder apart from an endpoint, so only the newest protocol's are checked.
func TestFrozenPayloads(t *testing.T) {
	payloads := map[string][]byte{}
	talk(t, firstOfEach(payloads, func(p *wire.Packet) string {
		return map[uint8]string{1: "hello", 2: "ack", uint8(transport.TypeStream): "stream"}[p.Type]
	}))
	// A partial sum's linear check depends on the order in which the processor adds, so it cannot be frozen.
	for _, c := range codec.All {
		s := newSumming(t, collective.JobConfig{Codec: c, Schedule: collective.Trees}, collective.AllReduce, 6<<10)
		s.tamper = firstOfEach(payloads, func(p *wire.Packet) string {
			if p.Type != uint8(transport.TypeCollective) || p.Payload[wire.MessageOverhead] != result {
				return ""
			}
			return fmt.Sprint("result-", c)
		})
		s.submit()
		s.finish()
		// The head has the job's random names, and is frozen in its own package.
		name := fmt.Sprint("result-", c)
		payloads[name] = payloads[name][collectiveHead:]
	}
	if len(payloads) != 3+len(codec.All) {
		t.Fatalf("%d kinds of payload were seen", len(payloads))
	}
	for name, payload := range payloads {
		frozen.Check(t, name, payload, nil)
	}
}
