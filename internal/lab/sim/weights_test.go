package sim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var weightSeeds = flag.Int("weight-seeds", 3, "how many networks TestWeightSeeds draws")

// setWeights changes the cluster file of running hosts.
func (s *script) setWeights(rules mesh.Rules) {
	for _, p := range s.live(hostRole) {
		p.host.core.Parties.SetRules(rules)
	}
}

func jobRule(name string, weight float64) mesh.Rule {
	return mesh.Rule{Pattern: mesh.PartyOfJob(name), Weight: mesh.WeightOf(weight)}
}

// allReduce starts a job on so many hosts of each of some sites, whose steps have size bytes in all and follow each other at once.
func (s *script) allReduce(name string, first, hosts, size int, sites ...mesh.Site) *job {
	cfg := collective.JobConfig{Name: name}
	for _, site := range sites {
		var own []mesh.Host
		for id := range hosts {
			own = append(own, mesh.Host{Site: site, ID: uint16(first + id)})
		}
		cfg.Hosts = append(cfg.Hosts, own)
	}
	spec := collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: size / hosts &^ 63}
	return s.addJob(cfg, training{groups: hosts, work: func(uint64, uint32) []collective.Spec { return []collective.Spec{spec} }}, math.MaxUint64)
}

// partsOf returns each job's part of the results that come in a span, in which no step may end. A job is as far as its last site.
func (s *script) partsOf(jobs []*job, span time.Duration) (parts []float64, bytes float64) {
	missing := func(j *job) float64 {
		bySite := make([]float64, s.sites())
		for _, p := range s.live(hostRole) {
			for _, m := range p.host.core.Work().Motions {
				if m.Job == uint16(xxh3.HashString(j.cfg.Name)) {
					bySite[p.site] += float64(m.Outstanding)
				}
			}
		}
		return slices.Max(bySite)
	}
	for _, j := range jobs {
		parts = append(parts, missing(j))
	}
	s.wait(span)
	for i, j := range jobs {
		s.expect(j.commits == 0, "a step of %v has ended", j)
		parts[i] -= missing(j)
		bytes += parts[i]
	}
	for i := range parts {
		parts[i] /= bytes
	}
	return parts, bytes
}

// expectShares demands that jobs with more to send than the links can take have parts within 15% of their weights.
func (s *script) expectShares(jobs []*job, weights []float64, span time.Duration) {
	s.t.Helper()
	var sum, worst float64
	for _, w := range weights {
		sum += w
	}
	parts, bytes := s.partsOf(jobs, span)
	for i, part := range parts {
		worst = max(worst, math.Abs(part/(weights[i]/sum)-1))
	}
	s.t.Logf("weights %v have parts %.3f of %.0f MB: %.1f%% off", weights, parts, bytes/1e6, 100*worst)
	if !(worst <= 0.15) {
		s.t.Errorf("a job's share is %.0f%% off its weight", 100*worst)
	}
}

// Each network has links of unequal rates, delays and losses, some of them missing, and two or three jobs, which may be on the same hosts.
func TestWeightSeeds(t *testing.T) {
	for seed := range uint64(*weightSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			heavy(t)
			const settling, span = 4 * time.Second, 12 * time.Second
			r := rand.New(rand.NewPCG(seed, 23))
			sites := oneOf(r, 2, 3, 3, 4)
			cfg := cluster(sites, oneOf(r, 1, 2, 3), 4)
			cfg.coarse, cfg.laneRate = r.IntN(3) > 0, oneOf(r, 1e6, 60e6)
			var specs [4][4]linkSpec
			var out [4]float64
			for a := range sites {
				for b := range a {
					if delay := oneOf[time.Duration](r, 5, 15, 40, 90) * time.Millisecond; b == a-1 || r.IntN(4) > 0 {
						specs[a][b], specs[b][a] = randomLink(r, delay), randomLink(r, delay)
						out[a], out[b] = out[a]+specs[a][b].capacity, out[b]+specs[b][a].capacity
					}
				}
			}
			cfg.link = func(from, to int) linkSpec { return specs[from][to] }
			s := beginFrom(t, seed+1, cfg)
			s.wait(2 * time.Second)

			members := mesh.Below(sites).Sites()
			if sites > 2 && r.IntN(3) == 0 { // the others only pass chunks on
				members = []mesh.Site{0, mesh.Site(sites - 1)}
			}
			var rules mesh.Rules
			weights := make([]float64, oneOf(r, 2, 2, 3))
			var sum float64
			for i := range weights {
				weights[i] = oneOf[float64](r, 1, 1, 1, 0.5, 2, 3)
				sum += weights[i]
				if weights[i] != 1 {
					rules = append(rules, jobRule(fmt.Sprint("job", i), weights[i]))
				}
			}
			s.setWeights(rules)
			var jobs []*job
			for i, weight := range weights {
				hosts := oneOf(r, 1, 1, 2, 3)
				first := r.IntN(5 - hosts)
				// No step ends while shares are measured.
				size := 2 * min(out[0], out[sites-1]) * (settling + span).Seconds() * weight / sum
				jobs = append(jobs, s.allReduce(fmt.Sprint("job", i), first, hosts, int(size), members...))
				t.Logf("%d hosts from %d, at sites %v of %d with %d relays", hosts, first, members, sites, cfg.relays[0])
			}
			s.wait(settling)
			s.expectShares(jobs, weights, span)
		})
	}
}

