package mesh

import (
	"cmp"
	"slices"
)

// MaxBuilds is how many builds of one site are reported. An upgrade has two.
const MaxBuilds = 4

// Build is a program that some of a site's nodes run. A node that reports its own leaves out who it is.
type Build struct {
	Release  string
	Protocol uint8

	Relays, Hosts HostSet // by ID
	Controller    bool
}

// MergeBuilds returns the builds of both lists in order, each once. It changes neither.
func MergeBuilds(builds, others []Build) []Build {
	if len(others) == 0 {
		return builds
	}
	builds = slices.Clone(builds)
	for _, other := range others {
		i, found := slices.BinarySearchFunc(builds, other, func(a, b Build) int {
			return cmp.Or(cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Release, b.Release))
		})
		if !found {
			builds = slices.Insert(builds, i, other)
			continue
		}
		b := &builds[i]
		b.Relays, b.Hosts, b.Controller = union(b.Relays, other.Relays), union(b.Hosts, other.Hosts), b.Controller || other.Controller
	}
	return builds[:min(len(builds), MaxBuilds)]
}

func union(a, b HostSet) HostSet {
	both := slices.Clone(a)
	both.AddAll(b)
	return both
}
