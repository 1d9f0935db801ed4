package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// reprieve is how long a step may go on after the restart of a host that had
// voted. The others may be about to vote too, or may be waiting for its data.
const reprieve = 2 * time.Second

// stage is how far the slowest host of a site has come.
type stage uint8

const (
	unopened stage = iota
	absent         // silent or restarted
	working
	finished
	waiting // it has not finished, but its caller is not what it waits for
)

// suspicion orders the stages from the most to blame.
var suspicion = [...]int{absent: 4, unopened: 3, working: 2, waiting: 1, finished: 0}

// Valid implements wire.Limited.
func (s stage) Valid() bool { return s <= waiting }

// begun reports whether every host of the site is known to be in the step.
func (s stage) begun() bool { return s != unopened && s != absent }

func (s stage) fault(h mesh.Host) Fault {
	switch s {
	case absent:
		return hostFault(h, Silent, "cannot be heard")
	case unopened:
		return hostFault(h, Late, "has not begun the step")
	case working, waiting:
		return hostFault(h, Late, "has not finished the step")
	}
	return Fault{h.Site, Late, "the sites have not agreed yet"}
}

func (r *round) suspect() Fault {
	if gone := r.gone(r.view); gone != 0 {
		return r.restartOf(gone)
	}
	// On a tie another site is blamed: this one's hosts are the ones waiting.
	worst, suspect := finished, Fault{}
	for i, p := range r.remotes {
		if p == nil {
			continue
		}
		s, f := r.parts[i].stage, r.ownWord(i)
		if r.quiet(p) {
			s, f = absent, absent.fault(p.host)
		}
		awaitsRelays := worst == finished && f.Cause == Silent
		if suspicion[s] > suspicion[worst] || (awaitsRelays && !suspect.exists() && !r.unchecked.exists()) {
			worst, suspect = s, f
		}
	}
	if s, _ := r.straggler(); !suspect.exists() || suspicion[s] > suspicion[worst] {
		return r.localSuspect()
	}
	return suspect
}

// ownWord returns what another site last said of its slowest host.
func (r *round) ownWord(position int) Fault {
	site := &r.parts[position]
	if site.suspect.exists() {
		return site.suspect
	}
	return site.stage.fault(r.cfg.Hosts[position][0])
}

// straggler returns this site's slowest host, with nil for the delegate itself.
func (r *round) straggler() (stage, *peer) {
	worst, who := r.own.progress(), (*peer)(nil)
	for i, p := range r.locals {
		s := r.hosts[i].progress()
		if !r.enrolled(p) || r.quiet(p) {
			s = absent
		}
		if suspicion[s] > suspicion[worst] {
			worst, who = s, p
		}
	}
	return worst, who
}

func (r *round) localSuspect() Fault {
	s, p := r.straggler()
	switch {
	case s == finished:
		return r.unchecked.or(s.fault(r.cfg.Self))
	case p == nil:
		return s.fault(r.cfg.Self)
	case !r.enrolled(p):
		return r.localRestart(p)
	}
	return s.fault(p.host)
}

func (r *round) localRestart(p *peer) Fault {
	if r.roster == nil {
		return Fault{p.host.Site, Restarted, "a host restarted while joining"}
	}
	return hostFault(p.host, Restarted, "restarted")
}

// restartOf blames the first of the delegates at these positions.
func (r *round) restartOf(gone mesh.SiteSet) Fault {
	return hostFault(r.cfg.Hosts[gone.Sites()[0]][0], Restarted, "restarted")
}

// restart returns a restart that calls for the final abort now.
func (r *round) restart() Fault {
	var f Fault
	voted := true
	if gone := r.gone(r.view); gone != 0 {
		f = r.restartOf(gone)
		for _, i := range gone.Sites() {
			voted = voted && r.parts[i].voted
		}
	}
	for i, p := range r.locals {
		if !r.enrolled(p) {
			f, voted = f.or(r.localRestart(p)), voted && r.hosts[i].voted
		}
	}
	if !f.exists() {
		return f
	}
	r.noteBreak(r.now)
	if voted && !r.reachedOrWakeAt(r.brokenAt.Add(min(reprieve, r.cfg.Patience))) {
		return Fault{}
	}
	return f
}

// silence blames a neighbour that has used up its Patience.
func (r *round) silence() Fault {
	for _, p := range r.neighbours {
		if r.silent(p) {
			return r.fair(absent.fault(p.host))
		}
	}
	return Fault{}
}

func (r *round) silent(p *peer) bool {
	opened := r.openedAt
	return !opened.IsZero() && r.reachedOrWakeAt(later(opened, p.heard).Add(r.cfg.Patience))
}

// fair turns a charge of silence on this site if it is the one cut off.
func (r *round) fair(f Fault) Fault {
	if f.Cause == Silent && 2*r.audible().Len() < len(r.remotes) {
		return Fault{r.cfg.Self.Site, Silent, "cut off from most sites"}
	}
	return f
}

// missTime is half the silence that a charge takes, so that a true charge finds it already noted.
func (r *round) missTime() time.Duration { return r.cfg.quietTime() / 2 }

// noteMissed records the delegates that this one cannot vouch for in this step.
func (r *round) noteMissed() {
	for i, p := range r.remotes {
		if p != nil && r.reachedOrWakeAt(p.heard.Add(r.missTime())) {
			site := &r.parts[r.site]
			site.missed = site.missed.With(mesh.Site(i))
		}
	}
}
