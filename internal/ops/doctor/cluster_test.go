package doctor

import (
	"context"
	"testing"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func TestAClusterThatWasNotSeenIsNotPassedInSilence(t *testing.T) {
	dir := t.TempDir()
	must(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir))
	node, err := config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}))
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if got := cluster(ctx, node); len(got) != 1 || got[0].Verdict != Warn {
		t.Errorf("got %+v", got)
	}
}
