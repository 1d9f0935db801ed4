package braid_test

import (
	"context"
	"log"
	"log/slog"
	"net"
	"os"
	"sync"

	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// exampleCluster is a relay for each site, on loopback, and one host's node file.
type exampleCluster struct {
	sites []string
	dir   string
	stop  func()
}

func startCluster(sites ...string) *exampleCluster {
	dir := must(os.MkdirTemp("", "braid-example"))
	file := &config.Cluster{Name: "example"}
	for _, site := range sites {
		addr := freeAddr()
		file.Sites = append(file.Sites, config.Site{Name: site, Hosts: 1, Relays: []config.Relay{{Addr: addr, Listen: addr}}})
	}
	if err := config.Init(file, dir); err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var relays sync.WaitGroup
	for _, site := range sites {
		settings := must(config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: site})))
		relay := must(node.NewRelay(settings, slog.New(slog.DiscardHandler)))
		relays.Go(func() {
			defer relay.Retire()
			relay.Run(ctx)
		})
	}
	return &exampleCluster{sites, dir, func() {
		cancel()
		relays.Wait()
		os.RemoveAll(dir)
	}}
}

func (c *exampleCluster) nodeFile(site string) string {
	return config.NodeFile(c.dir, pki.Identity{Role: pki.Host, Site: site})
}

// freeAddr returns a port that is free for both TCP and UDP, as a relay needs.
func freeAddr() string {
	for {
		tcp := must(net.Listen("tcp", "127.0.0.1:0"))
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		tcp.Close()
		if err == nil {
			udp.Close()
			return tcp.Addr().String()
		}
	}
}
