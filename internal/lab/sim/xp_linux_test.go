package sim

import (
	"fmt"
	"github.com/braid-net/braid/internal/xp"
	"time"
)

func (s *script) timeline() {
	if xp.F("TL", 0) == 0 {
		return
	}
	const period = 200 * time.Millisecond
	var last [8][8]int
	var look func()
	look = func() {
		var c, cap, b, w, bk [2]float64
		var n, idle [2]int
		t := s.relayAt[0][0].process
		table := t.relay.core.Table(t.now())
		for i := range s.links {
			for j, l := range s.links[i] {
				if i == j || l == nil {
					continue
				}
				k := 0
				if l.queue < 100*time.Millisecond {
					k = 1
				}
				r := float64(l.carried-last[i][j]) / period.Seconds()
				last[i][j] = l.carried
				c[k] += r
				cap[k] += l.capacity
				n[k]++
				b[k] += table[i].Links[j].Capacity
				w[k] += table[i].Links[j].Wait.Seconds()
				bk[k] += float64(table[i].Work.To[j].Total())
				if r < 0.3*l.capacity {
					idle[k]++
				}
			}
		}
		var out, un uint64
		for _, j := range table[0].Work.Jobs {
			out += j.Outstanding
			un += j.Unassigned
		}
		if c[0]+c[1] > 3e6 {
			fmt.Printf("%6.2f high %2d use %.2f bel %.2f idle %2d backlog %4.1fMB | low use %.2f bel %.2f wait %.2f backlog %4.1fMB | out %5.1f window %5.1f resent %v\n", s.now.Seconds(), n[1], c[1]/cap[1], b[1]/cap[1], idle[1], bk[1]/1e6, c[0]/cap[0], b[0]/cap[0], w[0]/float64(n[0]), bk[0]/1e6, float64(out)/1e6, (float64(out)-float64(un))/1e6, s.stats().ResentFor)
		}
		s.after(period, look)
	}
	look()
}
