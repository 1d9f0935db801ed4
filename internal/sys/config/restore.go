package config

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// learnFromFolders takes in what the nodes' folders know and the authority's does not, as when that has been restored
// from a backup: revocations, certificates and a newer cluster file. So publishing never overwrites a better copy.
// A file of this cluster's that is there and cannot be read is an error, since it may have been that copy.
func (s *Store) learnFromFolders() error {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	s.found = map[pki.Identity]*x509.Certificate{}
	flaws, clusters := map[string]error{}, map[string]bool{} // by a file's text: nearly all copies are alike
	for _, entry := range entries {
		path := func(name string) string { return filepath.Join(s.dir, entry.Name(), name) }
		listFlaw := readIfThere(path(revocationsName), func(list []byte) error {
			if _, seen := flaws[string(list)]; !seen {
				flaws[string(list)], err = s.learnRevocations(list)
			}
			return flaws[string(list)]
		})
		if err != nil {
			return err
		}
		signed := false
		certFlaw := readIfThere(path(certificateName), func(data []byte) (flaw error) {
			signed, flaw = s.learnCertificate(entry.Name(), data)
			return flaw
		})
		if !signed && !s.mayOwn(entry.Name()) {
			continue
		}
		if certFlaw != nil {
			return fmt.Errorf("%w; copy it again from its machine, or delete it and have braid cert issue write another", certFlaw)
		}
		clusterFlaw := readIfThere(path(clusterName), func(data []byte) error {
			if clusters[string(data)] {
				return nil
			}
			clusters[string(data)] = true
			return s.learnCluster(data)
		})
		if flaw := cmp.Or(listFlaw, clusterFlaw); flaw != nil {
			return fmt.Errorf("%w; copy it again from a running node, or delete it", flaw)
		}
	}
	return nil
}

// readIfThere hands a file to use, and names the file in any error. A link that leads nowhere is there.
func readIfThere(path string, use func([]byte) error) error {
	if missing(path) {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := use(data); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// mayOwn reports whether a folder has a node's name, and does not show that it is another authority's.
// The cluster file need not list it, since it may be newer than a backup.
func (s *Store) mayOwn(folder string) bool {
	if _, err := pki.ParseIdentity(folder); err != nil && folder != string(pki.Controller) {
		return false
	}
	if info, err := os.Stat(filepath.Join(s.dir, folder)); err != nil || !info.IsDir() {
		return false
	}
	for _, name := range []string{authorityName, certificateName} {
		data, _ := os.ReadFile(filepath.Join(s.dir, folder, name)) // what cannot be read shows nothing
		if certs, err := pki.ParseCertificates(data); err == nil {
			return s.authority.Signed(certs[0])
		}
	}
	return true
}

// learnRevocations takes in a file's lists, unless it has a flaw.
func (s *Store) learnRevocations(data []byte) (flaw, err error) {
	list, flaw := s.authority.ParseRevocations(data)
	if flaw == nil {
		s.revoked, err = s.authority.Merge(s.revoked, list, time.Now())
	}
	return flaw, err
}

// learnCertificate reports whether the authority issued a certificate to the folder's node.
func (s *Store) learnCertificate(folder string, data []byte) (signed bool, flaw error) {
	certs, flaw := pki.ParseCertificates(data)
	if flaw != nil || !s.authority.Signed(certs[0]) {
		return false, flaw
	}
	if id, err := pki.IdentityOf(certs[0]); err == nil && folderName(id) == folder {
		s.found[id] = certs[0]
		return true, nil
	}
	return false, nil
}

func (s *Store) learnCluster(data []byte) (flaw error) {
	c, flaw := parsePublished("it is damaged", data)
	if flaw != nil || c.Name != s.cluster.Name || c.Revision <= s.cluster.Revision {
		return flaw
	}
	if new(s.cluster.Numbering()).Conflict(new(c.Numbering())) == "" { // or else Init did not write it
		s.cluster, s.clusterYAML = c, data
	}
	return nil
}
