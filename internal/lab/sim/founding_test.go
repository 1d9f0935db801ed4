package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay"
)

// The search for a way to a host that does not answer is costly, and in the end makes relays change partners.
func TestAskingIdleHostsCostsLittle(t *testing.T) {
	t.Parallel()
	const idle = 20
	s := begin(t, cluster(2, 2, 1+idle))
	cfg := collective.JobConfig{Name: "elastic", Weights: []int{1, 1}, MinSites: 1}
	for site, hosts := range s.everyHost() {
		cfg.Hosts = append(cfg.Hosts, hosts[:1])
		for _, m := range s.hostAt[site][1:] {
			s.kill(m)
		}
	}
	s.wait(5 * time.Second)
	j := s.addElasticJob(cfg, training{groups: 1, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, s.everySite())
	undelivered := func() (frames uint64) {
		for _, p := range s.live(relayRole) {
			frames += p.relay.core.Stats().Dropped[relay.NoHost]
		}
		return frames
	}
	s.wait(10 * time.Second)
	before := undelivered()
	s.wait(time.Minute)
	s.expect(undelivered()-before < 300, "in a minute, %d frames went to idle hosts", undelivered()-before)
}

func TestAJobIsFoundedWithoutASiteThatHasLostPower(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	s := begin(t, cluster(3, 2, 1))
	s.wait(2 * time.Second)
	for _, m := range slices.Concat(s.hostAt[2], s.relayAt[2]) {
		s.powerOff(m)
	}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1}, MinSites: 1}
	j := s.addElasticJob(cfg, training{groups: 1, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, mesh.SetOf(0, 1))
}

func TestRelaysKnowWhichSitesHaveSeats(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	s := begin(t, cluster(3, 2, 1))
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1}, MinSites: 1}
	s.kill(s.hostAt[2][0])
	j := s.addElasticJob(cfg, training{groups: 1, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	s.kill(s.hostAt[1][0])
	s.wait(2 * time.Second)
	for site, row := range s.relayAt[0][1].process.relay.core.Table(s.relayAt[0][1].process.now()) {
		s.expect((row.Seats != 0) == (site < 2), "site %d's row has the seats %x", site, row.Seats)
	}
}
