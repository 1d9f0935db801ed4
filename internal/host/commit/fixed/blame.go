package fixed

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// reprieve is how long a step may go on after the restart of a host that had
// voted. The others may be about to vote too, or may be waiting for its data.
const reprieve = 2 * time.Second

func (r *round) suspect() commit.Fault {
	if gone := r.gone(r.view); gone != 0 {
		return r.restartOf(gone)
	}
	// On a tie another site is blamed: this one's hosts are the ones waiting.
	worst, suspect := commit.Finished, commit.Fault{}
	for i, p := range r.remotes {
		if p == nil {
			continue
		}
		s, f := r.parts[i].stage, r.ownWord(i)
		if r.quiet(p) {
			s, f = commit.Absent, commit.Absent.Fault(p.host)
		}
		awaitsRelays := worst == commit.Finished && f.Cause == commit.Silent
		if commit.Suspicion[s] > commit.Suspicion[worst] || (awaitsRelays && !suspect.Exists() && !r.unchecked.Exists()) {
			worst, suspect = s, f
		}
	}
	if s, _ := r.straggler(); !suspect.Exists() || commit.Suspicion[s] > commit.Suspicion[worst] {
		return r.localSuspect()
	}
	return suspect
}

// ownWord returns what another site last said of its slowest host.
func (r *round) ownWord(position int) commit.Fault {
	site := &r.parts[position]
	if site.suspect.Exists() {
		return site.suspect
	}
	return site.stage.Fault(r.cfg.Hosts[position][0])
}

// straggler returns this site's slowest host, with nil for the delegate itself.
func (r *round) straggler() (commit.Stage, *peer) {
	worst, place := r.hosts.Slowest()
	if place == 0 {
		return worst, nil
	}
	return worst, r.locals[place-1]
}

func (r *round) localSuspect() commit.Fault {
	s, p := r.straggler()
	switch {
	case s == commit.Finished:
		return r.unchecked.Or(s.Fault(r.cfg.Self))
	case p == nil:
		return s.Fault(r.cfg.Self)
	case !r.enrolled(p):
		return r.localRestart(p)
	}
	return s.Fault(p.host)
}

func (r *round) localRestart(p *peer) commit.Fault {
	if r.roster == nil {
		return commit.Fault{Site: p.host.Site, Cause: commit.Restarted, Detail: "a host restarted while joining"}
	}
	return commit.HostFault(p.host, commit.Restarted, "restarted")
}

// restartOf blames the first of the delegates at these positions.
func (r *round) restartOf(gone mesh.SiteSet) commit.Fault {
	return commit.HostFault(r.cfg.Hosts[gone.Sites()[0]][0], commit.Restarted, "restarted")
}

// restart returns a restart that calls for the final abort now.
func (r *round) restart() commit.Fault {
	var f commit.Fault
	voted := true
	if gone := r.gone(r.view); gone != 0 {
		f = r.restartOf(gone)
		for _, i := range gone.Sites() {
			voted = voted && r.parts[i].Voted
		}
	}
	for i, p := range r.locals {
		if !r.enrolled(p) {
			f, voted = f.Or(r.localRestart(p)), voted && r.hosts.Of(1+i).Voted
		}
	}
	if !f.Exists() {
		return f
	}
	r.noteBreak(r.now)
	if voted && !r.reachedOrWakeAt(r.brokenAt.Add(min(reprieve, r.cfg.Patience))) {
		return commit.Fault{}
	}
	return f
}

// silence blames a neighbour that has used up its Patience.
func (r *round) silence() commit.Fault {
	for _, p := range r.neighbours {
		if r.silent(p) {
			return r.fair(commit.Absent.Fault(p.host))
		}
	}
	return commit.Fault{}
}

func (r *round) silent(p *peer) bool {
	opened := r.openedAt
	return !opened.IsZero() && r.reachedOrWakeAt(commit.Later(opened, p.heard).Add(r.cfg.Patience))
}

// fair turns a charge of silence on this site if it is the one cut off.
func (r *round) fair(f commit.Fault) commit.Fault {
	if f.Cause == commit.Silent && 2*r.audible().Len() < len(r.remotes) {
		return commit.Fault{Site: r.cfg.Self.Site, Cause: commit.Silent, Detail: "cut off from most sites"}
	}
	return f
}

// missTime is half the silence that a charge takes, so that a true charge finds it already noted.
func (r *round) missTime() time.Duration { return r.cfg.QuietTime() / 2 }

// noteMissed records the delegates that this one cannot vouch for in this step.
func (r *round) noteMissed() {
	for i, p := range r.remotes {
		if p != nil && r.reachedOrWakeAt(p.heard.Add(r.missTime())) {
			site := &r.parts[r.site]
			site.missed = site.missed.With(mesh.Site(i))
		}
	}
}
