package command

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/chaos"
	"github.com/braid-net/braid/internal/lab/chaos/check"
	"github.com/braid-net/braid/internal/lab/chaos/client"
	"github.com/braid-net/braid/internal/run/cli"
	"github.com/braid-net/braid/internal/sys/config"
)

func newChaosCommand() *cobra.Command {
	var (
		campaign   chaos.Campaign
		reportFile string
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Check every promise on real processes, under load and random faults",
		Long: `Check every promise on real processes, under load and random faults.

A seed draws a small cluster, its jobs and its faults. Clients record what they
sent and got back, and a checker that shares no code with Braid judges the
record. A run that breaks a promise keeps its record and its logs.`,
		Example: `  braid lab chaos --seed 7
  braid lab chaos --runs 16 --parallel 4`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			campaign.Output = cmd.OutOrStdout()
			verdict, err := campaign.Run(cmd.Context())
			if verdict != nil && reportFile != "" {
				report, failed := json.MarshalIndent(verdict, "", "  ")
				err = errors.Join(err, failed, os.WriteFile(reportFile, append(report, '\n'), 0o644))
			}
			return err
		},
	}
	addChaosRunFlags(cmd, &campaign.Options)
	flags := cmd.Flags()
	flags.IntVar(&campaign.Runs, "runs", 1, "runs to make, on consecutive seeds")
	flags.IntVar(&campaign.Parallel, "parallel", 1, "runs to make side by side")
	flags.IntVar(&campaign.MinSteps, "min-steps", 0, "fail unless this many steps commit in all")
	flags.IntVar(&campaign.MinFaults, "min-faults", 0, "fail unless this many faults strike in all")
	flags.StringVar(&campaign.Dir, "dir", filepath.Join(os.TempDir(), "braid-chaos"), "`directory` for records and logs")
	// Off because only a failed run's records are usually read (journal/bugs-chaos.md). Turn it on to judge clean runs again; it has no gain to measure.
	flags.BoolVar(&campaign.Keep, "keep", false, "keep the records of clean runs too")
	flags.StringVar(&reportFile, "report", "", "write the verdict to this JSON `file`")
	cmd.AddCommand(newChaosJudgeCommand(), newChaosRunCommand(), newChaosClientCommand())
	return cmd
}

func addChaosRunFlags(cmd *cobra.Command, options *chaos.Options) {
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the cluster, the work and the faults")
	flags.IntVar(&options.Sites, "sites", 0, "sites in the cluster (default: two to five, by the seed)")
	flags.IntVar(&options.Episodes, "episodes", 12, "bouts of overlapping faults in a run")
	flags.IntVar(&options.Calm, "calm", 0, "steps of every job, at least, before the first fault")
	flags.StringVar(&options.Lanes, "lanes", "", "udp or tcp (default: tcp for every fourth seed)")
	flags.DurationVar(&options.Hang, "hang", chaos.DefaultHang, "how long progress that is owed may take")
	// Off because the judge must then excuse sites that were late (journal/grace.md). Turn it on to check the grace itself; it has no gain to measure.
	flags.BoolVar(&options.Grace, "grace", false, "give the elastic job a grace, late hosts and broadcasts")
	// Off because most jobs' groups stay. Turn it on to check moves (journal/dealt-groups.md); it has no gain to measure.
	flags.BoolVar(&options.Dealt, "dealt", false, "have the fixed jobs' groups move at random among a site's hosts")
	cli.CompleteFlag(cmd, "lanes", config.LanesUDP, config.LanesTCP)
}

func newChaosJudgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "judge RECORD",
		Short: "Judge a run's record again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			verdict, err := check.Judge(args[0])
			if err != nil {
				return err
			}
			chaos.Print(cmd.OutOrStdout(), args[0], verdict)
			if len(verdict.Violations) > 0 {
				return errors.New("a promise was broken")
			}
			return nil
		},
	}
}

func newChaosRunCommand() *cobra.Command {
	var options chaos.Options
	cmd := &cobra.Command{
		Use:    "run RECORD",
		Short:  "Make one run of a campaign, and print its verdict as JSON",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			enterLab()
			options.Dir = args[0]
			verdict, err := chaos.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(verdict)
		},
	}
	addChaosRunFlags(cmd, &options)
	return cmd
}

func newChaosClientCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "client NODEFILE RECORD",
		Short:  "Be one of a chaos run's hosts",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return client.Run(cmd.Context(), args[0], args[1], chaos.DrawLoads)
		},
	}
}
