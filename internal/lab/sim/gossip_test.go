package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// beginGossip starts sites of one relay, of which only two have a host, and lets them settle.
func beginGossip(t *testing.T, sites int) *script {
	cfg := cluster(sites, 1, 0)
	cfg.coarse, cfg.hosts[0], cfg.hosts[1] = true, 1, 1
	s := begin(t, cfg)
	s.kill(s.controllers[0])
	s.wait(3 * time.Second)
	return s
}

// keepBusy gives the cluster work that does not end.
func (s *script) keepBusy() {
	s.stream(s.hostAt[0][0], s.hostAt[1][0], 1<<30)
	s.wait(time.Second)
}

func (s *script) tableAt(site mesh.Site) mesh.Table {
	p := s.relayAt[site][0].process
	return p.relay.core.Table(p.now())
}

// watchGossip returns the MB a second that a site gets, and the age of the oldest row that any has had.
func (s *script) watchGossip(span time.Duration) (rate float64, oldest time.Duration) {
	bytes := 0
	s.hooks.toRelay = func(_ *process, f *wire.Frame) {
		if f.Kind() == wire.KindGossip {
			bytes += len(f.B)
		}
	}
	for end := s.now + span; s.now < end; s.wait(10 * time.Millisecond) {
		for site := range s.sites() {
			for _, row := range s.tableAt(site) {
				oldest = max(oldest, row.Age)
			}
		}
	}
	return float64(bytes) / 1e6 / span.Seconds() / float64(s.sites()), oldest
}

func TestGossipAmongThirtyTwoSitesIsCheapAndFresh(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes five seconds of CPU")
	}
	t.Parallel()
	s := beginGossip(t, 32)
	want := func(when string, mostRate float64, mostAge time.Duration) {
		rate, oldest := s.watchGossip(time.Second)
		t.Logf("%s: %.2f MB/s a site; rows up to %v old", when, rate, oldest)
		s.expect(rate < mostRate && oldest < mostAge, "%s, that is over %v MB/s or %v", when, mostRate, mostAge)
	}
	want("at rest", 0.25, 600*time.Millisecond)
	s.keepBusy()
	want("busy", 2, 150*time.Millisecond)
	for a := range s.sites() {
		for b := a + 2; b < s.sites(); b += 2 {
			s.cutLink(a, b, true)
		}
	}
	s.wait(3 * time.Second)
	want("busy, with half of the links cut", 3, 200*time.Millisecond)
}

func TestARowGoesRoundALinkThatFallsSilent(t *testing.T) {
	t.Parallel()
	for busy, mostAge := range map[bool]time.Duration{false: 2 * time.Second, true: 500 * time.Millisecond} {
		t.Run(fmt.Sprint("busy ", busy), func(t *testing.T) {
			s := beginGossip(t, 8)
			if busy {
				s.keepBusy()
			}
			for site := range mesh.Site(6) {
				s.cutOneWay(7, site, true)
				_, oldest := s.watchGossip(2*time.Second + time.Duration(site)*90*time.Millisecond)
				t.Log(oldest)
				s.expect(oldest < mostAge, "a row grew %v old", oldest)
			}
		})
	}
}

func TestEveryRowIsBackSoonAfterAPartition(t *testing.T) {
	t.Parallel()
	const sites = 12
	s := beginGossip(t, sites)
	for a := range mesh.Site(sites / 2) {
		for b := mesh.Site(sites / 2); b < sites; b++ {
			s.cutLink(a, b, true)
		}
	}
	s.wait(10 * time.Second)
	s.cutLink(2, 9, false)
	s.until("the one link is up", func() bool { return s.tableAt(2).Up(2, 9) && s.tableAt(9).Up(9, 2) })
	healed := s.now
	s.until("every site has every row", func() bool {
		_, oldest := s.watchGossip(10 * time.Millisecond)
		return oldest < mesh.RowLife
	})
	t.Log(s.now - healed)
	s.expect(s.now-healed < 600*time.Millisecond, "that took %v", s.now-healed)
}
