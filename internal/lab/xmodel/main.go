// Command xmodel is a rough model of a step, chunk by chunk, with the real planner.
package main

import (
	"container/heap"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/control/planner"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/knob"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const N, chunk, dt = 12, 57344.0, 0.002

var (
	kLook, kLater, kCrit               = knob.F("LOOK", .3), knob.F("LATER", 1), knob.F("CRIT", 0)
	kFifo, kSerial                     = knob.F("FIFO", .055), knob.F("SERIAL", .022)
	kLag, kNoise                       = knob.F("LAG", .25), knob.F("NOISE", .06)
	kPar, kMargin                      = knob.F("PAR", .3), knob.F("MARGIN", 3)
	kDetour, kOmni                     = knob.F("DETOUR", .04), knob.F("OMNI", 0)
	kStill, kDeal                      = knob.F("STILL", 0), knob.F("DEAL", 0)
	kEarly, kFirst                     = knob.F("EARLY", 0), knob.F("FIRST", 0)
	kRefer, kOwed                      = knob.F("REFER", -1), knob.F("OWED", 1)
	kMax, kParSum                      = knob.F("MAX", 0), knob.F("PARSUM", 0)
	kToll, kPress                      = knob.F("TOLL", .6), knob.F("PRESS", .15)
	kDyn, kSumWin                      = knob.F("DYN", 0), knob.F("SUMWIN", 0)
	kSteal, kOpen, kTerm, kPool        = knob.F("STEAL", 0), knob.F("OPEN", .11), knob.F("TERM", 0), knob.F("POOL", 0)
	kLate                              = knob.F("LATE", 0)
	kDTail, kParT, kEndToll, kRAny     = knob.F("DTAIL", 0), knob.F("PART", 0), knob.F("ENDTOLL", 0), knob.F("RANY", 0)
	kThU, kThN, kLent, kSoon, kCtl     = knob.F("THU", 0), knob.F("THN", 1), knob.F("LENT", 2), knob.F("SOON", .6), knob.F("CTL", 50)
	kEager, kIdle, kFlip               = knob.F("EAGER", 0), knob.F("IDLE", dt), knob.F("FLIP", 0)
	kThL, kLastW, kThI, kStartW, kWait = knob.F("THL", 1e-5), knob.F("LASTW", 0), knob.F("THI", 1), knob.F("STARTW", 0), knob.F("WAIT", 0)
	kThUI, kDStart                     = knob.F("THUI", 1), knob.F("DSTART", 0)
	kRamp, kDMid                       = knob.F("RAMP", 0), knob.F("DMID", 0)
	kROwed                             = knob.F("ROWED", 1)
)

type slice struct {
	root       int
	up, down   [N]int
	wait       [N]int
	at         float64
	sent       uint32
	copies     int
	parked     [N][]*msg
	depth      [N]float64
	late, way1 float64
	has        [N]float64 // when it is expected there; 0 if not sent
	way        [2][N]float64
}
type msg struct {
	s        *slice
	kind     int // 0 sum, 1 result, 2 assignment, 3 referral
	to, at   int
	set, got uint32
	key      float64
	referred bool
	urgent   bool
}

func (m *msg) after(c int) bool {
	for v := range N {
		if m.set>>v&1 == 1 && m.s.depth[v] <= m.s.depth[c] {
			return false
		}
	}
	return true
}

type pq []*msg

func (q pq) Len() int           { return len(q) }
func (q pq) Less(i, j int) bool { return q[i].key < q[j].key }
func (q pq) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *pq) Push(x any)        { *q = append(*q, x.(*msg)) }
func (q *pq) Pop() any          { m := (*q)[len(*q)-1]; *q = (*q)[:len(*q)-1]; return m }

type link struct {
	spec                                   *scenario.Link
	delay, loss, cap, free, err, bel, busy float64
	owed                                   float64
	since                                  float64
	q                                      pq
	carried                                float64
}
type seen struct{ cap, owed, ready, wait float64 }
type snap [N][N]seen
type world struct {
	n        int
	l        [N][N]link
	now      float64
	ev       pq
	snaps    []snap
	view     [N]snap
	r        *rand.Rand
	missing  [N]int
	end      [N]float64
	rate     float64
	lat      float64
	bytes    float64
	referred [N][N][N]float64
	lack     [N][]*slice
	need     [N]int
	lent     [N][N][N]float64
	summing  int
}

