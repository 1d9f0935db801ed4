package doctor

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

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
	if _, err := os.Stat(filepath.Dir(node.Socket)); node.Role == pki.Host && err != nil {
		findings = append(findings, Finding{"socket", Warn, err.Error(), "make that folder, correct socket, or give the agent --socket"})
	}
	if err := checkAdmin(ctx, node); err != nil {
		findings = append(findings, Finding{"admin port", failUnless(node.Role == pki.Host), err.Error(), "stop whatever has that port, or give this node another admin address"})
	}
	return findings
}

func failUnless(mayWork bool) Verdict {
	if mayWork {
		return Warn
	}
	return Fail
}

func checkAdmin(ctx context.Context, node *config.Node) error {
	if node.Admin == "" {
		return nil
	}
	listener, err := net.Listen("tcp", node.Admin)
	if err == nil {
		return listener.Close()
	}
	if errors.Is(err, unix.EADDRINUSE) && mayBeRunning(ctx, node) {
		return nil
	}
	return err
}

func mayBeRunning(ctx context.Context, node *config.Node) bool {
	switch node.Role {
	case pki.Relay:
		return !canBind(node.Listen)
	case pki.Host:
		answers := claim(ctx, node)
		return !slices.Contains(answers, nil) || errors.Is(errors.Join(answers...), secure.ErrTaken)
	}
	return true
}
