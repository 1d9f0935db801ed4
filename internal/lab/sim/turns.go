package sim

import (
	"io"
	"slices"
)

// RunTurns is RunLaunches with relays that are away in turn: at each site one serves a launch, and the rest serve the next.
// Some hosts start with an old cluster file, which lists only the relays that are there.
func RunTurns(seed uint64, log io.Writer) (Result, error) { return runLaunches(seed, log, new(turns)) }

// turns is whose it is. A nil one leaves every relay and file alone.
type turns struct{ away, there []*machine }

// The revisions of the cluster file.
const oldRevision, newRevision = 1, 2

func (t *turns) begin(w *world) {
	for _, relays := range w.relayAt {
		if len(relays) > 1 {
			t.away, t.there = append(t.away, relays[0]), append(t.there, relays[1:]...)
		}
	}
	for range 1 + w.rand.IntN(2) {
		t.swap(w)
	}
}

func (t *turns) swap(w *world) {
	if t == nil {
		return
	}
	t.away, t.there = t.there, t.away
	for _, m := range t.away {
		w.kill(m)
	}
	for _, m := range t.there {
		w.start(m)
	}
}

// giveFile gives a host its cluster file, which is the new one once the faults have ended.
func (t *turns) giveFile(p *process) {
	if t == nil {
		return
	}
	w, core := p.world, p.host.core
	relays := w.relaysOfSites()
	core.Access.Revision = newRevision
	if !w.calm && w.chance(0.3) {
		core.Access.Revision = oldRevision
		for _, m := range t.away {
			relays[m.site] = slices.DeleteFunc(relays[m.site], func(id uint8) bool { return int(id) == m.id })
		}
	}
	core.SetRelaysOfSites(relays)
}
