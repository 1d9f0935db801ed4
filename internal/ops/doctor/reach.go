package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// reach shakes hands with every relay that the node would: its own site's and,
// if it is a relay, the other sites'.
func reach(ctx context.Context, node *config.Node) []Finding {
	var sites []config.Site
	for _, site := range node.Cluster.Sites {
		if site.Name != node.Site {
			site.Relays = slices.DeleteFunc(slices.Clone(site.Relays), config.Relay.DialsOut)
		}
		if site.Name == node.Site || (node.Role == pki.Relay && len(site.Relays) > 0) {
			sites = append(sites, site)
		}
	}
	return judgeSites(node.Site, sites, atOnce(sites, func(site config.Site) []error {
		return atOnce(site.Relays, func(r config.Relay) error { return greet(ctx, node, site.Name, r) })
	}))
}

// judgeSites only warns of a far site that does not answer, if another does.
func judgeSites(own string, sites []config.Site, failures [][]error) []Finding {
	findings, connected := make([]Finding, len(sites)), false
	for i, site := range sites {
		findings[i] = judge(site.Name, failures[i])
		connected = connected || (site.Name != own && findings[i].Verdict != Fail)
	}
	for i, site := range sites {
		if connected && site.Name != own && findings[i].Verdict == Fail {
			findings[i].Verdict = Warn
		}
	}
	return findings
}

// atOnce returns what f makes of each item, in order.
func atOnce[T, R any](items []T, f func(T) R) []R {
	results := make([]R, len(items))
	var calls sync.WaitGroup
	for i, item := range items {
		calls.Go(func() { results[i] = f(item) })
	}
	calls.Wait()
	return results
}

func greet(ctx context.Context, node *config.Node, site string, relay config.Relay) error {
	want := pki.Identity{Role: pki.Relay, Site: site, ID: relay.ID}
	addr, purpose := relay.Addr, secure.Carry // a lane's connection that carries nothing
	if site == node.Site {
		addr, purpose = relay.LAN, secure.Watch
	}
	conn, err := secure.Call{From: node, To: want, Addr: addr, Purpose: purpose}.Dial(ctx)
	if err == nil {
		return conn.Close()
	}
	if want == node.Identity && !relayListens(ctx, node) {
		return fmt.Errorf("%w: %w", errNotRunning, err)
	}
	return err
}

var errNotRunning = errors.New("this relay is not running")

func judge(site string, failures []error) Finding {
	first := cmp.Or(failures...)
	answered := len(slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return err != nil }))
	f := Finding{Check: "reach " + site, Verdict: OK, Detail: fmt.Sprintf("%d of %d relays answer", answered, len(failures))}
	if first != nil {
		f.Verdict, f.Detail, f.Fix = Warn, f.Detail+"; "+first.Error(), remedy(first)
	}
	if answered == 0 {
		f.Verdict = Fail
	}
	return f
}

func remedy(err error) string {
	if errors.Is(err, errNotRunning) {
		return "start braid relay here, once its ports are free"
	}
	return secure.Remedy(err)
}
