package why

// Mean returns a report whose tables are the means of some steps'. It has no links, and blames nothing.
func Mean(reports []*Report) *Report {
	of := func(f func(*Report) float64) float64 { return mean(each(reports, f)) }
	whole := func(f func(*Report) int) int { return count(of(func(r *Report) float64 { return float64(f(r)) })) }
	shares := func(f func(*Report) map[string]float64) map[string]float64 {
		means, known := map[string]float64{}, those(reports, func(r *Report) bool { return f(r) != nil })
		for _, r := range known {
			for name, v := range f(r) {
				means[name] += v / float64(len(known))
			}
		}
		return means
	}
	m := &Report{SyncS: of(func(r *Report) float64 { return r.SyncS }), LeastS: mean(those(each(reports, func(r *Report) float64 { return r.LeastS }), func(s float64) bool { return s > 0 })),
		WaitsS: shares(func(r *Report) map[string]float64 { return r.WaitsS }), Resent: map[string]int{},
		Duplicates: whole(func(r *Report) int { return r.Duplicates })}
	for reason := range reports[0].Resent {
		m.Resent[reason] = whole(func(r *Report) int { return r.Resent[reason] })
	}
	for i, first := range reports[0].Phases {
		time := func(f func(Phase) *float64) *float64 {
			known := those(reports, func(r *Report) bool { return f(r.Phases[i]) != nil })
			if len(known) < len(reports) {
				return nil
			}
			return new(of(func(r *Report) float64 { return *f(r.Phases[i]) }))
		}
		m.Phases = append(m.Phases, Phase{first.Name, whole(func(r *Report) int { return r.Phases[i].Reached }),
			time(func(p Phase) *float64 { return p.HalfS }), time(func(p Phase) *float64 { return p.MostS }), time(func(p Phase) *float64 { return p.LastS })})
	}
	for i, first := range reports[0].Roles {
		m.Roles = append(m.Roles, Role{Name: first.Name, Nodes: whole(func(r *Report) int { return r.Roles[i].Nodes }),
			Processors:     shares(func(r *Report) map[string]float64 { return r.Roles[i].Processors }),
			Held:           shares(func(r *Report) map[string]float64 { return r.Roles[i].Held }),
			SentMbps:       of(func(r *Report) float64 { return r.Roles[i].SentMbps }),
			BusiestMbps:    of(func(r *Report) float64 { return r.Roles[i].BusiestMbps }),
			DroppedFrames:  whole(func(r *Report) int { return r.Roles[i].DroppedFrames }),
			DroppedPackets: whole(func(r *Report) int { return r.Roles[i].DroppedPackets }),
			Retransmitted:  whole(func(r *Report) int { return r.Roles[i].Retransmitted })})
	}
	return m
}
