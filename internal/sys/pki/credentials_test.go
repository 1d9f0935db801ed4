package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var (
	tokyoRelay = Identity{Relay, "tokyo", 3}
	tokyoHost  = Identity{Host, "tokyo", 0}
)

// must is for steps that fail only if the test itself is broken.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type testCluster struct {
	*Authority
	revoked *Revocations
}

func newTestCluster() testCluster {
	a := must(NewAuthority("test", must(NewKey()), time.Now()))
	return testCluster{a, must(a.Revoke(nil, nil, time.Now()))}
}

func (c testCluster) node(t testing.TB, id Identity) *Credentials {
	creds := must(NewCredentials(id, c.Certificate()))
	key := must(NewKey())
	cert := must(c.Issue(id, key, time.Now(), DefaultLifetime))
	if err := errors.Join(creds.SetRevocations(c.revoked.PEM()), creds.SetCertificate(cert, key)); err != nil {
		t.Fatal(err)
	}
	return creds
}

// keyPair bypasses the checks that a node makes on its own certificate.
func (c testCluster) keyPair(id Identity, issued time.Time) tls.Certificate {
	key := must(NewKey())
	return must(tls.X509KeyPair(must(c.Issue(id, key, issued, 24*time.Hour)), key))
}

type handshakeEnd struct {
	state tls.ConnectionState
	err   error
}

