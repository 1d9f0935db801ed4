package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// The authority's folder also holds ca.pem, revoked.pem and cluster.yaml.
const (
	authorityFolder  = "ca"
	authorityKeyName = "ca-key.pem"
	// issuedFolder keeps every certificate ever issued, a file for each node.
	// A renewed node has several that work, and revoking it must end them all.
	issuedFolder = "issued"
)

var errNeverIssued = errors.New("no certificate was ever issued to this node, as far as this directory knows; braid cert show lists those that have one")

// Store is the directory that Init wrote, opened to manage its certificates.
// Whoever changes it must hold its Lock from before opening it.
type Store struct {
	dir         string
	authority   *pki.Authority
	revoked     *pki.Revocations
	cluster     *Cluster
	clusterYAML []byte
	found       map[pki.Identity]*x509.Certificate // in the nodes' folders
}

// CertificateStatus describes a node's certificate.
type CertificateStatus struct {
	Node    pki.Identity
	Serial  string
	Expiry  time.Time
	Revoked bool
}

// OpenStore opens a directory that Init wrote.
func OpenStore(dir string) (*Store, error) {
	s := &Store{dir: dir}
	files := make(map[string][]byte)
	var err error
	for _, name := range []string{authorityName, authorityKeyName, revocationsName} {
		files[name], err = os.ReadFile(s.authorityPath(name))
		if err != nil {
			return nil, fmt.Errorf("%w; give the directory that braid init wrote, with its ca folder", err)
		}
	}
	s.authority, err = pki.ParseAuthority(files[authorityName], files[authorityKeyName])
	if err != nil {
		return nil, fmt.Errorf("%s: %w; restore the folder from a backup", s.authorityPath(), err)
	}
	s.revoked, err = s.authority.ParseRevocations(files[revocationsName])
	if err != nil {
		return nil, fmt.Errorf("%s: %w; restore it from any node's folder", s.authorityPath(revocationsName), err)
	}
	s.clusterYAML, err = os.ReadFile(s.authorityPath(clusterName))
	if err == nil {
		s.cluster, err = parsePublished(s.authorityPath(clusterName), s.clusterYAML)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; restore it from a running node, or any node's folder", err)
	}
	return s, s.learnFromFolders()
}

// Cluster returns the cluster that Init was last given.
func (s *Store) Cluster() *Cluster { return s.cluster }

// Issue writes the folder of a node that has none, or gives a revoked node a
// new key and certificate. The revoked key is renamed, not overwritten, and so is one that was never the node's.
func (s *Store) Issue(id pki.Identity, lifetime time.Duration) error {
	if err := s.checkListed(id); err != nil {
		return err
	}
	status, err := s.Status(id)
	if err != nil && !errors.Is(err, errNeverIssued) {
		return err
	}
	if key := s.nodePath(id, keyName); !missing(key) {
		if !status.Revoked && s.HasNodeFile(id) && !missing(s.nodePath(id, certificateName)) {
			return fmt.Errorf("%s already has a key; renew its certificate, or revoke it first to replace the key", id)
		}
		data, unread := os.ReadFile(key) // writeNode reports that, and the stray key of a node that has no record
		if status.Revoked || (err == nil && unread == nil && s.checkOwnKey(id, data) != nil) {
			if err := retireKey(key); err != nil {
				return err
			}
		}
	}
	if err := s.writeNode(id, lifetime); err != nil {
		return fmt.Errorf("issue %s: %w", id, err)
	}
	return nil
}

func (s *Store) checkListed(id pki.Identity) error {
	if !s.cluster.Has(id) {
		return fmt.Errorf("%s is not in the cluster file; add it there and run braid init again", id)
	}
	return nil
}

// retireKey moves a key to the first free name of key.pem.revoked-N.
func retireKey(path string) error {
	for n := 1; ; n++ {
		retired := fmt.Sprintf("%s.revoked-%d", path, n)
		if _, err := os.Lstat(retired); err != nil {
			return os.Rename(path, retired)
		}
	}
}

// Renew gives a node a new certificate for the key it has. One file changes,
// so a running node never sees a certificate beside the wrong key.
func (s *Store) Renew(id pki.Identity, lifetime time.Duration) error {
	if err := s.checkListed(id); err != nil {
		return err
	}
	status, err := s.Status(id)
	if err != nil {
		return err
	}
	if status.Revoked {
		return fmt.Errorf("%s: %w; braid cert issue gives it a new key", id, pki.ErrRevoked)
	}
	key, err := os.ReadFile(s.nodePath(id, keyName))
	if err != nil {
		return fmt.Errorf("renew %s: %w; restore its folder, or run braid cert issue for a new key", id, err)
	}
	if err := s.checkOwnKey(id, key); err != nil {
		return s.keyError(id, err)
	}
	if err := s.certify(id, key, lifetime); err != nil {
		return fmt.Errorf("renew %s: %w", id, err)
	}
	return nil
}

func (s *Store) keyError(id pki.Identity, flaw error) error {
	return fmt.Errorf("%s: %w; copy it and %s back from their machine, or run braid cert revoke %v and then braid cert issue %[4]v",
		s.nodePath(id, keyName), flaw, certificateName, id)
}

