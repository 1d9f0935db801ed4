package config

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestForwardNamesTheFieldAtFault(t *testing.T) {
	cluster := &Cluster{Sites: []Site{{Name: "tokyo", Hosts: 2}}}
	tunnel := func(listen, via, to string) Forward { return Forward{Tunnels: []Tunnel{{listen, via, to}}} }
	for _, test := range []struct {
		forward Forward
		want    string
	}{
		{Forward{Allow: []Destination{{To: "store:443", From: []string{"tokyo"}}}}, ""},
		{Forward{Allow: []Destination{{To: "store"}}}, "allow[0].to"},
		{Forward{Allow: []Destination{{To: "store:443", From: []string{"oslo"}}}}, "allow[0].from"},
		{tunnel(":80", "tokyo/1", "store:443"), ""},
		{tunnel("80", "tokyo/1", "store:443"), "tunnels[0].listen"},
		{tunnel(":80", "tokyo/2", "store:443"), "tunnels[0].via"},
		{tunnel(":80", "tokyo", "store:443"), "tunnels[0].via"},
		{tunnel(":80", "tokyo/1", "store:70000"), "tunnels[0].to"},
	} {
		err := test.forward.Validate(cluster)
		if (err == nil) != (test.want == "") || (err != nil && !strings.HasPrefix(err.Error(), test.want)) {
			t.Errorf("%+v: got %v, want %q", test.forward, err, test.want)
		}
	}
}

func TestInitRefusesToRemoveAHostThatAForwardRuleNames(t *testing.T) {
	s, shrunk := testStore(t), testCluster()
	path := NodeFile(s.dir, eastHost)
	rule := fmt.Sprintf("forward: {tunnels: [{listen: '127.0.0.1:1', via: east/%d, to: 'x:9'}]}\n", shrunk.Sites[0].Hosts-1)
	check(t, os.WriteFile(path, append(must(os.ReadFile(path)), rule...), publicMode))
	check(t, Init(shrunk, s.dir))
	shrunk.Sites[0].Hosts--
	wantError(t, Init(shrunk, s.dir), "forward.tunnels[0].via")
	must(LoadNode(path))
}
