package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

const (
	// claimTime is how long a relay that hangs may delay a host's start.
	claimTime = 2 * time.Second
	// claimPause is the wait before asking again.
	claimPause = 250 * time.Millisecond
	// handoverTime outlasts a predecessor that has just frozen, or is closing its jobs.
	handoverTime = access.HostLife + 5*time.Second
)

// CheckVacant fails if another process is running as the node's host. Relays that
// do not answer are no obstacle: a host may start before them.
func CheckVacant(ctx context.Context, node *config.Node) error {
	for deadline := time.Now().Add(handoverTime); ; time.Sleep(claimPause) {
		answers := claim(ctx, node)
		i := slices.IndexFunc(answers, func(err error) bool { return errors.Is(err, secure.ErrTaken) })
		if i < 0 || ctx.Err() != nil { // a call that was cut short says nothing
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%v is taken: another process is running as that host. Stop it, or give this one a host number that is free "+
				"(under Slurm, set BRAID_FIRST_HOST)", node.Identity)
		}
	}
}

// AwaitRelay fails unless one of the site's relays lets the host in within the time given.
func AwaitRelay(ctx context.Context, node *config.Node, patience time.Duration) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(claimPause) {
		answers := claim(ctx, node)
		if slices.Contains(answers, nil) || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			first := cmp.Or(answers...)
			return fmt.Errorf("no relay of %s answers (%w): %s", node.Site, first, secure.Remedy(first))
		}
	}
}

// claim asks each relay of the site whether the host may start.
func claim(ctx context.Context, node *config.Node) []error {
	return atOnce(node.Cluster.Site(node.SiteID()).Relays, func(r config.Relay) error {
		secure.Resolve(ctx, r.LAN)
		ctx, cancel := context.WithTimeout(ctx, claimTime)
		defer cancel()
		to := pki.Identity{Role: pki.Relay, Site: node.Site, ID: r.ID}
		conn, err := secure.Call{From: node, To: to, Addr: r.LAN, Purpose: secure.Claim}.Dial(ctx)
		if err == nil {
			conn.Close()
		}
		return err
	})
}
