package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// learnFromFolders takes in what the nodes' folders know and the authority's does not, as when that has been restored
// from a backup: revocations, certificates and a newer cluster file. So publishing never overwrites a better copy.
func (s *Store) learnFromFolders() error {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	s.found = map[pki.Identity]*x509.Certificate{}
	flaws, clusters := map[string]error{}, map[string]bool{} // by a file's text: nearly all copies are alike
	for _, entry := range entries {
		folder := filepath.Join(s.dir, entry.Name())
		list, unread := os.ReadFile(filepath.Join(folder, revocationsName))
		if _, seen := flaws[string(list)]; !seen {
			flaws[string(list)], err = s.learnRevocations(list)
		}
		if err != nil {
			return err
		}
		cert, _ := os.ReadFile(filepath.Join(folder, certificateName)) // what cannot be read teaches nothing
		if !s.learnCertificate(entry.Name(), cert) {
			continue // it is no node of this cluster
		}
		if flaw := cmp.Or(unread, flaws[string(list)]); flaw != nil && !errors.Is(flaw, fs.ErrNotExist) { // it may have been meant to tell of a revocation
			return fmt.Errorf("%s: %w; copy it again from a running node, or delete it", filepath.Join(folder, revocationsName), flaw)
		}
		if data, _ := os.ReadFile(filepath.Join(folder, clusterName)); !clusters[string(data)] {
			clusters[string(data)] = true
			s.learnCluster(data)
		}
	}
	return nil
}

// learnRevocations takes in a file's lists, unless it has a flaw.
func (s *Store) learnRevocations(data []byte) (flaw, err error) {
	list, flaw := s.authority.ParseRevocations(data)
	if flaw == nil {
		s.revoked, err = s.authority.Merge(s.revoked, list, time.Now())
	}
	return flaw, err
}

func (s *Store) learnCertificate(folder string, data []byte) bool {
	certs, err := pki.ParseCertificates(data)
	if err != nil || !s.authority.Signed(certs[0]) {
		return false
	}
	id, err := pki.IdentityOf(certs[0])
	if err != nil || folderName(id) != folder {
		return false
	}
	s.found[id] = certs[0]
	return true
}

func (s *Store) learnCluster(data []byte) {
	c, err := parsePublished(clusterName, data)
	if err != nil || c.Name != s.cluster.Name || c.Revision <= s.cluster.Revision {
		return
	}
	if new(s.cluster.Numbering()).Conflict(new(c.Numbering())) == "" { // or else Init did not write it
		s.cluster, s.clusterYAML = c, data
	}
}
