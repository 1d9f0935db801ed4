package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/braid-net/braid/internal/sys/pki"
)

// A key is certified for a node only if it has been before, or was made for that node. The key's file says so in a
// heading, which readers of PEM pass over. So that is known with no record, as after an interrupted Init or a restore.

var errStrayKey = errors.New("nothing shows that this authority made it for this node")

// keyHeading begins the file of each key that dir's authority makes for a node.
func keyHeading(dir string, id pki.Identity) (string, error) {
	path := filepath.Join(dir, authorityFolder, authorityName)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	certs, err := pki.ParseCertificates(data)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Sprintf("Made for %v by the authority %x.", id, certs[0].SubjectKeyId), nil
}

// readOrCreateNodeKey does not check whose an existing key is.
func readOrCreateNodeKey(dir string, id pki.Identity) ([]byte, error) {
	heading, err := keyHeading(dir, id)
	if err != nil {
		return nil, err
	}
	return readOrCreateKey(filepath.Join(dir, folderName(id), keyName), heading+"\n")
}

func (s *Store) madeFor(id pki.Identity, key []byte) bool {
	heading, err := keyHeading(s.dir, id)
	return err == nil && bytes.HasPrefix(key, []byte(heading)) && pki.CheckKey(key, nil) == nil
}

// checkOwnKey compares a key with the node's certificate in its folder. With none there, it must have been made for
// the node, or be that of a certificate on record.
func (s *Store) checkOwnKey(id pki.Identity, key []byte) error {
	if cert := s.found[id]; cert != nil {
		return pki.CheckKey(key, cert)
	}
	if flaw := pki.CheckKey(key, nil); flaw != nil || s.madeFor(id, key) {
		return flaw
	}
	certs, _ := s.issued(id) // Status has reported a damaged record
	for _, cert := range certs {
		if pki.CheckKey(key, cert) == nil {
			return nil
		}
	}
	return errStrayKey
}
