package collective

import "time"

func (j *Job) mindsLateness() bool { return j.cfg.ExcludeLate || j.cfg.Grace > 0 }

func (s *Step) callerWaits() bool { return s.sealed || s.watched || s.awaited }

// Await is Observe for a caller that may now wait for the result. It is then not the one that is late.
func (o *Op) Await(now time.Time) {
	o.Observe()
	if s := o.step; s.job.mindsLateness() && !o.complete && !s.awaited {
		s.awaited = true
		s.job.settle(now)
	}
}

// Block says that the caller of a fixed job waits for the result. Until it has that, it is not the one that is late.
func (o *Op) Block(now time.Time) {
	if s := o.step; !o.complete && s.job.elastic == nil {
		s.blocker = o
		s.job.settle(now)
	}
}
