package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func TestAnOnlookerWithAnOldFileVouchesForNothing(t *testing.T) {
	e := newEstate(t)
	old := e.watch("host-b-0")
	e.republish(func(c *config.Cluster) {
		c.Sites = append(c.Sites, config.Site{Name: "d", Relays: []config.Relay{{Addr: e.reserve("relay-d-0")}}})
	})
	e.start("relay-b-0")
	current := e.watch("host-b-0")
	e.until("both see the table", func() bool { return old.Look().Table.Revision() == 2 && current.Look().Table.Revision() == 2 })
	isOld := func(p diagnosis.Problem) bool { return p.Code == "own_file_old" && p.Severity == diagnosis.Error }
	if !slices.ContainsFunc(old.Look().Snapshot().Problems, isOld) || slices.ContainsFunc(current.Look().Snapshot().Problems, isOld) {
		t.Error("the folder with the old file is not the one that is told so")
	}
}

func TestARelayNamesItsClockIfThatTurnsAHostAway(t *testing.T) {
	e := newEstate(t)
	r, _ := e.start("relay-b-0")
	before := time.Now()
	r.turnedAway(fmt.Errorf("handshake: %w", &pki.ClockError{Behind: 2 * time.Hour, Peer: pki.Identity{Role: pki.Host, Site: "b"}}))
	if !slices.ContainsFunc(r.book.Diagnoses(before), mesh.Diagnosis{Code: diagnosis.ClockBehind, Subject: mesh.RelaySubject(1, 0)}.Same) {
		t.Error("it says nothing of its clock")
	}
}
