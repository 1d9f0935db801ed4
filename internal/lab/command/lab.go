// Package command is braid lab, with one file for each group of its subcommands.
package command

import (
	"errors"
	"os"
	"os/signal"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/lab"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/run/cli"
	"github.com/braid-net/braid/internal/sys/config"
)

// New returns the command.
func New() *cobra.Command {
	var (
		options    lab.Options
		computeS   float64
		reportFile string
	)
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run a scenario on a whole cluster of real processes, over emulated links",
		Long: `Run a scenario on a whole cluster of real processes, over emulated links.

Every step's gradients are new, and every result is checked against a sum made
without Braid's code. The exit status is 0 only if every step was verified.`,
		Example: `  braid lab --steps 3 --compute 2
  braid lab --scenario storm --scale 10 --report storm.json
  braid lab --schedule ring --paths direct`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			enterLab()
			options.Output = cmd.OutOrStdout()
			if cmd.Flags().Changed("compute") {
				options.ComputeS = &computeS
			}
			report, err := lab.Run(cmd.Context(), options)
			if report != nil && reportFile != "" {
				err = errors.Join(err, report.Write(reportFile))
			}
			return err
		},
	}
	addLabSetupFlags(cmd, &options.Setup)
	flags := cmd.Flags()
	flags.IntVar(&options.Rings, "rings", 0, "shards of the gradient (default: the scenario's)")
	flags.IntVar(&options.Clusters, "clusters", 1, "independent clusters that run the scenario at once, on the same links")
	flags.IntVar(&options.Steps, "steps", 0, "steps to run (default: the scenario's)")
	flags.Float64Var(&computeS, "compute", 0, "`seconds` of silence between steps (default: the scenario's)")
	flags.StringVar(&options.Schedule, "schedule", "auto", "how to all-reduce: auto, ring or trees")
	flags.StringSliceVar(&options.Without, "without", nil, "`sites` that the job leaves out; they keep their relays and hosts")
	flags.StringVar(&options.Codec, "codec", "lossless", cli.CodecUsage)
	flags.StringVar(&options.DType, "dtype", "", "f32, bf16 or f16 (default: the scenario's)")
	flags.StringVar((*string)(&options.Values), "values", "", cli.ValuesUsage+" (default: floats, or mixed if the scenario has faults)")
	// Off because it is slower, 3.49 s against 2.69 (journal/schedule.md). Turn it on to time or check what braid.JobConfig.Reproducible gains.
	flags.BoolVar(&options.Reproducible, "reproducible", false, "ask for the same bits whatever the network does")
	// Off because sharded training cannot move its shards. Turn it on to time what braid.JobConfig.Dealt gains beside slow hosts (journal/dealt-groups.md).
	flags.BoolVar(&options.Dealt, "dealt", false, "let the shards move among a site's hosts between steps, as they may in data parallelism")
	flags.Float64Var(&options.StartAtS, "start-at", 0, "`seconds` into the capacity traces at which step 0 starts")
	flags.DurationVar(&options.Timeout, "timeout", lab.DefaultTimeout, "limit on starting up, and on one step with its retries")
	flags.StringVar(&reportFile, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&options.TraceFile, "trace", "", "write every link's true state, each 50 ms, to this CSV `file`")
	flags.BoolVar(&options.Why, "why", false, "after the last step, show where the time went, as braid why does")
	cli.RefuseEmpty(flags, "rings", "steps")
	cli.CompleteFlag(cmd, "schedule", "auto", "ring", "trees")
	cli.CompleteFlag(cmd, "dtype", "f32", "bf16", "f16")
	cli.CompleteFlag(cmd, "values", "floats", "integers", "mixed", "random")
	cli.CompleteFlag(cmd, "codec", codec.Names...)
	cmd.AddCommand(
		newUpCommand(),
		newExecCommand(),
		newFaultCommand(),
		newUndoCommand(),
		newNodesCommand(),
		newGenerateCommand(),
		newCaptureCommand(),
		newChaosCommand(),
		newWorkerCommand(),
	)
	return cmd
}

