package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// The nodes are asked while the page has been viewed within viewerLife, with askPeriod between one inquiry and the next.
	viewerLife = 5 * time.Second
	askPeriod  = time.Second
	// askedSteps is as many as the page shows.
	askedSteps = 12
	// A large step stays the headline for headlineLife, while only small ones follow.
	headlineLife = 5 * time.Minute
	// braid status asks only about a job with a step of notableSync seconds, and gives the nodes less time than braid why does.
	notableSync   = 0.25
	briefPatience = 400 * time.Millisecond
)

// choiceOf chooses some steps of one job.
func choiceOf(steps []*Step) why.Choice {
	var numbers []uint64
	for _, step := range steps {
		numbers = append(numbers, step.Number)
	}
	return why.Choice{Job: steps[0].name, Steps: func(uint64, uint64) []uint64 { return numbers }}
}

// slowestJob returns the steps of the job that has the slowest of them all.
func slowestJob(steps []*Step) (ofJob []*Step, sync float64) {
	if len(steps) == 0 {
		return nil, 0
	}
	slowest := slices.MaxFunc(steps, func(a, b *Step) int { return cmp.Compare(a.SyncS, b.SyncS) })
	return slices.DeleteFunc(steps, func(s *Step) bool { return s.job != slowest.job }), slowest.SyncS
}

func (s *Step) learn(reports []*why.Report) {
	for _, r := range reports {
		if r.Job != s.Job || r.Step != s.Number {
			continue
		}
		s.Why = r.Verdict
		if r.Cause != nil && s.HeldBy == "" {
			s.HeldBy = r.Cause.Subject()
		}
	}
}

// Blame asks what held back the steps of the job that has the slowest. If that cannot be told, they stay as they are.
func (w *Watcher) Blame(ctx context.Context, jobs []Job) {
	var steps []*Step
	for _, job := range jobs {
		for i := range job.Steps {
			steps = append(steps, &job.Steps[i])
		}
	}
	steps, sync := slowestJob(steps)
	if sync < notableSync {
		return
	}
	inquiry := w.Inquiry(ctx)
	inquiry.Patience = briefPatience
	reports, _ := inquiry.Explain(choiceOf(steps))
	for _, step := range steps {
		step.learn(reports)
	}
}

// Explain asks what held back the steps that the page shows, while someone views it, until stop is called or ctx ends.
func (o *Observer) Explain(ctx context.Context, watcher func() *Watcher) (stop func()) {
	return drive.Go(ctx, func(ctx context.Context) {
		for drive.Sleep(ctx, askPeriod) == nil {
			if choice, due := o.nextChoice(time.Now()); due && !watcher().AwaitTable(ctx).Blind() {
				reports, _ := watcher().Inquiry(ctx).Explain(choice) // steps that cannot be explained are shown without
				o.learn(reports)
			}
		}
	})
}

func (o *Observer) noteViewer() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.viewed = time.Now()
}

// nextChoice returns the steps that have not been asked about, or else a job that has long been waiting.
func (o *Observer) nextChoice(now time.Time) (choice why.Choice, due bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Sub(o.viewed) > viewerLife || o.sight.Cluster == nil {
		return choice, false
	}
	var steps []*Step
	shown := last(o.steps, askedSteps)
	for i := range shown {
		if !shown[i].asked {
			steps = append(steps, &shown[i])
		}
	}
	steps, _ = slowestJob(steps)
	for _, step := range steps {
		step.asked = true
	}
	if len(steps) > 0 {
		return choiceOf(steps), true
	}
	for _, job := range o.sight.jobs() {
		if job.Waits != nil && job.State == mesh.Syncing.String() {
			return why.Choice{Job: job.name}, true
		}
	}
	return choice, false
}

func (o *Observer) learn(reports []*why.Report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range o.steps {
		o.steps[i].learn(reports)
	}
	for _, r := range reports {
		old := o.headline
		if old == nil || old.Open() || r.Open() || 2*r.Bytes >= old.Bytes || r.Entered.Sub(old.Entered) > headlineLife {
			o.headline = r
		}
	}
}
