package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/floor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var (
	studyWorlds  = flag.Int("worlds", 0, "study -scenario in this many clusters, each from its own point of the traces")
	studyGap     = flag.Duration("gap", 0, "between their steps (default: the file's)")
	studyOut     = flag.String("out", "", "save the study in this file")
	studyFrom    = flag.String("from", "", "run nothing, and read the study from this file")
	studyAgainst = flag.String("against", "", "compare it, step by step, with the study in this file")
)

// study is what makes the steps of two runs comparable, one by one. Worlds may share it.
type study struct {
	gap     time.Duration       // all of it is simulated
	allowed time.Duration       // for a step, on the traces' clock
	floors  map[float64]float64 // that are already known, by start
	account *account            // may be nil
}

// floor works on a nil study too.
func (s *study) floor(sc *scenario.Scenario, startS float64) float64 {
	if s != nil && s.floors[startS] > 0 {
		return s.floors[startS]
	}
	return floor.Seconds(sc, floor.Trees, startS)
}

// watch is account.watch, and works on a nil study too.
func (s *study) watch(world *script) (stop func(results time.Duration)) {
	if s == nil || s.account == nil {
		return func(time.Duration) {}
	}
	return s.account.watch(world)
}

// findings are a study's.
type findings struct {
	Setup  string
	Worlds []worldFindings
}

type worldFindings struct {
	Steps   []stepFigures
	Bytes   []float64 // by purpose, over those needed
	Tenants []float64
}

// TestStudy is a measurement, not a check: scripts/study.sh runs it. It is TestScenario with
// real gaps, in many worlds at once.
func TestStudy(t *testing.T) {
	if *studyWorlds == 0 && *studyFrom == "" {
		t.Skip("give -worlds to measure")
	}
	got, before := readFindings(t, *studyFrom), readFindings(t, *studyAgainst)
	if *studyFrom == "" {
		got = runStudy(t, before)
	}
	if *studyOut != "" {
		text, _ := json.Marshal(got) // a floor is infinite only where a step would have failed
		if err := os.WriteFile(*studyOut, text, 0o644); err != nil {
			t.Error(err)
		}
	}
	got.print()
	if *studyAgainst != "" {
		got.compare(t, before)
	}
}

func readFindings(t *testing.T, path string) (f findings) {
	if path == "" {
		return f
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	if err != nil || len(f.Worlds) == 0 {
		t.Fatalf("%s holds no study: %v", path, err)
	}
	return f
}

func runStudy(t *testing.T, before findings) findings {
	sc := loadScenario(t)
	const usualOverFloor = 1.4
	s := &study{gap: cmp.Or(*studyGap, scenario.Seconds(sc.Job.ComputeS)), floors: map[float64]float64{}}
	s.allowed = scenario.Seconds(sc.Job.BackwardS + usualOverFloor*s.floor(sc.Members(), 0)).Round(100 * time.Millisecond)
	got := findings{Worlds: make([]worldFindings, *studyWorlds), Setup: fmt.Sprintf("%s at 1/%g, %g of its bytes as %s %s, %d relays, %d hosts, lanes of %g Mbit/s, gaps of %v",
		sc.Name, *scenarioScale, *scenarioShare, *scaleCodec, *scaleType, *scaleRelays, *scaleHosts, *scaleLane, s.gap)}
	for _, step := range before.steps() {
		if before.Setup == got.Setup {
			s.floors[step.Start] = step.Floor
		}
	}
	if *studyAccount > 0 {
		s.account = new(account)
		defer s.account.print(*studyAccount)
	}
	t.Run("all", func(t *testing.T) {
		for i := range got.Worlds {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				t.Parallel()
				// Any number of these starts is spread evenly, and fewer worlds are the first of more.
				_, part := math.Modf(float64(i) * math.Phi)
				start := *scenarioStart + math.Round(part*max(sc.PeriodS, 60)*10)/10
				f := measurement{full: sc, scale: *scenarioScale, steps: *scaleSteps, startS: start, study: s}.run(t)
				got.Worlds[i] = worldFindings{Steps: f.steps, Tenants: f.tenants}
				for _, bytes := range f.sent {
					got.Worlds[i].Bytes = append(got.Worlds[i].Bytes, float64(bytes)/f.needed)
				}
			})
		}
	})
	if t.Failed() {
		t.FailNow()
	}
	return got
}

