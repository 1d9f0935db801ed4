// Package cli is the braid command, with one file for each subcommand.
//
// A subcommand writes results to cmd.OutOrStdout, logs with slog.Default, and
// stops when cmd.Context ends, which SIGINT and SIGTERM bring about.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid"
)

// subcommands lists every subcommand, one a line. Cobra adds help and completion.
func subcommands() []*cobra.Command {
	return []*cobra.Command{
		newCertCommand(),
		newAgentCommand(),
		newBenchCommand(),
		newForwardCommand(),
		newCopyCommand(),
		newInitCommand(),
		newExportCommand(),
		newRelayCommand(),
		newControllerCommand(),
		newStatusCommand(),
		newWhyCommand(),
		newTraceCommand(),
		newPathsCommand(),
		newPingCommand(),
		newPageCommand(),
		newDoctorCommand(),
		newVersionCommand(),
	}
}

// daemons have work to finish, whoever reads their output.
var daemons = []string{"agent", "forward", "relay", "controller"}

// replacedStatus tells a service manager not to start a process again: it would take its host back whenever the other is restarted.
const replacedStatus = 3

// Main runs the command line, with some more subcommands, and returns the process's exit status.
func Main(more ...*cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for a clean stop; a second one kills.
	context.AfterFunc(ctx, stop)
	cmd, err := newRootCommand(more...).ExecuteContextC(ctx)
	if queue, ok := cmd.ErrOrStderr().(*logQueue); ok {
		defer queue.flush()
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "braid:", err)
	if errors.Is(err, braid.ErrReplaced) {
		return replacedStatus
	}
	return 1
}

func newRootCommand(more ...*cobra.Command) *cobra.Command {
	var level, format string
	root := &cobra.Command{
		Use:           "braid",
		Short:         "Fast, exact all-reduce between distant sites, over many paths at once",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if slices.Contains(daemons, cmd.Name()) { // Ctrl-C ends a tee that the log goes to, and Go would then end this process
				signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
				cmd.SetErr(newLogQueue(cmd.ErrOrStderr()))
			}
			log, err := newLogger(cmd.ErrOrStderr(), level, format)
			if err == nil {
				slog.SetDefault(log)
			}
			return err
		},
	}
	root.PersistentFlags().StringVar(&level, "log-level", "info", "least level to log: debug, info, warn or error")
	root.PersistentFlags().StringVar(&format, "log-format", "text", "form of the log: text or json")
	CompleteFlag(root, "log-level", "debug", "info", "warn", "error")
	CompleteFlag(root, "log-format", "text", "json")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, cmd.CommandPath())
	})
	root.AddCommand(append(subcommands(), more...)...)
	useDecimals(root)
	return root
}

// CompleteFlag offers a flag's values to the shell.
func CompleteFlag(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

func newLogger(w io.Writer, level, format string) (*slog.Logger, error) {
	var least slog.Level
	if err := least.UnmarshalText([]byte(level)); err != nil {
		return nil, fmt.Errorf("--log-level: %q is unknown; use debug, info, warn or error", level)
	}
	options := &slog.HandlerOptions{Level: least}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format: %q is unknown; use text or json", format)
}
