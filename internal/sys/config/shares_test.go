package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestSharesAreReadAndPublished(t *testing.T) {
	c := must(parseCluster("cluster.yaml", []byte(twoSites+"shares:\n- {job: 2027, weight: 010}\n- {version: a/b, weight: '0.25'}\n- {copy: models, weight: 1}\n- {stream: '*:443', weight: 100}\n")))
	rule := func(kind mesh.PartyKind, name string, weight mesh.Weight) mesh.Rule {
		return mesh.Rule{Pattern: mesh.Party{Kind: kind, Name: name}, Weight: weight}
	}
	want := mesh.Rules{rule(mesh.JobParty, "2027", 1000), rule(mesh.VersionParty, "a/b", 25), rule(mesh.CopyParty, "models", 100), rule(mesh.StreamParty, "*:443", 10000)}
	for _, c := range []*Cluster{c, must(parseCluster("cluster.yaml", encodeYAML("", c)))} {
		if got := c.Rules(); !slices.Equal(got, want) {
			t.Errorf("the rules are %v", got)
		}
	}
	if text := string(encodeYAML("", must(parseCluster("cluster.yaml", []byte(twoSites))))); strings.Contains(text, "shares") {
		t.Errorf("a file with no shares has changed:\n%s", text)
	}
}

func TestAWrongShareNamesItsLine(t *testing.T) {
	line := fmt.Sprintf("line %d: shares[1]", strings.Count(twoSites, "\n")+3)
	for entry, want := range map[string]string{
		"job: a, weight: -1":             ".weight: -1 is not a weight",
		"job: a, weight: 0":              ".weight: 0 is not a weight",
		"job: a, weight: .nan":           ".weight: NaN is not a weight",
		"job: a, weight: .inf":           ".weight: +Inf is not a weight",
		"job: a, weight: high":           `.weight: "high" is the wrong kind of value`,
		"job: a, weight: ":               ".weight: it is empty",
		"job: a":                         ": it has no weight",
		"weight: 2":                      ": it names 0 things",
		"job: a, copy: b, weight: 2":     ": it names 2 things",
		"job: '', weight: 2":             ".job: it is empty",
		"job: a/b, weight: 2":            `.job: "a/b" has a slash`,
		"job: 'a ', weight: 2":           `.job: "a " begins or ends with a space`,
		"job: sweep-1, weight: 2":        `.job: "sweep-1" would have no effect`,
		"job: a, to: nowhere, weight: 2": ".to: unknown field",
	} {
		_, err := parseCluster("cluster.yaml", []byte(twoSites+"shares:\n- {job: sweep-*, weight: 3}\n- {"+entry+"}\n"))
		wantError(t, err, line+want)
	}
}
