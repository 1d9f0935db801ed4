package rate

import "time"

const (
	// Until it has been measured, loss is taken to be firstLoss, as if seen over firstWeight bytes.
	firstLoss   = 0.01
	firstWeight = 100 * 1500
	maxWeight   = 5000 * 1500
	// More than maxRandom is far likelier to be many lanes' overload than chance.
	maxRandom = 0.25
	maxLoss   = 0.5
	// A sample is lossy if it lost heavyLoss more than chance does, or twice that where chance is heavy.
	heavyLoss = 0.03
	// A sample that lost more than outageLoss, with no queue to explain it, met an outage.
	outageLoss = 0.9
	// Loss is overflow once it has lasted for overflowSamples, and for overflowBytes.
	// An outage spoils one or two samples, however long it is.
	overflowSamples = 3
	overflowBytes   = 100 * 1500
	// recentMemory is short beside the second for which a rival takes to make room.
	recentMemory = 150 * time.Millisecond
)

// loss tells chance and outages, which sending less does not cure, from overflow.
type loss struct {
	random float64
	weight float64 // the bytes behind that figure
	recent float64 // from any cause

	run         lossyRun
	lossy       bool // the last sample
	overflowing bool
	low, high   float64 // lately, in the two halves of a pulse
}

// lossyRun is samples of which most were lossy. It is not yet known what they mean.
type lossyRun struct {
	samples    int     // the lossy ones, less the others
	sent, lost float64 // bytes
}

// observe takes a sample, whether the link's queue was long during it, and
// whether the lane was pressing on a limit.
func (l *loss) observe(s *sample, longQueue, pressing bool) {
	lost := s.lost()
	if lost > outageLoss && !longQueue {
		return
	}
	l.recent += (min(lost, maxLoss) - l.recent) * weight(min(s.sendSpan(), slot), recentMemory)
	l.run.sent += s.sent()
	l.run.lost += lost * s.sent()
	l.lossy = lost > l.random+min(l.random/2, heavyLoss)+max(heavyLoss, 1600/s.sent())
	if l.lossy {
		l.run.samples = min(l.run.samples+1, overflowSamples)
		lasting := l.run.samples == overflowSamples && l.run.sent >= overflowBytes
		l.overflowing = l.overflowing || lasting || longQueue
		return
	}
	// A full queue drops whole batches, so a slow lane's samples are lossy only by turns.
	l.run.samples = max(l.run.samples-1, 0)
	if l.run.samples > 0 && s.sent() < overflowBytes/2 {
		return
	}
	// A little overflow must not pass for chance, and so earn the lane more.
	if !l.overflowing && !longQueue && !pressing {
		// Parity cannot mend a burst, so one must not count for much.
		l.learn(min(l.run.lost, (2*l.random+2*heavyLoss)*l.run.sent+2*1500), l.run.sent)
	}
	l.run, l.overflowing = lossyRun{}, false
}

func (l *loss) learn(lost, sent float64) {
	bytes := min(sent, maxWeight/20)
	l.random = min(l.random+(lost/sent-l.random)*bytes/(bytes+l.weight), maxRandom)
	l.weight = min(l.weight+bytes, maxWeight)
}

// observePulse takes half of a pulse that met no queue. Loss that is the same
// at a high rate as at a low one is chance, however heavy it is.
func (l *loss) observePulse(s *sample) {
	const (
		memory = 4 // pulses
		alike  = 0.9
	)
	side := &l.low
	if s.from.pulse > 0 {
		side = &l.high
	}
	*side += (s.lost() - *side) / memory
	if l.overflowing && s.from.pulse < 0 && 1-l.high > alike*(1-l.low) {
		l.weight = min(l.weight, memory*s.sent())
		l.learn(l.low*s.sent(), s.sent())
	}
}

// served returns how many of a sample's bytes the link spent time on. Packets
// lost by chance took their turn; those lost to overflow did not.
func (l *loss) served(s *sample) float64 {
	if !l.overflowing && s.from.pulse == 0 { // pulses overflow only by turns
		return s.sent()
	}
	return l.passed(s)
}

// passed returns the least that the link can have spent time on.
func (l *loss) passed(s *sample) float64 { return min(s.sent(), s.arrived()/(1-l.random)) }
