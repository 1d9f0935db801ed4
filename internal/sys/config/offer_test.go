package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestOffersAreReadOrTheirMistakesNamed(t *testing.T) {
	for section, want := range map[string]string{
		"[{name: m, path: in}]":                    `Path:"/etc/in", From:[]string(nil)`,
		"[{name: m, path: /in, from: }]":           `From:[]string{}`,
		"[{name: m}]":                              "line 4: offer[0].path",
		"[{name: a/b, path: /in}]":                 "offer[0].name",
		"[{name: m, path: a}, {name: m, path: b}]": "offered twice",
		"[{name: m, path: /in, from: [atlantis]}]": `no site "atlantis"`,
	} {
		s, err := parseNode([]byte("role: host\nsite: tokyo\nid: 0\noffer: " + section))
		n := &Node{Identity: s.identity(), folder: "/etc", Cluster: &Cluster{Sites: []Site{{Name: "tokyo"}}}}
		if err == nil {
			err = n.adoptOffers(s)
		}
		if got := fmt.Sprintf("%#v %v", n.Offer, err); !strings.Contains(got, want) {
			t.Errorf("%s gave %s, not %s", section, got, want)
		}
	}
}
