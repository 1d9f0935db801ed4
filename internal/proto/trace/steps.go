package trace

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// maxSteps is shared by all jobs, and the one with the most gives way. So each of maxJobs keeps its last hundred.
	maxSteps = 6400
	maxJobs  = 64
	// MaxGroups is how many of a host's groups a step lists.
	MaxGroups = 32
	// A job's size is that of the largest of its last recentSteps.
	recentSteps = 64
	hangTime    = time.Second
)

// Outcome is how a step ended at one host.
type Outcome uint8

// The outcomes.
const (
	Open Outcome = iota // it has not ended
	Committed
	Aborted
	Excluded // the job went on without this site
	Replayed // it had committed without this site
	Unknown  // the job was closed first
)

// Valid implements wire.Limited.
func (o Outcome) Valid() bool { return o <= Unknown }

func (o Outcome) String() string {
	return [...]string{"open", "committed", "aborted", "excluded", "replayed", "unknown"}[o]
}

// Step is one host's part in a step. A time is 0 if that has not happened.
type Step struct {
	Number  uint64
	Began   time.Duration `wire:"exact"`
	Entered time.Duration `wire:"exact"` // its last operation so far was started
	Sealed  time.Duration `wire:"exact"` // its caller said that there would be no more
	Held    time.Duration `wire:"exact"` // it had all its results
	Voted   time.Duration `wire:"exact"`
	Ended   time.Duration `wire:"exact"`

	Outcome Outcome
	// Blamed and Reason are the cause of an abort, or whom an open step seems to wait for. The reason is empty if there is none.
	Blamed mesh.Site
	Reason string

	Members mesh.SiteSet
	Hosts   mesh.HostSet // the job's at this site
	Groups  []uint32     `most:"32"` // that this host had operations in

	Waits                                [mesh.Needs]time.Duration `wire:"exact"` // after Entered
	Operations                           int
	InputBytes, SentBytes, ReceivedBytes int

	// Only an answer has these. Usual is the time from Entered to Ended that a quarter of the earlier
	// steps of about this size were within; 0 if there are none. After is when the step before ended.
	Usual, After time.Duration `wire:"exact"`
	Left         mesh.SiteSet  // the members of that step that this one ended without
	ForSite      time.Duration `wire:"exact"` // for which each of its trainers waited for the site's others, if they say
}

// Job is what a host says of one of its jobs.
type Job struct {
	Name string `wire:"exact"` // cut to mesh.MaxJobName
	// The steps from First to Last are on record, if Steps is not 0. Numbers may have gaps.
	Steps       int
	First, Last uint64
	// Large is the last step with at least half the bytes of any recent one: the gradient's, and not a barrier's.
	Large      uint64
	LargeBytes int
	Active     time.Duration `wire:"exact"` // when a step last began or ended
	Hangs      bool          // the last step is open, and has waited for other hosts for twice as long as the large one took, and hangTime
	Joined     bool          // it has not been closed
}

// Live is a job that is open now.
type Live struct {
	Name    string
	Next    uint64 // the step that it would begin. Any later ones on record are of an earlier run
	Joining bool   // so Next is not known
	Step    *Step  // that is open, if any
	Waiting bool   // and needs something of other hosts
}

// Steps is the last steps of a host's last jobs. The zero value is empty.
type Steps struct {
	jobs  []*history // the one that had a step last is last
	count int
}

type history struct {
	name  string
	steps []*Step // by ascending number
}

// below returns the steps that have a lower number.
func (h *history) below(number uint64) []*Step {
	end := len(h.steps)
	for end > 0 && h.steps[end-1].Number >= number {
		end--
	}
	return h.steps[:end]
}

