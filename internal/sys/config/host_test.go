package config

import (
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
