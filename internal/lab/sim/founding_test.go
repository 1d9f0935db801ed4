package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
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
