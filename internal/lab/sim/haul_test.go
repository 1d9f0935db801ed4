package sim

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// metros is sites 0, 1 and 2 in one, and 3 and 4 in another. Each link between the two is as wide as a haul.
type metros struct {
	*script
	job *bulkJob
}

const haulRate = 5e6

func inFirstMetro(site int) bool { return site < 3 }

// beginMetros puts the links that haulOf gives one number behind one bottleneck. 0 is none.
func beginMetros(t *testing.T, haulOf func(from, to int) int) *metros {
	t.Parallel()
	cfg := cluster(5, 2, 1)
	far := linkSpec{capacity: haulRate, delay: 40 * time.Millisecond, queue: 50 * time.Millisecond, defects: defects{loss: 0.003}}
	cfg.link = func(from, to int) linkSpec {
		if inFirstMetro(from) == inFirstMetro(to) {
			return linkSpec{capacity: 8 * haulRate, delay: time.Millisecond, queue: 50 * time.Millisecond}
		}
		return far
	}
	m := &metros{script: &script{newWorld(scriptSeed(), cfg), t}}
	m.route(haulOf)
	m.bootUntilReady()
	m.job = m.joinBulk()
	m.wait(3 * time.Second)
	return m
}

func (m *metros) route(haulOf func(from, to int) int) {
	hauls := map[int]*link{0: nil}
	for from := range m.links {
		for to, l := range m.links[from] {
			if inFirstMetro(from) != inFirstMetro(to) {
				n := haulOf(from, to)
				if _, known := hauls[n]; !known {
					hauls[n] = &link{linkSpec: linkSpec{capacity: haulRate, queue: 50 * time.Millisecond}}
				}
				l.bottleneck = hauls[n]
			}
		}
	}
}

func oneEachWay(from, _ int) int {
	if inFirstMetro(from) {
		return 1
	}
	return 2
}

func noHaul(int, int) int { return 0 }

func (m *metros) table() mesh.Table {
	lead := m.relayAt[1][0].process
	return lead.relay.core.Table(lead.now())
}

// expectTies holds the table to the truth: two links are of one haul exactly if they share a bottleneck.
func (m *metros) expectTies(when string) {
	m.t.Helper()
	table, n := m.table(), len(m.links)
	for i := range n * n {
		for k := range i {
			a, b := mesh.Pair{From: mesh.Site(i / n), To: mesh.Site(i % n)}, mesh.Pair{From: mesh.Site(k / n), To: mesh.Site(k % n)}
			haul := m.links[a.From][a.To].bottleneck
			shared, tied := haul != nil && haul == m.links[b.From][b.To].bottleneck, table.FirstOf(a) == table.FirstOf(b)
			m.expect(shared == tied, "%s, links %v and %v share a haul: %v, and are tied: %v", when, a, b, shared, tied)
		}
	}
}

// step returns the bytes a second that were all-reduced, over haulRate.
func (m *metros) step(size int) float64 {
	took := m.job.step(size, 4, 0)
	m.wait(2 * time.Second)
	return float64(size) / took.Seconds() / haulRate
}

func TestAHaulIsFoundBeforeTheFirstStepAndCrossedOnce(t *testing.T) {
	m := beginMetros(t, oneEachWay)
	m.expectTies("before any work")
	const size = 12 << 20
	haul := m.links[0][3].bottleneck
	before := haul.carried
	pace := m.step(size)
	m.expect(pace > 0.8, "the first step went at %.2f of the haul", pace)
	m.expect(haul.carried-before < size*5/4, "the haul carried %.2f times the gradient", float64(haul.carried-before)/size)

	m.kill(m.relayAt[0][0])
	m.kill(m.relayAt[3][0])
	m.wait(3 * time.Second)
	m.expectTies("under new leads")
}

func TestIndependentLinksBetweenMetrosAreNeverTied(t *testing.T) {
	m := beginMetros(t, noHaul)
	for from := range m.links {
		for to, l := range m.links[from] {
			if (from+to)%2 == 0 && inFirstMetro(from) != inFirstMetro(to) {
				l.roughen(20*time.Millisecond, 0, m.rand)
			}
		}
	}
	for range 200 {
		m.wait(100 * time.Millisecond)
		m.expectTies("at rest")
	}
	pace := m.step(24 << 20)
	m.expect(pace > 2.5, "a step went at %.2f of one link", pace)
	m.expectTies("after a step")
}

func TestEachSendersOwnHaulIsFoundApart(t *testing.T) {
	m := beginMetros(t, func(from, _ int) int { return 1 + from })
	m.wait(2 * time.Second)
	m.expectTies("at rest")
}

func TestLinksThatLeaveAHaulAreUntied(t *testing.T) {
	m := beginMetros(t, oneEachWay)
	m.route(noHaul)
	m.step(24 << 20)
	m.expectTies("after a step")

	m.route(oneEachWay)
	m.wait(30 * time.Second)
	m.expectTies("after they have come back")
	m.route(noHaul)
	m.wait(130 * time.Second)
	m.expectTies("after a long rest")
}

func TestAHaulOutlivesItsFirstLink(t *testing.T) {
	m := beginMetros(t, oneEachWay)
	first := m.table().FirstOf(mesh.Pair{From: 0, To: 3})
	for _, l := range []*link{m.links[first.From][first.To], m.links[first.To][first.From]} {
		l.cut, l.bottleneck = true, nil
	}
	m.wait(6 * time.Second)
	m.expectTies("after the cut")
	pace := m.step(12 << 20)
	m.expect(pace > 0.75, "a step went at %.2f of the haul", pace)
}

func TestStreamsOfSeveralSitesShareAHaulWithoutFloodingIt(t *testing.T) {
	m := beginMetros(t, oneEachWay)
	began, size := m.now, 8<<20
	var flows []*flow
	for from := range 3 {
		flows = append(flows, m.addFlow(m.hostAt[from][0], m.hostAt[3+from%2][0], 0, behaviour{size: size, piece: 64 << 10}, behaviour{size: 1, piece: 1}, false))
	}
	for _, f := range flows {
		m.delivered(f)
	}
	pace := float64(3*size) / (m.now - began).Seconds() / haulRate
	m.expect(pace > 0.8, "together they went at %.2f of the haul", pace)
	var sent mesh.Sent
	for _, p := range m.live(relayRole) {
		sent.Add(p.relay.core.Stats().Link)
	}
	m.expect(sent[mesh.Repair]+sent[mesh.Resent] < sent[mesh.First]/30, "the haul overflowed: %v", sent.ByName())
	l := m.table()[0].Links[3]
	m.expect(!l.Shared() && math.Abs(l.Capacity/haulRate-mesh.ChunkShare) < 0.25, "afterwards the haul is believed to be %+v", l)
}
