package stage

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var adderSeeds = flag.Uint64("adder-seeds", 12, "how many seeds each drawn test of adders runs")

// bootWithAdders starts a process whose leaders name adders at these places, in turn at random.
func (s *Stage) bootWithAdders(site, id int, places ...uint8) *Actor {
	a, r := s.Boot(mesh.Site(site), id), rand.New(rand.NewPCG(uint64(site), uint64(id)))
	a.Driver.Do(func(time.Time) { a.Core.Collectives.DrawAdder = func() uint8 { return places[r.IntN(len(places))] } })
	return a
}

// drawnCall is an all-reduce of inputs from 1 to 3, so that every type holds all results but an average exactly.
type drawnCall struct {
	dtype     braid.DType
	reduction braid.Reduction
	count     int
	seed      uint64
}

func drawCall(r *rand.Rand) drawnCall {
	c := drawnCall{dtype: braid.DType(1 + r.IntN(9)), count: r.IntN([]int{3, 2000, 70_000}[r.IntN(3)]), seed: r.Uint64()}
	kinds := []braid.Reduction{braid.Sum, braid.Sum, braid.Product, braid.Min, braid.Max, braid.Average, braid.Average}
	if c.dtype > braid.F64 {
		kinds = append(kinds[:5], braid.And, braid.Or, braid.Xor)
	}
	c.reduction = kinds[r.IntN(len(kinds))]
	return c
}

func (c drawnCall) input(site, at int) int {
	return int((c.seed+uint64(at*8+site))*0x9e3779b97f4a7c15>>40%3) + 1
}

func (c drawnCall) shift(site int) uint8 {
	if c.reduction != braid.Sum || c.dtype > braid.F64 {
		return 0
	}
	return uint8(c.seed >> (2 * site) & 3)
}

func (c drawnCall) encode(value func(at int) int) (b []byte) {
	for at := range c.count {
		v := value(at)
		bits := uint64(v)
		switch single := math.Float32bits(float32(v)); c.dtype {
		case braid.F32:
			bits = uint64(single)
		case braid.BF16:
			bits = uint64(single >> 16)
		case braid.F16:
			bits = uint64(single>>13 - 112<<10)
		case braid.F64:
			bits = math.Float64bits(float64(v))
		}
		b = binary.LittleEndian.AppendUint64(b, bits)[:(at+1)*c.dtype.Size()]
	}
	return b
}

// isRight allows an average the last three bits of its type.
func (c drawnCall) isRight(got []byte, weights []int) bool {
	if c.reduction != braid.Average {
		return slices.Equal(got, c.encode(func(at int) int {
			v := c.input(0, at) << c.shift(0)
			for site := 1; site < len(weights); site++ {
				x := c.input(site, at) << c.shift(site)
				v = [...]int{braid.Sum: v + x, braid.Product: v * x, braid.Min: min(v, x), braid.Max: max(v, x), braid.And: v & x, braid.Or: v | x, braid.Xor: v ^ x}[c.reduction]
			}
			return v
		}))
	}
	for at := range c.count {
		var sum, total int
		for site, weight := range weights {
			sum, total = sum+weight*c.input(site, at), total+weight
		}
		var word [8]byte
		copy(word[:], got[at*c.dtype.Size():][:c.dtype.Size()])
		bits := binary.LittleEndian.Uint64(word[:])
		single := func(bits uint64) float64 { return float64(math.Float32frombits(uint32(bits))) }
		v := [...]float64{braid.F32: single(bits), braid.BF16: single(bits << 16), braid.F16: single((bits + 112<<10) << 13), braid.F64: math.Float64frombits(bits)}[c.dtype]
		within := [...]float64{braid.F32: 0x1p-21, braid.BF16: 0x1p-5, braid.F16: 0x1p-8, braid.F64: 0x1p-50}[c.dtype]
		if !(math.Abs(v*float64(total)/float64(sum)-1) <= within) {
			return false
		}
	}
	return true
}

// Two jobs share sites of unequal hosts, of which some have no group, and each is late by its own time.
func TestAddersGiveTheRightResultOfEveryTypeAndReduction(t *testing.T) {
	t.Parallel()
	for seed := range *adderSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			sites := 2 + r.IntN(4)
			Perform(t, sites, 4, func(s *Stage) {
				actors := make([][]*Actor, sites)
				for site := range actors {
					for id := range 1 + r.IntN(4) {
						actors[site] = append(actors[site], s.bootWithAdders(site, id, 0, 1, 2, 3))
					}
				}
				Together(2, func(job int) {
					s.runDrawnCalls(fmt.Sprint("job", job), actors, rand.New(rand.NewPCG(seed, uint64(1+job))))
				})
			})
		})
	}
}

