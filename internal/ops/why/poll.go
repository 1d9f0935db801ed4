package why

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// PollPeriod is how often a Poll wants to be ticked.
	PollPeriod = 10 * time.Millisecond
	// Answers go ahead of chunks, beside the votes of steps. So a site gets at most mostAsked
	// questions in a tick, and no more than have answers for a quarter of the way back.
	mostAsked   = 32
	answerShare = 0.25
	// An answer takes about plainAnswer bytes, and windowAnswer more for each window.
	plainAnswer  = 200
	windowAnswer = 250
	// A question is asked again after two round trips and retryTime, by another way.
	retryTime = 150 * time.Millisecond
	maxTries  = 16
)

// Poll puts questions to nodes, and collects the answers. It is a state machine, and not safe for concurrent use.
type Poll struct {
	calls    []*call
	first    uint64 // the number of the first call's first try
	patience time.Duration
	credit   [mesh.MaxSites]float64 // questions that each site may be sent
	table    mesh.Table             // the latest
	done     bool
}

// call is one question.
type call struct {
	trace.Question
	expected bool // its node has answered before
	began    time.Time
	tries    []time.Time

	answer      *trace.Answer
	sent, heard time.Time // of the try that was answered
}

func newPoll(calls []*call, patience time.Duration) *Poll {
	return &Poll{calls: calls, first: rand.Uint64(), patience: patience}
}

// Done reports whether every question has been answered, or given up.
func (p *Poll) Done() bool { return p.done }

// way is how a site is reached.
type way struct {
	routes [][]mesh.Site // the shortest, and then one that avoids its last link; none if there is no way
	trip   time.Duration
}

func wayTo(c *access.Client, to mesh.Site) (w way, capacity float64) {
	if int(to) >= len(c.Table) {
		return w, 0
	}
	route := c.PathTo(to)
	if route == nil {
		return w, 0
	}
	w.routes, capacity = [][]mesh.Site{route}, 1e9
	for i := 1; i < len(route); i++ {
		w.trip += c.Table[route[i-1]].Links[route[i]].RTT
		capacity = min(capacity, c.Table[route[i]].Links[route[i-1]].CapacityOrAssumed())
	}
	if n := len(route); n > 1 {
		others := func(a, b mesh.Site) bool { return c.LinkUp(a, b) && (a != route[n-2] || b != to) }
		if detour := c.Table.Shortest(route[0], to, others); detour != nil {
			w.routes = append(w.routes, detour)
		}
	}
	return w, capacity
}

// Tick sends the questions that are due, through a watcher's relays.
func (p *Poll) Tick(now time.Time, c *access.Client) {
	ways := map[mesh.Site]way{}
	p.table, p.done = c.Table, true
	for i, call := range p.calls {
		if call.answer != nil {
			continue
		}
		site := call.Node.Site
		w, known := ways[site]
		if !known {
			var capacity float64
			w, capacity = wayTo(c, site)
			size := float64(plainAnswer + windowAnswer*len(call.Windows))
			ways[site], p.credit[site] = w, min(p.credit[site]+answerShare*capacity*PollPeriod.Seconds()/size, mostAsked)
		}
		n := len(call.tries)
		due := n == 0 || (n < maxTries && now.Sub(call.tries[n-1]) >= retryTime+2*w.trip)
		if due && w.routes != nil && p.credit[site] >= 1 {
			p.credit[site]--
			p.send(now, c, i, w)
		}
		if call.began.IsZero() && (w.routes == nil || len(call.tries) > 0) {
			call.began = now
		}
		// A node that its own site does not hear gets one chance.
		wait := retryTime + 2*w.trip
		if call.expected || (w.routes != nil && listed(c.Table, call.Node)) {
			wait = p.patience + 2*w.trip
		}
		p.done = p.done && !call.began.IsZero() && now.Sub(call.began) >= wait
	}
}

func listed(table mesh.Table, node mesh.Subject) bool {
	row := &table[node.Site]
	if node.Role == mesh.HostRole {
		return row.Hosts.Has(node.ID)
	}
	return slices.Contains(row.Relays, uint8(node.ID)) || slices.Contains(row.Sick, uint8(node.ID))
}

// send takes the usual way at first. Later tries take other relays, lanes and sites, since the trouble may lie on that way.
func (p *Poll) send(now time.Time, c *access.Client, i int, w way) {
	call := p.calls[i]
	try := len(call.tries)
	call.tries = append(call.tries, now)
	route := w.routes[try%len(w.routes)]
	relay, _ := c.First(route, wire.Control, nil)
	if firsts := c.Firsts(route); try > 0 && len(firsts) > 0 {
		relay = firsts[(i+try/len(w.routes))%len(firsts)]
	}
	call.Number = p.first + uint64(i*maxTries+try)
	if relay != nil {
		relay.Send(now, call.Frame(route, uint8(try%wire.Turns)))
	}
}

// Receive borrows a frame that has passed Validate. Answers go to all who watch at a site, so it may be another's.
func (p *Poll) Receive(now time.Time, f *wire.Frame) {
	if f.Kind() != wire.KindTraceAnswer {
		return
	}
	answer, err := wire.Unseal[trace.Answer](f)
	n := answer.Number - p.first
	if err != nil || n >= uint64(len(p.calls)*maxTries) {
		return
	}
	call, try := p.calls[n/maxTries], int(n%maxTries)
	// A relay sees to it that a host speaks only in its own name.
	genuine := answer.Node == call.Node && f.Source() == mesh.Host{Site: call.Node.Site, ID: call.Node.ID}
	if genuine && call.answer == nil && try < len(call.tries) && len(answer.Sums) == len(call.Windows) {
		call.answer, call.sent, call.heard = &answer, call.tries[try], now
	}
}