// enterLab gets the right to make namespaces. That may put a parent above this
// process, which repeats the terminal's Ctrl-C, so here a second one must not kill.
func enterLab() {
	wan.Enter()
	signal.Notify(make(chan os.Signal, 1), os.Interrupt)
}

// addLabSetupFlags adds the flags of every command that starts a lab.
func addLabSetupFlags(cmd *cobra.Command, setup *lab.Setup) {
	flags := cmd.Flags()
	flags.StringVar(&setup.Scenario, "scenario", scenario.Default, "a scenario `file`, or the name of an embedded one")
	flags.Float64Var(&setup.Scale, "scale", 0, "divide bytes and capacities by `k` (default: to suit this machine)")
	flags.IntVar(&setup.Relays, "relays", 0, "relays in each site (default: to suit this machine)")
	flags.IntVar(&setup.Hosts, "hosts", 0, "hosts in each site (default: to suit this machine)")
	flags.StringVar(&setup.Paths, "paths", config.PathsMulti, "multi, or direct for no detours")
	flags.StringVar(&setup.Lanes, "lanes", config.LanesUDP, "udp or tcp")
	flags.Float64Var(&setup.LaneMbps, "lane-mbps", config.DefaultLaneMbps, "what one lane carries before a trunk widens; not scaled")
	flags.Func("share", "the `part` of each link to take beside other tenants; 0 for only what is spare (default: about half)", func(text string) error {
		share, err := strconv.ParseFloat(text, 64)
		setup.Share = &share
		return err
	})
	flags.Uint64Var(&setup.Network.Seed, "seed", 1, "seed of the data, the late sites and the links' losses")
	// A fault, so it is off and gains nothing. Turn it on to see lanes fall back to TCP (journal/firewalls.md).
	flags.BoolVar(&setup.Network.BlockUDP, "block-udp", false, "drop all UDP between sites")
	flags.IntVar(&setup.Network.MTU, "mtu", 1500, "the largest IP packet between sites, in `bytes`")
	flags.Float64Var(&setup.Network.UDPMbps, "udp-mbps", 0, "the most UDP that a link passes; not scaled (default: no limit)")
	flags.Float64Var(&setup.Network.FlowMbps, "flow-mbps", 0, "the most that one pair of ports may send between sites; not scaled (default: no limit)")
	// It needs no namespaces, and let one endpoint reach 12.4 Gbit/s (journal/parallel-host.md). It is off because its
	// times say nothing of a wide-area network. Turn it on to find a host's own limits, or where namespaces are refused.
	flags.BoolVar(&setup.Network.Unshaped, "unshaped", false, "run on plain loopback, with no emulated links")
	flags.StringVar(&setup.Name, "name", "", "what other commands call this lab (default: its process ID)")
	flags.StringVar(&setup.Binary, "binary", "", "the braid `file` that nodes run (default: this one)")
	flags.StringVar(&setup.LogDir, "keep", "", "keep every node's log in this `directory`")
	flags.StringVar(&setup.Page, "page", "127.0.0.1:0", "serve the live page on this `address`; port 0 is any, and \"\" serves none")
	cli.RefuseEmpty(flags, "lane-mbps", "udp-mbps", "flow-mbps")
	cli.CompleteFlag(cmd, "paths", config.PathsMulti, config.PathsDirect)
	cli.CompleteFlag(cmd, "lanes", config.LanesUDP, config.LanesTCP)
}

func newUpCommand() *cobra.Command {
	var options lab.IdleOptions
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Keep a lab's cluster running, with no work, until interrupted",
		Long: `Keep a lab's cluster running, with no work, until interrupted.

It prints "lab NAME is ready" once braid lab exec can run programs in it. The
scenario's tenants run; its job, streams and faults are ignored.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			enterLab()
			options.Output = cmd.OutOrStdout()
			return lab.Idle(cmd.Context(), options)
		},
	}
	addLabSetupFlags(cmd, &options.Setup)
	cmd.Flags().BoolVar(&options.Agents, "agents", false, "run braid agent on every host")
	cmd.Flags().BoolVar(&options.NetworkOnly, "network-only", false, "run no relays and no controller: only the links")
	cmd.MarkFlagsMutuallyExclusive("agents", "network-only")
	return cmd
}
