package apitest

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func TestARunningEndpointWorksWithASiteThatIsAddedLater(t *testing.T) {
	t.Parallel()
	dir, file := t.TempDir(), &config.Cluster{Name: "growing"}
	ctx, stop := context.WithCancel(context.Background())
	var relays sync.WaitGroup
	t.Cleanup(func() { stop(); relays.Wait() })
	add := func(site string) *braid.Endpoint {
		addr, release := reservePort()
		file.Sites = slices.Insert(file.Sites, 0, config.Site{Name: site, Hosts: 1, Relays: []config.Relay{{Addr: addr, Listen: addr}}})
		if err := config.Init(file, dir); err != nil {
			t.Fatal(err)
		}
		release()
		relay := must(node.NewRelay(must(config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: site}))), quiet))
		relays.Go(func() { relay.Run(ctx) })
		e := must(braid.Open(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: site}), braid.WithLogger(quiet)))
		t.Cleanup(func() { e.Close() })
		return e
	}
	endpoints := []*braid.Endpoint{add("old"), add("new")}
	eventually(func() bool { return len(endpoints[0].Sites()) == 2 })

	members := joinAll(t, endpoints, braid.JobConfig{Name: "both", Hosts: map[string][]int{"old": {0}, "new": {0}}})
	if sites := members[0].Sites(); !slices.Equal(sites, []string{"old", "new"}) {
		t.Errorf("the ranks are %q", sites)
	}
	each(2, func(rank int) {
		one, sum := []byte{0x80, 0x3f}, make([]byte, 2)
		if err := members[rank].group.AllReduce(t.Context(), sum, one, braid.BF16, braid.Sum); err != nil || !slices.Equal(sum, []byte{0, 0x40}) {
			t.Errorf("rank %d summed 1 and 1 to %x: %v", rank, sum, err)
		}
	})
}
