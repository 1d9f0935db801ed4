package rate

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A link that drops packets and never queues them is policed. The policer may count all traffic,
// each flow, or only UDP, and nothing but trying tells which. So each way gets a turn at real work.

const (
	// A turn is turnTime and turnTrips of work, in which TCP reaches its height.
	turnTime  = time.Second
	turnTrips = 12
	// Turns begin only after longWork with no pause. A turn at a worse way can triple a step as short as itself.
	longWork = 7 * time.Second
	// The choice is kept for wayLife, since policers are seldom changed and the turns cost some seconds.
	wayLife = time.Hour
)

// worthIt is by how many times a way must beat the best before it. Many ports cost only some reordering.
// TCP bears loss badly, so it must win by more than a link's capacity swings.
var worthIt = [...]float64{mesh.ManyPorts: 1.5, mesh.OverTCP: 3}

// ways chooses a link's way. The zero value has FewPorts.
type ways struct {
	present, best      mesh.Way
	connecting         bool          // TCP's turn has come, and UDP still carries
	policed            float64       // the capacity that set the turns off; 0 outside them
	worked             time.Duration // in this turn
	at, chosen, paused time.Duration // on the site's clock

	recent float64                   // the rate delivered
	peaks  [mesh.OverTCP + 1]float64 // of that, in each way's turn
}

// telling returns the rate from which a turn counts though the link is not full. Once many ports have won,
// it is the one that they needed: the work may never offer TCP more, and its turn would not end.
func (w *ways) telling() float64 {
	return cmp.Or(worthIt[w.best], worthIt[w.present]) * w.peaks[mesh.FewPorts]
}

// Compare takes the rate at which the lanes are delivering frames, and whether they do so over TCP. Call it after Learn or Carried.
func (l *Link) Compare(delivered float64, overTCP bool) {
	w, now := &l.ways, l.trunk.Clock
	elapsed := min(max(now-w.at, 0), turnTime)
	w.at = now
	w.recent += (delivered - w.recent) * weight(elapsed, slowMemory) // a slow link delivers a frame only now and then
	switch {
	case w.chosen != 0 && now-w.chosen > wayLife:
		*w = ways{paused: now}
	case w.policed == 0 && w.recent < l.capacity/16: // the end of one step and the start of the next is no pause
		w.paused = now
	case l.pulsing(): // beside tenants, the operator's share is the limit
	case overTCP && w.present != mesh.OverTCP: // lanes have fallen back by themselves, which says nothing of this way
		w.recent = 0
	case w.policed > 0 && w.present == mesh.OverTCP && !overTCP:
		w.connecting = true
	case w.connecting: // hosts offer a link no more than its capacity
		w.connecting = false
		l.setCapacity(2 * worthIt[mesh.OverTCP] * w.policed)
	case w.policed == 0 && w.chosen == 0 && l.queueless() && now-w.paused > longWork:
		w.policed = l.capacity
	case w.present != mesh.FewPorts && now-l.fullAt > turnTime/4 && w.recent < w.telling():
		// Neither full nor faster shows nothing: results go back only as fast as sums come, through a policer of their own.
	case w.policed > 0 && w.recent > min(l.capacity, w.policed)/4: // less is a pause in the work
		w.worked += elapsed
		w.peaks[w.present] = max(w.peaks[w.present], w.recent)
	}
	if w.worked < turnTime+turnTrips*l.trunk.RTT {
		return
	}
	if w.peaks[w.present] > worthIt[w.present]*w.peaks[w.best] {
		w.best = w.present
	}
	w.worked, w.recent = 0, 0
	switch {
	case w.present == mesh.FewPorts && !l.queueless(): // it has shown a queue after all
		*w = ways{paused: now}
	case w.present == mesh.FewPorts:
		w.present = mesh.ManyPorts
		l.become(starting)
	case w.present == mesh.ManyPorts && l.queueless():
		w.present = mesh.OverTCP
	default:
		w.present, w.policed, w.chosen = w.best, 0, now
	}
}

// LimitsUDP returns what the link carried over UDP and over TCP, if TCP has been chosen for it.
func (l *Link) LimitsUDP() (udp, tcp float64, chosen bool) {
	w := &l.ways
	return max(w.peaks[mesh.FewPorts], w.peaks[mesh.ManyPorts]), w.peaks[mesh.OverTCP], w.best == mesh.OverTCP
}
