package committest

import (
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Limits are where a counter would wrap in a narrower type or encoding, and where step numbers skip to.
var Limits = []uint64{1 << 16, commit.Era, 1 << 31, 1 << 32, 1 << 53, commit.MaxCounter - 1<<20}

// SecretOf stands for the one that a process draws.
func SecretOf(h mesh.Host, life uint64) commit.Secret {
	return commit.Secret(wire.AppendU64s(nil, uint64(h.Site)<<16|uint64(h.ID), life))
}

// ForgedWills returns what a relay could make: it knows the heir from the run's record, and guesses at the secret.
func ForgedWills(heir uint64, l commit.Ledger) []mesh.Will {
	return []mesh.Will{commit.Secret{1}.Will(heir, l), commit.Secret{}.Will(heir, l)}
}

// SampleView completes a draft as a view whose panel is moving.
func SampleView(v panel.View) (commit.ViewNews, *panel.View) {
	voters := []panel.Voter{{Site: 1, Relay: 2, Copy: 3, Life: 4}}
	v.Number, v.Panels = 2, []panel.Panel{{Move: 1, Voters: voters}, {Move: 3, Voters: voters}}
	return commit.ViewNews{Run: panel.RunID{1}, Stamp: v.Stamp(), Sealed: true, Sealing: true, Required: 3, Voters: voters, Secret: commit.Secret{4}, Revision: 5}, &v
}
