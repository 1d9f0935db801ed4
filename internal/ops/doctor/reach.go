package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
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
	failures := make([][]error, len(sites))
	var dials sync.WaitGroup
	for i, site := range sites {
		failures[i] = make([]error, len(site.Relays))
		for j, relay := range site.Relays {
			dials.Go(func() { failures[i][j] = greet(ctx, node, site.Name, relay) })
		}
	}
	dials.Wait()
	var findings []Finding
	for i, site := range sites {
		findings = append(findings, judge(site.Name, failures[i]))
	}
	return findings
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
	if want == node.Identity && canBind(node.Listen) {
		return fmt.Errorf("%w: %w", errNotRunning, err)
	}
	return err
}

var errNotRunning = errors.New("this relay is not running")

func canBind(addr string) bool {
	listener, err := net.Listen("tcp", addr)
	return err == nil && listener.Close() == nil
}

func judge(site string, failures []error) Finding {
	var first error
	answered := 0
	for _, err := range failures {
		if err == nil {
			answered++
		} else if first == nil {
			first = err
		}
	}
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
		return "start braid relay here"
	}
	return secure.Remedy(err)
}
