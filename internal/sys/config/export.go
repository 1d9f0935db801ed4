package config

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// NodeFolder is all that one node is given.
type NodeFolder struct {
	Name   string
	Files  map[string][]byte
	Expiry time.Time // of its certificate
}

// Export returns the folders of a site's nodes that have one of the roles. They
// hold those nodes' keys and no other: neither the authority's, nor one that was retired.
func (s *Store) Export(site string, roles []pki.Role) ([]NodeFolder, error) {
	if !slices.Contains(s.cluster.SiteNames(), site) {
		return nil, fmt.Errorf("the cluster has no site %q; it has %s", site, strings.Join(s.cluster.SiteNames(), ", "))
	}
	var folders []NodeFolder
	for _, id := range s.cluster.Nodes() {
		if id.Site != site || !slices.Contains(roles, id.Role) {
			continue
		}
		status, err := s.Status(id)
		if status.Revoked {
			continue
		}
		if err != nil {
			return nil, err
		}
		folder, err := s.readFolder(id)
		if err != nil {
			return nil, fmt.Errorf("%w; restore the folder, or run braid cert revoke %v and then braid cert issue %[2]v", err, id)
		}
		if err := s.checkFolder(id, folder); err != nil {
			return nil, err
		}
		folder.Expiry = status.Expiry
		if time.Now().After(folder.Expiry) { // its machine may have a good one, if this directory is a backup
			return nil, fmt.Errorf("the certificate of %v has expired, so it could not start; run braid cert renew --all first", id)
		}
		folders = append(folders, folder)
	}
	if len(folders) == 0 {
		return nil, fmt.Errorf("%s has no node whose role is among %v; add one to the cluster file, and run braid init again", site, roles)
	}
	return folders, nil
}

func (s *Store) readFolder(id pki.Identity) (NodeFolder, error) {
	folder := NodeFolder{Name: folderName(id), Files: map[string][]byte{ // its own copies may be a backup's
		clusterName: s.clusterYAML, authorityName: s.authority.Certificate(), revocationsName: s.revoked.PEM()}}
	for _, name := range []string{nodeName, certificateName, keyName} {
		data, err := os.ReadFile(s.nodePath(id, name))
		if err != nil {
			return folder, err
		}
		folder.Files[name] = data
	}
	folder.Files[nodeName] = seal(unseal(folder.Files[nodeName]))
	return folder, nil
}

// checkFolder refuses a file that the node could not start from, since it would replace what may be the only good copy.
func (s *Store) checkFolder(id pki.Identity, folder NodeFolder) error {
	if err := s.checkSettingsOf(id, folder.Files[nodeName]); err != nil {
		return fmt.Errorf("%s: %w; correct it, or copy it back from its machine. If no copy is left, delete it, and braid cert issue %v makes one with default settings",
			s.nodePath(id, nodeName), err, id)
	}
	cert, err := s.authority.IssuedTo(id, folder.Files[certificateName])
	if err != nil {
		return fmt.Errorf("%s: %w; copy it and %s back from their machine, or delete both and run braid cert issue %v", s.nodePath(id, certificateName), err, keyName, id)
	}
	if err := pki.CheckKey(folder.Files[keyName], cert); err != nil {
		return s.keyError(id, err)
	}
	return nil
}

func (s *Store) checkSettingsOf(id pki.Identity, sealed []byte) error {
	settings, err := parseNode(unseal(sealed)) // for the lines' own numbers
	if err != nil {
		return err
	}
	if _, err := parseNode(sealed); err != nil {
		return fmt.Errorf("it must be plain UTF-8, with no byte order mark: %w", err)
	}
	named := settings.identity()
	if octal, differs := asOctal(settings.written["id"]); differs && id.ID == octal { // as loadNode reads it
		named.ID = octal
	}
	if named != id {
		return fmt.Errorf("role, site, id: it is for %v", named)
	}
	return (&Node{Identity: id, Cluster: s.cluster}).adoptHostSettings(settings)
}

// An archive cannot leave a file alone, so the next export would undo an edit of the node file that it sent. That copy
// therefore begins with a checksum of the rest, and no node starts from one that has been edited.
const sealHeading = "# Do not edit this copy: braid export will replace it. Checksum "

func seal(data []byte) []byte {
	return fmt.Appendf(nil, "%s%08x\n%s", sealHeading, crc32.ChecksumIEEE(data), data)
}

// unseal is for a node file that has been copied back from its machine.
func unseal(data []byte) []byte {
	if bytes.HasPrefix(data, []byte(sealHeading)) {
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	return data
}

func checkSeal(path string, data []byte) error {
	_, rest, _ := bytes.Cut(data, []byte("\n"))
	if filepath.Base(path) != nodeName || !bytes.Contains(data, []byte(sealHeading)) || bytes.Equal(seal(rest), data) {
		return nil
	}
	return fmt.Errorf("%s has been edited since braid export sent it, and the next export would undo that; "+
		"make the change in the directory that braid init wrote and export again, or give this file another name in its folder and start from that", path)
}

// Keyless lists the nodes of the cluster file that are revoked, and so get no folder until Issue gives them a new key.
func (s *Store) Keyless() []pki.Identity {
	return slices.DeleteFunc(s.cluster.Nodes(), func(id pki.Identity) bool { return !s.isRevoked(id) })
}
