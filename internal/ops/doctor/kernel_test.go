package doctor

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/braid-net/braid/internal/sys/config"
)

func TestTheKernelsSettingsAreJudgedByWhatTheRelayNeeds(t *testing.T) {
	root := t.TempDir()
	must(t, os.CopyFS(root, fstest.MapFS{"net/ipv4/tcp_available_congestion_control": {Data: []byte("reno cubic\n")}}))
	verdicts := func(lanes string, hosts int) map[string]Verdict {
		node := &config.Node{Cluster: &config.Cluster{Lanes: lanes, Sites: []config.Site{{Name: "a", Hosts: hosts}}}}
		node.Site = "a"
		got := map[string]Verdict{}
		for _, f := range kernel(root, node) {
			got[f.Check] = f.Verdict
		}
		return got
	}
	if got := verdicts(config.LanesTCP, 1400); got["bbr"] != Warn || got["neighbours"] != Warn {
		t.Errorf("a large site with TCP lanes: %v", got)
	}
	if got := verdicts(config.LanesUDP, 64); got["bbr"] != "" || got["neighbours"] != "" || got["offload"] != OK || got["buffers"] == "" {
		t.Errorf("a small one with UDP lanes, whose buffers' limits are hidden: %v", got)
	}
}