func handshake(clientConfig, serverConfig *tls.Config) (client, server handshakeEnd) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := must(net.Dial("tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := must(listener.Accept())
	done := make(chan handshakeEnd)
	go func() {
		conn := tls.Server(accepted, serverConfig)
		err := conn.Handshake()
		conn.Close()
		done <- handshakeEnd{conn.ConnectionState(), err}
	}()
	conn := tls.Client(dialled, clientConfig)
	client.err = conn.Handshake()
	if client.err == nil {
		// A TLS 1.3 client hears of its rejection, and gets tickets, on reading.
		_, client.err = io.ReadAll(conn)
	}
	client.state = conn.ConnectionState()
	return client, <-done
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

func TestEachEndLearnsTheOther(t *testing.T) {
	c := newTestCluster()
	clientConfig, serverConfig := c.node(t, tokyoHost).Client(tokyoRelay), c.node(t, tokyoRelay).Server()
	clientConfig.SessionTicketsDisabled = false
	clientConfig.ServerName, clientConfig.ClientSessionCache = "relay", tls.NewLRUClientSessionCache(1)
	for range 2 {
		client, server := handshake(clientConfig, serverConfig)
		if err := errors.Join(client.err, server.err); err != nil {
			t.Fatal(err)
		}
		if a, b := must(Peer(client.state)), must(Peer(server.state)); a != tokyoRelay || b != tokyoHost {
			t.Errorf("client reached %s and server admitted %s", a, b)
		}
		if server.state.DidResume {
			t.Error("the server resumed a session")
		}
	}
}

func TestStrangersGetNowhere(t *testing.T) {
	c, now := newTestCluster(), time.Now()
	good, revoked, stolen := c.keyPair(tokyoRelay, now), c.keyPair(tokyoRelay, now), c.keyPair(tokyoRelay, now)
	stolen.PrivateKey = good.PrivateKey
	c.revoked = must(c.Revoke(c.revoked, []*x509.Certificate{revoked.Leaf}, now))

	// A real node acts as an authority, and offers its own certificate as the link.
	member := c.keyPair(tokyoHost, now)
	parent := *member.Leaf
	parent.NotAfter = now.Add(DefaultLifetime)
	forged := testCluster{Authority: &Authority{&parent, member.PrivateKey.(ed25519.PrivateKey)}}.keyPair(tokyoRelay, now)
	forged.Certificate = append(forged.Certificate, member.Leaf.Raw)

	honest := c.node(t, tokyoHost)
	for _, test := range []struct {
		name    string
		cert    tls.Certificate
		version uint16
		want    string
	}{
		{"a member is admitted", good, 0, ""},
		{"no certificate", tls.Certificate{}, 0, "tls:"},
		{"expired", c.keyPair(tokyoRelay, now.Add(-48*time.Hour)), 0, "expired"},
		{"not yet valid", c.keyPair(tokyoRelay, now.Add(48*time.Hour)), 0, "not yet valid"},
		{"another authority of the same name", newTestCluster().keyPair(tokyoRelay, now), 0, "unknown authority"},
		{"signed by a node", forged, 0, "unknown authority"},
		{"revoked", revoked, 0, "revoked"},
		{"another's certificate without its key", stolen, 0, "invalid signature"},
		{"the authority itself", tls.Certificate{Certificate: [][]byte{c.cert.Raw}, PrivateKey: c.key}, 0, "does not name"},
		{"TLS 1.2", good, tls.VersionTLS12, "version"},
	} {
		t.Run(test.name, func(t *testing.T) {
			stranger := &tls.Config{
				InsecureSkipVerify:   true,
				MaxVersion:           test.version,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &test.cert, nil },
			}
			if test.cert.Certificate != nil {
				stranger.Certificates = []tls.Certificate{test.cert}
			}
			_, server := handshake(stranger, honest.Server())
			client, _ := handshake(honest.Client(tokyoRelay), stranger)
			if test.want != "" {
				wantError(t, server.err, test.want)
				wantError(t, client.err, test.want)
			} else if err := errors.Join(server.err, client.err); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestClientRefusesTheWrongNode(t *testing.T) {
	c := newTestCluster()
	for _, other := range []Identity{{Host, "tokyo", 3}, {Operator, "tokyo", 3}, {Relay, "paris", 3}, {Relay, "tokyo", 4}} {
		client, _ := handshake(c.node(t, tokyoHost).Client(tokyoRelay), c.node(t, other).Server())
		wantError(t, client.err, "reached "+other.String())
	}
}

func TestCredentialsWithoutRevocationsAdmitNobody(t *testing.T) {
	c := newTestCluster()
	empty := must(NewCredentials(tokyoHost, c.Certificate()))
	client, _ := handshake(empty.Client(tokyoRelay), c.node(t, tokyoRelay).Server())
	wantError(t, client.err, "no list of revocations")
	wantError(t, empty.Check(tls.ConnectionState{}), "no certificate")
}

func TestRevocationReachesOldConfigsAndConnections(t *testing.T) {
	c := newTestCluster()
	relay := c.node(t, tokyoRelay)
	clientConfig, serverConfig := c.node(t, tokyoHost).Client(tokyoRelay), relay.Server()
	_, established := handshake(clientConfig, serverConfig)
	if err := relay.Check(established.state); err != nil {
		t.Fatal(err)
	}
	first := must(c.Revoke(c.revoked, established.state.PeerCertificates, time.Now()))
	second := must(c.Revoke(first, nil, time.Now()))
	if err := relay.SetRevocations(second.PEM()); err != nil {
		t.Fatal(err)
	}
	wantError(t, relay.SetRevocations(c.revoked.PEM()), "older")
	wantError(t, relay.SetRevocations(newTestCluster().revoked.PEM()), "not signed")

	_, again := handshake(clientConfig, serverConfig)
	if err := relay.Check(established.state); !errors.Is(err, ErrRevoked) || !errors.Is(again.err, ErrRevoked) {
		t.Errorf("old connection: %v; new one: %v; want both revoked", err, again.err)
	}
}

func TestConnectionOutlivesItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster()
		relay := c.node(t, tokyoRelay)
		state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.keyPair(tokyoHost, time.Now()).Leaf}}
		time.Sleep(48 * time.Hour)
		wantError(t, relay.Server().VerifyConnection(state), "expired")
		if err := relay.Check(state); err != nil {
			t.Error(err)
		}
	})
}

func TestBadCertificateLeavesTheGoodOne(t *testing.T) {
	c, key, now := newTestCluster(), must(NewKey()), time.Now()
	relay := c.node(t, tokyoRelay)
	before := relay.Expiry()
	for want, cert := range map[string][]byte{
		"PEM":               []byte("junk"),
		"is for host":       must(c.Issue(tokyoHost, key, now, time.Hour)),
		"does not match":    must(c.Issue(tokyoRelay, must(NewKey()), now, time.Hour)),
		"expired":           must(c.Issue(tokyoRelay, key, now.Add(-2*time.Hour), time.Hour)),
		"unknown authority": must(newTestCluster().Issue(tokyoRelay, key, now, time.Hour)),
	} {
		wantError(t, relay.SetCertificate(cert, key), want)
	}
	if !relay.Expiry().Equal(before) {
		t.Error("the certificate changed")
	}
}
