package wan

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// enteredVariable marks a process that Enter started, so that it never tries again.
const enteredVariable = "BRAID_LAB_USER_NAMESPACE"

// Enter gets the right to create network namespaces. A program calls it before
// any side effect. If the process lacks that right, Enter runs the program again
// in a user namespace, passes signals on and exits as it does. Otherwise, or if
// the system allows no user namespaces, Enter returns.
func Enter() {
	if os.Getenv(enteredVariable) != "" || onSpareThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }) == nil {
		return
	}
	self, err := os.Executable()
	if err != nil {
		return
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Env = append(os.Environ(), enteredVariable+"=1")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	// The user keeps their own IDs, so that files and paths that depend on them
	// are the same inside and out.
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_NET_RAW},
	}
	dieWithParent(cmd)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if cmd.Start() != nil {
		return // New will say what is missing
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		for s := range signals {
			_ = cmd.Process.Signal(s)
		}
	}()
	_ = cmd.Wait()
	if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		os.Exit(128 + int(status.Signal()))
	}
	os.Exit(cmd.ProcessState.ExitCode())
}

// StartIn starts cmd inside the node that handle names, which may belong to
// another process's Network. The caller waits for cmd, which is killed if the
// caller dies; each call keeps a thread until then. An unprivileged caller needs
// util-linux's nsenter, because a Go program cannot join a user namespace.
func StartIn(handle string, cmd *exec.Cmd) error {
	if handle == "" || cmd.Err != nil {
		return cmd.Start()
	}
	file, err := os.Open(handle)
	if err != nil {
		return fmt.Errorf("enter node (is its lab still running?): %w", err)
	}
	defer file.Close()
	dieWithParent(cmd)
	started := make(chan error)
	goOnSpareThread(func() {
		if unix.Setns(int(file.Fd()), unix.CLONE_NEWNET) == nil {
			started <- cmd.Start()
		} else {
			started <- startThroughNsenter(handle, cmd)
		}
		select {} // cmd would be killed if this thread ended
	})
	return <-started
}

func startThroughNsenter(handle string, cmd *exec.Cmd) error {
	nsenter, err := exec.LookPath("nsenter")
	if err != nil {
		return fmt.Errorf("enter node (install util-linux): %w", err)
	}
	user := filepath.Join(handle, "../../ns/user")
	cmd.Args = append([]string{nsenter, "--preserve-credentials", "--user=" + user, "--net=" + handle, "--", cmd.Path}, cmd.Args[1:]...)
	cmd.Path = nsenter
	return cmd.Start()
}

func dieWithParent(cmd *exec.Cmd) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}
