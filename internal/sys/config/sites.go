package config

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// AllSites yields each site with its ID. Where the file gives none, that is its position.
func (c *Cluster) AllSites() iter.Seq2[mesh.Site, Site] {
	return func(yield func(mesh.Site, Site) bool) {
		for id, site := range c.Sites {
			if site.ID != nil {
				id = *site.ID
			}
			if !yield(mesh.Site(id), site) {
				return
			}
		}
	}
}

// Site returns the site with an ID, or the zero Site if the file has none.
func (c *Cluster) Site(id mesh.Site) Site {
	for other, site := range c.AllSites() {
		if other == id {
			return site
		}
	}
	return Site{}
}

// SiteID returns the ID of the named site.
func (c *Cluster) SiteID(name string) (mesh.Site, bool) {
	for id, site := range c.AllSites() {
		if site.Name == name {
			return id, true
		}
	}
	return 0, false
}

// SiteName names a site, even one that only other nodes' files have.
func (c *Cluster) SiteName(id mesh.Site) string {
	return cmp.Or(c.Site(id).Name, fmt.Sprintf("site %d", id))
}

// SiteNames lists the sites' names.
func (c *Cluster) SiteNames() []string {
	names := make([]string, len(c.Sites))
	for i, site := range c.Sites {
		names[i] = site.Name
	}
	return names
}

// Width is the length of a list that is indexed by site ID.
func (c *Cluster) Width() int {
	width := 0
	for id := range c.AllSites() {
		width = max(width, int(id)+1)
	}
	return width
}

// Numbering returns which site has which ID.
func (c *Cluster) Numbering() mesh.Numbering {
	var n mesh.Numbering
	for id, site := range c.AllSites() {
		n[id] = site.Name
	}
	return n
}

func (c *Cluster) validateSiteIDs() error {
	var taken mesh.Numbering
	for i, site := range c.Sites {
		switch id := site.ID; {
		case id == nil:
		case *id < 0 || *id >= mesh.MaxSites:
			return fmt.Errorf("sites[%d].id: %d is out of range; use 0 to %d", i, *id, mesh.MaxSites-1)
		case taken[*id] != "":
			return fmt.Errorf("sites[%d].id: %d belongs to %s; remove the field, and braid init picks one", i, *id, taken[*id])
		default:
			taken[*id] = site.Name
		}
	}
	return nil
}

func loadPublished(path string, readFile func(string) ([]byte, error)) (*Cluster, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return parsePublished(path, data)
}

// parsePublished reads a node's copy of the cluster file, and puts its sites in the order of their IDs.
func parsePublished(path string, data []byte) (*Cluster, error) {
	c, _, err := decodeCluster(path, data)
	if err != nil {
		return nil, err
	}
	if c.Revision == 0 {
		return nil, fmt.Errorf("%s: revision: it is missing, so the file is cut short or is not one that braid init wrote; copy that again", path)
	}
	unnumbered := func(s Site) bool { return s.ID == nil }
	switch {
	case !slices.ContainsFunc(c.Sites, unnumbered):
		c.sortSites()
	case slices.ContainsFunc(c.Sites, func(s Site) bool { return s.ID != nil }):
		return nil, fmt.Errorf("%s: sites[%d].id: it is missing; use the copy that braid init writes", path, slices.IndexFunc(c.Sites, unnumbered))
	}
	return c, nil
}

func (c *Cluster) sortSites() {
	slices.SortFunc(c.Sites, func(a, b Site) int { return cmp.Compare(*a.ID, *b.ID) })
}

// numberSites gives every site an ID: the one that it has always had, or else
// one that no site has had. It adds the new ones to given.
//
// An ID is used again only when all have been, since a node that missed a site's
// removal, or a job that outlived it, would take the new site for the old.
func (c *Cluster) numberSites(given *mesh.Numbering) error {
	for i, site := range c.Sites {
		old := slices.Index(given[:], site.Name)
		switch {
		case site.ID == nil && old >= 0:
			c.Sites[i].ID = &old
		case site.ID != nil && old >= 0 && old != *site.ID:
			return fmt.Errorf("sites[%d].id: %s has always been site %d; remove the field", i, site.Name, old)
		}
	}
	if err := c.validateSiteIDs(); err != nil {
		return err
	}
	for _, site := range c.Sites {
		if site.ID != nil {
			given[*site.ID] = site.Name
		}
	}
	names := c.SiteNames()
	for i, site := range c.Sites {
		if site.ID != nil {
			continue
		}
		id := slices.Index(given[:], "")
		if id < 0 {
			id = slices.IndexFunc(given[:], func(name string) bool { return !slices.Contains(names, name) })
		}
		if id < 0 {
			return errors.New("sites: no ID is left")
		}
		c.Sites[i].ID, given[id] = &id, site.Name
	}
	c.sortSites()
	return nil
}
