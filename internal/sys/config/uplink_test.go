package config

import (
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func withUplink(typed string) []byte {
	return []byte(strings.Replace(twoSites, "    hosts: 2\n", "    hosts: 2\n    uplink_mbps: "+typed+"\n", 1))
}

func TestAnUplinkIsReadAsTypedAndPublished(t *testing.T) {
	for typed, want := range map[string]mesh.Uplink{
		"8000":                      {Out: 1e9, In: 1e9},
		`"8_000" # Mbit/s`:          {Out: 1e9, In: 1e9},
		"08000.0":                   {Out: 1e9, In: 1e9},
		"{out: 8, in: 16}":          {Out: 1e6, In: 2e6},
		"\n      in: 8":             {In: 1e6},
		"{out: 8, in: }":            {Out: 1e6},
		"# ask the provider for it": {},
	} {
		c := must(parseCluster("cluster.yaml", withUplink(typed)))
		published := must(parseCluster("cluster.yaml", encodeYAML("", c)))
		if got := c.UplinkOf(0); got != want || published.UplinkOf(0) != want || c.UplinkOf(1) != (mesh.Uplink{}) {
			t.Errorf("%q gives %+v, and once published %+v; want %+v", typed, got, published.UplinkOf(0), want)
		}
	}
	if text := encodeYAML("", must(parseCluster("cluster.yaml", []byte(twoSites)))); strings.Contains(string(text), "uplink") {
		t.Errorf("a file that states none has changed, so an older node would refuse it:\n%s", text)
	}
}

func TestAMistypedUplinkNamesItsCause(t *testing.T) {
	for typed, want := range map[string]string{
		"25G":                 "line 6: sites[0].uplink_mbps: \"25G\" is not a plain number",
		"25 Gbit/s":           "25000 for 25 Gbit/s",
		"25,000":              "no unit or comma",
		"{out: 10 Gbps}":      "uplink_mbps.out: \"10 Gbps\" is not a plain number",
		"0":                   "or remove the field",
		"{out: 8, in: 0}":     "uplink_mbps.in: 0 is not",
		"-8":                  "-8 is not",
		".inf":                "Inf is not",
		".nan":                "NaN is not",
		"[8, 16]":             "{out: 10000, in: 25000}",
		"{egress: 8, in: 16}": "unknown field; use one of out, in",
	} {
		_, err := parseCluster("cluster.yaml", withUplink(typed))
		wantError(t, err, want)
	}
}
