package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func TestAWillOutlastsARollingRestartOfItsRelays(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 3, 1))
	s.wait(5 * time.Second)
	taker := s.relayAt[0][1].process
	taker.relay.core.KeepWill(taker.now(), mesh.Will{Seal: 7})
	for _, m := range s.relayAt[0] {
		s.wait(10 * time.Second)
		s.kill(m)
		s.start(m)
	}
	s.wait(10 * time.Second)
	wills := s.hostAt[1][0].process.host.core.Access.Table[0].Wills
	s.expect(len(wills) == 1 && wills[0].Seal == 7, "the far site's host reads %v", wills)
}

func TestManyWillsOutlastTheRestartOfEachSitesOnlyRelay(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 1))
	s.wait(5 * time.Second)
	const many = 2*mesh.MaxWills + 1
	taker := s.relayAt[0][0].process
	for seal := range uint64(many) {
		taker.relay.core.KeepWill(taker.now(), mesh.Will{Seal: seal})
	}
	for _, relays := range s.relayAt {
		s.wait(10 * time.Second)
		s.kill(relays[0])
		s.start(relays[0])
	}
	seen := map[uint64]bool{}
	for range 20 {
		s.wait(time.Second)
		for _, w := range s.hostAt[1][0].process.host.core.Access.Table[0].Wills {
			seen[w.Seal] = true
		}
	}
	s.expect(len(seen) == many, "the far site's host has read %d of %d wills", len(seen), many)
}

func TestAWillOutlastsAnyNumberOfLaterOnes(t *testing.T) {
	s := begin(t, cluster(2, 1, 1))
	taker := s.relayAt[0][0].process
	taker.relay.core.KeepWill(taker.now(), mesh.Will{Seal: 1 << 32, Next: 1})
	s.wait(time.Minute)
	for seal := range uint64(panel.MostWills) {
		taker.relay.core.KeepWill(taker.now(), mesh.Will{Seal: 1 + seal})
	}
	s.wait(5 * time.Second)
	s.wait(90 * time.Second)
	for site, relays := range s.relayAt {
		saved := relays[0].disk.synced
		answer := panel.NewAcceptor(mesh.Site(site), 0, &saved, s.rand).Answer(panel.Question{Ticket: panel.Ticket{Verb: panel.Read}, Wills: panel.WillRange{MostCommits: 1}})
		s.expect(slices.ContainsFunc(answer.Wills, func(w mesh.Will) bool { return w.Next == 1 }), "site %d does not give the first will to those who ask", site)
	}
}
