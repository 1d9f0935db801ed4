package sim

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// striker inflicts a scenario's faults as the lab does: at every target, stacked, and each undone by itself.
type striker struct {
	*script
	sc     *scenario.Scenario
	active map[any][]*scenario.Fault // by *machine or *link
}

func (s *script) newStriker(sc *scenario.Scenario) *striker {
	return &striker{s, sc, map[any][]*scenario.Fault{}}
}

// schedule sets off the faults of a step that the last site will enter after a time.
func (s *striker) schedule(step int, entry time.Duration) {
	for _, f := range s.sc.Faults {
		if f.Step != step {
			continue
		}
		for _, victim := range s.victims(f) {
			s.after(entry+scenario.Seconds(f.AfterS), func() {
				s.active[victim] = append(s.active[victim], &f)
				s.apply(victim, f.Do)
			})
			if f.ForS > 0 {
				s.after(entry+scenario.Seconds(f.AfterS+f.ForS), func() {
					s.active[victim] = slices.DeleteFunc(s.active[victim], func(other *scenario.Fault) bool { return other == &f })
					s.apply(victim, f.Do)
				})
			}
		}
	}
}

func (s *striker) victims(f scenario.Fault) (all []any) {
	for _, name := range f.Targets {
		target, err := scenario.ParseTarget(name)
		s.expect(err == nil, "%v", err)
		if target.Kind == scenario.KindLink {
			from, to := ends(s.sc, target.Site, target.To)
			all = append(all, s.links[from][to])
		}
		for _, m := range s.machines {
			kind := [...]string{scenario.KindRelay, scenario.KindHost, scenario.KindController}[m.role]
			running := [...]int{s.relays[m.site], s.hosts[m.site], 1}[m.role]
			if m != s.controllers[1] && target.Names(kind, s.sc.Sites[m.site].Name, m.id, running) {
				all = append(all, m)
			}
		}
	}
	return all
}

// apply brings a victim up to date, after a fault of some kind has begun or ended.
func (s *striker) apply(victim any, do string) {
	m, isMachine := victim.(*machine)
	if !isMachine {
		s.impair(victim.(*link))
		return
	}
	has := func(kinds ...string) bool {
		return slices.ContainsFunc(s.active[m], func(f *scenario.Fault) bool { return slices.Contains(kinds, f.Do) })
	}
	switch do {
	case scenario.Kill, scenario.PowerLoss:
		s.expect(m.role != hostRole, "a host's death is imitated only by TestElasticScenario")
		switch {
		case !has(scenario.Kill, scenario.PowerLoss):
			s.start(m)
		case do == scenario.Kill:
			s.kill(m)
			m.disk = disk{}
		default:
			s.powerOff(m)
		}
	case scenario.Pause:
		if has(do) {
			s.pause(m)
		} else {
			s.resume(m)
		}
	case scenario.Isolate:
		s.isolate(m, has(do), has(do))
	case scenario.Loss, scenario.Delay, scenario.Slow, scenario.Starve, scenario.Steal, scenario.Packets:
		var ill scenario.Illness
		for _, f := range s.active[m] {
			ill.Add(*f)
		}
		s.sicken(m, ill)
	default:
		s.expect(false, "the fault %q of a machine is not imitated here", do)
	}
}

// impair gives a link its usual state, and its faults.
func (s *striker) impair(l *link) {
	l.linkSpec, l.cut, l.mtu = l.usual, false, 0
	var ill scenario.Illness
	for _, f := range s.active[l] {
		ill.Add(*f)
		l.cut = l.cut || f.Do == scenario.Cut
		if share := map[string]*float64{scenario.Corrupt: &l.corrupt, scenario.Duplicate: &l.duplicate, scenario.Reorder: &l.reorder}[f.Do]; share != nil {
			*share += (1 - *share) * f.Pct / 100
		}
	}
	l.loss, l.delay, l.mtu = l.loss+(1-l.loss)*ill.Loss, l.delay+ill.Delay, min(ill.MTU, pathMTU)
}