// Revoke ends every certificate ever issued to the nodes, even one that it has no record of, and puts the new
// list in every node's folder.
func (s *Store) Revoke(ids ...pki.Identity) error {
	var certs []*x509.Certificate
	var unknown error
	for _, id := range ids {
		issued, err := s.issued(id)
		switch {
		case err == nil:
		case !errors.Is(err, errNeverIssued):
			return err
		case len(ids) > 1:
			return fmt.Errorf("%w. If it was added since this directory's backup, revoke it by itself", err)
		default: // a slip must not look like a success
			unknown = fmt.Errorf("%w. That name is revoked all the same, so if it is the right one, copy revoked.pem to every node", err)
		}
		certs = append(certs, issued...)
	}
	revoked, err := s.authority.Revoke(s.revoked, certs, time.Now(), ids...)
	if err != nil {
		return err
	}
	s.revoked = revoked
	return cmp.Or(s.Publish(), unknown)
}

// Status describes the certificate in a node's folder, or else the newest that it was issued.
// If it knows of none, that is an error, and Revoked still says whether the node's name is.
func (s *Store) Status(id pki.Identity) (CertificateStatus, error) {
	certs, err := s.issued(id)
	if err != nil {
		return CertificateStatus{Revoked: errors.Is(err, errNeverIssued) && s.revoked.Bans(id)}, err
	}
	cert := certs[len(certs)-1]
	held := cmp.Or(s.found[id], cert) // an older one, if the folder has been restored
	return CertificateStatus{id, fmt.Sprintf("%040x", held.SerialNumber), held.NotAfter, s.revoked.Has(cert) || s.revoked.Has(held)}, nil
}

func (s *Store) isRevoked(id pki.Identity) bool {
	status, _ := s.Status(id) // whoever needs the node's folder reports this
	return status.Revoked
}

// Nodes lists every node that was ever issued a certificate.
func (s *Store) Nodes() ([]pki.Identity, error) {
	entries, err := os.ReadDir(s.authorityPath(issuedFolder))
	if err != nil {
		return nil, err
	}
	ids := slices.Collect(maps.Keys(s.found))
	for _, entry := range entries {
		if id, err := pki.ParseIdentity(strings.TrimSuffix(entry.Name(), ".pem")); err == nil && s.found[id] == nil {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b pki.Identity) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Role, b.Role), cmp.Compare(a.ID, b.ID))
	})
	return ids, nil
}

func (s *Store) issued(id pki.Identity) ([]*x509.Certificate, error) {
	var certs []*x509.Certificate
	data, err := os.ReadFile(s.issuedPath(id))
	if err == nil {
		certs, err = pki.ParseCertificates(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; restore it from a backup", s.issuedPath(id), err)
	}
	if found := s.found[id]; found != nil && !slices.ContainsFunc(certs, found.Equal) {
		certs = append(certs, found)
	}
	if len(certs) == 0 {
		return nil, fmt.Errorf("%s: %w", id, errNeverIssued)
	}
	return certs, nil
}

// HasNodeFile reports whether the directory holds a node's settings.
func (s *Store) HasNodeFile(id pki.Identity) bool { return !missing(s.nodePath(id, nodeName)) }

// writeNode writes the certificate last: a folder that has one is complete.
func (s *Store) writeNode(id pki.Identity, lifetime time.Duration) error {
	key, err := readOrCreateNodeKey(s.dir, id)
	if err != nil {
		return err
	}
	if err := s.checkOwnKey(id, key); err != nil && !s.madeFor(id, key) { // a revoked node's new key is not yet its certificate's
		return s.keyError(id, err)
	}
	if err := s.publishTo(id); err != nil {
		return err
	}
	if !s.HasNodeFile(id) {
		data := encodeYAML("Yours to edit, in the directory that braid init wrote: braid export sends that copy over any other. See docs/configuration.md.",
			nodeSettings{Role: id.Role, Site: id.Site, ID: id.ID})
		if err := createFile(s.nodePath(id, nodeName), data, publicMode); err != nil {
			return err
		}
	}
	return s.certify(id, key, lifetime)
}

// certify records a certificate before handing it out, so none escapes Revoke.
func (s *Store) certify(id pki.Identity, key []byte, lifetime time.Duration) error {
	cert, err := s.authority.IssueAfter(s.revoked, id, key, time.Now(), lifetime)
	if err != nil {
		return err
	}
	earlier, err := os.ReadFile(s.issuedPath(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := replaceFile(s.issuedPath(id), append(earlier, cert...)); err != nil {
		return err
	}
	delete(s.found, id) // it is no longer the newest
	return replaceFile(s.nodePath(id, certificateName), cert)
}

// Publish refreshes the shared files in every node's folder, even that of a
// node no longer in the cluster, which may still be running.
func (s *Store) Publish() error {
	ids, err := s.Nodes()
	if err == nil {
		err = errors.Join(replaceFile(s.authorityPath(revocationsName), s.revoked.PEM()), replaceFile(s.authorityPath(clusterName), s.clusterYAML))
	}
	if err != nil {
		return err
	}
	for _, id := range ids {
		if missing(s.nodePath(id, "")) {
			continue
		}
		if err := s.publishTo(id); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) publishTo(id pki.Identity) error {
	return errors.Join(
		replaceFile(s.nodePath(id, authorityName), s.authority.Certificate()),
		replaceFile(s.nodePath(id, revocationsName), s.revoked.PEM()),
		replaceFile(s.nodePath(id, clusterName), s.clusterYAML),
	)
}

func (s *Store) authorityPath(names ...string) string {
	return filepath.Join(s.dir, authorityFolder, filepath.Join(names...))
}

func (s *Store) issuedPath(id pki.Identity) string {
	return s.authorityPath(issuedFolder, id.String()+".pem")
}

func (s *Store) nodePath(id pki.Identity, name string) string {
	return filepath.Join(s.dir, folderName(id), name)
}
