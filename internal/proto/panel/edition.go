package panel

import "github.com/zeebo/xxh3"

// Edition describes a node's cluster file. Quorums are drawn from its relays, so those of two files that list others may share none.
type Edition struct {
	Revision uint32
	Relays   uint64 // a hash of them all
}

// EditionOf takes a file's relays by site.
func EditionOf(revision uint32, relays [][]uint8) Edition {
	var all []byte
	for site, ids := range relays {
		for _, id := range ids {
			all = append(all, byte(site), id)
		}
	}
	return Edition{revision, xxh3.Hash(all)}
}
