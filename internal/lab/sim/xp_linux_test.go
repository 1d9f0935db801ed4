package sim

import (
	"fmt"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/xp"
)

var line struct {
	sync.Mutex
	b [40][12]float64
}

func (s *script) timeline(peak func(from, to int) float64) (stop func()) {
	done, began := false, s.now
	if !xp.B("LINE") {
		return func() {}
	}
	const period = 50 * time.Millisecond
	var last [32][32]int
	var look func()
	look = func() {
		if done {
			return
		}
		line.Lock()
		b := &line.b[min(int((s.now-began)/(500*time.Millisecond)), 39)]
		b[11]++
		for from := range s.links {
			lead := s.relayAt[from][0].process
			row := lead.relay.core.Table(lead.now())[from]
			for to, l := range s.links[from] {
				if from == to {
					continue
				}
				r := float64(l.carried-last[from][to]) / period.Seconds()
				last[from][to] = l.carried
				if s.now == began {
					continue
				}
				k := 0
				if l.capacity < peak(from, to)/2 {
					k = 4
				}
				if at := s.now - began; at > 500*time.Millisecond && at < 4*time.Second && l.foresee(s.now-400*time.Millisecond) == l.capacity {
					busy := 0
					for _, h := range s.hostAt[from] {
						if h.process.host.core.Wait(mesh.Site(to)) > 0 {
							busy++
						}
					}
					xp.Note(fmt.Sprint("link low=", k/4, " wide=", peak(from, to) > 7e6, " hosts waiting ", busy), r/l.capacity)
				}
				if at := s.now - began; at < 5*time.Second {
					age := time.Duration(0)
					for age < time.Second && l.foresee(s.now-age-200*time.Millisecond) == l.capacity {
						age += 200 * time.Millisecond
					}
					xp.Note(fmt.Sprintf("belief low=%d age %.1f", k/4, age.Seconds()), row.Links[to].Capacity/0.93/l.capacity)
					if row.Links[to].Whole > 0 {
						xp.Note("shared", 1)
					}
				}
				bel := min(row.Links[to].Capacity/0.93, l.capacity)
				b[k] += l.capacity
				b[k+1] += bel
				b[k+2] += r
				b[k+3] += l.capacity * float64(row.Work.To[to].Total()) / row.Links[to].Capacity
			}
			for _, j := range row.Work.Jobs {
				b[8] += float64(j.Unassigned)
				b[9] += float64(j.Outstanding)
			}
		}
		line.Unlock()
		s.after(period, look)
	}
	look()
	return func() { done = true }
}

func printLine() {
	xp.Print()
	for i, b := range line.b {
		if b[11] > 0 {
			fmt.Printf("%4.1f n %3.0f | high: believed %.2f carried %.2f backlog %.2f | low: believed %.2f carried %.2f backlog %.2f | unassigned %4.1f outstanding %4.1f\n", float64(i)/2, b[11]/10,
				b[1]/b[0], b[2]/b[0], b[3]/b[0], b[5]/b[4], b[6]/b[4], b[7]/b[4], b[8]/b[11]/1e6, b[9]/b[11]/1e6)
		}
	}
}
