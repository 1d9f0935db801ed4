package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// trainFirst starts a job of the first four sites' first hosts.
func (s *script) trainFirst(size int, t training) *job {
	t.groups = 1
	t.work = func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}}
	}
	return s.addJob(collective.JobConfig{Name: "train", Hosts: s.everyHost()[:4], SliceSize: 8 << 10}, t, math.MaxUint64)
}

// expectTrees runs one step of four sites, and looks at the most that site 0 sent to any one of them.
// That is half of the gradient on trees, and one and a half times it on a ring.
func (s *script) expectTrees(j *job, size int) {
	s.t.Helper()
	sent := func() (to [4]uint64) {
		for _, use := range s.hostAt[0][0].process.host.core.Paths() {
			to[use.Sites[len(use.Sites)-1]] += use.Bytes
		}
		return to
	}
	before := sent()
	s.commits(j, 1)
	for to, after := range sent() {
		s.expect(after-before[to] < uint64(size), "commit %d sent %d bytes to site %d, for a gradient of %d", j.commits, after-before[to], to, size)
	}
}

func TestAJobOnSomeSitesHasTreesInEveryStep(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	s := begin(t, cluster(5, 3, 1))
	j := s.trainFirst(size, training{compute: 5 * time.Second})
	for range 6 {
		s.expectTrees(j, size)
	}
	s.end()
}

func TestAStepTakesUpAPlanThatComesLate(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	s := begin(t, cluster(4, 1, 1))
	controller := s.controllers[0]
	s.pause(controller)
	s.wait(mesh.PlanLife + time.Second)
	j := s.trainFirst(size, training{})
	s.until("the step is under way", func() bool { return len(s.hostAt[0][0].process.host.core.Paths()) > 0 })
	s.resume(controller)
	s.expectTrees(j, size)
	s.end()
}

func TestOnlyAJobThatDoesNotMoveIsStalled(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 1))
	stalled := func() (blamed []mesh.Site) {
		for _, row := range s.hostAt[0][0].process.host.core.Access.Table {
			for _, d := range row.Work.Diagnoses {
				if d.Code == diagnosis.JobStalled && !slices.Contains(blamed, d.Subject.Site) {
					blamed = append(blamed, d.Subject.Site)
				}
			}
		}
		return blamed
	}
	j := s.trainFirst(32<<20, training{})
	s.until("a long step commits", func() bool {
		s.expect(stalled() == nil, "a step that advances was called stalled")
		return j.commits > 0
	})
	s.pause(s.hostAt[2][0])
	s.wait(10 * time.Second)
	s.expect(slices.Equal(stalled(), []mesh.Site{2}), "after 10 s the sites blamed are %v", stalled())
	s.resume(s.hostAt[2][0])
	s.until("the diagnosis ends", func() bool { return stalled() == nil })
}

func TestAStalledJobIsNamedThoughAnotherRunsAmongTheSameSites(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 2))
	var jobs []*job
	for host := range uint16(2) {
		work := func(uint64, uint32) []collective.Spec {
			return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 1 << 20}}
		}
		cfg := collective.JobConfig{Name: fmt.Sprint("job ", host), Hosts: [][]mesh.Host{{{Site: 0, ID: host}}, {{Site: 1, ID: host}}}}
		jobs = append(jobs, s.addJob(cfg, training{groups: 1, work: work}, math.MaxUint64))
	}
	s.commits(jobs[0], 2)
	s.pause(s.hostAt[1][1])
	s.wait(10 * time.Second)
	said := s.findings(diagnosis.JobStalled, 1)
	s.expect(strings.Contains(said, "job 1") && !strings.Contains(said, "job 0"), "after 10 s it is said that site 1 %q", said)
}

// The last plan's routes are for work that has ended, and its trees for links as they once were.
func TestAJobThatNeverHadAControllerUsesTreesOnDirectPaths(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	cfg := cluster(4, 1, 1)
	fast := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := fast(from, to)
		if from+to == 1 {
			spec.capacity /= 20
		}
		return spec
	}
	s := begin(t, cfg)
	s.pause(s.controllers[0])
	s.wait(mesh.PlanLife + time.Second)
	j := s.trainFirst(size, training{})
	s.commits(j, 2)
	for _, hosts := range s.hostAt {
		for _, use := range hosts[0].process.host.core.Paths() {
			s.expect(len(use.Sites) == 2, "%d bytes went by %v", use.Bytes, use.Sites)
		}
	}
	s.end()
}
