package collective

import "github.com/braid-net/braid/internal/host/commit"

// overdue reports whether the others would do better without this site: a deadline has ended the
// step, and this host's caller had not even come to wait for it. Each host judges only itself, since
// from outside a caller that hangs amid a step looks the same as those that wait for its data.
func (e *Elastic) overdue(step uint64) bool {
	j := e.job
	if !j.cfg.ExcludeLate || !e.seen.member || e.Members().Len() <= j.cfg.MinSites {
		return false
	}
	outcome, decided := e.ledger.Outcome(step)
	if !decided || outcome.Fault.Cause != commit.Late {
		return false
	}
	if s := j.step; s != nil && s.number == step {
		return !s.sealed && !s.watched
	}
	// Of several sites that have not begun, only the one that is named goes. Were all to, too few might keep the state.
	return outcome.Fault.Site == j.engine.transport.Self().Site
}
