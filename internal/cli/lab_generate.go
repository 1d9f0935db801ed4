package cli

import (
	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func newLabGenerateCommand() *cobra.Command {
	var seed uint64
	cmd := &cobra.Command{
		Use:   "generate",
		Short: "Print a new scenario, always the same one for a seed",
		Long: `Print a new scenario, always the same one for a seed.

It has 3 to 12 unequal sites with round trips up to 250 ms, and often missing
links, shared uplinks, sub-second swings or skewed shards. All sites are joined.`,
		Example: `  braid lab generate --seed 7 > seven.json
  braid lab --scenario seven.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := scenario.Generate(seed).Format()
			if err == nil {
				_, err = cmd.OutOrStdout().Write(file)
			}
			return err
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "which scenario to make")
	return cmd
}