func TestJobsFollowWeightsThatChangeInMidStep(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(2, 2, 4, 2e6))
	jobs := []*job{s.allReduce("main", 0, 1, 30<<20, 0, 1), s.allReduce("side", 1, 3, 30<<20, 0, 1)}
	for _, weight := range []float64{1, 4, 0.25} {
		s.setWeights(mesh.Rules{jobRule("main", weight)})
		s.wait(2 * time.Second)
		s.expectShares(jobs, []float64{weight, 1}, 5*time.Second)
	}
}

func TestTheLightestJobCommitsBesideTheHeaviest(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(3, 2, 3, 2e6))
	s.setWeights(mesh.Rules{jobRule("heavy", mesh.MostPartyWeight), jobRule("light", mesh.LeastPartyWeight)})
	heavier := s.allReduce("heavy", 0, 1, 60<<20, 0, 1, 2)
	s.wait(2 * time.Second)
	s.commits(s.allReduce("light", 1, 2, 200<<10, 0, 1, 2), 2)
	t.Log(s.now, s.stats())
	s.expect(heavier.commits == 0, "it waited for the other's step to end")
}

// The heavy stream is always among the lane's parties, and so has nearly all its credit by weight.
func TestWhatAHeavyPartyLeavesIdleGoesToALightOne(t *testing.T) {
	heavy(t)
	const capacity = 25e6
	s := begin(t, flawless(2, 1, 2, capacity))
	s.setWeights(mesh.Rules{{Pattern: mesh.Party{Name: "trickle"}, Weight: mesh.WeightOf(mesh.MostPartyWeight)}})
	light := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(3 * time.Second)
	alone := s.rateOf(light, time.Second)
	trickle := s.addFlow(s.hostAt[0][1], s.hostAt[1][1], 0, behaviour{size: endless, piece: 1 << 10, pace: 20 * time.Millisecond}, eagerReader, false)
	s.until("it is dialled", func() bool { return trickle.dialled })
	trickle.ends[0].stream.SetName("trickle")
	s.wait(time.Second)
	beside := s.rateOf(light, time.Second)
	s.expect(beside > 0.95*alone, "the stream had %.0f bytes a second, and beside a trickle %.0f", alone, beside)
}

func TestANamedStreamHasItsWeightBesideAJobOnItsOwnHost(t *testing.T) {
	heavy(t)
	s := begin(t, flawless(2, 2, 1, 4e6))
	s.setWeights(mesh.Rules{{Pattern: mesh.Party{Name: "store:*"}, Weight: mesh.WeightOf(3)}})
	f := s.oneWay(s.hostAt[0][0], s.hostAt[1][0], endless)
	s.wait(3 * time.Second)
	alone := s.rateOf(f, 2*time.Second)
	s.allReduce("train", 0, 1, 40<<20, 0, 1)
	for _, c := range []struct {
		name string
		part float64
	}{{"other", 1.0 / 8}, {"store:443", 3.0 / 4}} {
		f.ends[0].stream.SetName(c.name)
		s.wait(2 * time.Second)
		part := s.rateOf(f, 4*time.Second) / alone
		s.expect(math.Abs(part/c.part-1) < 0.15, "%s has %.3f of the link, and not %.3f", c.name, part, c.part)
	}
}
