package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/admin"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/procs"
)

func newRelayCommand() *cobra.Command {
	return newNodeCommand("relay", "Run one of a site's gateways; SIGTERM drains it",
		func(cmd *cobra.Command, n *config.Node) error {
			relay, err := node.NewRelay(n, slog.Default())
			if err != nil {
				return err
			}
			stop, err := admin.Serve(n, slog.Default(), relay.Admin())
			if err != nil {
				return err
			}
			defer stop()
			relay.Run(cmd.Context())
			return nil
		})
}

func newControllerCommand() *cobra.Command {
	return newNodeCommand("controller", "Plan paths and trees from the relays' measurements",
		func(cmd *cobra.Command, n *config.Node) error {
			controller, err := node.NewController(n, slog.Default())
			if err != nil {
				return err
			}
			stop, err := admin.Serve(n, slog.Default(), controller.Admin())
			if err != nil {
				return err
			}
			defer stop()
			controller.Run(cmd.Context())
			return nil
		})
}

// newNodeCommand returns a command that runs as the node that --config describes.
func newNodeCommand(use, short string, run func(*cobra.Command, *config.Node) error) *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   use + " --config NODEFILE",
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			n, err := config.LoadNode(path)
			if err != nil {
				return err
			}
			go procs.TuneRelay(cmd.Context())
			return run(cmd, n)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's file, as braid init wrote it")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}
