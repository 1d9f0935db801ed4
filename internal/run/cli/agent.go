package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/ops/doctor"
	"github.com/braid-net/braid/internal/run/agent"
	"github.com/braid-net/braid/internal/run/forward"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/procs"
)

// relayPatience is how long a program's start waits for a relay: ample for one that is being restarted.
const relayPatience = 15 * time.Second

type agentOptions struct {
	nodeFile, socket, admin string
	offers                  []string
}

func newAgentCommand() *cobra.Command {
	var o agentOptions
	cmd := &cobra.Command{
		Use:   "agent --config NODEFILE [-- COMMAND [ARG...]]",
		Short: "Run a host's endpoint for the training processes on it",
		Long: `Run a host's endpoint as a daemon. Training processes of the same user reach it
through a Unix socket, whose path they take from BRAID_AGENT.

Given a command, the agent waits for a relay to answer, runs the command with
BRAID_AGENT set, and exits as it does. The command gets each signal once. The socket
is then in a temporary folder, so the node file may be on a shared file system.

Before it exits, the agent stays until other sites have its messages and the outcome
of its last step, for as long as the ranks' timeout. Another signal ends that wait.
If it gives up, it fails.

The agent also serves the "forward" section of the node file: see braid forward.
It receives copies into the folders of the "offer" section: see braid cp.`,
		Example: "  braid agent --config host-tokyo-0/node.yaml -- torchrun --standalone train.py",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("put -- before the command to run, %q", args[0])
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, argv []string) error { return o.run(cmd.Context(), argv) },
	}
	hostFlag(cmd, &o.nodeFile)
	cmd.Flags().StringVar(&o.socket, "socket", "", "where to listen (default: the node file's socket, or agent.sock beside it)")
	cmd.Flags().StringVar(&o.admin, "admin", "", "the `address` for health and metrics (default: the node file's, or none)")
	cmd.Flags().StringArrayVar(&o.offers, "offer", nil, "let every site's braid cp write in a folder, given as `NAME=PATH`; may be repeated")
	return cmd
}

func (o agentOptions) run(ctx context.Context, argv []string) error {
	go procs.TuneHost(ctx)
	node, err := loadHost(o.nodeFile)
	if err != nil {
		return err
	}
	if len(argv) > 0 && o.socket == "" {
		folder, err := os.MkdirTemp("", "braid-")
		if err != nil {
			return fmt.Errorf("make a folder for the socket: %w; set TMPDIR or --socket", err)
		}
		defer os.RemoveAll(folder)
		o.socket = filepath.Join(folder, "agent.sock")
	}
	socket := cmp.Or(o.socket, node.Socket)
	if len(argv) > 0 { // which may change its folder
		socket, err = filepath.Abs(socket)
	}
	if err != nil {
		return err
	}
	// The socket and the check come first: a second agent must not displace the first's endpoint.
	ln, err := agent.Listen(socket)
	if err != nil {
		return err
	}
	defer ln.Close()
	if err := doctor.CheckVacant(ctx, node); err != nil {
		return err
	}
	if len(argv) > 0 {
		if err := doctor.AwaitRelay(ctx, node, relayPatience); err != nil {
			return err
		}
	}
	return o.serve(ctx, node, ln, argv)
}

func (o agentOptions) serve(ctx context.Context, node *config.Node, ln *net.UnixListener, argv []string) error {
	endpoint, err := braid.Open(o.nodeFile, braid.WithLogger(slog.Default()), braid.WithAdmin(o.admin))
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if err := offerFolders(endpoint, node.Offer, o.offers); err != nil {
		return err
	}
	forwarder, err := forward.Start(endpoint, node.Forward, slog.Default())
	if err != nil {
		return err
	}
	defer forwarder.Close()
	slog.Info("agent ready", "host", node.Identity, "socket", ln.Addr())
	serve := func(ctx, hurry context.Context) error {
		return agent.Run(ctx, hurry, ln, endpoint, slog.Default(), forwarder.Finish)
	}
	if len(argv) == 0 {
		return serve(ctx, context.Background()) // a second signal kills it
	}
	return serveWhileRunning(ctx, serve, ln.Addr().String(), argv)
}

func hostFlag(cmd *cobra.Command, nodeFile *string) {
	cmd.Flags().StringVar(nodeFile, "config", "", "the host's node file, written by braid init")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
}

func loadHost(nodeFile string) (*config.Node, error) {
	node, err := config.LoadNode(nodeFile)
	if err == nil && node.Role != pki.Host {
		return nil, fmt.Errorf("%s: role: this is a %s's node file; give a host's", nodeFile, node.Role)
	}
	return node, err
}

// openAlone opens the endpoint for a command that runs in place of the agent.
// A host has one endpoint, so a second would cut off the agent's jobs.
func openAlone(ctx context.Context, node *config.Node, nodeFile string) (*braid.Endpoint, error) {
	if agent.Serving(node.Socket) {
		return nil, fmt.Errorf("an agent is serving %s, and a host can have only one endpoint: stop it first", node.Socket)
	}
	if err := doctor.CheckVacant(ctx, node); err != nil {
		return nil, err
	}
	return braid.Open(nodeFile, braid.WithLogger(slog.Default()))
}
