package sim

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

var studyAccount = flag.Duration("account", 0, "print what the links carried in each such span of a step, from its start and before its last result")

// accountTick is how often links are read.
const accountTick = 5 * time.Millisecond

// reading is what the links could carry in one tick and what they did, and what the relays gave them.
type reading struct {
	capacity, carried []float64 // by link
	sent              mesh.Sent
}

// account says where the links' time went, in the steps of all a study's worlds.
type account struct {
	mu    sync.Mutex
	steps [][]reading // each up to its last result
}

// watch reads the links until the function that it returns is told how long results took.
func (a *account) watch(s *script) (stop func(results time.Duration)) {
	var totals []reading
	var read func()
	stopped := false
	read = func() {
		var r reading
		for _, links := range narrowest(s.links) {
			for _, l := range links {
				r.capacity = append(r.capacity, l.capacity*accountTick.Seconds())
				r.carried = append(r.carried, float64(l.carried)-l.capacity*l.backlog(s.now).Seconds())
			}
		}
		for _, p := range s.live(relayRole) {
			r.sent.Add(p.relay.core.Stats().Link)
		}
		totals = append(totals, r)
		if !stopped {
			s.after(accountTick, read)
		}
	}
	read()
	return func(results time.Duration) {
		stopped = true
		step := totals[:min(int(results/accountTick), len(totals)-1)]
		for i, r := range step {
			for l := range r.carried {
				r.carried[l] = totals[i+1].carried[l] - r.carried[l]
			}
			for p := range r.sent {
				step[i].sent[p] = totals[i+1].sent[p] - min(r.sent[p], totals[i+1].sent[p])
			}
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.steps = append(a.steps, step)
	}
}

// narrowest returns the sites' uplinks and then their downlinks, if every site has them, and otherwise the links.
func narrowest(links [][]*link) [][]*link {
	var out, in []*link
	for site := range links {
		own := links[site][site]
		if own.uplink == nil {
			return links
		}
		out, in = append(out, own.uplink), append(in, own.downlink)
	}
	return [][]*link{out, {new(link)}, in}
}

// print gives seconds of the whole network, and each link's use in tenths.
func (a *account) print(span time.Duration) {
	const spans = 12
	per := int(span / accountTick)
	for i := range spans {
		a.printPart(fmt.Sprintf("from %v", time.Duration(i)*span), func(int) (int, int) { return i * per, (i + 1) * per })
	}
	a.printPart("between", func(n int) (int, int) { return spans * per, n - spans*per })
	for i := spans; i > 0; i-- {
		a.printPart(fmt.Sprintf("last %v", time.Duration(i)*span), func(n int) (int, int) { return n - i*per, n - (i-1)*per })
	}
	a.printPart("all", func(n int) (int, int) { return 0, n })
}

// printPart prints the mean of some of each step's readings.
func (a *account) printPart(name string, part func(readings int) (from, to int)) {
	links := len(a.steps[0][0].capacity)
	capacity, carried, seconds := make([]float64, links), make([]float64, links), 0.0
	var sent mesh.Sent
	for _, step := range a.steps {
		from, to := part(len(step))
		for i := max(from, 0); i < min(to, len(step)); i++ {
			for l := range links {
				capacity[l], carried[l] = capacity[l]+step[i].capacity[l], carried[l]+step[i].carried[l]
			}
			sent.Add(step[i].sent)
			seconds += accountTick.Seconds() / float64(len(a.steps))
		}
	}
	if seconds == 0 {
		return
	}
	var text strings.Builder
	for l := range links {
		if capacity[l] == 0 {
			text.WriteByte(' ')
		} else {
			text.WriteByte("0123456789#"[min(max(int(10*carried[l]/capacity[l]+0.5), 0), 10)])
		}
	}
	whole := sumOf(capacity) / seconds
	fmt.Fprintf(&text, " idle %.3f", seconds-sumOf(carried)/whole)
	for p, bytes := range sent {
		fmt.Fprintf(&text, " %v %.3f", mesh.Purpose(p), float64(bytes)/whole)
	}
	fmt.Printf("%-11s%s\n", name, &text)
}
