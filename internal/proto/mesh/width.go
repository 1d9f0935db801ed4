package mesh

import (
	"fmt"
	"slices"
)

// Lists that are indexed by Site are as long as the highest ID in use needs:
// their width. Sites are added while nodes run, and nodes learn of one at
// different times. So every such list says its width on the wire, a reader pads
// what is narrower than it, and a relay that reads something wider grows to
// match. Widths never shrink: a removed site leaves a row that no one writes.

// Pad returns list with zero values added up to the width. It never writes to list's memory.
func Pad[S ~[]T, T any](list S, width int) S {
	if len(list) >= width {
		return list
	}
	return append(slices.Clip(list), make(S, width-len(list))...)
}

// Width returns the number of sites that the row has a place for.
func (r Row) Width() int { return max(len(r.Links), len(r.Work.To)) }

// Padded returns the row with a place for at least so many sites.
func (r Row) Padded(width int) Row {
	width = max(width, r.Width())
	r.Links, r.Work.To = Pad(r.Links, width), Pad(r.Work.To, width)
	return r
}

// Padded returns a square table of at least so many sites. It does not modify t.
func (t Table) Padded(width int) Table {
	width = max(width, len(t))
	for _, row := range t {
		width = max(width, row.Width())
	}
	narrow := func(r Row) bool { return len(r.Links) < width || len(r.Work.To) < width }
	if len(t) == width && !slices.ContainsFunc(t, narrow) {
		return t
	}
	padded := NewTable(width)
	for i, row := range t {
		padded[i] = row.Padded(width)
	}
	return padded
}

// Numbering gives each site's name, by ID; empty where there is no such site.
type Numbering [MaxSites]string

// Conflict says how another node's numbering contradicts this one, or returns "".
// A site that only one of them has is no contradiction: it is being added or removed.
func (n *Numbering) Conflict(other *Numbering) string {
	for id, name := range n {
		if name == "" || name == other[id] {
			continue
		}
		if other[id] != "" {
			return fmt.Sprintf("site id %d is %s, not %s", id, other[id], name)
		}
		if elsewhere := slices.Index(other[:], name); elsewhere >= 0 {
			return fmt.Sprintf("%s has site id %d, not %d", name, elsewhere, id)
		}
	}
	return ""
}

// Learn adds the names that newer has. Removed sites keep theirs, since jobs and streams outlive them.
func (n *Numbering) Learn(newer Numbering) {
	for id, name := range newer {
		if name != "" {
			n[id] = name
		}
	}
}