func (f findings) steps() (all []stepFigures) {
	for _, w := range f.Worlds {
		all = append(all, w.Steps...)
	}
	return all
}

func (f findings) print() {
	fmt.Println(f.Setup)
	var syncs [][]float64
	var leasts, floors, commits, tenants []float64
	var held [3]float64
	for i, w := range f.Worlds {
		syncs, tenants = append(syncs, nil), append(tenants, w.Tenants...)
		for _, step := range w.Steps {
			syncs[i], floors, commits = append(syncs[i], step.Sync), append(floors, step.Floor), append(commits, step.Commit)
			leasts = append(leasts, step.Least)
			for k, at := range step.Held {
				held[k] += at / float64(len(f.Worlds)*len(w.Steps))
			}
		}
		fmt.Printf("from %5.1f s: %.2f", w.Steps[0].Start, syncs[i])
		for k, step := range w.Steps {
			if step.Moved != w.Steps[max(k, 1)-1].Moved || (k == 0 && step.Moved > 0) {
				fmt.Printf(", %d moved after step %d", step.Moved, k)
			}
		}
		fmt.Println()
	}
	all := slices.Concat(syncs...)
	fmt.Printf("%d steps: sync %.3f ± %.3f s, worst %.2f, commit %.3f, least %.3f, floor %.3f\n", len(all), meanOf(all), errorOfGroups(syncs), slices.Max(all), meanOf(commits), meanOf(leasts), meanOf(floors))
	fmt.Printf("results are held by half of the hosts at %.3f s, by nine in ten at %.3f, and by the last at %.3f\n", held[0], held[1], held[2])
	purposes, total := "", 0.0
	for p := range f.Worlds[0].Bytes {
		var bytes float64
		for _, w := range f.Worlds {
			bytes += w.Bytes[p] / float64(len(f.Worlds))
		}
		purposes, total = fmt.Sprintf("%s %v %.3f", purposes, mesh.Purpose(p), bytes), total+bytes
	}
	fmt.Printf("bytes %.3f:%s\n", total, purposes)
	if len(tenants) > 0 {
		fmt.Printf("tenants keep %.2f, the least %.2f\n", meanOf(tenants), slices.Min(tenants))
	}
}

// compare pairs the steps that both studies have.
func (f findings) compare(t *testing.T, before findings) {
	if f.Setup != before.Setup {
		fmt.Println("the other study was of", before.Setup)
	}
	var changes [][]float64
	var old, bytes []float64
	faster := 0
	for i := range min(len(f.Worlds), len(before.Worlds)) {
		a, b := before.Worlds[i], f.Worlds[i]
		changes = append(changes, nil)
		for k := range min(len(a.Steps), len(b.Steps)) {
			if math.Abs(a.Steps[k].Start-b.Steps[k].Start) > 0.01 {
				t.Fatal("the two studies' steps begin at different points; give both the same -scenario, -start and -gap")
			}
			changes[i], old = append(changes[i], b.Steps[k].Sync-a.Steps[k].Sync), append(old, a.Steps[k].Sync)
			if b.Steps[k].Sync < a.Steps[k].Sync {
				faster++
			}
		}
		bytes = append(bytes, sumOf(b.Bytes)-sumOf(a.Bytes))
	}
	change := meanOf(slices.Concat(changes...))
	fmt.Printf("%d pairs, against %.3f s: sync %+.3f ± %.3f s (%+.1f%%), %d faster; bytes %+.3f ± %.3f\n",
		len(old), meanOf(old), change, errorOfGroups(changes), 100*change/meanOf(old), faster, meanOf(bytes), errorOfMean(bytes))
}

func sumOf(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

func meanOf(values []float64) float64 { return sumOf(values) / float64(len(values)) }

func errorOfMean(values []float64) float64 {
	mean, n, squares := meanOf(values), float64(len(values)), 0.0
	for _, v := range values {
		squares += (v - mean) * (v - mean)
	}
	return math.Sqrt(squares / max(n-1, 1) / n)
}

// errorOfGroups is the larger of the standard errors by step and by world, since a world's steps may share their luck.
func errorOfGroups(groups [][]float64) float64 {
	var means []float64
	for _, g := range groups {
		means = append(means, meanOf(g))
	}
	return max(errorOfMean(slices.Concat(groups...)), errorOfMean(means))
}