func shards(loss, margin float64) int {
	e := 40 * loss
	return int(math.Round((e+margin*math.Sqrt(e))/(1-loss) + min(margin*margin/10, 40*margin*e)))
}
func (w *world) post(m *msg, at float64) { m.key = at; heap.Push(&w.ev, m) }
func (w *world) cross(a, b int, m *msg) {
	l := &w.l[a][b]
	spare := 0
	if m.urgent {
		spare = shards(l.loss, kMargin)
	}
	if th := map[bool]float64{true: kThU, false: kThN}[m.urgent]; th > 0 {
		spare = 0
		if m.urgent && l.since == 0 {
			l.since = w.now
		}
		if m.urgent && kRamp > 0 && w.now > l.since+kRamp {
			th = kThL
		}
		if float64(w.missing[a])*chunk < kLastW*w.rate {
			th = kThL
		}
		if w.now < kStartW {
			th = min(th, .005)
		}
		if l.free < w.now+.005 {
			th = min(th, kThI)
			if m.urgent {
				th = min(th, kThUI)
			}
		}
		for p := 41 * l.loss * math.Exp(-41*l.loss); p*(2*l.delay+.02) > th; p *= float64(41+spare) * l.loss / float64(spare+1) {
			spare++
		}
	}
	lost := 0
	for p := w.r.Float64(); p > math.Exp(-float64(40+spare)*l.loss); p *= w.r.Float64() {
		lost++
	}
	size, extra := float64(40+spare), 0.0
	if lost > spare {
		size, extra = size+float64(lost-spare), 2*l.delay+.02
		if !m.urgent && w.r.Float64() < l.loss*float64(lost) {
			extra *= 2
		}
	}
	w.bytes += size / 40
	l.carried += size / 40 * chunk
	l.free = max(l.free, w.now) + size/40*chunk/l.cap
	m.at = b
	w.post(m, l.free+l.delay+kSerial+extra)
}
func (w *world) queue(a int, m *msg) {
	m.key = m.s.at + kLater*float64(m.kind)
	if m.kind == 0 {
		m.key -= m.s.way1 * kCrit * m.s.way[0][a]
	} else {
		m.key -= m.s.way1 * kCrit * m.s.way[1][m.to]
		if m.set == 1<<m.to {
			m.key += kTerm
		}
	}
	heap.Push(&w.l[a][m.to].q, m)
}
func (w *world) hold(a int, s *slice, set, got uint32) {
	w.missing[a]--
	w.end[a] = w.now
	s.has[a] = w.now
	if a == s.root {
		w.summing--
	}
	if kDyn > 0 {
		for b := range w.n {
			if a == s.root && b != a {
				w.lack[b] = append(w.lack[b], s)
			}
		}
		return
	}
	got |= 1 << a
	others, toll := set&^(1<<a), kToll
	for b := range w.n {
		if b != s.root && s.down[b] == a {
			w.l[a][b].owed--
			if others>>b&1 == 1 && float64(len(w.l[a][b].q))*chunk/w.l[a][b].bel > kPress {
				toll = .05
			}
		}
	}
	if float64(w.missing[a])*chunk < w.rate*kEndToll {
		toll = .01
	}
	for _, m := range s.parked[a] {
		w.queue(a, m)
	}
	var arr [N]float64
	var par, hop [N]int
	var on [N]uint32
	for i := range arr {
		arr[i] = 1e9
	}
	arr[a] = 0
	for nw := a; others != 0; {
		so := -1
		for b := range w.n {
			if others>>b&1 == 0 {
				continue
			}
			v := w.view[a][nw][b]
			at := max(arr[nw], v.owed/v.cap) + w.l[nw][b].delay + v.wait
			if s.down[b] != nw {
				at += toll
			}
			if l := &w.l[a][b]; kEager > 0 && nw == a && (s.down[b] == a || (len(l.q) == 0 && l.free < w.now+kIdle)) {
				at = float64(len(l.q))*chunk/l.bel + max(l.free-w.now, 0) + l.delay
				if s.down[b] != a {
					at += kEager
				}
			}
			if at < arr[b] {
				arr[b], par[b] = at, nw
			}
			if so < 0 || arr[b] < arr[so] {
				so = b
			}
		}
		nw, others = so, others&^(1<<so)
		hop[nw] = nw
		if par[nw] != a {
			hop[nw] = hop[par[nw]]
		}
		on[hop[nw]] |= 1 << nw
	}
	for b := range w.n {
		if on[b] != 0 {
			w.l[a][b].owed++
			w.queue(a, &msg{s: s, kind: 1, to: b, set: on[b], got: got})
		}
	}
}
func (w *world) arrive(m *msg) {
	a, s := m.at, m.s
	switch {
	case m.kind == 3:
		m.kind = 1
		w.l[a][m.to].owed++
		if s.has[a] > 0 {
			w.queue(a, m)
		} else {
			s.parked[a] = append(s.parked[a], m)
		}
	case m.to != a:
		w.cross(a, m.to, m)
	case m.kind == 1:
		w.hold(a, s, m.set, m.got)
	default:
		if m.kind == 2 {
			for b := range w.n {
				if b != s.root && s.down[b] == a {
					if kDyn > 0 {
						w.need[b]++
					} else {
						w.l[a][b].owed++
					}
				}
			}
			if a != s.root {
				w.l[a][s.up[a]].owed++
			}
		}
		if s.wait[a]--; s.wait[a] > 0 {
			return
		}
		if a == s.root {
			w.hold(a, s, 1<<w.n-1, 0)
		} else {
			w.queue(a, &msg{s: s, to: s.up[a]})
		}
	}
}
func (w *world) take(a, b, i int) *msg {
	l := &w.l[a][b]
	m := heap.Remove(&l.q, i).(*msg)
	l.owed--
	m.urgent = float64(w.missing[a])*chunk <= w.rate*(3*w.lat+kPar+kParSum*float64(1-m.kind))
	if kParT > 0 && m.set == 1<<b {
		m.urgent = float64(w.missing[a])*chunk <= w.rate*(3*w.lat+kPar-kParT)
	}
	return m
}
func (w *world) serve(a, b int) {
	l := &w.l[a][b]
	for len(l.q) > 0 && l.free-w.now < (kFifo-.015+4*chunk/l.bel)*min(l.bel/l.cap, 4) {
		w.cross(a, b, w.take(a, b, 0))
	}
	for kDyn > 0 && l.free < w.now+kDyn {
		best := -1
		for i, s := range w.lack[b] {
			if s.has[a] > 0 && (best < 0 || s.copies < w.lack[b][best].copies) {
				best = i
			}
		}
		if best < 0 {
			break
		}
		s := w.lack[b][best]
		w.lack[b] = slices.Delete(w.lack[b], best, best+1)
		s.copies++
		w.need[b]--
		w.cross(a, b, &msg{s: s, kind: 1, to: b, urgent: float64(w.missing[a])*chunk <= w.rate*(3*w.lat+kPar)})
	}
	for kSteal > 0 && l.free < w.now+kIdle {
		var best *msg
		most := 0.0
		for c := range w.n {
			for x := range w.n {
				o := &w.l[c][x]
				t := float64(len(o.q)) * chunk / o.cap
				if x == b || len(o.q) == 0 || (c != a && kSteal < 2) || t <= most {
					continue
				}
				for i := len(o.q) - 1; i >= 0; i-- {
					if m := o.q[i]; m.kind == 1 && m.s.has[a] > 0 && m.set>>b&1 == 1 {
						best, most = m, t
						break
					}
				}
			}
		}
		if best == nil {
			break
		}
		m := &msg{s: best.s, kind: 1, to: b, urgent: float64(w.missing[a])*chunk <= w.rate*(3*w.lat+kPar)}
		for v := range w.n {
			for u := v; u != m.s.root && v != best.to; u = m.s.down[u] {
				if u == b {
					m.set |= best.set & (1 << v)
				}
			}
		}
		if o, y := &w.l[a][best.to], w.view[a][b][best.to]; kFlip > 0 && most+o.delay+o.free-w.now > kFlip+max(l.delay, (y.ready+.6*(y.owed-y.ready))/y.cap)+y.wait+w.l[b][best.to].delay {
			m = w.take(a, best.to, slices.Index(o.q, best))
			m.to = b
		} else {
			best.set &^= m.set
		}
		w.cross(a, b, m)
	}
	for kOmni > 0 && l.free < w.now+dt {
		bc, bi, most := -1, 0, l.delay
		for c := range w.n {
			o := &w.l[c][b]
			if t := o.delay + o.free - w.now + float64(len(o.q))*chunk/o.cap; len(o.q) > 0 && t > most {
				for i := len(o.q) - 1; i >= 0; i-- {
					if m := o.q[i]; m.kind == 1 && m.s.has[a] > 0 {
						bc, bi, most = c, i, t
						break
					}
				}
			}
		}
		if bc < 0 {
			break
		}
		w.cross(a, b, w.take(bc, b, bi))
	}
}
func (w *world) detour(a, b int) {
	l := &w.l[a][b]
	for c := range w.n {
		w.lent[a][c][b] *= 1 - dt/.25
		for kRefer >= 0 && c != a && c != b && len(l.q) > 0 {
			y := w.view[a][c][b]
			if l.delay+w.view[a][a][b].wait+float64(len(l.q))*chunk/l.bel < kRefer+max(w.l[a][c].delay, y.ready/y.cap+y.wait)+kLent*w.lent[a][c][b]/y.cap+w.l[c][b].delay {
				break
			}
			i := len(l.q) - 1
			for ; i >= 0; i-- {
				if m := l.q[i]; m.kind == 1 && !m.referred && m.set>>c&1 == 0 && (m.got>>c&1 == 1 || (kRAny > 0 && m.after(c))) {
					break
				}
			}
			if i < 0 {
				break
			}
			m := w.take(a, b, i)
			m.kind, m.at, m.referred = 3, c, true
			w.lent[a][c][b] += chunk
			w.post(m, w.now+w.l[a][c].delay+.012)
		}
	}
	for len(l.q) > 0 && w.now > kDStart {
		latest, best := l.delay+w.view[a][a][b].wait+float64(len(l.q))*chunk/l.bel-kDetour, -1
		if float64(w.missing[a])*chunk > w.rate*.5 {
			latest -= kDMid
		}
		for c := range w.n {
			if c == a || c == b || w.l[a][c].free-w.now >= kFifo {
				continue
			}
			x, y := w.view[a][a][c], w.view[a][c][b]
			bx, by := (x.ready+kOwed*(x.owed-x.ready))/x.cap, (y.ready+kOwed*(y.owed-y.ready))/y.cap
			at := w.l[a][c].delay + w.l[c][b].delay + x.wait + y.wait + bx + by
			if kMax > 0 {
				at = max(bx+x.wait+w.l[a][c].delay, by+y.wait-(kMax-1)*.1) + w.l[c][b].delay
			}
			if at < latest && w.referred[a][c][b] < w.now+.1 {
				best, latest = c, at
			}
		}
		if best < 0 {
			return
		}
		r := &w.referred[a][best][b]
		*r = max(*r, w.now) + 2*chunk/min(w.l[a][best].bel, w.l[best][b].bel)
		w.cross(a, best, w.take(a, b, int(kDTail)*(len(l.q)-1)))
	}
}
func (w *world) table(v *snap, unassigned int) mesh.Table {
	t := make(mesh.Table, w.n)
	for a := range t {
		t[a] = mesh.NewRow(w.n)
		t[a].Age = 0
		for b := range t {
			if a != b {
				t[a].Links[b] = mesh.Link{Up: true, Capacity: v[a][b].cap, RTT: time.Duration(2e9 * w.l[a][b].delay), Wait: time.Duration(1e9 * v[a][b].wait)}
				t[a].Work.To[b].Tree = uint64(max(v[a][b].ready+kROwed*(v[a][b].owed-v[a][b].ready)+kWait*v[a][b].wait*v[a][b].cap, 0))
			}
		}
	}
	t[0].Work.AddJob(mesh.JobWork{Sites: mesh.Below(w.n), Unassigned: uint64(unassigned) * chunk, Outstanding: uint64(w.missing[0]) * chunk})
	return t
}

