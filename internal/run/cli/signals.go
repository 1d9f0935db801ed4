package cli

import (
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// The agent's program must get each signal once: a second would cut its clean-up short, checkpoint and all. A terminal,
// Slurm and systemd signal every process, but kill and Kubernetes only the agent, and a signal does not say which it was.
// So the agent starts a witness beside the program, and passes on only the signals that the witness did not get too.

const (
	// witnessName is the name under which this binary runs as a witness.
	witnessName = "signal-witness"
	// signalSpread is how long a scheduler may take to signal all of a job's processes.
	signalSpread = 3 * time.Second
)

// notify catches the signals by which programs are told to stop or to save. One that is ignored, as under nohup, stays so for the program.
func notify(c chan<- os.Signal) {
	for _, s := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2} {
		if !signal.Ignored(s) {
			signal.Notify(c, s)
		}
	}
}

// bearWitness writes a zero once it is ready, and then the number of each signal, until its input ends.
func bearWitness() {
	caught := make(chan os.Signal, 16)
	notify(caught)
	os.Stdout.Write([]byte{0})
	go func() {
		for s := range caught {
			os.Stdout.Write([]byte{byte(s.(syscall.Signal))})
		}
	}()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// signals are those that the agent gets on behalf of its program.
type signals struct {
	caught    chan os.Signal
	witnessed sync.Map // when the witness last got each
	dismiss   func()
}

func catchSignals() *signals {
	s := &signals{caught: make(chan os.Signal, 16), dismiss: func() {}}
	s.startWitness()
	notify(s.caught)
	return s
}

// startWitness returns once that is ready. If there can be none, every signal is passed on.
func (s *signals) startWitness() {
	witness := &exec.Cmd{Path: "/proc/self/exe", Args: []string{witnessName}}
	in, inErr := witness.StdinPipe()
	out, outErr := witness.StdoutPipe()
	if inErr != nil || outErr != nil || witness.Start() != nil {
		return
	}
	s.dismiss = func() {
		in.Close()
		_ = witness.Process.Kill() // it may have been stopped
		_ = witness.Wait()
	}
	number := make([]byte, 1)
	_, _ = out.Read(number)
	go func() {
		for _, err := out.Read(number); err == nil; _, err = out.Read(number) {
			s.witnessed.Store(syscall.Signal(number[0]), time.Now())
		}
	}()
}

// passOn gives the program the signals that it has missed, and calls late for those that come when it no longer runs.
func (s *signals) passOn(running context.Context, program *os.Process, late func()) {
	for sig := range s.caught {
		if running.Err() != nil {
			late()
			continue
		}
		came := time.Now()
		time.AfterFunc(signalSpread, func() {
			at, witnessed := s.witnessed.Load(sig)
			group, _ := syscall.Getpgid(program.Pid) // a program that has left the group misses the terminal's
			if !witnessed || at.(time.Time).Before(came.Add(-signalSpread)) || group != syscall.Getpgrp() {
				_ = program.Signal(sig) // it may have ended
			}
		})
	}
}

func (s *signals) stop() {
	signal.Stop(s.caught)
	close(s.caught)
	s.dismiss()
}
