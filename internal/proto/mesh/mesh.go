// Package mesh holds what every role knows about the network: the names of
// nodes, the table of measured links, and the controller's plan. It is plain
// data with no behaviour of its own beyond encoding and path arithmetic.
//
// Every rate in this package is in bytes a second.
package mesh

import (
	"fmt"
	"math/bits"
	"slices"
)

// Limits on a cluster. They bound what a peer can make a node hold.
const (
	MaxSites  = 32   // a SiteSet is one word
	MaxRelays = 256  // in one site
	MaxHosts  = 4096 // in one site
)

// Site is a site's ID in the cluster file. It never changes, and there may be gaps.
type Site uint8

// Valid implements wire.Limited.
func (s Site) Valid() bool { return s < MaxSites }

// Host names an endpoint.
type Host struct {
	Site Site
	ID   uint16
}

func (h Host) String() string { return fmt.Sprintf("%d/%d", h.Site, h.ID) }

// SiteSet is a set of sites. The zero value is empty.
type SiteSet uint32

// SetOf returns the set of the given sites.
func SetOf(sites ...Site) SiteSet {
	var set SiteSet
	for _, s := range sites {
		set = set.With(s)
	}
	return set
}

// Below returns the set of the sites, or ranks, below n.
func Below(n int) SiteSet { return SiteSet(uint64(1)<<n - 1) }

// With returns the set with s added.
func (set SiteSet) With(s Site) SiteSet { return set | 1<<s }

// Has reports whether s is in the set.
func (set SiteSet) Has(s Site) bool { return set&(1<<s) != 0 }

// Len returns the number of sites in the set.
func (set SiteSet) Len() int { return bits.OnesCount32(uint32(set)) }

// Sites lists the set in ascending order.
func (set SiteSet) Sites() []Site {
	sites := make([]Site, 0, set.Len())
	for rest := uint32(set); rest != 0; rest &= rest - 1 {
		sites = append(sites, Site(bits.TrailingZeros32(rest)))
	}
	return sites
}

// HostSet is a set of one site's hosts, a bit each. The zero value is empty.
type HostSet []byte

// Valid implements wire.Limited.
func (set HostSet) Valid() bool { return len(set) <= MaxHosts/8 }

// Add adds a host.
func (set *HostSet) Add(id uint16) {
	set.grow(int(id/8) + 1)
	(*set)[id/8] |= 1 << (id % 8)
}

// AddAll adds every host of other.
func (set *HostSet) AddAll(other HostSet) {
	set.grow(len(other))
	for i, b := range other {
		(*set)[i] |= b
	}
}

func (set *HostSet) grow(size int) { *set = append(*set, make([]byte, max(size-len(*set), 0))...) }

// Empty reports whether the set has no host.
func (set HostSet) Empty() bool {
	return !slices.ContainsFunc(set, func(b byte) bool { return b != 0 })
}

// Has reports whether the host is in the set.
func (set HostSet) Has(id uint16) bool { return int(id/8) < len(set) && set[id/8]&(1<<(id%8)) != 0 }
