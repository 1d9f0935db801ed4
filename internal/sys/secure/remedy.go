package secure

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
)

// Remedy says what an operator should do about a call that keeps failing.
func Remedy(err error) string {
	_, version := errors.AsType[*VersionError](err)
	_, name := errors.AsType[*net.DNSError](err)
	dial, _ := errors.AsType[*net.OpError](err)
	_, file := errors.AsType[*FileError](err)
	switch {
	case file:
		return "give both nodes the cluster.yaml that braid init last wrote, and restart one whose site ids were wrong"
	case version:
		return "upgrade the older node"
	case name:
		return "correct the relay's address in the cluster file"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "start braid relay there, open its port in the firewall for TCP and UDP, or correct its address in the cluster file"
	case dial != nil && dial.Op == "dial":
		return "check that the machine is up, and open the relay's port in its firewall for TCP and UDP"
	case errors.Is(err, context.DeadlineExceeded):
		return "the port is open but nothing answers, even to the smallest packets: see whether that relay is paused or stuck"
	case strings.Contains(err.Error(), "certificate"):
		return "check both clocks and braid cert show, and that both folders came from the same braid init"
	}
	return "read that relay's log, at --log-level debug if need be"
}
