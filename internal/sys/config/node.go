package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/braid-net/braid/internal/sys/pki"
)

// The files in a node's folder.
const (
	nodeName        = "node.yaml"
	clusterName     = "cluster.yaml"
	authorityName   = "ca.pem"
	certificateName = "cert.pem"
	keyName         = "key.pem"
	revocationsName = "revoked.pem"
)

// nodeSettings is the node file. Init writes it once; then it is the operator's.
type nodeSettings struct {
	Role   pki.Role `yaml:"role"`
	Site   string   `yaml:"site"`
	ID     int      `yaml:"id"`
	Listen string   `yaml:"listen,omitempty"`
	Admin  string   `yaml:"admin,omitempty"`

	Socket  string  `yaml:"socket,omitempty"`
	Forward Forward `yaml:"forward,omitempty"`
}

func (s nodeSettings) identity() pki.Identity {
	return pki.Identity{Role: s.Role, Site: s.Site, ID: s.ID}
}

// Node is all that one process needs in order to take its place.
type Node struct {
	pki.Identity
	Listen      string   // a relay's TCP and UDP address
	Admin       string   // HTTP for health and metrics; empty for none
	Cluster     *Cluster // as it was at load; see Latest
	Credentials *pki.Credentials
	Socket      string  // where a host's agent listens for ranks
	Forward     Forward // the TCP connections that a host carries
	// Asking is set while a relay that has just started is asking its peers for revocations.
	Asking atomic.Bool

	folder   string
	readFile func(path string) ([]byte, error)
	latest   atomic.Pointer[Cluster]
	unusable atomic.Pointer[string] // why the cluster file on disk is not in force
}

// Latest returns the version of the cluster file that is in force, which Watch keeps up to date.
func (n *Node) Latest() *Cluster { return cmp.Or(n.latest.Load(), n.Cluster) }

// Unusable says why the cluster file on disk is not in force, or returns "".
func (n *Node) Unusable() string {
	if why := n.unusable.Load(); why != nil {
		return *why
	}
	return ""
}

// NodeFile returns the path of a node's file within Init's directory.
func NodeFile(dir string, id pki.Identity) string {
	return filepath.Join(dir, folderName(id), nodeName)
}

func folderName(id pki.Identity) string {
	if id.Role == pki.Controller {
		return string(pki.Controller)
	}
	return id.String()
}

// LoadNode reads a node file, and the cluster file and credentials beside it.
func LoadNode(path string) (*Node, error) { return loadNode(path, os.ReadFile) }

// Folder holds what a node's files would.
type Folder struct{ Cluster, Authority, Certificate, Key, Revocations []byte }

// NewNode is LoadNode for a node that has no files.
func NewNode(id pki.Identity, f Folder) (*Node, error) {
	settings := encodeYAML("", nodeSettings{Role: id.Role, Site: id.Site, ID: id.ID})
	files := map[string][]byte{nodeName: settings, clusterName: f.Cluster, authorityName: f.Authority,
		certificateName: f.Certificate, keyName: f.Key, revocationsName: f.Revocations}
	return loadNode(nodeName, func(path string) ([]byte, error) { return files[path], nil })
}

func loadNode(path string, readFile func(string) ([]byte, error)) (*Node, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("read node file: %w; braid init writes one for each node of the cluster file, and braid export sends it to its site. If this host's number is too high, raise the site's hosts first", err)
	}
	if err := checkSeal(path, data); err != nil {
		return nil, err
	}
	settings, err := parseNode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	n := &Node{Identity: settings.identity(), Listen: settings.Listen, Admin: settings.Admin, folder: filepath.Dir(path), readFile: readFile}
	n.Cluster, err = loadPublished(n.path(clusterName), readFile)
	if err != nil {
		return nil, err
	}
	if !n.Cluster.Has(n.Identity) {
		return nil, fmt.Errorf("%s: role, site, id: %s is not in %s; add it there, or correct these", path, n.Identity, n.path(clusterName))
	}
	n.inheritAddresses()
	if err := n.adoptHostSettings(settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := n.loadCredentials(); err != nil {
		return nil, err
	}
	return n, nil
}

func parseNode(data []byte) (s nodeSettings, err error) {
	if err := decodeYAML(data, &s); err != nil {
		return s, err
	}
	err = s.identity().Validate()
	k := checker{first: &err}
	k.require(s.Listen == "" || s.Role == pki.Relay, "listen", "a %s takes no connections; remove the field", s.Role)
	k.field("listen", checkBind(s.Listen))
	k.field("admin", checkBind(s.Admin))
	return s, err
}

// inheritAddresses takes from the cluster file what the node file left out.
func (n *Node) inheritAddresses() {
	switch n.Role {
	case pki.Relay:
		relay, _ := n.Cluster.Site(n.SiteID()).Relay(n.ID)
		n.Listen, n.Admin = cmp.Or(n.Listen, relay.Listen), cmp.Or(n.Admin, relay.Admin)
	case pki.Controller:
		n.Admin = cmp.Or(n.Admin, n.Cluster.Controller.Admin)
	}
}

func (n *Node) path(name string) string { return filepath.Join(n.folder, name) }

func (n *Node) loadCredentials() error {
	data, err := n.readFile(n.path(authorityName))
	if err == nil {
		n.Credentials, err = pki.NewCredentials(n.Identity, data)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; copy it again from the directory that braid init wrote", n.path(authorityName), err)
	}
	if err := n.loadRevocations(); err != nil {
		return err
	}
	return n.loadCertificate()
}

func (n *Node) loadRevocations() error {
	data, err := n.readFile(n.path(revocationsName))
	if err == nil {
		err = n.Credentials.SetRevocations(data)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; copy it again from the directory that braid init wrote", n.path(revocationsName), err)
	}
	return nil
}

func (n *Node) loadCertificate() error {
	cert, certErr := n.readFile(n.path(certificateName))
	key, keyErr := n.readFile(n.path(keyName))
	if err := cmp.Or(certErr, keyErr); err != nil {
		return fmt.Errorf("%w; copy this node's folder again, with braid export, and let the user that runs it read it", err)
	}
	err := n.Credentials.SetCertificate(cert, key)
	if _, clock := errors.AsType[*pki.ClockError](err); clock {
		return fmt.Errorf("%s: %w; set both clocks", n.path(certificateName), err)
	} else if err != nil {
		return fmt.Errorf("%s: %w; copy this node's folder again, after braid cert renew if it expired or braid cert issue if it was revoked",
			n.path(certificateName), err)
	}
	return nil
}
