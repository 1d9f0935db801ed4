package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/proto/release"
	"github.com/braid-net/braid/internal/proto/wire"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's release and protocol; braid status shows every node's",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "braid %s protocol %d %s %s/%s\n",
				release.Name(), wire.Protocol, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
