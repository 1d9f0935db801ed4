package config

import (
	"crypto/x509"
	"fmt"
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
	seen := map[string]bool{} // nearly all copies are alike
	for _, entry := range entries {
		read := func(name string) (data []byte, unseen bool) {
			data, _ = os.ReadFile(filepath.Join(s.dir, entry.Name(), name)) // what cannot be read teaches nothing
			unseen, seen[string(data)] = !seen[string(data)], true
			return data, unseen
		}
		data, unseen := read(revocationsName)
		if unseen {
			err = s.learnRevocations(data)
		}
		if err != nil {
			return err
		}
		list := data
		data, _ = read(certificateName)
		if !s.learnCertificate(entry.Name(), data) {
			continue // it is no node of this cluster
		}
		if unseen && list != nil {
			_, err = s.authority.ParseRevocations(list)
		}
		if err != nil { // it may have been meant to tell of a revocation
			return fmt.Errorf("%s: %w; copy it again from a running node, or delete it", filepath.Join(s.dir, entry.Name(), revocationsName), err)
		}
		data, unseen = read(clusterName)
		if unseen {
			s.learnCluster(data)
		}
	}
	return nil
}

func (s *Store) learnRevocations(data []byte) (err error) {
	if list, bad := s.authority.ParseRevocations(data); bad == nil {
		s.revoked, err = s.authority.Merge(s.revoked, list, time.Now())
	}
	return err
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
