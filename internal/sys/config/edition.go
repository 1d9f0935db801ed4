package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// siteIDsName is the file in the authority's folder that remembers removed sites too.
const siteIDsName = "site-ids.yaml"

// nextEdition fills in c's site IDs and revision from what was published last, which
// may be nil, and returns every ID that has ever been given.
// The revision is never below c's own.
func nextEdition(c, last *Cluster, folder string) (mesh.Numbering, error) {
	given, err := readSiteIDs(filepath.Join(folder, siteIDsName))
	if err != nil {
		return given, err
	}
	if last == nil {
		c.Revision = max(c.Revision, 1) // under a new authority, relays still have runs that name the old one's revisions
		return given, c.numberSites(&given)
	}
	for id, site := range last.AllSites() {
		given[id] = site.Name
	}
	if err := c.numberSites(&given); err != nil {
		return given, err
	}
	if conflict := new(last.Numbering()).Conflict(new(c.Numbering())); conflict != "" {
		return given, fmt.Errorf("sites: %s as before, so running nodes would refuse this file; give the new site another id, or first publish a file without the old one", conflict)
	}
	c.Revision = max(c.Revision, last.Revision)
	if !reflect.DeepEqual(c, last) {
		c.Revision++
	}
	return given, nil
}

func readSiteIDs(path string) (given mesh.Numbering, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return given, nil
	}
	var byID map[int]string
	if err == nil {
		_, err = decodeYAML(data, &byID)
	}
	if err != nil {
		return given, fmt.Errorf("%s: %w; restore it from a backup, or delete it, which forgets the ids of removed sites", path, err)
	}
	for id := range given {
		given[id] = byID[id]
	}
	return given, nil
}

func writeSiteIDs(path string, given mesh.Numbering) error {
	byID := map[int]string{}
	for id, name := range given {
		if name != "" {
			byID[id] = name
		}
	}
	return replaceFile(path, encodeYAML("Written by braid init: every site that the cluster has had.", byID))
}
