package config

import (
	"fmt"
	"strings"
	"testing"
)

func withPrices(site, rest string) []byte {
	uncapped, _, _ := strings.Cut(twoSites, "caps:")
	return []byte(strings.Replace(uncapped, "    hosts: 2\n", "    hosts: 2\n    cost_per_gb: "+site+"\n", 1) + rest)
}

func TestALinkHasItsSitesPriceUnlessItHasItsOwn(t *testing.T) {
	for rest, want := range map[string][2]float64{
		"": {0.08, 0},
		"caps: [{from: east, to: west, mbps: 100}]\n":                  {0.08, 0},
		"caps: [{from: east, to: west, cost_per_gb: 0}]\n":             {0, 0},
		"caps: [{from: west, to: east, cost_per_gb: 0.5, mbps: 10}]\n": {0.08, 0.5},
	} {
		c := must(parseCluster("cluster.yaml", withPrices("0.08", "max_slowdown: 0.25\n"+rest)))
		for _, c := range []*Cluster{c, must(parseCluster("cluster.yaml", encodeYAML("", c)))} {
			if out, back := c.PoliciesFrom(0)[1], c.PoliciesFrom(1)[0]; [2]float64{out.Price, back.Price} != want || out.Slowdown != 0.25 {
				t.Errorf("%q gives %+v and %+v", rest, out, back)
			}
		}
	}
	if text := string(encodeYAML("", must(parseCluster("cluster.yaml", []byte(twoSites))))); strings.Contains(text, "cost") || strings.Contains(text, "slowdown") {
		t.Errorf("a file with no prices has changed:\n%s", text)
	}
}

func TestAWrongPriceNamesItsLine(t *testing.T) {
	for _, typed := range []string{"-0.01", ".nan", ".inf", "$0.08", "8 cents", "[1]", "# none yet"} {
		_, err := parseCluster("cluster.yaml", withPrices(typed, ""))
		wantError(t, err, "line 6: sites[0].cost_per_gb: ")
	}
	link, line := "caps: [{from: east, to: ", fmt.Sprintf("line %d: ", strings.Count(twoSites, "\n")+1)
	for rest, want := range map[string]string{
		"max_slowdown: -1":                  "max_slowdown: -1 is out of range",
		"max_slowdown: .nan":                "max_slowdown: NaN is out of range",
		"max_slowdown: 25%":                 `max_slowdown: "25%" is the wrong kind of value`,
		link + "atlantis, cost_per_gb: 1}]": `caps[0].to: "atlantis" is not a site`,
		link + "west, cost_per_gb: -1}]":    "caps[0].cost_per_gb: -1 is not a price",
	} {
		_, err := parseCluster("cluster.yaml", withPrices("0", rest+"\n"))
		wantError(t, err, line+want)
	}
}
