package command

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func newGenerateCommand() *cobra.Command {
	var seed uint64
	var calm, hard bool
	var unrest string
	cmd := &cobra.Command{
		Use:   "generate",
		Short: "Print a new scenario, always the same one for a seed",
		Long: `Print a new scenario, always the same one for a seed.

It has 3 to 12 unequal sites with round trips up to 250 ms, and often missing
links, shared uplinks, sub-second swings or skewed shards. All sites are joined.
Unless --calm is given, some links have jitter, bursts of loss or other tenants.

With --hard it is one of the corpus's hard networks, which have slow or full
machines, sites outside the job, blinking links, metros or uneven routes.

With --unrest it is a given scenario instead, as an elastic job of 100 steps in
which sites are late, are lost and return, and relays die. With --calm too, it
is that job with no faults.`,
		Example: `  braid lab generate --seed 7 > seven.json
  braid lab --scenario seven.json
  braid lab generate --unrest sixteen --seed 7 > unrest.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if unrest != "" {
				return printUnrest(cmd, unrest, seed, calm)
			}
			generate := scenario.Generate
			if calm {
				generate = scenario.GenerateCalm
			}
			if hard {
				generate = scenario.Hard
			}
			return printScenario(cmd, generate(seed))
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "which scenario to make")
	cmd.Flags().BoolVar(&calm, "calm", false, "leave out jitter, bursts of loss and tenants; with --unrest, the faults")
	cmd.Flags().StringVar(&unrest, "unrest", "", "draw faults for this scenario `file`, or embedded one")
	cmd.Flags().BoolVar(&hard, "hard", false, "draw one of the corpus's hard networks")
	cmd.MarkFlagsMutuallyExclusive("hard", "calm")
	cmd.MarkFlagsMutuallyExclusive("hard", "unrest")
	return cmd
}

func printUnrest(cmd *cobra.Command, name string, seed uint64, calm bool) error {
	sc, err := scenario.Load(name)
	switch {
	case err != nil:
		return err
	case sc.Job.Bytes == 0:
		return fmt.Errorf("--unrest: %s has no job; name a scenario that has one", name)
	case calm:
		return printScenario(cmd, sc.Elastic())
	}
	return printScenario(cmd, sc.Unrest(seed))
}
