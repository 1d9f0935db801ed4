package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ErrRevoked marks a certificate that the authority has withdrawn.
var ErrRevoked = errors.New("certificate is revoked")

// Credentials are one node's certificate and its trust in others. Goroutines
// may share them, provided that only one calls the Set methods. A change
// applies at once to every tls.Config already handed out.
type Credentials struct {
	identity  Identity
	authority *x509.Certificate
	roots     *x509.CertPool

	own     atomic.Pointer[tls.Certificate]
	revoked revoked
}

// NewCredentials returns the credentials of id under an authority. The caller
// must then call SetRevocations and SetCertificate: until it has, every
// handshake fails.
func NewCredentials(id Identity, authorityPEM []byte) (*Credentials, error) {
	authority, err := parseCertificate(authorityPEM)
	if err != nil {
		return nil, err
	}
	if !authority.IsCA {
		return nil, errors.New("not an authority's certificate")
	}
	c := &Credentials{identity: id, authority: authority, roots: x509.NewCertPool()}
	c.roots.AddCert(authority)
	return c, nil
}

// SetCertificate replaces the node's own certificate, unless peers would
// refuse the new one or it names another node.
func (c *Credentials) SetCertificate(certPEM, keyPEM []byte) error {
	cert, err := parseCertificate(certPEM)
	if err != nil {
		return err
	}
	key, err := parseKey(keyPEM)
	if err != nil {
		return fmt.Errorf("its key: %w", err)
	}
	if !holdsKey(cert, key) {
		return errors.New("certificate does not match its key")
	}
	id, err := c.verify(cert)
	if err != nil {
		return err
	}
	if id != c.identity {
		return fmt.Errorf("certificate is for %s, not %s", id, c.identity)
	}
	c.own.Store(&tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: key, Leaf: cert})
	return nil
}

// Identity returns the node that the credentials name.
func (c *Credentials) Identity() Identity { return c.identity }

// UniqueName returns bytes that no other node of any cluster has. They outlast a new certificate or key.
func (c *Credentials) UniqueName() []byte {
	return fmt.Appendf(nil, "%x %v", c.authority.RawSubjectPublicKeyInfo, c.identity)
}

// Expiry returns when the node's current certificate ends, or the zero time
// if it has none.
func (c *Credentials) Expiry() time.Time {
	if own := c.own.Load(); own != nil {
		return own.Leaf.NotAfter
	}
	return time.Time{}
}

// Revoked reports whether the node's own certificate is revoked.
func (c *Credentials) Revoked() bool {
	own := c.own.Load()
	return own != nil && errors.Is(c.revoked.check(own.Leaf), ErrRevoked)
}

// Server returns a configuration that admits any node of the cluster.
func (c *Credentials) Server() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert, // verified below
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() },
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.verifyPeer(state)
			return err
		},
	}
}

// Client returns a configuration that accepts only want as its server.
func (c *Credentials) Client(want Identity) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// The built-in check wants a host name. Ours, below, checks the chain
		// and then the identity instead.
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() },
		VerifyConnection: func(state tls.ConnectionState) error {
			got, err := c.verifyPeer(state)
			if err == nil && got != want {
				return &WrongPeerError{want, got}
			}
			return err
		},
	}
}

// WrongPeerError means that another node of the cluster answered a call.
type WrongPeerError struct{ Dialled, Reached Identity }

func (e *WrongPeerError) Error() string {
	return fmt.Sprintf("dialled %s but reached %s", e.Dialled, e.Reached)
}

// Check reports whether the peer of an established connection is still
// unrevoked. It ignores expiry, since a connection keeps the certificate it
// began with and must outlive a renewal.
func (c *Credentials) Check(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errNoCertificate
	}
	return c.revoked.check(state.PeerCertificates[0])
}

func (c *Credentials) certificate() (*tls.Certificate, error) {
	if own := c.own.Load(); own != nil {
		return own, nil
	}
	return nil, errors.New("no certificate is loaded")
}

func (c *Credentials) verifyPeer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errNoCertificate
	}
	return c.verify(state.PeerCertificates[0])
}

// ClockError means that by this machine's clock a sound certificate has not been issued yet.
type ClockError struct {
	Behind time.Duration // at least
	Peer   Identity      // whose certificate it is
}

func (e *ClockError) Error() string {
	return fmt.Sprintf("certificate is not yet valid: this machine's clock is at least %.1f hours behind that of the one that issued it", e.Behind.Hours())
}

func (c *Credentials) verify(cert *x509.Certificate) (Identity, error) {
	if early := time.Until(cert.NotBefore); early > 0 && cert.CheckSignatureFrom(c.authority) == nil {
		peer, err := IdentityOf(cert)
		if err != nil {
			return Identity{}, err
		}
		return Identity{}, &ClockError{early + backdate, peer}
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots}); err != nil {
		return Identity{}, err
	}
	if err := c.revoked.check(cert); err != nil {
		return Identity{}, err
	}
	return IdentityOf(cert)
}
