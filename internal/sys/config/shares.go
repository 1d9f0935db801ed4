package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// maxShares bounds the rules that a host tries for each new name.
const maxShares = 256

// Share gives a weight to each job, copy, version or stream whose name fits a pattern. It has just one of those four.
type Share struct {
	Job     string  `yaml:"job,omitempty" json:"job,omitempty"`
	Copy    string  `yaml:"copy,omitempty" json:"copy,omitempty"`
	Version string  `yaml:"version,omitempty" json:"version,omitempty"`
	Stream  string  `yaml:"stream,omitempty" json:"stream,omitempty"`
	Weight  float64 `yaml:"weight" json:"weight"`
}

func (s Share) patterns() []mesh.Party {
	all := []mesh.Party{{Kind: mesh.JobParty, Name: s.Job}, {Kind: mesh.CopyParty, Name: s.Copy}, {Kind: mesh.VersionParty, Name: s.Version}, {Kind: mesh.StreamParty, Name: s.Stream}}
	return slices.DeleteFunc(all, func(p mesh.Party) bool { return p.Name == "" })
}

// Rules returns the shares as hosts use them.
func (c *Cluster) Rules() (rules mesh.Rules) {
	for _, s := range c.Shares {
		rules = append(rules, mesh.Rule{Pattern: s.patterns()[0], Weight: mesh.WeightOf(s.Weight)})
	}
	return rules
}

func (c *Cluster) validateShares(k checker, w written) {
	k.require(len(c.Shares) <= maxShares, "shares", "there are %d; list at most %d, with a * for what names have in common", len(c.Shares), maxShares)
	var earlier mesh.Rules
	for i, s := range c.Shares {
		k, patterns := k.within("shares", i), s.patterns()
		if len(patterns) != 1 {
			k.field("", fmt.Errorf("it names %d things; give one of job, copy, version and stream, as in {job: main, weight: 4}", len(patterns)))
			return
		}
		pattern, field := patterns[0], patterns[0].Kind.String()
		k.require(w[k.path+"weight"] != nil, "", "it has no weight; add one, as in {%s: %q, weight: 4}", field, pattern.Name)
		k.require(s.Weight >= mesh.LeastPartyWeight && s.Weight <= mesh.MostPartyWeight, "weight", "%v is not a weight; use %v to %v, where a job has 1 by default", s.Weight, mesh.LeastPartyWeight, mesh.MostPartyWeight)
		if top, _, nested := strings.Cut(pattern.Name, "/"); nested && (pattern.Kind == mesh.JobParty || pattern.Kind == mesh.CopyParty) {
			k.field(field, fmt.Errorf("%q has a slash, and a %s's share goes by what comes before that; use %q", pattern.Name, field, top))
		}
		k.require(strings.TrimSpace(pattern.Name) == pattern.Name, field, "%q begins or ends with a space; remove that", pattern.Name)
		first := slices.IndexFunc(earlier, func(r mesh.Rule) bool { return r.Covers(pattern) })
		k.require(first < 0, field, "%q would have no effect, since shares[%d] comes first and covers it; move it up, or remove one", pattern.Name, first)
		earlier = append(earlier, mesh.Rule{Pattern: pattern})
	}
}
