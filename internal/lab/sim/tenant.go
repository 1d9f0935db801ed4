package sim

import (
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/lab/rival"
	"github.com/braid-net/braid/internal/lab/weather"
)

// roughen gives a link jitter, and makes its usual loss come as outages of a mean length. Either may be 0.
func (l *link) roughen(jitter, outage time.Duration, r *rand.Rand) {
	l.jitter = weather.NewJitter(jitter, r)
	l.bursts, l.burstLoss = weather.NewBursts(outage, l.usual.loss, r), 0
	if outage > 0 {
		l.burstLoss = l.usual.loss
	}
}

// loses decides the fate of a packet that is sent now. A storm's loss comes on top of the outages.
func (w *world) loses(l *link) bool {
	inOutage := l.bursts.Advance(w.now + l.backlog(w.now))
	return inOutage || w.chance(l.loss-l.burstLoss)
}

// tenantPath is a link as another tenant's TCP has it.
type tenantPath struct {
	world     *world
	out, back *link
	flow      uint64
}

func (p tenantPath) Now() time.Duration               { return p.world.now }
func (p tenantPath) After(d time.Duration, do func()) { p.world.after(d, do) }

func (p tenantPath) Carry() (roundTrip time.Duration, lost bool) {
	w, l := p.world, p.out
	if l.cut || l.capacity == 0 || w.loses(l) || l.overflows(w.now) {
		return 0, true
	}
	if down := l.downlink; down != nil { // a flow learns a packet's fate at once, so it meets the downlink early
		if down.overflows(w.now) {
			return 0, true
		}
		roundTrip = down.occupy(w.now, rival.PacketSize)
	}
	carried := l.carried
	transit, dropped := w.wayOf(l, l, p.flow, false).carry(w.now, rival.PacketSize)
	l.carried = carried // which counts only Braid's
	return roundTrip + transit + p.back.delay + p.back.backlog(w.now), dropped
}

// addTenant starts flows that share a link's queue until the run ends.
func (w *world) addTenant(from, to int, tcp string, flows int, r *rand.Rand) (started []*rival.Flow) {
	for i := range flows {
		started = append(started, rival.Start(tcp, tenantPath{w, w.links[from][to], w.links[to][from], mix(2, uint64(i))}, r))
	}
	return started
}

// randomCrowding gives some links of one run in three jitter, bursts of loss or
// tenants, which stay to the end. It draws from r, so a seed's other draws are not moved.
func (w *world) randomCrowding(r *rand.Rand) {
	if r.IntN(3) > 0 {
		return
	}
	for from, links := range w.links {
		for to, l := range links {
			if l.capacity == 0 {
				continue
			}
			jitter, outage := oneOf[time.Duration](r, 0, 5, 40)*time.Millisecond, oneOf[time.Duration](r, 0, 5, 40)*time.Millisecond
			l.roughen(jitter, outage, r)
			w.logf("link %d>%d has %v of jitter, and outages of %v", from, to, jitter, outage)
			// About one link a run: a tenant's packets cost more than all the rest. Coarse lanes do not compete.
			if !w.coarse && r.IntN(len(links)*(len(links)-1)) == 0 {
				tcp, flows := oneOf(r, "bbr", "cubic"), oneOf(r, 1, 4)
				w.addTenant(from, to, tcp, flows, r)
				w.logf("link %d>%d has %d flows of %s", from, to, flows, tcp)
			}
		}
	}
}
