package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// TCP carries a link where it delivers much more than UDP. It is measured on real work, and only if there is a sign that UDP has a limit
// of its own: TCP's pings get past its queue, or the link is policed. All lanes change together, or TCP would win by pushing the others aside.

const (
	// TCP is measured over trialTime and trialTrips of work, in which it reaches its height.
	trialTime  = time.Second
	trialTrips = 12
	// It is called off, until the next sign, once so much work has neither filled TCP nor gone faster.
	vainWork = 10 * time.Second
	// No ping shows whose a policer is, and a trial that fails can triple a step as short as itself.
	// So there it waits for longWork with no pause, or for muchWork in all.
	longWork = 7 * time.Second
	muchWork = 2 * time.Minute
	// TCP bears loss badly, so it must win by more than a link's capacity swings: by bypassGain if it is known to pass UDP's queue, and else by policerGain.
	bypassGain  = 1.5
	policerGain = 3
	// The choice is kept for wayLife, since such limits are seldom changed and a trial costs some seconds.
	wayLife = time.Hour
)

// ways chooses between UDP and TCP. The zero value has UDP.
type ways struct {
	present            mesh.Way
	remeasured         bool          // since it was suspected
	connected          bool          // TCP has carried in this trial
	policed, worked    time.Duration // work under a policer, and in this stage
	vain               time.Duration // likewise, that showed nothing
	at, chosen, paused time.Duration // on the site's clock
	alone              time.Duration // likewise: since when only TCP has worked; else 0

	suspect  float64 // the capacity when a policer was first suspected; else 0
	recent   float64 // the rate delivered
	udp, tcp float64 // the capacity before the trial, and the most delivered in it
	needed   float64 // for TCP to win
}

// Compare takes the rate at which the lanes are delivering frames, whether they do so over TCP,
// and whether TCP gets past their queue. Call it after Learn or Carried.
func (l *Link) Compare(delivered float64, overTCP, bypassed bool) {
	w, now := &l.ways, l.trunk.Clock
	elapsed := min(max(now-w.at, 0), trialTime)
	w.at = now
	w.recent += (delivered - w.recent) * weight(elapsed, slowMemory) // a slow link delivers a frame only now and then
	switch {
	case w.chosen != 0:
		if now-w.chosen > wayLife {
			*w = ways{at: now, paused: now}
		}
	case w.present == mesh.OverTCP:
		if overTCP {
			l.tryTCP(elapsed)
		}
	case w.suspect == 0 && w.recent < l.capacity/16: // the end of one step and the start of the next is no pause
		w.paused = now
	case overTCP: // lanes have fallen back by themselves
	case bypassed: // so no tenant's TCP is in that queue either
		w.begin(l.capacity, bypassGain)
	case !l.pulsing(): // beside tenants, the operator's share is the limit
		l.watchForPolicer(elapsed)
	}
}

// NoteAlone takes whether TCP is delivering while UDP is down. If that lasts, UDP's last capacity was that of a failure
// and not of a limit, so a trial or a choice that rests on it is dropped. Call it after Compare.
func (l *Link) NoteAlone(alone bool) {
	w, now := &l.ways, l.trunk.Clock
	switch {
	case !alone:
		w.alone = 0
	case w.alone == 0:
		w.alone = now
	case now-w.alone > trialTime/2:
		*w = ways{at: now, paused: now}
	}
}

// watchForPolicer takes some time of work over UDP. A black hole or a burst of loss looks like a policer, so a link
// that seems to have one is watched for a while, and then measured anew. TCP is tried if it still does.
func (l *Link) watchForPolicer(elapsed time.Duration) {
	w, now := &l.ways, l.trunk.Clock
	switch {
	case w.remeasured:
		if l.queueless() && l.mode == own && now-l.fullAt < trialTime {
			w.begin(l.capacity, policerGain)
		}
	case w.suspect == 0:
		if !l.queueless() {
			return
		}
		w.policed += elapsed
		if w.policed > muchWork || now-w.paused > longWork {
			w.suspect = l.capacity
		}
	case w.recent > min(l.capacity, w.suspect)/4: // less is a pause in the work
		w.worked += elapsed
	}
	switch {
	case w.worked < l.trialLength():
	case l.queueless():
		w.remeasured, w.worked = true, 0
		l.become(starting)
	default: // it has shown a queue after all
		*w = ways{paused: now}
	}
}

func (l *Link) trialLength() time.Duration { return trialTime + trialTrips*l.trunk.RTT }

func (w *ways) begin(capacity, gain float64) {
	w.present, w.udp, w.needed, w.worked = mesh.OverTCP, capacity, gain*capacity, 0
}

// tryTCP takes some time of the trial.
func (l *Link) tryTCP(elapsed time.Duration) {
	w, now := &l.ways, l.trunk.Clock
	switch {
	case !w.connected: // hosts offer a link no more than its capacity
		w.connected, w.recent = true, 0
		l.setCapacity(2 * policerGain * w.udp)
	case now-l.fullAt > trialTime/4 && w.recent < w.needed:
		// Neither full nor faster shows nothing: results go back only as fast as sums come, through a limit of their own.
		if w.recent > w.udp/16 {
			w.vain += elapsed
		}
		if w.vain > vainWork {
			*w = ways{at: now, paused: now}
		}
	case w.recent > min(l.capacity, w.udp)/4: // less is a pause in the work
		w.worked, w.tcp = w.worked+elapsed, max(w.tcp, w.recent)
	}
	if w.worked >= l.trialLength() {
		w.chosen = now
		if w.tcp <= w.needed {
			w.present = mesh.OverUDP
		}
	}
}

// LimitsUDP returns what the link carried over UDP and over TCP, if TCP has been chosen for it.
func (l *Link) LimitsUDP() (udp, tcp float64, chosen bool) {
	w := &l.ways
	return w.udp, w.tcp, w.chosen != 0 && w.present == mesh.OverTCP
}
