package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	revocationsBlock = "X509 CRL"
)

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func decode(kind string, data []byte) (der, rest []byte, err error) {
	block, rest := pem.Decode(data)
	if block == nil || block.Type != kind {
		return nil, nil, fmt.Errorf("no %s block in PEM form", kind)
	}
	return block.Bytes, rest, nil
}

// ParseCertificates reads one or more certificates in PEM form.
func ParseCertificates(data []byte) ([]*x509.Certificate, error) {
	var certs []*x509.Certificate
	for len(certs) == 0 || len(bytes.TrimSpace(data)) > 0 {
		der, rest, err := decode(certificateBlock, data)
		if err != nil {
			return nil, err
		}
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		certs, data = append(certs, cert), rest
	}
	return certs, nil
}

func parseCertificate(data []byte) (*x509.Certificate, error) {
	certs, err := ParseCertificates(data)
	if err != nil {
		return nil, err
	}
	if len(certs) != 1 {
		return nil, fmt.Errorf("found %d certificates, want one", len(certs))
	}
	return certs[0], nil
}

// NewKey returns a fresh private key in PEM form.
func NewKey() ([]byte, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return encode(keyBlock, der), nil
}

func parseKey(data []byte) (ed25519.PrivateKey, error) {
	der, _, err := decode(keyBlock, data)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("not an Ed25519 key")
	}
	return key, nil
}

// CheckKey reports whether a key can be read, and is that of cert unless that is nil.
func CheckKey(keyPEM []byte, cert *x509.Certificate) error {
	key, err := parseKey(keyPEM)
	if err == nil && cert != nil && !holdsKey(cert, key) {
		return errors.New("it is not its certificate's key")
	}
	return err
}

func holdsKey(cert *x509.Certificate, key ed25519.PrivateKey) bool {
	return key.Public().(ed25519.PublicKey).Equal(cert.PublicKey)
}
