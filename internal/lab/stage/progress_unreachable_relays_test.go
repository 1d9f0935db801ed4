package stage

import (
	"fmt"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// In each of these a site's host hears relays that the other sites' hosts cannot ask, or do not know of.

// seclude has relays hear only their own site.
func (s *Stage) seclude(site mesh.Site, ids ...int) {
	s.eachRelay(site, ids, func(r *stagedRelay) { r.secluded = true })
}

func TestRelaysThatOnlyTheirOwnSiteReachesStopNothing(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		eachKind(t, 2, func(s *Stage, minSites int) {
			s.setRelays(4)
			if early {
				s.seclude(1, 1, 2, 3)
			}
			cfg := elasticAt("ab", minSites)
			pupils := s.trainAll(cfg)
			s.seclude(1, 1, 2, 3)
			s.stopRelays(0)()
			s.goOn(pupils...)
			for site := range mesh.Site(2) {
				s.crash(pupils[site])
				pupils[site] = s.train(site, 0, cfg)
				s.keepCommitting(pupils...)
			}
			killAll(pupils)
			s.trainAll(cfg)
		})
	}
}

func TestASoleMemberAsksItsVouchersThroughTheSiteThatReturns(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		s.setRelays(4)
		cfg := elasticAt("ab", 1)
		pupils := s.trainAll(cfg)
		s.seclude(1, 1, 2, 3)
		s.stopRelays(0, 1, 2, 3)
		for range 2 {
			time.Sleep(10 * time.Second)
			s.crash(pupils[1])
			pupils[1] = s.train(1, 0, cfg)
			s.keepCommitting(pupils...)
		}
	})
}

// replaceRelay gives a site a second relay and stops its first. Some hosts do not get the new file.
func (s *Stage) replaceRelay(site mesh.Site, behind ...*pupil) {
	plug, ids, revision := s.unplugAll(behind...), s.relayIDs(), s.revision
	s.addRelays(1, site)
	for _, p := range behind {
		p.list(ids...)
		p.Driver.Do(func(time.Time) { p.Core.Access.Revision = revision })
	}
	plug()
	time.Sleep(5 * time.Second)
	s.stopRelays(site, 0)
}

// storedRevision returns that of the job's view at the first relay.
func (s *Stage) storedRevision(cfg braid.JobConfig) uint32 {
	answers := make(chan panel.Answer, 1)
	q := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name), Verb: panel.Look}, View: panel.View{Firsts: []mesh.Host{{}}}}
	s.eachRelay(0, []int{0}, func(r *stagedRelay) { r.desk.Ask(time.Now(), q, func(_ time.Time, a panel.Answer) { answers <- a }) })
	return (<-answers).Records[0].View.Revision
}

func TestAJobTakesARelayThatItsFirstHostsFileLacks(t *testing.T) {
	t.Parallel()
	eachKind(t, 2, func(s *Stage, minSites int) {
		s.publish(1)
		cfg := elasticAt("ab", minSites)
		pupils := s.trainAll(cfg)
		s.replaceRelay(1, pupils[0])
		s.goOn(pupils...)
		if got := s.storedRevision(cfg); got != s.revision {
			s.Errorf("the view says that revision %d lists its voters", got)
		}
		s.crash(pupils[1])
		wake := s.pauseRelay(1, 1)
		pupils[1] = s.train(1, 0, cfg)
		s.waits(pupils[0], "relay 1 of b") // which it must not take to have been removed
		wake()
		s.keepCommitting(pupils...)
	})
}

func TestASiteReturnsWithARelayThatNoMembersFileHas(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.publish(1)
		cfg := elasticAt("abc", 2)
		pupils := s.trainAll(cfg)
		s.crash(pupils[2])
		s.goOn(pupils[:2]...)
		s.replaceRelay(2, pupils[:2]...)
		s.goOn(pupils[0], pupils[1], s.train(2, 0, cfg))
	})
}

func TestARelaunchNeedsNoNewerFileThatListsTheSameRelays(t *testing.T) {
	t.Parallel()
	for behind := range mesh.Site(2) {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			eachKind(t, 2, func(s *Stage, minSites int) {
				s.publish(2)
				cfg := elasticAt("ab", minSites)
				s.crash(s.trainAll(cfg)...)
				s.goOn(s.bootWithOldFile(behind, 0, 2).train(cfg, 0), s.train(1-behind, 0, cfg))
			})
		})
	}
}

func TestASurvivorReadsTheNotesOfRelaysThatOnlyTheirOwnSiteReaches(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		s.setRelays(2)
		s.restartMostFirstHosts(elasticAt("abc", 2), func(site mesh.Site) { s.seclude(site, 1) })
	})
}
