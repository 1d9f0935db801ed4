package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// thinBetween returns a cluster in which the links among the first few sites have a twentieth of the others' 2 MB/s.
func thinBetween(first, sites, hosts int) config {
	cfg := cluster(sites, 1, hosts)
	wide := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := wide(from, to)
		if max(from, to) < first {
			spec.capacity /= 20
		}
		return spec
	}
	return cfg
}

// trainAmong starts a job on one host of each of some sites, whose steps follow each other at once.
func (s *script) trainAmong(host uint16, spec collective.Spec, sites ...mesh.Site) *job {
	cfg := collective.JobConfig{Name: fmt.Sprint("job ", host, sites)}
	for _, site := range sites {
		cfg.Hosts = append(cfg.Hosts, []mesh.Host{{Site: site, ID: host}})
	}
	return s.addJob(cfg, training{groups: 1, work: func(uint64, uint32) []collective.Spec { return []collective.Spec{spec} }}, math.MaxUint64)
}

func TestAJobGoesRoundItsSlowLinksThroughOtherSites(t *testing.T) {
	const size = 12 << 20
	sum := collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}
	for name, c := range map[string]struct {
		spec         collective.Spec
		members      int
		noController bool
	}{
		"an all-reduce":               {sum, 2, false},
		"among three":                 {sum, 3, false},
		"with no controller":          {sum, 2, true},
		"among three, with none":      {sum, 3, true},
		"a broadcast":                 {collective.Spec{Kind: collective.Broadcast, Size: size}, 3, false},
		"a reduce with no controller": {collective.Spec{Kind: collective.Reduce, Type: tensor.BF16, Size: size}, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			heavy(t)
			s := begin(t, thinBetween(c.members, c.members+2, 1))
			if c.noController {
				s.pause(s.controllers[0])
				s.wait(mesh.PlanLife + time.Second)
			}
			began := s.now
			s.commits(s.trainAmong(0, c.spec, mesh.Below(c.members).Sites()...), 2)
			// Each member has two detours of 2 MB/s. Its own links would take a minute a step, or more.
			least := size / 4e6
			if c.spec.Kind == collective.AllReduce {
				least *= float64(2*c.members-2) / float64(c.members)
			}
			took := (s.now - began).Seconds() / 2
			t.Logf("%.2f s a step, against %.2f", took, least)
			s.expect(took < 2*least, "a step takes %.2f s, against %.2f", took, least)
		})
	}
}

func TestJobsThatDetourThroughEachOthersSitesShareTheLinks(t *testing.T) {
	heavy(t)
	const size, steps = 8 << 20, 3
	sum := collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}
	s := begin(t, thinBetween(4, 5, 1))
	began, jobs := s.now, []*job{s.trainAmong(0, sum, 0, 1), s.trainAmong(0, sum, 2, 3)}
	s.until("both have made their steps", func() bool { return min(jobs[0].commits, jobs[1].commits) >= steps })
	took := (s.now - began).Seconds() / steps
	t.Logf("%.2f s a step", took)
	s.expect(took < 2*size/2e6, "a step takes %.2f s", took)
}

func TestAJobThatKeepsToDirectPathsIsPlannedWithoutDetours(t *testing.T) {
	t.Parallel()
	cfg := thinBetween(2, 3, 1)
	cfg.direct = true
	s := begin(t, cfg)
	s.commits(s.trainAmong(0, collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: 256 << 10}, 0, 1), 2)
	k := s.hostAt[0][0].process.host.core.Access.Plan.Packing(0b11)
	s.expect(k != nil && k.Edges == nil && sentVia(s.hostAt[0][0], 0, 2, 1) == 0, "the packing is %+v", k)
}

// A resend avoids the path that failed it, and all that is queued waits behind it.
func TestResendsDoNotKeepAnEdgeToItsNarrowPath(t *testing.T) {
	heavy(t)
	const size, wide = 24 << 20, 8e6
	cfg := cluster(3, 1, 1)
	cfg.link = func(from, to int) linkSpec {
		if from+to == 1 {
			return linkSpec{capacity: wide, delay: 100 * time.Millisecond, queue: 50 * time.Millisecond}
		}
		return linkSpec{capacity: wide / 10, delay: 60 * time.Millisecond, queue: 50 * time.Millisecond}
	}
	s := begin(t, cfg)
	j := s.trainAmong(0, collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}, 0, 1)
	s.commits(j, 1)
	began, link := s.now, s.links[0][1]
	s.wait(time.Second)
	link.cut = true
	s.wait(600 * time.Millisecond)
	link.cut = false
	s.commits(j, 1)
	s.expect(s.stats().Resent > 20 && s.now-began < 6*time.Second, "the step took %v, with %d resends", s.now-began, s.stats().Resent)
}
