package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// deliverBatch delivers every notice that it can, so that none waits for another's operation to begin.
// If any must come again they all do, and the rest are then repeats.
func (j *Job) deliverBatch(now time.Time, from mesh.Host, m reduce.Message) transport.Verdict {
	notices, err := m.Unpack()
	if err != nil {
		return transport.Invalid
	}
	var some [transport.Deferred + 1]bool
	for _, notice := range notices {
		some[j.deliver(now, from, notice)] = true
	}
	switch {
	case some[transport.Refused]:
		return transport.Refused
	case some[transport.Deferred]:
		return transport.Deferred
	case some[transport.Invalid]:
		return transport.Invalid
	case some[transport.Used] || some[transport.Kept]:
		return transport.Used
	}
	return transport.Repeated
}