// Add keeps a step that has ended. If a job's numbers go back, a new run has begun, and takes the place of the old.
func (s *Steps) Add(job string, step *Step) {
	h := &history{name: job}
	if i := slices.IndexFunc(s.jobs, func(h *history) bool { return h.name == job }); i >= 0 {
		h = s.jobs[i]
		s.jobs = slices.Delete(s.jobs, i, i+1)
	}
	kept := h.below(step.Number)
	s.count += len(kept) + 1 - len(h.steps)
	clear(h.steps[len(kept):])
	s.jobs, h.steps = append(s.jobs, h), append(kept, step)
	if len(s.jobs) > maxJobs {
		s.count -= len(s.jobs[0].steps)
		s.jobs = slices.Delete(s.jobs, 0, 1)
	}
	if s.count > maxSteps {
		longest := slices.MaxFunc(s.jobs, func(a, b *history) int { return len(a.steps) - len(b.steps) })
		longest.steps[0], longest.steps = nil, longest.steps[1:]
		s.count--
	}
}

// of returns a job's steps, with the one that is open, and the job if it is live. The caller must not modify them.
func (s *Steps) of(name string, live []Live) (steps []*Step, job *Live) {
	h := new(history)
	if i := slices.IndexFunc(s.jobs, func(h *history) bool { return h.name == name }); i >= 0 {
		h = s.jobs[i]
	}
	i := slices.IndexFunc(live, func(l Live) bool { return l.Name == name })
	switch {
	case i < 0:
		return h.steps, nil
	case live[i].Joining:
		return h.steps, &live[i]
	case live[i].Step == nil:
		return h.below(live[i].Next), &live[i]
	}
	return append(slices.Clip(h.below(live[i].Step.Number)), live[i].Step), &live[i]
}

// list describes the jobs: those that are open, and then the latest.
func (s *Steps) list(now time.Duration, live []Live) (jobs []Job) {
	var names []string
	for _, l := range live {
		names = append(names, l.Name)
	}
	for _, h := range slices.Backward(s.jobs) {
		if !slices.Contains(names, h.name) {
			names = append(names, h.name)
		}
	}
	for _, name := range names {
		if len(jobs) < 2*maxJobs {
			jobs = append(jobs, s.describe(now, name, live))
		}
	}
	return jobs
}

func (s *Steps) describe(now time.Duration, name string, live []Live) Job {
	steps, open := s.of(name, live)
	job := Job{Name: name, Steps: len(steps), Joined: open != nil}
	if len(steps) == 0 {
		return job
	}
	last := steps[len(steps)-1]
	job.First, job.Last, job.Large, job.Active = steps[0].Number, last.Number, last.Number, max(last.Began, last.Ended)
	if last.Outcome == Open {
		steps = steps[:len(steps)-1]
	}
	most, took := 0, time.Duration(0)
	for _, step := range steps[max(len(steps)-recentSteps, 0):] {
		most = max(most, step.InputBytes)
		if 2*step.InputBytes >= most {
			job.Large, job.LargeBytes, took = step.Number, step.InputBytes, step.Ended-step.Entered
		}
	}
	job.Hangs = open != nil && open.Waiting && now-last.Entered >= max(2*took, hangTime)
	return job
}

// find returns a copy of a step for an answer, if it is on record.
func (s *Steps) find(name string, number uint64, live []Live) []Step {
	const compared = 100
	steps, _ := s.of(name, live)
	i := slices.IndexFunc(steps, func(s *Step) bool { return s.Number == number })
	if i < 0 {
		return nil
	}
	step := *steps[i]
	if i > 0 {
		step.Left = steps[i-1].Members &^ step.Members
	}
	var times []time.Duration
	for _, earlier := range slices.Backward(steps[:i]) {
		step.After = max(step.After, earlier.Ended)
		alike := 4*earlier.InputBytes <= 5*step.InputBytes && 4*step.InputBytes <= 5*earlier.InputBytes
		if alike && earlier.Outcome == Committed && len(times) < compared {
			times = append(times, earlier.Ended-earlier.Entered)
		}
	}
	slices.Sort(times)
	step.Usual = at(times, len(times)/4)
	return []Step{step}
}
