package secure

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"syscall"

	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/pki"
)

// Remedy says what an operator should do about a call that keeps failing.
func Remedy(err error) string {
	_, version := errors.AsType[*VersionError](err)
	name, _ := errors.AsType[*net.DNSError](err)
	dial, _ := errors.AsType[*net.OpError](err)
	_, file := errors.AsType[*FileError](err)
	_, otherNode := errors.AsType[*pki.WrongPeerError](err)
	_, otherProgram := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case file:
		return "give both nodes the cluster.yaml that braid init last wrote, and restart one whose site ids were wrong"
	case version:
		return "give every node the same release"
	case limit.Behind(err) != "":
		return "this process has met " + limit.Behind(err) + "; raise that"
	case name != nil && name.IsNotFound:
		return "add that name to the name server, or correct the relay's address in the cluster file"
	case name != nil:
		return "this machine's name servers are slow or failing: check those in /etc/resolv.conf, or give the relay's IP address in the cluster file"
	case otherNode, otherProgram:
		return "something else answers there: correct the relay's address in the cluster file, or where its name or port leads"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "start braid relay there, open its port in the firewall for TCP and UDP, or correct its address in the cluster file"
	case neverLeft(err):
		return "there is no route from this machine to that address: check its network, or correct the relay's address in the cluster file"
	case errors.Is(err, syscall.EPERM), errors.Is(err, syscall.EACCES):
		return "a firewall or a security policy forbids the connection: look at this machine's first"
	case dial != nil && dial.Op == "dial":
		return "check that the machine is up, and open the relay's port in its firewall for TCP and UDP"
	case errors.Is(err, context.DeadlineExceeded):
		return "the port is open but nothing answers, even to the smallest packets: see whether that relay is paused, stuck or out of open files"
	case strings.Contains(err.Error(), "certificate"):
		return "check both clocks and braid cert show, and that both folders came from the same braid init"
	}
	return "read that relay's log, at --log-level debug if need be"
}
