package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestPartiesThatSendAtOnceHoldClassesOfTheirOwn(t *testing.T) {
	ps, now := Parties{known: map[mesh.Party]*party{}}, time.Unix(1e9, 0)
	ps.SetRules(mesh.Rules{{Pattern: mesh.Party{Name: "named*"}, Weight: 200}})
	var chunks []*Message
	class := func(base wire.Class, p mesh.Party) wire.Class {
		m := &Message{Class: base, Party: p}
		now, chunks = now.Add(time.Minute), append(chunks, m) // however long they wait
		ps.admit(now, m)
		return m.Class
	}
	for i := range 20 {
		name := fmt.Sprint("named", i%10)
		job, stream := class(wire.Collective, mesh.PartyOfJob(name)), class(wire.Bulk, mesh.Party{Name: name})
		if job.Base() != wire.Collective || stream.Base() != wire.Bulk || stream == wire.Bulk || max(job, stream) >= wire.Classes {
			t.Fatalf("%s has classes %d and %d", name, job, stream)
		}
		if own := wire.Class(i % 10); own < 2 && (job != 1+2*own || stream != 4+2*own) {
			t.Errorf("%s has classes %d and %d", name, job, stream)
		}
	}
	for _, m := range chunks {
		ps.release(m)
	}
	if job, stream := class(wire.Collective, mesh.PartyOfJob("next")), class(wire.Bulk, mesh.Party{Name: "plain"}); job != wire.Collective || stream != wire.Bulk {
		t.Errorf("later ones have classes %d and %d", job, stream)
	}
}
