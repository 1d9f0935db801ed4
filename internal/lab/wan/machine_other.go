//go:build !linux

package wan

import (
	"errors"
	"net/netip"
	"os/exec"
	"syscall"
)

var errNeedsLinux = errors.New("emulated links need Linux's network namespaces")

// Neither of these ever exists here: every Network is unshaped.
type (
	machine   struct{}
	namespace struct{}
)

func newMachine(*Network) (*machine, error)              { return nil, errNeedsLinux }
func (*machine) attach(*Node) (*namespace, error)        { return nil, errNeedsLinux }
func (*machine) close()                                  {}
func (*namespace) start(*exec.Cmd) error                 { return errNeedsLinux }
func (*namespace) do(func() error) error                 { return errNeedsLinux }
func (*namespace) connectLAN(bool) error                 { return errNeedsLinux }
func (*namespace) detour(netip.Addr, bool) error         { return errNeedsLinux }
func setCongestionControl(syscall.RawConn, string) error { return errNeedsLinux }
func (*namespace) handle() string                        { return "" }
func (*namespace) missedPackets() uint64                 { return 0 }
func dieWithParent(*exec.Cmd)                            {}

// Enter does nothing on this system.
func Enter() {}

// StartIn starts cmd. On this system all nodes share loopback.
func StartIn(_ string, cmd *exec.Cmd) error { return cmd.Start() }
