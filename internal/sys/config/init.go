package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// Init writes the cluster's authority to dir/ca, and a self-contained folder
// for each node beside it. Run again, it adds the nodes that are new and
// refreshes every copy of the cluster file. It never overwrites a key or a
// node file, never removes a node, and does not modify given.
func Init(given *Cluster, dir string) error {
	const heading = "Written by braid init. Edit the original and run that again."
	folder := filepath.Join(dir, authorityFolder)
	c, err := parseCluster("cluster "+given.Name, encodeYAML(heading, given))
	if err != nil {
		return err
	}
	if err := MakeFolder(dir); err != nil {
		return err
	}
	defer Lock(dir)()
	if err := checkControllerStays(c, dir); err != nil {
		return err
	}
	if err := checkHostsStart(c, dir); err != nil {
		return err
	}
	before, last, err := lastPublished(dir)
	if err != nil {
		return err
	}
	if last != nil && last.Name != c.Name {
		return fmt.Errorf("%s holds the cluster %q, and this file is for %q; give each cluster a directory of its own, with --out", dir, last.Name, c.Name)
	}
	if err := given.checkPaddedNumbers(cmp.Or(last, new(Cluster))); err != nil {
		return fmt.Errorf("the cluster file: %w", err)
	}
	siteIDs, err := nextEdition(c, last, folder)
	if err != nil {
		return err
	}
	if err := createAuthority(c.Name, dir); err != nil {
		return fmt.Errorf("create authority: %w", err)
	}
	if err := createKeys(c, before, dir); err != nil {
		return err
	}
	if err := writeSiteIDs(filepath.Join(folder, siteIDsName), siteIDs); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(folder, clusterName), encodeYAML(heading, c)); err != nil {
		return err
	}
	s, err := OpenStore(dir)
	if err != nil {
		return err
	}
	if err := s.finishFolders(); err != nil {
		return err
	}
	return cmp.Or(s.Publish(), s.checkNoneLost())
}

// lastPublished opens dir and returns its newest cluster file. Both are nil if it has never had one.
func lastPublished(dir string) (*Store, *Cluster, error) {
	folder := filepath.Join(dir, authorityFolder)
	issued, _ := os.ReadDir(filepath.Join(folder, issuedFolder))              // a new directory has no such folder
	used := !missing(filepath.Join(folder, authorityName)) && len(issued) > 0 // Init writes the file before it issues any
	if !used && missing(filepath.Join(folder, clusterName)) {
		return nil, nil, nil
	}
	s, err := OpenStore(dir)
	if err != nil {
		return nil, nil, err
	}
	return s, s.cluster, nil
}

// checkControllerStays guards the one folder whose name does not hold its site.
func checkControllerStays(c *Cluster, dir string) error {
	path := NodeFile(dir, pki.Identity{Role: pki.Controller})
	data, _ := os.ReadFile(path) // with no readable file there is no site to disagree with
	if old, err := parseNode(data); err == nil && c.Controller != nil && old.Site != c.Controller.Site {
		return fmt.Errorf("%s is for %s; to move the controller, revoke it, move that folder away and run braid init again", path, old.identity())
	}
	return nil
}

// checkHostsStart refuses a cluster in which a host's agent would run on, but never start again.
func checkHostsStart(c *Cluster, dir string) error {
	for _, id := range c.Nodes() {
		path := NodeFile(dir, id)
		data, _ := os.ReadFile(path) // with no readable file there is no rule to disagree with
		settings, bad := parseNode(data)
		if bad != nil {
			continue
		}
		n := &Node{Identity: id, Cluster: c}
		if err := n.adoptHostSettings(settings); err != nil {
			return fmt.Errorf("%s: %w; change that first, or the host could not start with this cluster file", path, err)
		}
	}
	return nil
}

// createAuthority does nothing if there is one. The certificate is written
// last, so an interrupted run is finished by the next.
func createAuthority(cluster, dir string) error {
	folder := filepath.Join(dir, authorityFolder)
	if !missing(filepath.Join(folder, authorityName)) {
		return nil
	}
	entries, _ := os.ReadDir(dir) // if it cannot be read, what follows says so
	for _, entry := range entries {
		if !missing(filepath.Join(dir, entry.Name(), nodeName)) {
			return fmt.Errorf("%s has nodes but no %s; restore that folder, or give braid init a node's cluster.yaml and an empty directory", dir, folder)
		}
	}
	if err := MakeFolder(filepath.Join(folder, issuedFolder)); err != nil {
		return err
	}
	key, err := readOrCreateKey(filepath.Join(folder, authorityKeyName), "")
	if err != nil {
		return err
	}
	authority, err := pki.NewAuthority(cluster, key, time.Now())
	if err != nil {
		return err
	}
	revoked, err := authority.Revoke(nil, nil, time.Now())
	if err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(folder, revocationsName), revoked.PEM()); err != nil {
		return err
	}
	return replaceFile(filepath.Join(folder, authorityName), authority.Certificate())
}

// createKeys gives a key to each node that the last cluster file, if there is one, did not list. That comes before
// the new file is written, so a listed node with no key has lost its folder. Only Issue lets a revoked node back in.
func createKeys(c *Cluster, last *Store, dir string) error {
	for _, id := range c.Nodes() {
		if last != nil && (last.cluster.Has(id) || last.isRevoked(id)) {
			continue
		}
		if _, err := readOrCreateNodeKey(dir, id); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
	}
	return nil
}

// finishFolders writes the rest of each folder that has a key and no certificate.
func (s *Store) finishFolders() error {
	for _, id := range s.cluster.Nodes() {
		if missing(s.nodePath(id, keyName)) || !missing(s.nodePath(id, certificateName)) || s.isRevoked(id) {
			continue
		}
		if err := s.writeNode(id, pki.DefaultLifetime); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
	}
	return nil
}

// checkNoneLost names the nodes whose settings may now be only on their machines, where an export of new ones would replace them.
func (s *Store) checkNoneLost() error {
	lost := slices.DeleteFunc(s.cluster.Nodes(), func(id pki.Identity) bool { return s.HasNodeFile(id) || s.isRevoked(id) })
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster file is written, but %s has lost the node files of %v; copy each one's folder back from its machine or a backup. "+
		"If no copy is left, braid cert issue makes one with default settings", s.dir, lost)
}
