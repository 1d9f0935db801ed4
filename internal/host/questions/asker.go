// Package questions puts a host's questions to any site's relays, and checks their answers (question.go). A question that
// cannot reach a relay directly goes by a host of that relay's site (referral.go).
//
// An Asker is a state machine, and not safe for concurrent use.
package questions

import (
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/host/peers"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Carrier is an Asker's way to other hosts.
type Carrier interface {
	// Hosts returns how many each site has.
	Hosts() []int
	// PostReferral sends a payload to a host's Asker, once and with no promise.
	PostReferral(now time.Time, to mesh.Host, head, body []byte)
}

// Config is what an Asker is told.
type Config struct {
	Self    mesh.Host
	Client  *panel.Client
	Access  *access.Client
	Peers   *peers.Directory
	Rand    *rand.Rand
	Carrier Carrier
}

// Asker is one host's questions.
type Asker struct {
	// OnAnswer, if set, takes a relay's answer to Ask.
	OnAnswer func(now time.Time, answer panel.Answer)

	self    mesh.Host
	client  *panel.Client
	access  *access.Client
	peers   *peers.Directory
	rand    *rand.Rand
	carrier Carrier

	relaysOfSites [][]uint8
	relaysHash    uint64 // as in a panel.Edition
	referrals     referrals
	newerFiles    map[panel.Address]panel.Edition // that relays have answered with; one that lies can hide no other's
	unanswered    [mesh.MaxSites]int              // about how many relays have yet to answer the last question
}

// New returns an Asker that knows of no relays.
func New(cfg Config) *Asker {
	return &Asker{self: cfg.Self, client: cfg.Client, access: cfg.Access, peers: cfg.Peers, rand: cfg.Rand, carrier: cfg.Carrier,
		referrals:  referrals{awaited: map[panel.Address]time.Time{}, referrers: map[uint64]mesh.Host{}},
		newerFiles: map[panel.Address]panel.Edition{}}
}
