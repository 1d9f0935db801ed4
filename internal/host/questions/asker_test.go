package questions

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/peers"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// referred is a Carrier that notes to whom it posts.
type referred []mesh.Host

func (*referred) Hosts() []int                                          { return []int{1, 3} }
func (r *referred) PostReferral(_ time.Time, to mesh.Host, _, _ []byte) { *r = append(*r, to) }

func newAsker(now time.Time) (*Asker, *referred) {
	random, posts := rand.New(rand.NewPCG(1, 2)), new(referred)
	a := New(Config{Client: panel.NewClient(badge.Of(mesh.Host{}), 1), Access: access.NewClient(0, 2, []uint8{0}, 0),
		Peers: peers.New(peers.Config{Rand: random}, now), Rand: random, Carrier: posts})
	a.SetRelaysOfSites([][]uint8{{0}, {0, 1}})
	return a, posts
}

func TestAnAnswerGoesBackToTheHostThatReferredItsQuestion(t *testing.T) {
	now, far := time.Unix(1e9, 0), mesh.Host{Site: 1, ID: 2}
	a, posts := newAsker(now)
	if !a.TakeReferral(now, far, wire.Append(wire.AppendBool(nil, false), panel.Question{Ticket: panel.Ticket{Verb: panel.Check, Asker: 7}})) {
		t.Fatal("the referral is invalid")
	}
	if a.passBack(now, panel.Answer{Ticket: panel.Ticket{Asker: 8}}) || !a.passBack(now, panel.Answer{Ticket: panel.Ticket{Asker: 7}}) || !slices.Equal(*posts, referred{far}) {
		t.Errorf("answers went to %v", *posts)
	}
}

func TestAHostPassesOnAnswersOnlyFromItsOwnSitesRelays(t *testing.T) {
	for site, want := range []bool{false, true} {
		now, used := time.Unix(1e9, 0), false
		a, _ := newAsker(now)
		a.OnAnswer = func(time.Time, panel.Answer) { used = true }
		answer := panel.Answer{Ticket: panel.Ticket{Verb: panel.Check}, Voter: panel.Voter{Site: mesh.Site(site), Life: 1}}
		if valid := a.TakeReferral(now, mesh.Host{Site: 1}, wire.Append(wire.AppendBool(nil, true), answer)); valid != want || used != want {
			t.Errorf("an answer of site %d is valid: %v, and used: %v", site, valid, used)
		}
	}
}

func TestOnlyANewerFileWithOtherRelaysOutdatesTheLists(t *testing.T) {
	now := time.Unix(1e9, 0)
	a, _ := newAsker(now)
	a.useAnswer(now, panel.Answer{Edition: panel.EditionOf(1, a.relaysOfSites)})
	if a.RelaysOutdated() || a.RelaysRevision() != 1 {
		t.Error("a file with the same relays is not taken as such")
	}
	a.useAnswer(now, panel.Answer{Edition: panel.EditionOf(2, [][]uint8{{0}, {0}})})
	if !a.RelaysOutdated() || a.RelaysRevision() != 0 {
		t.Error("a file with other relays is not taken as such")
	}
}
