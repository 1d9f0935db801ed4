package stage

import (
	"testing"

	"github.com/braid-net/braid"
)

func TestASitesOnlyRelayThatStartsOnAHungDiskStopsNothing(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"a", "ab", "abc"} {
		eachKind(t, 3, func(s *Stage, minSites int) {
			cfg := elasticAt(sites, minSites)
			pupils := s.trainAll(cfg)
			mend := s.hangDisk(0, 0)
			s.goOn(pupils...)
			if len(sites) > 1 {
				s.crash(pupils[1])
				pupils[1] = s.train(1, 0, cfg)
				s.keepCommitting(pupils...)
			}
			s.crash(pupils...)
			pupils = s.trainAll(cfg)
			mend()
			s.goOn(pupils...)
		})
	}
}

func TestRelaysThatAllStartOnHungDisksAreWaitedFor(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"a", "ab"} {
		eachKind(t, 2, func(s *Stage, minSites int) {
			cfg := elasticAt(sites, minSites)
			old := s.trainAll(cfg)
			plug := s.unplugAll(old...)
			next := s.trainAll(cfg)
			mend := inOrder([]func(){s.hangDisk(0, 0), s.hangDisk(1, 0)})
			s.waits(next[0], "relay 0 of") // whichever it heard second
			mend()
			s.goOn(next...)
			killAll(next)
			mend = inOrder([]func(){s.hangDisk(0, 0), s.hangDisk(1, 0)})
			s.commitsNothing(plug, old[0])
			s.staysOut(old[0], mend, braid.ErrReplaced)
		})
	}
}

func TestAJobOnOneSiteOutlivesHungDisksThatMendInTurn(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		eachKind(t, 1, func(s *Stage, minSites int) {
			s.setRelays(2)
			p := s.trainAll(elasticAt("a", minSites))[0]
			mends := []func(){s.hangDisk(0, 0), s.hangDisk(0, 1)}
			s.waits(p, "can speak for the job")
			mends[first]()
			s.goOn(p)
			mends[1-first]()
			s.goOn(p)
		})
	}
}
