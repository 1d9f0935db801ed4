package lab

import (
	"math"
	"time"
)

// churn measures how much traffic changes path from one second to the next.
// For a site pair that is the total-variation distance between two seconds'
// shares; pairs count by their bytes, and seconds count equally.
type churn struct {
	sum     float64
	seconds int
}

type sitePair struct{ from, to string }

// traffic is the bytes sent in one second, by site pair and then by path.
type traffic map[sitePair]map[string]float64

// add counts the whole seconds of a step in which every sender was busy.
func (c *churn) add(r *record) {
	for second := 1; second < int(r.busyFor()/time.Second); second++ {
		if share, ok := moved(r.traffic(second-1), r.traffic(second)); ok {
			c.sum += share
			c.seconds++
		}
	}
}

func (c *churn) perSecond() float64 { return c.sum / float64(max(c.seconds, 1)) }

// traffic returns what was sent in the given second of the step.
func (r *record) traffic(second int) traffic {
	sent := traffic{}
	for host, checked := range r.checked {
		before, sampled := checked.Paths[second]
		if !sampled { // the host was paused, or not yet restarted
			continue
		}
		earlier := map[[2]string]uint64{}
		for _, use := range before {
			earlier[[2]string{use.To, use.Via}] = use.Bytes
		}
		for _, use := range checked.Paths[second+1] {
			pair := sitePair{host.Site, use.To}
			if sent[pair] == nil {
				sent[pair] = map[string]float64{}
			}
			sent[pair][use.Via] += float64(use.Bytes - earlier[[2]string{use.To, use.Via}])
		}
	}
	return sent
}

// moved returns the share of traffic that changed path, if any pair sent in
// both seconds.
func moved(before, after traffic) (share float64, ok bool) {
	var changed, all float64
	for pair, now := range after {
		then := before[pair]
		thenTotal, nowTotal := sumOf(then), sumOf(now)
		if thenTotal == 0 || nowTotal == 0 {
			continue
		}
		for path, bytes := range now {
			changed += math.Max(bytes-then[path]/thenTotal*nowTotal, 0)
		}
		all += nowTotal
	}
	if all == 0 {
		return 0, false
	}
	return changed / all, true
}

func sumOf(paths map[string]float64) float64 {
	var sum float64
	for _, bytes := range paths {
		sum += bytes
	}
	return sum
}
