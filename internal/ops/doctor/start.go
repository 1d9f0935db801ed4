package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// obstacles names the settings that would keep a node from starting. It only warns of one that a flag, or another user's rights, may overcome.
func obstacles(ctx context.Context, node *config.Node) (findings []Finding) {
	for _, offer := range node.Offer {
		folder, err := os.OpenRoot(offer.Path)
		if err == nil {
			folder.Close()
			continue
		}
		findings = append(findings, Finding{"offer " + offer.Name, failUnless(errors.Is(err, fs.ErrPermission)), err.Error(),
			"make that folder for the agent's user, or correct its path, in which ~ is not expanded"})
	}
	if err := checkSocket(node.Socket); node.Role == pki.Host && err != nil {
		findings = append(findings, Finding{"socket", Warn, err.Error(), "make that folder, correct socket, or give the agent --socket"})
	}
	addresses := []string{node.Admin}
	for _, tunnel := range node.Forward.Tunnels {
		addresses = append(addresses, tunnel.Listen)
	}
	running := sync.OnceValue(func() bool { return mayBeRunning(ctx, node) })
	for i, err := range bindAll(addresses) {
		switch {
		case err == nil, errors.Is(err, unix.EADDRINUSE) && running():
		case i == 0:
			findings = append(findings, Finding{"admin port", failUnless(node.Role == pki.Host), err.Error(), "stop whatever has that port, or give this node another admin address"})
		default:
			findings = append(findings, Finding{"tunnel port", failUnless(errors.Is(err, fs.ErrPermission)), err.Error(), "stop whatever has that port, or change the tunnel's listen"})
		}
	}
	return findings
}

func failUnless(mayWork bool) Verdict {
	if mayWork {
		return Warn
	}
	return Fail
}

func checkSocket(path string) error {
	if len(path) >= len(unix.RawSockaddrUnix{}.Path) {
		return fmt.Errorf("%s is too long for a socket's path", path)
	}
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
	} else if err == nil && info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists, and is no socket", path)
	}
	return err
}

// bindAll holds all the addresses that are not empty at once, as the node would.
func bindAll(addresses []string) []error {
	failures := make([]error, len(addresses))
	for i, address := range addresses {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err == nil {
			defer listener.Close()
		}
		failures[i] = err
	}
	return failures
}

func mayBeRunning(ctx context.Context, node *config.Node) bool {
	switch node.Role {
	case pki.Relay:
		return !canBind(node.Listen)
	case pki.Host:
		for deadline := time.Now().Add(claimTime); time.Now().Before(deadline); time.Sleep(claimPause) { // relays may not have heard of one that has just started
			if answers := claim(ctx, node); !slices.Contains(answers, nil) || errors.Is(errors.Join(answers...), secure.ErrTaken) {
				return true
			}
		}
		return false
	}
	return true
}
