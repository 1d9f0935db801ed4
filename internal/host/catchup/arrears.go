package catchup

import (
	"slices"

	"github.com/braid-net/braid/internal/host/transfer"
)

// arrears are the results that are owed to late sites, the oldest first. A site keeps them while it is late itself, and adds
// those that it replays, since it may soon be the only member. They have the archive's bound, beyond which the oldest are dropped.
type arrears struct {
	steps []owedStep
	bytes int
}

type owedStep struct {
	commits uint64
	blobs   map[uint32]*transfer.Blob
	bytes   int
}

func newOwedStep(head Head, commits uint64, blobs map[uint32]*transfer.Blob) owedStep {
	blobs[anyGroup] = transfer.NewBlob(head.encode())
	owed := owedStep{commits: commits, blobs: blobs}
	for _, blob := range blobs {
		const overhead = 256 // of a blob, so that the bound holds for steps of nothing too
		owed.bytes += blob.Size() + overhead
	}
	return owed
}

func (a *arrears) add(s owedStep, least int) {
	a.steps, a.bytes = append(a.steps, s), a.bytes+s.bytes
	a.dropWhile(func(owedStep) bool { return a.bytes > max(least, resultsPerState*s.bytes) })
}

func (a *arrears) dropWhile(unwanted func(owedStep) bool) {
	for len(a.steps) > 0 && unwanted(a.steps[0]) {
		a.bytes -= a.steps[0].bytes
		a.steps[0], a.steps = owedStep{}, a.steps[1:]
	}
}

func (a *arrears) find(commits uint64, group uint32) *transfer.Blob {
	i, found := slices.BinarySearchFunc(a.steps, commits, func(s owedStep, commits uint64) int { return int(s.commits - commits) })
	switch {
	case !found:
		return nil
	case a.steps[i].blobs[group] == nil:
		group = anyGroup
	}
	return a.steps[i].blobs[group]
}

// keepReplayed keeps the results of a replay that has just committed, if another site needs them.
func (r *Replica) keepReplayed(p *Replay, least int) {
	if commits, owed := r.ledger.Owed(); owed && commits < r.applied {
		blobs := map[uint32]*transfer.Blob{}
		for group, results := range p.fetched {
			blobs[group] = transfer.NewBlob(results)
		}
		r.arrears.add(newOwedStep(p.Head, r.applied, blobs), least)
	}
}

// owes reports whether the results of the next commit are to be kept for a late site.
func (r *Replica) owes() bool {
	_, owed := r.ledger.Owed()
	return owed
}

// followOwed drops the results that no late site needs.
func (r *Replica) followOwed() {
	commits, owed := r.ledger.Owed()
	r.arrears.dropWhile(func(s owedStep) bool { return !owed || s.commits <= commits })
}