var bound float64

type result struct{ sync, bytes, idle0, idleMid, idleEnd float64 }

func step(sc *scenario.Scenario, start float64, seed uint64) result {
	const scale = 20
	n := len(sc.Sites)
	w := &world{n: n, r: rand.New(rand.NewPCG(seed, 1))}
	for i := range sc.Links {
		s := &sc.Links[i]
		a, _ := sc.SiteIndex(s.From)
		b, _ := sc.SiteIndex(s.To)
		w.l[a][b] = link{spec: s, delay: s.RTTMs / 2e3, loss: s.LossPct / 100, err: kNoise * (.6 + w.r.NormFloat64())}
	}
	capAt := func(l *link, t float64) float64 {
		m, _ := l.spec.Mbps.At(start+sc.PeriodS+t*(1-kStill), sc.PeriodS)
		return max(m, 10) * 1e6 / 8 / scale * .945
	}
	total := int(float64(sc.Job.Bytes) * .84 / scale / chunk)
	left := total
	for a := range n {
		w.missing[a] = total
	}
	p := planner.New(planner.Config{Sites: n, JobSites: mesh.Below(n)})
	var mix mesh.Packing
	var turn float64
	var idle []float64
	var debt, share [N][N]float64
	var rows [][][]float64
	for tick := 0; slices.Max(w.missing[:]) > 0 && w.now < 10; tick++ {
		w.now = float64(tick)*dt + 1e-9
		if tick%10 == 0 {
			var s snap
			var caps, used float64
			var row [][]float64
			for a := range n {
				for b := range n {
					l := &w.l[a][b]
					if a != b {
						l.cap = capAt(l, w.now)
						if l.free > w.now+.01 {
							l.busy += .02
						}
						if l.busy > 2*l.delay+.1 {
							l.bel = capAt(l, w.now-2*l.delay-kLag) * (1 + .02*w.r.NormFloat64())
						} else {
							l.bel = capAt(l, -kSoon) * (1 + l.err)
						}
						s[a][b] = seen{l.bel, l.owed * chunk, float64(len(l.q)) * chunk, max(l.free-w.now, 0) * l.cap / l.bel}
						in := 0.0
						for c := range n {
							in += w.l[c][b].bel
						}
						s[a][b].owed += float64(w.need[b]) * chunk * l.bel / in
						caps, used = caps+l.cap*.02, used+l.carried
					}
					row = append(row, []float64{l.cap, l.carried / .02, 0, l.bel * .955, s[a][b].ready, s[a][b].owed, s[a][b].wait})
					l.carried = 0
				}
			}
			rows = append(rows, row)
			if tick > 0 {
				idle = append(idle, .02*(1-used/caps))
			}
			w.snaps = append(w.snaps, s)
			for v := range n {
				for a := range n {
					w.view[v][a] = w.snaps[max(len(w.snaps)-1-int((w.l[a][v].delay+.06)/.02), 0)][a]
				}
			}
		}
		if tick%int(kCtl) == 0 && left > 0 {
			mix = p.Plan(time.Unix(1e6, int64(w.now*1e9)), w.table(&w.view[0], left)).Packings[0]
			w.rate, w.lat = mix.Rate, mix.Latency.Seconds()
			if tick == 0 {
				bound += float64(total) * chunk / w.rate
			}
			share = [N][N]float64{}
			for _, t := range mix.Trees {
				for v := range n {
					share[v][t.Reduce[v]] += t.Weight
					share[t.Spread[v]][v] += t.Weight
				}
			}
		}
		window := w.rate * (2*w.lat + kLook) / chunk
		if tick == 0 {
			window += w.rate * kFirst / chunk
		}
		for left > 0 && (float64(w.missing[0]-left) < window || float64(left)*chunk < kEarly*w.rate || float64(w.summing)*chunk < kSumWin*w.rate) {
			_, turn = math.Modf(turn + math.Phi)
			t, sum := mix.Trees[0], 0.0
			for _, t = range mix.Trees {
				if sum += t.Weight; sum > turn {
					break
				}
			}
			_ = debt
			s := &slice{root: int(t.Root), at: w.now + float64(total-left)*1e-7}
			for v := range n {
				s.up[v], s.down[v] = int(t.Reduce[v]), int(t.Spread[v])
			}
			if float64(total-left)*chunk > kOpen*w.rate {
				s.late = 1
			}
			if float64(left)*chunk < kLate*w.rate || kLate == 0 {
				s.way1 = 1
			}
			w.begin(s)
			left--
			w.summing++
		}
		for len(w.ev) > 0 && w.ev[0].key <= w.now {
			w.arrive(heap.Pop(&w.ev).(*msg))
		}
		for _, do := range []func(a, b int){w.serve, w.detour} {
			for a := range n {
				for b := range n {
					if a != b {
						do(a, b)
					}
				}
			}
		}
	}
	var res result
	for a := range n { // the commit
		var heard []float64
		for b := range n {
			var all float64
			for c := range n {
				all = max(all, w.end[c]+w.l[c][b].delay)
			}
			heard = append(heard, all+w.l[b][a].delay)
		}
		slices.Sort(heard)
		res.sync = max(res.sync, heard[n/2])
	}
	for i, x := range idle {
		switch {
		case i < 25:
			res.idle0 += x
		case i < len(idle)-30:
			res.idleMid += x
		default:
			res.idleEnd += x
		}
	}
	res.bytes = w.bytes / float64(total*2*(n-1))
	if os.Getenv("X_DUMP") == fmt.Sprint(seed) {
		text, _ := json.Marshal(map[string]any{"summed": w.now, "rows": rows, "ev": [][]int{{0, 0, 0, 0, 0}}})
		os.WriteFile("dump.json", text, 0o644)
	}
	return res
}

