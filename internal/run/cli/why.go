package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/ops/why"
)

const stepsHelp = `JOB is a name or its beginning; of several, the one that hangs, or else the one with the
largest steps. STEP is a number, or a range such as 10-20. Without it, the step is one
that hangs, or else the last large one. Hosts keep at least their last hundred steps.`

// stepChoice is the arguments and flags that choose steps.
type stepChoice struct {
	last     uint
	patience time.Duration
}

func (c *stepChoice) addFlags(cmd *cobra.Command) {
	cmd.Flags().UintVar(&c.last, "last", 0, "take the job's last `n` steps")
	cmd.Flags().DurationVar(&c.patience, "wait", why.DefaultPatience, "how long a node may take over each of three questions")
	RefuseEmpty(cmd.Flags(), "last", "wait")
}

// parse takes a lone argument for a step if it looks like one.
func (c *stepChoice) parse(args []string) (choice why.Choice, err error) {
	if len(args) == 1 && c.last == 0 && args[0] != "" && strings.Trim(args[0], "0123456789-") == "" {
		args = []string{"", args[0]}
	}
	if len(args) > 0 {
		choice.Job = args[0]
	}
	switch {
	case c.patience < 0:
		return choice, errors.New("--wait must not be negative")
	case c.last > why.MaxSteps:
		return choice, fmt.Errorf("--last: at most %d steps at a time", why.MaxSteps)
	case c.last > 0 && len(args) > 1:
		return choice, errors.New("give a step or --last, not both")
	case c.last > 0:
		choice.Steps = why.Last(uint64(c.last))
	case len(args) > 1:
		from, to, err := parseSteps(args[1])
		choice.Steps = why.Range(from, to)
		return choice, err
	}
	return choice, nil
}

func parseSteps(text string) (from, to uint64, err error) {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	from, badFirst := strconv.ParseUint(first, 10, 63)
	to, badLast := strconv.ParseUint(last, 10, 63)
	switch {
	case badFirst != nil || badLast != nil || to < from:
		return 0, 0, fmt.Errorf("%q is no step: give a number, or a range such as 10-20", text)
	case to-from >= why.MaxSteps:
		return 0, 0, fmt.Errorf("%s: at most %d steps at a time", text, why.MaxSteps)
	}
	return from, to, nil
}

// inquire calls f once the site's relays have answered.
func (c *stepChoice) inquire(q *inquiry, args []string, f func(*why.Inquiry, why.Choice) error) error {
	choice, err := c.parse(args)
	if err != nil {
		return err
	}
	return q.attach((*watch.Watcher).AwaitTable, func(watcher *watch.Watcher, sight watch.Sight) error {
		if _, err := FindSites(sight); err != nil {
			return err
		}
		inquiry := watcher.Inquiry(q.Context())
		inquiry.Patience = c.patience
		return f(inquiry, choice)
	})
}

func newWhyCommand() *cobra.Command {
	var steps stepChoice
	q := newInquiry(&cobra.Command{
		Use:   "why [JOB] [STEP]",
		Short: "Say where a step's time went, and what held it up",
		Long:  "Say where a step's time went, and what held it up.\n\n" + stepsHelp,
		Example: `  braid why
  braid why llama-run-17 4031
  braid why llama-run-17 --last 10 --json`,
		Args: cobra.MaximumNArgs(2),
	}, func(q *inquiry, args []string) error {
		return steps.inquire(q, args, func(inquiry *why.Inquiry, choice why.Choice) error {
			reports, err := inquiry.Explain(choice)
			if err := cmp.Or(context.Cause(q.Context()), err); err != nil {
				return err
			}
			if !q.asJSON {
				return q.print(nil, func(w io.Writer) { why.PrintAll(w, reports) })
			}
			for _, report := range reports {
				err = cmp.Or(err, q.print(report, nil))
			}
			return err
		})
	})
	steps.addFlags(q.Command)
	return q.withJSON()
}

func newTraceCommand() *cobra.Command {
	var steps stepChoice
	var output string
	q := newInquiry(&cobra.Command{
		Use:     "trace [JOB] [STEP]",
		Short:   "Write steps' timelines to a file that Perfetto opens",
		Long:    "Write steps' timelines to a file that Perfetto opens.\n\n" + stepsHelp,
		Example: "  braid trace llama-run-17 --last 5 -o steps.json",
		Args:    cobra.MaximumNArgs(2),
	}, func(q *inquiry, args []string) error {
		return steps.inquire(q, args, func(inquiry *why.Inquiry, choice why.Choice) error {
			timeline, err := inquiry.Timeline(choice)
			if err := cmp.Or(context.Cause(q.Context()), err); err != nil {
				return err
			}
			if silent := timeline.Silent(); silent != "" {
				fmt.Fprintln(q.ErrOrStderr(), "warning: no answer from", silent)
			}
			if output == "-" {
				return timeline.Write(q.OutOrStdout())
			}
			file, err := os.Create(output)
			if err != nil {
				return err
			}
			if err := errors.Join(timeline.Write(file), file.Close()); err != nil {
				return err
			}
			fmt.Fprintf(q.OutOrStdout(), "wrote %d steps of %s to %s\n", len(timeline.Reports), timeline.Reports[0].Job, output)
			return nil
		})
	})
	steps.addFlags(q.Command)
	q.Flags().StringVarP(&output, "output", "o", "braid-trace.json", "the `file` to write; - for standard output")
	RefuseEmpty(q.Flags(), "output")
	return q.Command
}
