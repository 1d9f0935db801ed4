package command

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/lab/worker"
	"github.com/braid-net/braid/internal/sys/procs"
)

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "worker NODEFILE SOCKET",
		Short:  "Be one of a lab's training hosts",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			go procs.TuneHost(cmd.Context())
			return worker.Run(cmd.Context(), args[0], args[1], slog.Default())
		},
	}
}