func (w *world) begin(s *slice) {
	var below [N]float64
	for v := range w.n {
		s.wait[v]++
		if v != s.root {
			s.wait[s.up[v]]++
		}
		w.post(&msg{s: s, kind: 2, to: v, at: v}, w.now+w.l[0][v].delay*s.late)
		h := 0.0
		for u := v; u != s.root; u = s.down[u] {
			h += w.l[s.down[u]][u].delay + .06
			below[s.down[u]] = max(below[s.down[u]], h)
			s.depth[v] = h
		}
	}
	s.way[1] = below
	for v := range w.n {
		s.way[0][v] = below[s.root]
		for u := s.up[v]; u != s.root; u = s.up[u] {
			s.way[0][v] += w.l[u][s.up[u]].delay + .06
		}
	}
}

func main() {
	count := int(knob.F("N", 150))
	out := make([]result, count)
	var wg sync.WaitGroup
	var nets []*scenario.Scenario
	if seed, err := strconv.Atoi(os.Args[1]); err == nil {
		for ; len(nets) < count; seed++ {
			sc := scenario.Corpus(uint64(seed))
			if n := len(sc.Sites); len(sc.Links) == n*(n-1) && n <= 8 {
				nets = append(nets, sc)
			}
		}
	} else {
		sc, _ := scenario.Load(os.Args[1])
		nets = append(nets, sc)
	}
	for i := range out {
		wg.Add(1)
		func() {
			out[i] = step(nets[i%len(nets)], 300*(float64(i)+knob.F("OFF", 0))/float64(count), uint64(i)+uint64(1e3*knob.F("OFF", 0)))
			wg.Done()
		}()
	}
	var m result
	var all []float64
	for _, r := range out {
		k := float64(count)
		m = result{m.sync + r.sync/k, m.bytes + r.bytes/k, m.idle0 + r.idle0/k, m.idleMid + r.idleMid/k, m.idleEnd + r.idleEnd/k}
		all = append(all, r.sync)
	}
	slices.Sort(all)
	fmt.Printf("%+.4v sync %.3f p50 %.2f p92 %.2f b %.3f\n", m, m.sync, all[count/2], all[count*92/100], bound/float64(count))
}
