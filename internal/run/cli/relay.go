package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/admin"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/procs"
)

func newRelayCommand() *cobra.Command {
	return newNodeCommand("relay", "Run one of a site's gateways; SIGTERM drains it", node.NewRelay)
}

func newControllerCommand() *cobra.Command {
	return newNodeCommand("controller", "Plan paths and trees from the relays' measurements", node.NewController)
}

// role is a relay or the controller.
type role interface {
	Admin() admin.Source
	Run(context.Context)
}

// newNodeCommand returns a command that runs as the node that --config describes.
func newNodeCommand[R role](use, short string, start func(*config.Node, *slog.Logger) (R, error)) *cobra.Command {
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
			r, err := start(n, slog.Default())
			if err != nil {
				return err
			}
			stop, err := admin.Serve(n, slog.Default(), r.Admin())
			if err != nil {
				return err
			}
			defer stop()
			r.Run(cmd.Context())
			return nil
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's file, as braid init wrote it")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}
