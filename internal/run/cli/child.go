package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// signalDelay passes before a signal is handed on. Ctrl-C and Slurm signal the
// program too, and a second signal would cut torchrun's own clean-up short.
const signalDelay = 3 * time.Second

// exitStatus is the error of a command that must exit as the program that it ran did.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// serveWhileRunning serves for as long as a program runs. When ctx ends it asks the
// program to stop, and goes on serving: the program may need a last step or two.
func serveWhileRunning(ctx context.Context, serve func(context.Context) error, socket string, argv []string) error {
	program := exec.Command(argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	program.Env = append(os.Environ(), "BRAID_AGENT="+socket)
	if err := program.Start(); err != nil {
		return fmt.Errorf("%w; install it, or activate the virtual environment that has it", err)
	}
	defer context.AfterFunc(ctx, func() {
		time.Sleep(signalDelay)
		_ = program.Process.Signal(syscall.SIGTERM) // it may have ended
	})()
	running, ended := context.WithCancel(context.WithoutCancel(ctx))
	served := make(chan error, 1)
	go func() { served <- serve(running) }()
	_ = program.Wait() // its state says all
	ended()
	return cmp.Or(<-served, StatusOf(program.ProcessState))
}

// StatusOf returns what a shell would report, or nil for success.
func StatusOf(state *os.ProcessState) error {
	status := state.Sys().(syscall.WaitStatus)
	switch {
	case status.Signaled():
		return exitStatus(128 + int(status.Signal()))
	case !state.Success():
		return exitStatus(state.ExitCode())
	}
	return nil
}
