// Package pki is a cluster's certificate authority and its nodes' TLS.
//
// A certificate names its holder's role, site and number in one URI,
// braid://relay/tokyo/3. A handshake made with Credentials succeeds only if
// both certificates come from the cluster's own authority, are in date and are
// not revoked. Addresses play no part, so nodes may sit behind NAT. What a role
// may then do is for the caller to decide, from Peer.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Role is what a node does.
type Role string

// The roles. An operator is a person's tool, which takes no part in training.
const (
	Relay      Role = "relay"
	Host       Role = "host"
	Controller Role = "controller"
	Operator   Role = "operator"
)

// Identity names a node. ID counts from 0 within a role and site, and is
// always 0 for the controller.
type Identity struct {
	Role Role
	Site string
	ID   int
}

const uriScheme = "braid"

// Names become parts of paths, URIs and metric labels, so they are kept plain.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,39}$`)

// CheckName reports whether name can be a site's or a cluster's.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a valid name; use 1 to 40 letters, digits, - and _, starting with a letter or digit", name)
	}
	return nil
}

// String returns the form that ParseIdentity reads, such as relay-tokyo-3.
func (id Identity) String() string { return fmt.Sprintf("%s-%s-%d", id.Role, id.Site, id.ID) }

// ParseIdentity reads ROLE-SITE-NUMBER. The site may itself hold hyphens.
func ParseIdentity(s string) (Identity, error) {
	role, rest, _ := strings.Cut(s, "-")
	last := strings.LastIndexByte(rest, '-')
	if last < 0 {
		return Identity{}, fmt.Errorf("%q is not a node's name; write ROLE-SITE-NUMBER, such as relay-tokyo-0", s)
	}
	return identityFrom(role, rest[:last], rest[last+1:])
}

func identityFrom(role, site, number string) (Identity, error) {
	n, err := strconv.Atoi(number)
	if err != nil || strconv.Itoa(n) != number {
		return Identity{}, fmt.Errorf("id: %q is not a plain number", number)
	}
	id := Identity{Role(role), site, n}
	if err := id.Validate(); err != nil {
		return Identity{}, err
	}
	return id, nil
}

// Validate reports whether some cluster could have such a node.
func (id Identity) Validate() error {
	var limit int
	switch id.Role {
	case Relay:
		limit = mesh.MaxRelays
	case Host, Operator:
		limit = mesh.MaxHosts
	case Controller:
		limit = 1
	default:
		return fmt.Errorf("role: %q is unknown; use relay, host, controller or operator", id.Role)
	}
	if err := CheckName(id.Site); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	if id.ID < 0 || id.ID >= limit {
		return fmt.Errorf("id: %d is out of range for a %s; use 0 to %d", id.ID, id.Role, limit-1)
	}
	return nil
}

func (id Identity) uri() *url.URL {
	return &url.URL{Scheme: uriScheme, Host: string(id.Role), Path: fmt.Sprintf("/%s/%d", id.Site, id.ID)}
}

// IdentityOf reads the name in a certificate, without verifying anything.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return Identity{}, errors.New("certificate does not name a braid node")
	}
	uri := cert.URIs[0]
	site, number, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	id, err := identityFrom(uri.Host, site, number)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate's name: %w", err)
	}
	return id, nil
}

var errNoCertificate = errors.New("peer has no certificate")

// Peer returns the far end of a connection made with Credentials.
func Peer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errNoCertificate
	}
	return IdentityOf(state.PeerCertificates[0])
}
