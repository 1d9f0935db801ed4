package command

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/run/cli"
)

// onRunningLab makes cmd act on a lab that another process runs.
func onRunningLab(cmd *cobra.Command, run func(lab *cluster.Client, args []string) error) *cobra.Command {
	name := cmd.Flags().String("lab", "", "the lab's `name` (default: $BRAID_LAB, or the only one running)")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		lab, err := cluster.Find(*name)
		if err != nil {
			return err
		}
		return run(lab, args)
	}
	return cmd
}

func newExecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec SITE -- COMMAND [ARG...]",
		Short: "Run a program inside a site of a running lab",
		Long: `Run a program inside a site of a running lab, and exit as it does.

It runs on one of the site's hosts. In place of SITE, a name from braid lab nodes
picks any node. These variables are set:

  BRAID_CONFIG    the node file          BRAID_SITE, BRAID_HOST  where it runs
  BRAID_AGENT     the agent's socket     BRAID_LAB               the lab's name
  BRAID_LAB_ADDR  the node's IP address  BRAID_ADMIN             its HTTP address`,
		Example: `  braid lab exec oregon -- ping -c 5 "$(braid lab nodes host/tokyo/0)"
  braid lab exec tokyo --host 1 -- python3 train.py`,
		Args: cobra.MinimumNArgs(2),
	}
	host := cmd.Flags().Int("host", 0, "which of the site's hosts")
	return onRunningLab(cmd, func(lab *cluster.Client, args []string) error {
		description, err := lab.Describe(cmd.Context())
		if err != nil {
			return err
		}
		node, err := description.Node(args[0])
		if err != nil && !strings.Contains(args[0], "/") {
			node, err = description.Node(fmt.Sprintf("host/%s/%d", args[0], *host))
		}
		if err != nil {
			return err
		}
		return runOnNode(cmd.Context(), node, args[1:])
	})
}

func runOnNode(ctx context.Context, node cluster.NodeInfo, argv []string) error {
	program := exec.Command(argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	program.Env = append(os.Environ(), node.Env...)
	if err := wan.StartIn(node.Handle, program); err != nil {
		return fmt.Errorf("run %s on %s: %w", argv[0], node.Name, err)
	}
	defer context.AfterFunc(ctx, func() { _ = program.Process.Signal(syscall.SIGTERM) })()
	_ = program.Wait() // its state says all
	return cli.StatusOf(program.ProcessState)
}

func newFaultCommand() *cobra.Command {
	var fault scenario.Fault
	cmd := &cobra.Command{
		Use:   "fault DO TARGET...",
		Short: "Inject a fault into a running lab, and print its number",
		Long: `Inject a fault into a running lab, and print its number for braid lab undo.

  kill, pause, isolate   relay/SITE/N, relay/SITE/*, host/SITE/N, controller or site/SITE
  starve                 the same, with --pct of every 100 ms stopped
  power_loss             the same: a silent kill, after which the disk is kept
  old_disk               a relay, which restarts with its present disk when the fault ends
  full_disk              a relay
  cut                    link/FROM/TO
  corrupt, duplicate, reorder   link/FROM/TO, with --pct
  mtu                    link/FROM/TO, with --size
  loss                   a link, a relay or a host, with --pct
  delay                  a link, a relay or a host, with --ms
  slow                   a relay or a host, with --mbps
  packets                a relay or a host, with --pps
  steal                  a relay or a host, with --pct

Kill, pause, starve and steal stop the process that the lab started, not programs run by
braid lab exec. A killed node restarts with an empty disk when the fault ends.`,
		Example: `  braid lab fault kill relay/oregon/0 --for 10s
  braid lab fault loss link/oregon/tokyo link/tokyo/oregon --pct 20`,
		Args: cobra.MinimumNArgs(2),
	}
	var lasting time.Duration
	cmd.Flags().DurationVar(&lasting, "for", 0, "undo it after this long (default: never)")
	cmd.Flags().Float64Var(&fault.Pct, "pct", 0, "percent of packets affected, or of time stopped")
	cmd.Flags().Float64Var(&fault.Mbps, "mbps", 0, "what a slow machine's network carries each way; not scaled")
	cmd.Flags().Float64Var(&fault.PPS, "pps", 0, "the packets a second that a machine sends and receives, together; not scaled")
	cmd.Flags().IntVar(&fault.Size, "size", 0, "`bytes` in the largest IP packet that passes")
	cmd.Flags().Float64Var(&fault.Ms, "ms", 0, "milliseconds of delay to add")
	cli.RefuseEmpty(cmd.Flags(), "for")
	return onRunningLab(cmd, func(lab *cluster.Client, args []string) error {
		fault.Do, fault.Targets, fault.ForS = args[0], args[1:], lasting.Seconds()
		id, err := lab.Apply(cmd.Context(), fault)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), id)
		}
		return err
	})
}

func newUndoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undo NUMBER|" + cluster.AllFaults,
		Short: "End a fault that braid lab fault injected",
		Args:  cobra.ExactArgs(1),
	}
	return onRunningLab(cmd, func(lab *cluster.Client, args []string) error { return lab.Undo(cmd.Context(), args[0]) })
}

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes [NODE]",
		Short: "List the nodes of a running lab, or print one node's IP address",
		Args:  cobra.MaximumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "list them as JSON")
	return onRunningLab(cmd, func(lab *cluster.Client, args []string) error {
		description, err := lab.Describe(cmd.Context())
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if len(args) == 1 {
			node, err := description.Node(args[0])
			if err == nil {
				fmt.Fprintln(out, node.Addr)
			}
			return err
		}
		if *asJSON {
			return json.NewEncoder(out).Encode(description)
		}
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tADDRESS\tADMIN\tPID\tCONFIG")
		for _, node := range description.Nodes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", node.Name, node.Addr, node.Admin, node.PID, node.Config)
		}
		return table.Flush()
	})
}
