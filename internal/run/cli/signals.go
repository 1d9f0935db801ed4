package cli

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// The agent's program must get each signal once: a second would cut its clean-up short, checkpoint and all. A terminal signals
// the process group, Slurm and systemd every process, and kill and Kubernetes only the agent. A signal does not say which it was.
// So the agent starts witnesses, one in its group and one outside it, and passes on only what the one that is placed like the program did not get.

// signalSpread is how long a scheduler may take to signal all of a job's processes.
const signalSpread = 3 * time.Second

// echoTime is within which two signals of a kind are one. timeout(1) signals its child, and at once its child's group.
const echoTime = 100 * time.Millisecond

// lookEvery is how often the program's words are read, after its first moments.
const lookEvery = 200 * time.Millisecond

// passed are the signals by which programs are told to stop or to save.
var passed = []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2}

// witness is a process that reports its signals. It is a shell, since whoever signals every process of this binary does not reach the program.
type witness struct {
	dismiss func()

	mu      sync.Mutex
	reports []report // that no signal of the agent's has been matched with
}

type report struct {
	signal os.Signal
	at     time.Time
}

// startWitness returns once that is ready. If there can be none, it reports nothing.
func startWitness(ownGroup bool, argv []string) *witness {
	var script string
	for _, s := range passed {
		script += fmt.Sprintf("trap 'echo %d; hit=1' %[1]d; ", s)
	}
	shell := exec.Command("/bin/sh", "-c", script+`echo 0; while hit=; read -r line || [ "$hit" ]; do :; done`, "signal-witness")
	shell.Args = append(shell.Args, argv...)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup}
	w := &witness{dismiss: func() {}}
	_, inErr := shell.StdinPipe() // which ends it if the agent dies
	out, outErr := shell.StdoutPipe()
	if inErr != nil || outErr != nil || shell.Start() != nil {
		return w
	}
	w.dismiss = func() {
		_ = shell.Process.Kill()
		_ = shell.Wait()
	}
	lines := bufio.NewScanner(out)
	lines.Scan()
	go func() {
		for lines.Scan() {
			number, _ := strconv.Atoi(lines.Text())
			w.mu.Lock()
			w.reports = append(w.reports, report{syscall.Signal(number), time.Now()})
			w.mu.Unlock()
		}
	}()
	return w
}

// got reports whether the witness had a signal at about the time when the agent did. Each of its reports counts once.
func (w *witness) got(s os.Signal, came time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reports = slices.DeleteFunc(w.reports, func(r report) bool { return came.Sub(r.at) > signalSpread })
	i := slices.IndexFunc(w.reports, func(r report) bool { return r.signal == s })
	if i >= 0 {
		w.reports = slices.Delete(w.reports, i, i+1)
	}
	return i >= 0
}

// signals are those that the agent gets on behalf of its program.
type signals struct {
	caught          chan os.Signal
	inside, outside *witness
	twin            *witness // has the words that the program has now, so that pkill -f finds both or neither; passOn owns it
	words           string
}

func catchSignals() *signals {
	s := &signals{caught: make(chan os.Signal, 16), inside: startWitness(false, nil), outside: startWitness(true, nil)}
	for _, sig := range passed {
		if !signal.Ignored(sig) { // as under nohup: it then stays so for the program
			signal.Notify(s.caught, sig)
		}
	}
	return s
}

// passOn gives the program the signals that it has missed, and calls late for those that come when it no longer runs.
func (s *signals) passOn(running context.Context, program *os.Process, late func()) {
	last := map[os.Signal]time.Time{}
	s.twin = &witness{dismiss: func() {}}
	defer func() { s.twin.dismiss() }()
	for wait := time.Millisecond; ; wait = min(2*wait, lookEvery) {
		var sig os.Signal
		select {
		case <-time.After(wait):
		case sig = <-s.caught:
			if sig == nil {
				return
			}
		}
		s.follow(program) // for a signal too: a twin with old words may have got what the program did not
		if sig == nil || time.Since(last[sig]) < echoTime {
			continue
		}
		last[sig] = time.Now()
		if running.Err() != nil {
			late()
			continue
		}
		came, alike, twin := time.Now(), s.inside, s.twin
		if group, _ := syscall.Getpgid(program.Pid); group != syscall.Getpgrp() {
			alike = s.outside
		}
		time.AfterFunc(signalSpread, func() {
			byPlace, byWords := alike.got(sig, came), twin.got(sig, came)
			if !byPlace && !byWords {
				_ = program.Signal(sig) // it may have ended
			}
		})
	}
}

// follow starts another twin if the program's words have changed, as they do when it is a script that ends in exec.
func (s *signals) follow(program *os.Process) {
	words, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", program.Pid)) // none once it has ended
	if len(words) > 0 && string(words) != s.words {
		s.twin.dismiss()
		s.twin, s.words = startWitness(true, strings.Split(string(words), "\x00")), string(words)
	}
}

func (s *signals) stop() {
	signal.Stop(s.caught)
	close(s.caught)
	s.inside.dismiss()
	s.outside.dismiss()
}
