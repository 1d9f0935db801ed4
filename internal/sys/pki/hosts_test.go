package pki

import (
	"crypto/x509"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var tokyo, oslo = mesh.Host{Site: 0}, mesh.Host{Site: 1}

func asHost(c *Credentials) Hosts {
	return Hosts{c, func(s mesh.Site) string { return []string{"tokyo", "oslo"}[s] }, func(Identity, error) {}}
}

// greet has one ring trust another, which says that it is tokyo's host.
func greet(from, to *keyring.Ring, incarnation uint64) error {
	_, card, err := to.Verify(tokyo, from.Sign(oslo, wire.Packet{From: incarnation}))
	if err != nil {
		return err
	}
	return to.Trust(card)
}

func TestOnlyAHostsOwnCertificateGivesItKeys(t *testing.T) {
	c := newTestCluster()
	reader := keyring.New(asHost(c.node(t, Identity{Host, "oslo", 0})), oslo, 1)
	keyless := c.node(t, tokyoHost)
	keyless.own.Load().PrivateKey = must(parseKey(must(NewKey())))
	for name, creds := range map[string]*Credentials{
		"a relay": c.node(t, Identity{Relay, "tokyo", 0}), "a neighbour": c.node(t, Identity{Host, "tokyo", 1}), "another site's host": c.node(t, Identity{Host, "oslo", 0}),
		"another cluster's host": newTestCluster().node(t, tokyoHost), "one who has only seen the certificate": keyless,
	} {
		if greet(keyring.New(asHost(creds), tokyo, 2), reader, 2) == nil {
			t.Errorf("%s passes", name)
		}
	}
	if err := greet(keyring.New(asHost(c.node(t, tokyoHost)), tokyo, 2), reader, 2); err != nil {
		t.Error(err)
	}
}

func TestHostsKeysOutliveACertificateButNotItsRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster()
		near, far := c.node(t, tokyoHost), c.node(t, Identity{Host, "oslo", 0})
		writer, reader := keyring.New(asHost(near), tokyo, 2), keyring.New(asHost(far), oslo, 1)
		if err := greet(writer, reader, 2); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * DefaultLifetime)
		if greet(writer, reader, 2) != nil || greet(keyring.New(asHost(near), tokyo, 3), reader, 3) == nil || len(reader.DropRevoked()) > 0 {
			t.Fatal("an expired certificate must serve the known process, and no other")
		}
		key := must(NewKey())
		c.revoked = must(c.Revoke(c.revoked, []*x509.Certificate{near.own.Load().Leaf}, time.Now()))
		if far.SetRevocations(c.revoked.PEM()) != nil || len(reader.DropRevoked()) != 1 || reader.Has(tokyo) || greet(writer, reader, 2) == nil {
			t.Fatal("a revoked host keeps its keys")
		}
		if near.SetCertificate(must(c.Issue(tokyoHost, key, time.Now(), DefaultLifetime)), key) != nil || greet(writer, reader, 2) != nil {
			t.Error("its new certificate is refused")
		}
	})
}

func FuzzHostsCertificate(f *testing.F) {
	c := newTestCluster()
	reader := asHost(c.node(f, Identity{Host, "oslo", 0}))
	genuine, sign := asHost(c.node(f, tokyoHost)).Certificate()
	signature := sign(nil)
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, certificate []byte) {
		if signer, err := reader.Check(tokyo, certificate); err == nil && !signer.Signed(nil, signature) {
			t.Fatalf("%x passes, with another key", certificate)
		}
	})
}

func TestEveryCertificateThatIsIssuedFitsAHello(t *testing.T) {
	c, key := newTestCluster(), must(NewKey())
	near, reader := c.node(t, tokyoHost), keyring.New(asHost(c.node(t, Identity{Host, "oslo", 0})), oslo, 1)
	list := must(c.Revoke(c.revoked, nil, time.Now(), slices.Repeat([]Identity{tokyoHost}, 400)...))
	if err := near.SetCertificate(must(c.IssueAfter(list, tokyoHost, key, time.Now(), DefaultLifetime)), key); err != nil {
		t.Fatal(err)
	}
	if err := greet(keyring.New(asHost(near), tokyo, 2), reader, 2); err != nil {
		t.Error(err)
	}
	list = must(c.Revoke(list, nil, time.Now(), tokyoHost))
	if _, err := c.IssueAfter(list, tokyoHost, key, time.Now(), DefaultLifetime); err == nil {
		t.Error("a certificate is issued past the limit")
	}
}
