package contact

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

func TestTheOddOneOutIsBlamed(t *testing.T) {
	relay := func(id int) pki.Identity { return pki.Identity{Role: pki.Relay, Site: "a", ID: id} }
	cluster := &config.Cluster{Sites: []config.Site{{Name: "a", Relays: []config.Relay{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}}}
	swapped := &secure.FileError{InOurs: "x", InTheirs: "y", Contradiction: true}
	refused := func(theirs uint32) *secure.FileError {
		return &secure.FileError{InTheirs: "y", Ours: 2, Theirs: theirs}
	}
	for name, c := range map[string]struct {
		peers   []*secure.FileError // relays 1 to 3; nil for one that agrees
		lasting time.Duration
		blamed  []uint16
	}{
		"one peer differs":                {[]*secure.FileError{nil, swapped, nil}, 0, []uint16{2}},
		"every peer differs":              {[]*secure.FileError{swapped, swapped, swapped}, 0, []uint16{0}},
		"a new file is on its way":        {[]*secure.FileError{refused(1), refused(1), nil}, time.Second, nil},
		"a new file has not come":         {[]*secure.FileError{refused(1), refused(1), nil}, graceTime, []uint16{1, 2}},
		"this node has been removed":      {[]*secure.FileError{refused(3), nil, nil}, graceTime, []uint16{0}},
		"a removed node is still calling": {[]*secure.FileError{{InOurs: "x"}, nil, nil}, graceTime, nil},
	} {
		book := NewBook(&config.Node{Identity: relay(0), Cluster: cluster, Credentials: new(pki.Credentials)}, slog.New(slog.DiscardHandler))
		now := time.Unix(1e9, 0)
		for _, now := range []time.Time{now.Add(-c.lasting), now} {
			for i, dispute := range c.peers {
				var err error
				if dispute != nil {
					withPeer := *dispute
					withPeer.Peer, err = relay(i+1), &withPeer
				}
				book.Note(now, relay(i+1), err)
			}
		}
		var blamed []uint16
		for _, d := range book.Diagnoses(now) {
			blamed = append(blamed, d.Subject.ID)
		}
		if !slices.Equal(blamed, c.blamed) {
			t.Errorf("%s: relays %v are blamed, not %v", name, blamed, c.blamed)
		}
		var findings mesh.Findings
		later := now.Add(failureLife)
		book.Raise(later, &findings, 0)
		if standing := findings.Standing(later); standing != nil {
			t.Errorf("%s: with no more attempts, %v still stands", name, standing)
		}
	}
}

func TestCertificatesAndClocksAreNamed(t *testing.T) {
	const day = 24 * time.Hour
	self, now := pki.Identity{Role: pki.Relay, Site: "a"}, time.Unix(1e9, 0)
	book := NewBook(&config.Node{Identity: self, Cluster: &config.Cluster{Sites: []config.Site{{Name: "a"}}}}, slog.New(slog.DiscardHandler))
	for left, want := range map[time.Duration]mesh.Code{31 * day: "", 29 * day: diagnosis.CertificateExpiring, -time.Second: diagnosis.CertificateExpired} {
		if d, due := book.expiry(now, now.Add(left)); due != (want != "") || (due && d.Code != want) {
			t.Errorf("with %v left: %+v, %v", left, d, due)
		}
	}
	book.Note(now, pki.Identity{Role: pki.Host, Site: "a"}, fmt.Errorf("handshake: %w", &pki.ClockError{Behind: 5 * time.Hour}))
	if list := book.Diagnoses(now); len(list) != 1 || !strings.Contains(list[0].Detail, "at least 5.0 hours behind") {
		t.Errorf("got %+v", list)
	}
}
