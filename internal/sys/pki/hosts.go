package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Hosts is a host's Credentials as keyring.Credentials, or a relay's as a keyring.Notary. They must have a certificate.
type Hosts struct {
	*Credentials
	SiteName func(mesh.Site) string
	// Checked hears the verdict on each certificate.
	Checked func(claimed Identity, err error)
}

// Certificate implements keyring.Credentials.
func (h Hosts) Certificate() ([]byte, func([]byte) []byte) {
	own := h.own.Load()
	return own.Leaf.Raw, func(text []byte) []byte { return ed25519.Sign(own.PrivateKey.(ed25519.PrivateKey), text) }
}

// Check implements keyring.Credentials.
func (h Hosts) Check(host mesh.Host, certificate []byte) (keyring.Signer, error) {
	claimed := Identity{Role: Host, Site: h.SiteName(host.Site), ID: int(host.ID)}
	holder, err := h.holder(claimed, certificate)
	h.Checked(claimed, err)
	return holder, err
}

func (c *Credentials) holder(claimed Identity, der []byte) (keyring.Signer, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id, err := c.verify(cert)
	if err != nil {
		return nil, err
	}
	if id != claimed {
		return nil, fmt.Errorf("its hello has the certificate of %s", id)
	}
	return c.holderOf(cert)
}

// CheckRelay implements keyring.Notary.
func (h Hosts) CheckRelay(site mesh.Site, id uint8, certificate []byte) (keyring.Signer, error) {
	return h.issuedTo(certificate, func(its Identity) bool { return its == Identity{Relay, h.SiteName(site), int(id)} })
}

// CheckAnyHost implements keyring.Notary.
func (h Hosts) CheckAnyHost(certificate []byte) (keyring.Signer, error) {
	return h.issuedTo(certificate, func(its Identity) bool { return its.Role == Host })
}

// issuedTo returns the holder of a certificate that the authority has given to a wanted node, at whatever time.
func (c *Credentials) issuedTo(der []byte, wanted func(Identity) bool) (keyring.Signer, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	if err := cert.CheckSignatureFrom(c.authority); err != nil {
		return nil, err
	}
	id, err := IdentityOf(cert)
	if err != nil {
		return nil, err
	}
	if !wanted(id) {
		return nil, fmt.Errorf("it has the certificate of %s", id)
	}
	return c.holderOf(cert)
}

func (c *Credentials) holderOf(cert *x509.Certificate) (keyring.Signer, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("its certificate is not of an Ed25519 key")
	}
	return holder{key, cert, &c.revoked}, nil
}

// Revocations implements keyring.Credentials.
func (h Hosts) Revocations() string { return h.RevocationsDigest() }

// Draw implements keyring.Credentials.
func (Hosts) Draw(p []byte) { rand.Read(p) }

type holder struct {
	key     ed25519.PublicKey
	cert    *x509.Certificate
	revoked *revoked
}

func (h holder) Signed(text, signature []byte) bool { return ed25519.Verify(h.key, text, signature) }

func (h holder) Revoked() bool { return h.revoked.check(h.cert) != nil }
