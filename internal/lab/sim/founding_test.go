package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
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

func TestRelaysKnowWhichSitesHaveSeatsThoughTheirDisksAreWiped(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	s := begin(t, cluster(3, 2, 1))
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1}, MinSites: 1}
	s.kill(s.hostAt[2][0])
	j := s.addElasticJob(cfg, training{groups: 1, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	s.kill(s.hostAt[1][0])
	s.wait(2 * time.Second)
	for _, m := range s.relayAt[2] {
		s.disks.emptyDisk(m)
	}
	s.kill(s.hostAt[0][0]) // so only other relays can tell them
	for _, m := range s.relayAt[2] {
		s.start(m)
	}
	s.wait(5 * time.Second)
	look := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name), Verb: panel.Look}, View: panel.View{Firsts: []mesh.Host{{}}}}
	for _, m := range s.relayAt[2] {
		disk := m.disk.synced
		runs := panel.NewAcceptor(m.site, uint8(m.id), &disk, s.rand).Answer(look).Records
		s.expect(len(runs) == 1 && runs[0].View.Sites() == mesh.SetOf(0, 1), "%v has the runs %+v", m, runs)
	}
}

func TestManyProcessesOfOneHostRaiseNoStormOfHellos(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 1))
	s.name = &name{world: s.world, listed: 2, cfg: collective.JobConfig{Name: "run", Hosts: s.everyHost()}}
	frames := 0
	s.hooks.toHost = func(*process, *wire.Frame) {
		frames++
		if frames > 50_000 {
			s.violate("hosts have had %d frames", frames)
		}
	}
	for _, m := range slices.Repeat(slices.Concat(s.hostAt...), 3) {
		s.name.ghosts = append(s.name.ghosts, &machine{role: hostRole, site: m.site})
		ghost := s.name.ghosts[len(s.name.ghosts)-1]
		s.start(ghost)
		ghost.scrapped = true
	}
	s.wait(10 * time.Second)
}

func TestAProcessThatWakesAndThenJoinsLeavesItsSuccessorAlone(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(1, 1, 1))
	old, next := s.hostAt[0][0], &machine{role: hostRole}
	s.pause(old)
	s.name = &name{world: s.world, listed: 1, cfg: collective.JobConfig{Name: "run", Hosts: s.everyHost()}}
	s.start(next)
	s.wait(5 * time.Second)
	old.scrapped = true
	s.resume(old)
	old.process.run(func() { s.name.hostStarted(old.process) })
	s.wait(20 * time.Second)
	s.expect(len(s.name.runs) == 1 && !s.name.pupils[0].closed && s.name.pupils[1].closed, "there have been %d runs", len(s.name.runs))
}

// The old ones may be paused between two hellos, and so take each other for younger than they are.
func TestProcessesThatWerePausedAsTheyMetDismissNoSuccessor(t *testing.T) {
	t.Parallel()
	for met := time.Duration(0); met < 300*time.Millisecond; met += 10 * time.Millisecond {
		s := begin(t, cluster(2, 1, 1))
		s.wait(2 * time.Second)
		s.name = &name{world: s.world, listed: 2, cfg: collective.JobConfig{Name: "run", Hosts: s.everyHost()}}
		old := slices.Concat(s.hostAt...)
		for _, m := range old {
			s.kill(m)
			s.start(m)
		}
		s.wait(met)
		for _, m := range old {
			m.scrapped = true
			s.pause(m)
		}
		s.wait(2 * time.Second)
		s.start(&machine{role: hostRole, site: 1})
		s.wait(2 * time.Second)
		for _, m := range old {
			s.resume(m)
		}
		s.wait(5 * time.Second) // the world fails a run in which any but an old process is dismissed
	}
}
