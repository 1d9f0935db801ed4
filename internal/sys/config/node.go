package config

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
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
	Admin  string   `yaml:"admin,omitempty" empty:"none"`
	State  string   `yaml:"state,omitempty"`

	Socket  string  `yaml:"socket,omitempty"`
	Forward Forward `yaml:"forward,omitempty"`
	Offer   []Offer `yaml:"offer,omitempty"`

	StepLog   string `yaml:"step_log,omitempty" empty:"none"`
	StepLogMB int    `yaml:"step_log_mb,omitempty"`

	written written
}

func (s nodeSettings) identity() pki.Identity {
	return pki.Identity{Role: s.Role, Site: s.Site, ID: s.ID}
}

// Node is all that one process needs in order to take its place.
type Node struct {
	pki.Identity
	File        string   // the node file's path
	State       string   // the directory that the node file gives a relay for what it must remember; empty if it gives none
	Listen      string   // a relay's TCP and UDP address
	Admin       string   // HTTP for health and metrics; empty for none
	Cluster     *Cluster // as it was at load; see Latest
	Credentials *pki.Credentials
	Socket      string  // where a host's agent listens for ranks
	Forward     Forward // the TCP connections that a host carries
	Offer       []Offer

	StepLog      string // the file in which a host logs its steps; empty for none
	StepLogBytes int64  // its bound; 0 for the default

	// Process is drawn at load, to tell apart two processes that run as one node. It is never 0.
	Process uint64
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

// HasDefaultSocket reports whether a host's socket is the one that it has if its node file names none.
func (n *Node) HasDefaultSocket() bool { return n.Socket == n.path(socketName) }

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
	n := &Node{Identity: settings.identity(), File: path, Listen: settings.Listen, Admin: settings.Admin, folder: filepath.Dir(path), readFile: readFile}
	n.Cluster, err = loadPublished(n.path(clusterName), readFile)
	if err != nil {
		return nil, err
	}
	if octal, differs := asOctal(settings.written["id"]); differs && n.certifiedID() == octal {
		n.ID = octal
	}
	if !n.Cluster.Has(n.Identity) {
		return nil, fmt.Errorf("%s: role, site, id: %s is not in %s; add it there, or correct these", path, n.Identity, n.path(clusterName))
	}
	n.State = n.resolve(settings.State)
	if err := n.checkState(settings.State); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	n.Process = rand.Uint64() | 1
	n.inheritAddresses()
	if settings.written["admin"] != nil { // an empty one is none
		n.Admin = settings.Admin
	}
	if err := n.adoptHostSettings(settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := n.loadCredentials(); err != nil {
		return nil, err
	}
	return n, nil
}

func parseNode(data []byte) (s nodeSettings, err error) {
	w, err := decodeYAML(data, &s)
	if err != nil {
		return s, err
	}
	s.written = w
	err = s.identity().Validate()
	k := checker{first: &err}
	k.require(s.Listen == "" || s.Role == pki.Relay, "listen", "a %s takes no connections; remove the field", s.Role)
	k.require(s.State == "" || s.Role == pki.Relay, "state", "a %s keeps none; remove the field", s.Role)
	k.require(s.StepLog == "" || s.Role == pki.Host, "step_log", "a %s takes no steps; remove the field", s.Role)
	k.require(w["step_log_mb"] == nil || (s.StepLogMB >= 1 && s.StepLogMB <= 1e6), "step_log_mb", "%d is out of range; give from 1 to 1000000", s.StepLogMB)
	k.require(w["step_log_mb"] == nil || w["step_log"] != nil, "step_log_mb", "there is no log; name its file in step_log")
	k.field("listen", checkBind(s.Listen))
	k.field("listen", checkFixedPort(s.Listen))
	k.field("admin", checkBind(s.Admin))
	return s, w.locate(err)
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

// resolve returns a path that the node file gives, which may be relative to that file, or empty.
func (n *Node) resolve(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return n.path(path)
}

// certifiedID returns the number in the node's certificate, or 0 if that is bad, which loadCredentials reports.
func (n *Node) certifiedID() int {
	data, _ := n.readFile(n.path(certificateName))
	certs, err := pki.ParseCertificates(data)
	if err != nil {
		return 0
	}
	id, _ := pki.IdentityOf(certs[0])
	return id.ID
}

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
