package pki

import (
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

var inTokyo = wire.Header{Route: []mesh.Site{tokyo.Site}}

// deskOf returns one that says that it is tokyo's relay.
func deskOf(c *Credentials, disk *panel.Memory) *panel.Desk {
	return panel.NewDesk(panel.NewAcceptor(tokyo.Site, uint8(tokyoRelay.ID), disk, rand.New(rand.NewPCG(1, 2))), asHost(c), func() {})
}

func about(verb panel.Verb) panel.Question {
	return panel.Question{Ticket: panel.Ticket{Run: panel.RunID{1}.AsSigned(), Verb: verb}}
}

func serve(desk *panel.Desk, question *wire.Frame) (answer *wire.Frame, err error) {
	q := must(panel.ReadQuestion(question))
	encode, err := desk.Admit(&q)
	if err != nil {
		return nil, err
	}
	desk.Ask(time.Time{}, q.Question, func(_ time.Time, a panel.Answer) { answer = encode(a) })
	if answer == nil {
		batch := desk.Take(time.Now())
		batch.Run()
		desk.Finish(time.Now(), batch)
	}
	return answer, nil
}

func converse(host *panel.Client, desk *panel.Desk, verb panel.Verb) error {
	answer, err := serve(desk, host.Frame(about(verb), inTokyo))
	if err == nil {
		_, err = host.Open(answer)
	}
	return err
}

func TestOnlyAHostAsksAndOnlyTheRelayItselfAnswers(t *testing.T) {
	c, other := newTestCluster(), newTestCluster()
	keyless := func(id Identity) *Credentials {
		creds := c.node(t, id)
		creds.own.Load().PrivateKey = must(parseKey(must(NewKey())))
		return creds
	}
	host, relay, sibling := c.node(t, tokyoHost), c.node(t, tokyoRelay), c.node(t, Identity{Relay, "tokyo", 0})
	for i, asker := range []*Credentials{sibling, c.node(t, Identity{Operator, "tokyo", 0}), other.node(t, tokyoHost), keyless(tokyoHost)} {
		if _, err := serve(deskOf(relay, new(panel.Memory)), panel.NewClient(asHost(asker), 1).Frame(about(panel.End), inTokyo)); err == nil {
			t.Errorf("asker %d passes", i)
		}
	}
	for i, answerer := range []*Credentials{relay, sibling, host, c.node(t, Identity{Relay, "oslo", tokyoRelay.ID}), other.node(t, tokyoRelay), keyless(tokyoRelay)} {
		if err := converse(panel.NewClient(asHost(host), 1), deskOf(answerer, new(panel.Memory)), panel.End); (err == nil) != (answerer == relay) {
			t.Errorf("answerer %d: %v", i, err)
		}
	}
}

func TestRunsOutliveDatesAndKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster()
		host, relay := c.node(t, tokyoHost), c.node(t, tokyoRelay)
		relay.own.Store(new(c.keyPair(tokyoRelay, time.Now().Add(3*DefaultLifetime))))
		time.Sleep(2 * DefaultLifetime)
		client, desk := panel.NewClient(asHost(host), 1), deskOf(relay, new(panel.Memory))
		if err := converse(client, desk, panel.Fence); err != nil {
			t.Fatalf("one certificate has expired, and the other is yet to begin: %v", err)
		}
		for _, node := range []*Credentials{host, relay} {
			c.revoked = must(c.Revoke(c.revoked, []*x509.Certificate{must(x509.ParseCertificate(node.own.Load().Certificate[0]))}, time.Now()))
			if err := errors.Join(host.SetRevocations(c.revoked.PEM()), relay.SetRevocations(c.revoked.PEM())); err != nil {
				t.Fatal(err)
			}
			if converse(client, desk, panel.Read) == nil || converse(client, desk, panel.Check) == nil {
				t.Errorf("%v is revoked, and is still heard", node.identity)
			}
			key := must(NewKey())
			if err := errors.Join(node.SetCertificate(must(c.Issue(node.identity, key, time.Now(), DefaultLifetime)), key), converse(client, desk, panel.Read)); err != nil {
				t.Errorf("%v has a new key: %v", node.identity, err)
			}
		}
	})
}

// A page may need its sender's, that of a run's host, and that of a founder.
func TestThreeOfTheLongestCertificatesLeaveRoomForARun(t *testing.T) {
	c := newTestCluster()
	list := must(c.Revoke(c.revoked, nil, time.Now(), slices.Repeat([]Identity{tokyoHost}, mostBans)...))
	longest := must(parseCertificate(must(c.IssueAfter(list, tokyoHost, must(NewKey()), time.Now(), DefaultLifetime))))
	if room := wire.MaxFrame - 3*len(longest.Raw); room < 16<<10 {
		t.Errorf("they leave %d bytes", room)
	}
}

// A step asks its site's relays one such question, or two at a site that is the first to find that it has committed.
func BenchmarkCheck(b *testing.B) {
	c := newTestCluster()
	host, desk := panel.NewClient(asHost(c.node(b, tokyoHost)), 1), deskOf(c.node(b, tokyoRelay), new(panel.Memory))
	must(serve(desk, host.Frame(about(panel.Claim), inTokyo)))
	must(0, converse(host, desk, panel.Check))
	ask := func() *wire.Frame { return host.Frame(about(panel.Check), inTokyo) }
	question := ask()
	answer := must(serve(desk, question))
	for i, part := range []func(){func() { ask().Release() }, func() { must(serve(desk, question)).Release() }, func() { must(host.Open(answer)) }} {
		b.Run([...]string{"ask", "answer", "take"}[i], func(b *testing.B) {
			for b.Loop() {
				part()
			}
		})
	}
}
