package sim

import (
	"flag"
	"fmt"
	"os"
	"strconv"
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
	text string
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
		if os.Getenv("ONE") == "1" && len(totals)%20 == 0 {
			var a, b, c string
			digit := func(x float64) string { return string("0123456789#ABCDEFGHIJKLMNOP"[min(max(int(x+0.5), 0), 26)]) }
			for from, links := range s.links {
				lead := s.relayAt[from][0].process
				row := lead.relay.core.Table(lead.now())[from]
				for to, l := range links {
					if from == to {
						continue
					}
					if len(totals) > 0 {
						i := from*len(links) + to
						a += digit(10 * (r.carried[i] - totals[len(totals)-20].carried[i]) / l.capacity / 0.1)
					}
					b += digit(10 * row.Links[to].Capacity / l.capacity / 0.95)
					c += digit(10 * float64(row.Work.To[to].Total()) / l.capacity)
				}
				a, b, c = a+" ", b+" ", c+" "
			}
			fmt.Printf("%4.1f use %s| belief %s| backlog %s\n", float64(len(totals))*0.005, a, b, c)
		}
		if os.Getenv("ONE") == "2" && len(totals)%20 == 0 && len(totals) > 0 {
			digit := func(x float64) string { return string("0123456789#ABCDEFGHIJKLMNOP"[min(max(int(x+0.5), 0), 26)]) }
			var a, b, c, d, e string
			for i := range r.carried {
				a += digit(10 * (r.carried[i] - totals[len(totals)-20].carried[i]) / max(r.capacity[i], 1) / 20)
			}
			lead := s.relayAt[0][0].process
			table := lead.relay.core.Table(lead.now())
			for i, row := range table {
				up := s.links[i][i].uplink.capacity
				b += digit(10 * row.Uplink.Out / up / 0.95)
				c += digit(10 * row.Uplink.In / up / 0.95)
				var out, in float64
				for k := range table {
					out, in = out+float64(row.Work.To[k].Total()), in+float64(table[k].Work.To[i].Total())
				}
				d, e = d+digit(10*out/up), e+digit(10*in/up)
			}
			if site, err := strconv.Atoi(os.Getenv("SITE")); err == nil {
				for to, l := range table[site].Links {
					e += fmt.Sprintf(" %.1f/%.1f:%dk", l.Capacity/1e6, s.links[site][to].capacity/1e6, table[site].Work.To[to].Total()/1000)
				}
				e += fmt.Sprint(" ", table[site].Loads, table[site].Work.Lags)
			}
			fmt.Printf("%4.1f use %s | belief %s %s | backlog %s %s\n", float64(len(totals))*0.005, a, b, c, d, e)
		}
		if totals = append(totals, r); !stopped {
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
