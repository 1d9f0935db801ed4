package command

import (
	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func newGenerateCommand() *cobra.Command {
	var seed uint64
	var calm bool
	cmd := &cobra.Command{
		Use:   "generate",
		Short: "Print a new scenario, always the same one for a seed",
		Long: `Print a new scenario, always the same one for a seed.

It has 3 to 12 unequal sites with round trips up to 250 ms, and often missing
links, shared uplinks, sub-second swings or skewed shards. All sites are joined.
Unless --calm is given, some links have jitter, bursts of loss or other tenants.`,
		Example: `  braid lab generate --seed 7 > seven.json
  braid lab --scenario seven.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			generate := scenario.Generate
			if calm {
				generate = scenario.GenerateCalm
			}
			file, err := generate(seed).Format()
			if err == nil {
				_, err = cmd.OutOrStdout().Write(file)
			}
			return err
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "which scenario to make")
	cmd.Flags().BoolVar(&calm, "calm", false, "leave out jitter, bursts of loss and tenants")
	return cmd
}
