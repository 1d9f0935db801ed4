package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// obstacles names the settings that would keep a node from starting. It only warns of one that another user's rights may overcome,
// or that a host may not use: the default socket, and whatever a running agent may have replaced by a flag.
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
	running := sync.OnceValue(func() bool { return node.Role == pki.Host && mayBeRunning(ctx, node) })
	if err := checkSocket(node.Socket); node.Role == pki.Host && err != nil {
		mayWork := node.HasDefaultSocket() || errors.Is(err, fs.ErrPermission) || running()
		findings = append(findings, Finding{"socket", failUnless(mayWork), err.Error(), "make that folder for the agent's user, correct socket, or give the agent --socket"})
	}
	return append(findings, checkPorts(ctx, node, running)...)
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
		err = canCreate(path)
	} else if err == nil && info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists, and is no socket", path)
	}
	return err
}

func canCreate(path string) error {
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("%s cannot be made: %w", path, err)
	}
	return nil
}

// mayBeRunning asks a host's relays.
func mayBeRunning(ctx context.Context, node *config.Node) bool {
	for deadline := time.Now().Add(claimTime); time.Now().Before(deadline); time.Sleep(claimPause) { // relays may not have heard of one that has just started
		if answers := claim(ctx, node); !slices.Contains(answers, nil) || errors.Is(errors.Join(answers...), secure.ErrTaken) {
			return true
		}
	}
	return false
}
