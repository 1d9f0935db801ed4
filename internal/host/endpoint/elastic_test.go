package endpoint_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// leaveAndReturn trains three sites, of which the last leaves and comes back. It reports whether that is a member again.
func leaveAndReturn(o *overlay) bool {
	const leaves, returns = 40, 60
	cfg := collective.JobConfig{Name: "job", MinSites: 2, SliceSize: 64, Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}, {{Site: 2}}}}
	var jobs [3]*collective.Job
	var steps [3]*collective.Step
	for i, s := range o.sites {
		jobs[i], _ = s.Collectives.Join(o.now, cfg)
	}
	for round := range 400 {
		switch round {
		case leaves:
			jobs[2].Leave(o.now)
		case returns:
			jobs[2].Close()
			jobs[2], _ = o.sites[2].Collectives.Join(o.now, cfg)
			steps[2] = nil
		}
		for i, j := range jobs {
			if away := i == 2 && round >= leaves && round < returns; j.Joined() && !away {
				steps[i] = o.train(j, steps[i])
			}
		}
		o.step()
	}
	return jobs[0].Elastic().Members().Len() == 3
}

// train begins a step unless the last is still open, and returns the one that is.
func (o *overlay) train(j *collective.Job, last *collective.Step) *collective.Step {
	if last != nil {
		if _, decided := last.Outcome(); !decided {
			return last
		}
	}
	e := j.Elastic()
	if e.Behind() {
		e.CatchUp(o.now, []uint32{0})
		e.TakeStates()
	}
	e.ShareState(0, e.Applied(), transfer.NewBlob(make([]byte, 100)))
	s := j.Begin(o.now)
	if s != nil {
		spec := collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Average: true, Size: 128}
		s.Submit(o.now, 0, spec, make([]byte, 128), make([]byte, 128), func() {})
		s.Seal(o.now)
	}
	return s
}

// The digest once made the host allocate all of the 256 GiB that it spoke of.
func TestAHugeDigestCostsNoMemory(t *testing.T) {
	if !leaveAndReturn(newOverlay(t, 3)) {
		t.Fatal("even with no lie the site does not return")
	}
	o, lies := newOverlay(t, 3), 0
	o.tamper = func(p *wire.Packet) {
		const have, fixedFields = 2, 26
		if transport.Type(p.Type) == transport.TypeTransfer && p.Payload[wire.MessageOverhead] == have {
			b, draft := wire.Begin(nil)
			r := wire.NewReader(p.Payload[wire.MessageOverhead:])
			b = wire.AppendNumbers(append(b, r.Bytes(fixedFields)...), r.Number(1<<62), 0, 0, 1<<38, 1<<38/wire.ChunkSize, 0, 0, 0)
			p.Payload = draft.End(b)
			lies++
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	leaveAndReturn(o)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; lies == 0 || taken > 256<<20 || o.sites[2].Stats().Rejected > 0 {
		t.Errorf("%d lies, of which %d were rejected, took %d MB", lies, o.sites[2].Stats().Rejected, taken>>20)
	}
}

func TestFlippedBitsNeverMakeAnElasticJobPanic(t *testing.T) {
	for seed := range uint64(100) {
		r, o := rand.New(rand.NewPCG(seed, 0)), newOverlay(t, 3)
		o.tamper = func(p *wire.Packet) {
			oneIn := map[transport.Type]int{transport.TypeCommit: 40, transport.TypeTransfer: 10}[transport.Type(p.Type)]
			if oneIn > 0 && r.IntN(oneIn) == 0 {
				p.Payload[r.IntN(len(p.Payload))] ^= 1 << r.IntN(1+r.IntN(8))
			}
		}
		leaveAndReturn(o)
	}
}
