package collective

import (
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/lab/plant"
)

// mayKeepExcludedInput is the planted bug that does not run a finished step again when sites have left.
// It spares a step that a site has joined: that site would wait for ever, and no wrong result would show.
func (s *Step) mayKeepExcludedInput() bool {
	return plant.On(plant.ExcludedInput) && s.job.elastic.Members()&^s.members == 0
}

// skipCatchingUp is the planted bug that lets a new member vote before it has applied the last commits.
func (e *Elastic) skipCatchingUp() {
	if plant.On(plant.EarlyVote) && e.IsAt(e.Applied()) {
		if s := e.job.step; s != nil {
			s.end(committed)
		}
		e.PlantLevel()
	}
}

var firstInputs sync.Map

// plantFirstInput is the planted bug that takes a host's first input to a step for that of a later try.
func (s *Step) plantFirstInput(group uint32, src []byte) []byte {
	if !plant.On(plant.StaleInput) || s.job.elastic == nil || s.replay != nil {
		return src
	}
	name := [...]any{s.job.elastic.Founding(), s.job.engine.transport.Self(), s.number, group, len(s.groups[group]), len(src)}
	first, _ := firstInputs.LoadOrStore(name, slices.Clone(src))
	return first.([]byte)
}
