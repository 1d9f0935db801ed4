package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"

	"github.com/braid-net/braid/internal/run/agent"
	"github.com/braid-net/braid/internal/sys/limit"
)

// exitStatus is the error of a command that must exit as the program that it ran did.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// serveWhileRunning serves for as long as a program runs, whatever signals come: those are the
// program's, which may need a last step or two. Once it has ended, one tells serve to hurry.
func serveWhileRunning(ctx context.Context, serve func(ctx, hurry context.Context) error, socket string, argv []string) error {
	program := exec.Command(argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	program.Env = append(os.Environ(), "BRAID_AGENT="+socket)
	signals := catchSignals()
	defer signals.stop()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := program.Start(); limit.Behind(err) != "" {
		return fmt.Errorf("%w; the agent has met %s", err, limit.Behind(err))
	} else if err != nil {
		return fmt.Errorf("%w; install it, or activate the virtual environment that has it", err)
	}
	running, ended := context.WithCancelCause(context.Background())
	hurry, urge := context.WithCancel(context.Background())
	defer urge()
	go signals.passOn(running, program.Process, urge)
	served := make(chan error, 1)
	go func() { served <- serve(running, hurry) }()
	_ = program.Wait() // its state says all
	ended(agent.ErrCommandEnded)
	status, err := StatusOf(program.ProcessState), <-served
	if status != nil && err != nil {
		slog.Error("the agent failed too", "err", err)
	}
	return cmp.Or(status, err)
}

// StatusOf returns what a shell would report, or nil for success. As a shell does, it names the signal that ended a program, which had no chance to.
func StatusOf(state *os.ProcessState) error {
	status := state.Sys().(syscall.WaitStatus)
	switch {
	case status.Signaled():
		slog.Error("the command was ended by a signal", "signal", status.Signal().String(), "pid", state.Pid())
		return exitStatus(128 + int(status.Signal()))
	case !state.Success():
		return exitStatus(state.ExitCode())
	}
	return nil
}
