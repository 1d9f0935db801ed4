package peers

import "time"

const (
	// clockNoise is how much bulletins may differ in their delay, and still show one difference between two clocks.
	clockNoise = 250 * time.Millisecond
	// clockSteady is how long they must show it. Those that have waited for a frozen process all come at once.
	clockSteady = time.Second
)

// leaps tells a process's pauses from leaps of its clock, by the site's: that runs on through a pause, and has no part in a leap.
type leaps struct {
	total time.Duration
	noted time.Duration // the age at the last bulletin
	lead  uint64        // the life of the relay that wrote it

	ahead, since time.Duration // this clock less the site's, and the age at which it came to be so
	steady       bool          // it has been, and then
	was, missed  time.Duration // it was this, when the process had missed so much time
}

// note takes in the site's clock, as a lead told it at some age. The process has not been awake for all of that.
func (l *leaps) note(lead uint64, age, site, missed time.Duration) {
	if age == l.noted {
		return
	}
	l.noted = age
	ahead := age - site
	if lead != l.lead { // its clock may be behind the last one's by just the length of a pause
		l.lead, l.steady, l.ahead, l.since = lead, false, ahead, age
	}
	if (ahead - l.ahead).Abs() > clockNoise {
		l.ahead, l.since = ahead, age
	}
	if age-l.since < clockSteady {
		return
	}
	// Any other change is of the lead's clock.
	if gain, gap := ahead-l.was, missed-l.missed; l.steady && gain > 2*clockNoise && gain <= gap+2*clockNoise {
		l.total += min(gain, gap)
	}
	l.steady, l.was, l.missed = true, ahead, missed
}
