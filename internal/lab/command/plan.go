package command

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/lab"
	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/run/cli"
)

const (
	// These keep the answer quick: there are at most so many steps, and so many links in all of them together.
	plannedSteps, plannedLinks = 12, 400
	shownLimits                = 12
	curveLinks                 = 72
)

type planOptions struct {
	relays, hosts, steps int
	without              []string
	codec, dtype         string
	slowdown             *float64 // nil for the scenario's
}

// planReport is what braid plan finds; docs/planning.md explains each field.
type planReport struct {
	Scenario string        `json:"scenario"`
	Sites    []string      `json:"sites"`
	Bytes    int64         `json:"bytes"`
	DType    string        `json:"dtype,omitempty"`
	Codec    string        `json:"codec,omitempty"`
	Shrink   float64       `json:"shrink,omitempty"`
	LeastS   lab.Seconds   `json:"least_s"`
	WorstS   lab.Seconds   `json:"worst_s"`
	TripS    float64       `json:"trip_s"`
	Loose    bool          `json:"loose"`
	Binding  []least.Limit `json:"binding"`
	Steps    []planStep    `json:"steps"`
	Costs    []planCost    `json:"costs,omitempty"`
}

// planCost is the least that the first step costs, if it may take so much longer.
type planCost struct {
	Slowdown float64 `json:"slowdown"`
	Chosen   bool    `json:"chosen"`
	WithinS  float64 `json:"within_s"`
	Cost     float64 `json:"cost"`
}

type planStep struct {
	StartS  float64       `json:"start_s"`
	LeastS  lab.Seconds   `json:"least_s"`
	Binding []least.Limit `json:"binding"`
}

// NewPlan returns braid plan.
func NewPlan() *cobra.Command {
	var options planOptions
	var asJSON bool
	var slowdown float64
	cmd := &cobra.Command{
		Use:   "plan SCENARIO",
		Short: "Print the least time that a network allows for a step, and what binds it",
		Long: `Print the least time that a network allows for a step, and what binds it.

SCENARIO is a file, or the name of an embedded one. Nothing is run or contacted.
The time counts links, machines, faults, the codec and one trip, with the best
use of every path. No real step is quite as fast. To ask what another link or
site would gain, add it to the file.`,
		Example: `  braid plan larkspur
  braid plan steady --without oregon,virginia --codec int8
  braid plan ours.json --json`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("give one scenario: a file, or a name such as larkspur")
			}
			return nil
		},
		ValidArgsFunction: cobra.FixedCompletions(scenario.Names(), cobra.ShellCompDirectiveDefault),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("max-slowdown") {
				options.slowdown = &slowdown
			}
			report, err := options.plan(args[0])
			if err != nil {
				return err
			}
			if asJSON {
				out := json.NewEncoder(cmd.OutOrStdout())
				out.SetIndent("", "  ")
				err = out.Encode(report)
			} else {
				report.print(cmd.OutOrStdout())
			}
			return errors.Join(err, report.stuck())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.relays, "relays", 0, "relays in each site (default: the scenario's)")
	flags.IntVar(&options.hosts, "hosts", 0, "hosts in each site (default: the scenario's)")
	flags.IntVar(&options.steps, "steps", 0, fmt.Sprintf("steps to count (default: the scenario's, up to %d; fewer on a large network)", plannedSteps))
	flags.StringSliceVar(&options.without, "without", nil, "`sites` that the job leaves out; their relays still carry")
	flags.StringVar(&options.codec, "codec", "lossless", cli.CodecUsage)
	flags.StringVar(&options.dtype, "dtype", "", "f32, bf16 or f16, for the same bytes (default: the scenario's)")
	flags.Float64Var(&slowdown, "max-slowdown", 0, "the share by which a step may take longer so as to cost less (default: the scenario's)")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	cli.RefuseEmpty(flags, "relays", "hosts", "steps")
	cli.CompleteFlag(cmd, "dtype", "f32", "bf16", "f16")
	cli.CompleteFlag(cmd, "codec", codec.Names...)
	return cmd
}

// load returns a scenario as the flags change it.
func (o planOptions) load(name string) (*scenario.Scenario, error) {
	sc, err := scenario.Load(name)
	if err != nil {
		return nil, err
	}
	if _, err := codec.Parse(o.codec); err != nil {
		return nil, fmt.Errorf("--codec: %w", err)
	}
	for i, site := range sc.Sites {
		sc.Sites[i].Relays, sc.Sites[i].Hosts = cmp.Or(o.relays, site.Relays), cmp.Or(o.hosts, site.Hosts)
	}
	sc.Job.Without, sc.Job.DType = slices.Concat(sc.Job.Without, o.without), cmp.Or(o.dtype, sc.Job.DType)
	sc.Job.Steps = cmp.Or(o.steps, min(sc.Job.Steps, plannedSteps, max(1, plannedLinks/max(1, len(sc.Links)))))
	if o.slowdown != nil {
		sc.MaxSlowdown = *o.slowdown
	}
	if err := sc.Validate(); err != nil {
		return nil, fmt.Errorf("%s, with these flags: %w", name, err)
	}
	if sc.Job.Bytes == 0 && len(sc.Streams) == 0 {
		return nil, fmt.Errorf("%s: there is nothing to send; give job.bytes, or streams", name)
	}
	return sc, nil
}