func (s *Stage) runDrawnCalls(name string, bySite [][]*Actor, r *rand.Rand) {
	cfg := braid.JobConfig{Name: name, Hosts: map[string][]int{}, Members: map[string][]int{}, Weights: map[string]int{},
		Reproducible: r.IntN(3) == 0, Schedule: []braid.Schedule{braid.Auto, braid.Trees}[r.IntN(2)], Codec: []braid.Codec{braid.Lossless, braid.Raw}[r.IntN(2)]}
	if r.IntN(3) == 0 {
		cfg.MinSites = len(bySite)
	}
	var weights []int
	for site, hosts := range bySite {
		name := hosts[0].Names[site]
		cfg.Hosts[name], cfg.Weights[name] = r.Perm(len(hosts)), []int{1, 1, 3, 1000}[r.IntN(4)]
		for range r.IntN(4) {
			if cfg.MinSites == 0 {
				cfg.Members[name] = append(cfg.Members[name], r.IntN(len(hosts)))
			}
		}
		weights = append(weights, cfg.Weights[name])
	}
	actors := slices.Concat(bySite...)
	jobs, _ := s.JoinAll(cfg, actors...)
	for range 3 {
		calls, late := make([]drawnCall, 1+r.IntN(6)), r.Perm(len(jobs))
		for i := range calls {
			calls[i] = drawCall(r)
		}
		results := make([][][]byte, len(calls)) // by call and site
		for i := range results {
			results[i] = make([][]byte, len(bySite))
		}
		aborted := s.StepTogether(jobs, func(host int, step *braid.Step) {
			time.Sleep(time.Duration(late[host]) * 20 * time.Millisecond)
			site := int(actors[host].Core.Self().Site)
			for i, c := range calls {
				if g, err := jobs[host].Group(i % 4); err == nil {
					src := c.encode(func(at int) int { return c.input(site, at) })
					results[i][site] = make([]byte, len(src))
					step.AllReduce(s.Context(), g.Scaled(c.shift(site)), results[i][site], src, c.dtype, c.reduction)
				}
			}
		})
		for i, c := range calls {
			if alike := len(slices.CompactFunc(results[i], slices.Equal)) == 1; aborted.Cause != 0 || !alike || !c.isRight(results[i][0], weights) {
				s.Errorf("%+v in %+v: alike %v, with %+v", c, cfg, alike, aborted)
			}
		}
	}
}

// A host of each site has no group, and so votes at once. That of site a, which is to add most slices, is lost before its member has begun.
func TestAStepEndsIfAnAdderIsLostAfterItsVote(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *Stage, a *Actor, job *braid.Job, cfg braid.JobConfig){
		"closes":       func(_ *Stage, _ *Actor, job *braid.Job, _ braid.JobConfig) { job.Close() },
		"falls silent": func(_ *Stage, a *Actor, _ *braid.Job, _ braid.JobConfig) { a.unplug() },
		"restarts": func(s *Stage, a *Actor, _ *braid.Job, cfg braid.JobConfig) {
			a.Kill()
			go s.bootWithAdders(0, int(a.Core.Self().ID), 1).Join(s.Context(), cfg)
		},
	} {
		for _, cfg := range []braid.JobConfig{{}, {Members: map[string][]int{"a": {1}}}, {MinSites: 2}, {MinSites: 2, Grace: time.Minute}} {
			t.Run(fmt.Sprint(name, cfg.Members, cfg.MinSites, cfg.Grace), func(t *testing.T) {
				cfg.Schedule = braid.Trees
				Perform(t, 3, 2, func(s *Stage) { s.loseAnAdder(cfg, lose) })
			})
		}
	}
}

func (s *Stage) loseAnAdder(cfg braid.JobConfig, lose func(*Stage, *Actor, *braid.Job, braid.JobConfig)) {
	var actors []*Actor
	for i := range 6 {
		actors = append(actors, s.bootWithAdders(i/2, i%2, 1))
	}
	jobs, _ := s.JoinAll(cfg, actors...)
	lost := 1 - len(cfg.Members)
	time.AfterFunc(time.Second, func() { lose(s, actors[lost], jobs[lost], cfg) })
	c := drawnCall{dtype: braid.I32, reduction: braid.Sum, count: 200_000}
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	began := time.Now()
	Together(len(jobs), func(host int) {
		site := host / 2
		step, err := jobs[host].Begin(ctx)
		s.Succeeds(err)
		g, notMember := jobs[host].Group(0)
		dst := make([]byte, 4*c.count)
		if notMember == nil {
			if site == 0 {
				time.Sleep(time.Second + time.Millisecond)
			}
			step.AllReduce(ctx, g, dst, c.encode(func(at int) int { return c.input(site, at) }), c.dtype, c.reduction)
		}
		err = step.Commit(ctx)
		aborted, _ := errors.AsType[*braid.AbortedError](err)
		switch {
		case site == 0:
		case time.Since(began) > 40*time.Second:
			s.Errorf("host %d waited %v for %v", host, time.Since(began), err)
		case cfg.MinSites == 0 && (aborted == nil || aborted.Site != "a"):
			s.Errorf("host %d was told %v", host, err)
		case cfg.MinSites > 0 && (err != nil || (notMember == nil && !slices.Equal(dst, c.encode(func(at int) int { return c.input(1, at) + c.input(2, at) })))):
			s.Errorf("host %d lacks the sum of b and c, and was told %v", host, err)
		}
	})
}
