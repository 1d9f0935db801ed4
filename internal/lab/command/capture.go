package command

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/run/cli"
)

func newCaptureCommand() *cobra.Command {
	var length time.Duration
	var sites []string
	cmd := &cobra.Command{
		Use:   "capture",
		Short: "Print a running cluster's network, as its lanes measure it, as a scenario",
		Long: `Print a running cluster's network, as its lanes measure it, as a scenario.

It only watches, as braid status does, and an interrupt ends it early. Capacities
are measured by using them, so capture while a job or braid bench runs.`,
		Example: `  braid lab capture --config node.yaml --for 5m > ours.json
  braid lab --scenario ours.json`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().DurationVar(&length, "for", 30*time.Second, "how long to watch")
	cmd.Flags().StringSliceVar(&sites, "sites", nil, "the `sites` to keep (default: all)")
	return cli.Watching(cmd, func(watcher *watch.Watcher, sight watch.Sight) error {
		if _, err := cli.FindSites(sight, sites...); err != nil {
			return err
		}
		sc, err := lab.Capture(cmd.Context(), func() watch.Snapshot { return watcher.Look().Snapshot() }, length, sites)
		if err != nil {
			return err
		}
		return printScenario(cmd, sc)
	})
}

func printScenario(cmd *cobra.Command, sc *scenario.Scenario) error {
	file, err := sc.Format()
	if err == nil {
		_, err = cmd.OutOrStdout().Write(file)
	}
	return err
}