func (o planOptions) plan(name string) (*planReport, error) {
	sc, err := o.load(name)
	if err != nil {
		return nil, err
	}
	r := &planReport{Scenario: sc.Name, Bytes: sc.Job.Bytes}
	for _, site := range sc.Members().Sites {
		r.Sites = append(r.Sites, site.Name)
	}
	if r.Bytes > 0 {
		r.DType, r.Codec = sc.Job.DType, o.codec
		r.Shrink, err = least.Shrink(r.Codec, r.DType)
		if err != nil {
			return nil, err
		}
	}
	steps := floor.Plan(sc, sc.Job.Steps, r.Shrink)
	for _, step := range steps {
		r.Steps = append(r.Steps, planStep{step.StartS, lab.Seconds(step.Seconds), append([]least.Limit{}, step.Binding...)})
		r.LeastS += lab.Seconds(step.Seconds / float64(len(steps)))
		r.WorstS, r.TripS, r.Loose = max(r.WorstS, lab.Seconds(step.Seconds)), max(r.TripS, step.TripS), r.Loose || step.Loose
	}
	r.Binding = append([]least.Limit{}, bindingOf(steps)...)
	if sc.Priced() && r.stuck() == nil {
		r.Costs = costsOf(sc, steps[0])
	}
	return r, nil
}

// costsOf shows what time buys. On a large network it has only the scenario's own slowdown, and none.
func costsOf(sc *scenario.Scenario, step floor.Planned) (costs []planCost) {
	slowdowns := []float64{0, sc.MaxSlowdown}
	if len(sc.Links) <= curveLinks {
		slowdowns = append(slowdowns, 0.1, 0.25, 0.5, 1)
	}
	slices.Sort(slowdowns)
	for _, s := range slices.Compact(slowdowns) {
		costs = append(costs, planCost{s, s == sc.MaxSlowdown, (step.Seconds-step.TripS)*(1+s) + step.TripS, floor.Cost(sc, step, s)})
	}
	return costs
}

// bindingOf weighs each step's limits by its time.
func bindingOf(steps []floor.Planned) (all []least.Limit) {
	var total float64
	for _, step := range steps {
		if math.IsInf(step.Seconds, 1) {
			return step.Binding
		}
		total += step.Seconds - step.TripS
	}
	for _, step := range steps {
		for _, l := range step.Binding {
			l.Share *= (step.Seconds - step.TripS) / total
			all = append(all, l)
		}
	}
	return least.Merge(all)
}

func (r *planReport) stuck() error {
	if !math.IsInf(float64(r.LeastS), 1) {
		return nil
	}
	return fmt.Errorf("step %d cannot end within ten minutes: %s", len(r.Steps)-1, r.Binding[0].Name)
}

func (r *planReport) print(out io.Writer) {
	if r.Bytes > 0 {
		fmt.Fprintf(out, "%s: %d sites sum %.3g GB of %s, of which the %s codec sends %.0f%%\n", r.Scenario, len(r.Sites), float64(r.Bytes)/1e9, r.DType, r.Codec, 100*r.Shrink)
	} else {
		fmt.Fprintf(out, "%s: streams among %d sites\n", r.Scenario, len(r.Sites))
	}
	if r.stuck() != nil {
		return
	}
	worst := ""
	if len(r.Steps) > 1 {
		worst = fmt.Sprintf("; the worst of %d steps takes %.2f s", len(r.Steps), r.WorstS)
	}
	fmt.Fprintf(out, "least time: %.2f s a step, with a trip of %.2f s%s\n", r.LeastS, r.TripS, worst)
	if r.Loose {
		fmt.Fprintln(out, "There are so many links that only each site's totals count, so the time may be too low.")
	}
	if len(r.Costs) > 0 {
		fmt.Fprintln(out, "\nthe least that the first step costs, by max_slowdown:")
	}
	for _, c := range r.Costs {
		chosen := ""
		if c.Chosen {
			chosen = "  (chosen)"
		}
		fmt.Fprintf(out, "  %4g  within %.2f s  %.4g%s\n", c.Slowdown, c.WithinS, c.Cost, chosen)
	}
	if len(r.Binding) > 0 {
		fmt.Fprintln(out, "\nwhat binds, with its share of the time:")
	}
	for _, l := range r.Binding[:min(len(r.Binding), shownLimits)] {
		fmt.Fprintf(out, "  %3.0f%%  %s\n", 100*l.Share, l.Name)
	}
	if more := len(r.Binding) - shownLimits; more > 0 {
		fmt.Fprintf(out, "        and %d more, which --json lists\n", more)
	}
}
