package pki

import (
	"bytes"
	"crypto/x509"
	"testing"
	"time"
)

func FuzzParseIdentity(f *testing.F) {
	for _, seed := range []string{"relay-us-east-1-3", "host-a-4096", "controller-a-0", "relay-../x-0", "relay-a-+1", "-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		id, err := ParseIdentity(name)
		if err != nil {
			return
		}
		cert := new(x509.Certificate)
		cert.URIs = append(cert.URIs, id.uri())
		if back, err := IdentityOf(cert); err != nil || back.String() != name {
			t.Errorf("%q came back from a certificate as %v, %v", name, back, err)
		}
	})
}

// FuzzCredentialFiles offers its input as each kind of file, both as it is and
// inside a valid PEM block, so that mutations reach the DER parsers.
func FuzzCredentialFiles(f *testing.F) {
	c, key := newTestCluster(), must(NewKey())
	cert := must(c.Issue(tokyoRelay, key, time.Now(), DefaultLifetime))
	keyDER, _, _ := decode(keyBlock, key)
	leaf := must(parseCertificate(cert))
	for _, seed := range [][]byte{cert, key, c.revoked.PEM(), leaf.Raw, keyDER, c.cert.Raw, c.revoked.list.Raw} {
		f.Add(seed)
	}
	relay := c.node(f, tokyoRelay)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, encode(certificateBlock, data), encode(keyBlock, data), encode(revocationsBlock, data)} {
			_, _ = NewCredentials(tokyoRelay, file)
			_, _ = ParseAuthority(file, key)
			_ = relay.SetCertificate(cert, file)
			if parsed, err := parseCertificate(file); err == nil {
				_, _ = IdentityOf(parsed)
			}
			if relay.SetCertificate(file, key) == nil && !bytes.Equal(relay.own.Load().Leaf.RawTBSCertificate, leaf.RawTBSCertificate) {
				t.Error("accepted a certificate that the authority never signed")
			}
			if relay.SetRevocations(file) == nil && !bytes.Equal(relay.revoked.own.list.RawTBSRevocationList, c.revoked.list.RawTBSRevocationList) {
				t.Error("accepted revocations that the authority never signed")
			}
		}
	})
}
