package planner

import "slices"

const (
	// spreadRounds of scaling bring the flows within about 1% of their limits.
	spreadRounds = 200
	// spreadLoss is the most makespan that spreading may cost.
	spreadLoss = 0.015
)

// spread shares the demands out evenly over routes that are equally good.
//
// A linear program picks a corner: of three senders with the same two detours,
// it gives one sender the first and another the second. A swing in either
// detour then hits one sender alone, and the next solution may be another
// corner. Among the flows that give each demand the same total, this finds
// those closest (in relative entropy) to a split by route capacity. They
// change smoothly with the inputs, and absorb a swing with no new plan.
func spread(net *network, lim *limits, demands []demand, used, alternatives []flow) []flow {
	if len(alternatives) == 0 {
		return used
	}
	want := totals(used, len(demands))
	flows := slices.Concat(used, alternatives)
	crossing := make([][]int, len(lim.capacity)) // by row: the flows that use it
	for i, f := range flows {
		flows[i].rate = f.route.narrowest(net.capacity)
		for _, e := range lim.appendEntries(nil, f.route) {
			crossing[e.Row] = append(crossing[e.Row], i)
		}
	}
	squeeze := slices.Repeat([]float64{1}, len(crossing)) // how far each row has scaled its flows down
	for range spreadRounds {
		have := totals(flows, len(demands))
		for i, f := range flows {
			flows[i].rate *= want[f.demand] / have[f.demand]
		}
		for row, members := range crossing {
			load := 0.0
			for _, i := range members {
				load += flows[i].rate
			}
			scale := min(lim.capacity[row]*lim.unit/load, 1/squeeze[row])
			squeeze[row] *= scale
			for _, i := range members {
				flows[i].rate *= scale
			}
		}
	}
	flows = prune(flows, len(demands))
	for d, rate := range totals(lim.fill(flows), len(demands)) {
		if !(rate >= want[d]*(1-spreadLoss)) {
			return used
		}
	}
	return flows
}
