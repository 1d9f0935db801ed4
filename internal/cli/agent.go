package cli

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/agent"
	"github.com/braid-net/braid/internal/config"
	"github.com/braid-net/braid/internal/forward"
	"github.com/braid-net/braid/internal/pki"
	"github.com/braid-net/braid/internal/procs"
)

func newAgentCommand() *cobra.Command {
	var nodeFile, socket string
	cmd := &cobra.Command{
		Use:   "agent --config NODEFILE",
		Short: "Run a host's endpoint for the training processes on it",
		Long: `Run a host's endpoint as a daemon. Training processes of the same user reach it
through a Unix socket, whose path they take from BRAID_AGENT.

The agent also serves the "forward" section of the node file: see braid forward.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			go procs.Follow(cmd.Context())
			node, err := loadHost(nodeFile)
			if err != nil {
				return err
			}
			// The socket comes first: a second agent must not displace the first's endpoint.
			ln, err := agent.Listen(cmp.Or(socket, node.Socket))
			if err != nil {
				return err
			}
			defer ln.Close()
			endpoint, err := braid.Open(nodeFile, braid.WithLogger(slog.Default()))
			if err != nil {
				return err
			}
			defer endpoint.Close()
			forwarder, err := forward.Start(endpoint, node.Forward, slog.Default())
			if err != nil {
				return err
			}
			defer forwarder.Close()
			slog.Info("agent ready", "host", node.Identity, "socket", ln.Addr())
			return agent.Serve(cmd.Context(), ln, endpoint, slog.Default())
		},
	}
	hostFlag(cmd, &nodeFile)
	cmd.Flags().StringVar(&socket, "socket", "", "where to listen (default: the node file's socket, or agent.sock beside it)")
	return cmd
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
func openAlone(node *config.Node, nodeFile string) (*braid.Endpoint, error) {
	if agent.Serving(node.Socket) {
		return nil, fmt.Errorf("an agent is serving %s, and a host can have only one endpoint: stop it first", node.Socket)
	}
	return braid.Open(nodeFile, braid.WithLogger(slog.Default()))
}
