package braid_test

import (
	"log/slog"
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"github.com/braid-net/braid"
)

// openSites starts a cluster on loopback, and returns each site's endpoint.
func openSites(t *testing.T, sites ...string) []*braid.Endpoint {
	cluster := startCluster(sites...)
	t.Cleanup(cluster.stop)
	var endpoints []*braid.Endpoint
	for _, site := range sites {
		e, err := braid.Open(cluster.nodeFile(site), braid.WithLogger(slog.New(slog.DiscardHandler)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { e.Close() })
		endpoints = append(endpoints, e)
	}
	return endpoints
}

func TestConnBehavesAsANetConn(t *testing.T) {
	sites := openSites(t, "east", "west")
	listener, err := sites[1].Listen(0)
	if err != nil {
		t.Fatal(err)
	}
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, err := sites[0].Dial(t.Context(), listener.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		far, err := listener.Accept()
		return near, far, func() { near.Close(); far.Close() }, err
	})
}
