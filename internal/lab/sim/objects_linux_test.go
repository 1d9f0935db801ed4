package sim

import (
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

var objectMB = flag.Float64("object", 0, "measure how long an object of so many MB takes to reach every other site of -scenario")

// eachOrigin makes each site the origin in turn, at another point of the traces.
func eachOrigin(t *testing.T, measure func(t *testing.T, sc *scenario.Scenario, origin int, start float64)) {
	if *objectMB == 0 {
		t.Skip("give -object and -scenario to measure")
	}
	full, err := scenario.Load(*scenarioName)
	if seed, notSeed := strconv.ParseUint(*scenarioName, 10, 64); notSeed == nil {
		full = scenario.Corpus(seed)
	} else if err != nil {
		t.Fatal(err)
	}
	sc := full.Scale(*scenarioScale)
	for origin := range min(len(sc.Sites), 6) {
		t.Run(sc.Sites[origin].Name, func(t *testing.T) {
			t.Parallel()
			measure(t, sc, origin, *scenarioStart+float64(47*origin))
		})
	}
}

func beginAt(t *testing.T, sc *scenario.Scenario, start float64) *script {
	cfg := cluster(len(sc.Sites), 4, 1)
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, start) }
	s := &script{newWorld(scriptSeed(), cfg), t}
	s.addUplinks(sc)
	s.bootUntilReady()
	s.newStriker(sc).followTraces(func(at time.Duration) float64 { return start + at.Seconds() })
	s.addWeather(sc)
	s.wait(3 * time.Second)
	return s
}

// TestObjectTimes is a measurement, not a check.
func TestObjectTimes(t *testing.T) {
	eachOrigin(t, func(t *testing.T, sc *scenario.Scenario, origin int, start float64) {
		s, size := beginAt(t, sc, start), *objectMB*1e6
		floor := spreadFloor(sc, origin, start+s.now.Seconds(), size)
		took, copies := s.send(s.hostAt[origin][0], int(size), s.others(s.hostAt[origin][0], 1))
		bytes := 0.0
		for _, some := range copies {
			bytes += some / float64(len(sc.Sites)-1)
		}
		t.Logf("took %.2f s, floor %.2f s, limit %.2f s, bytes %.3f (copies %.3f)", took, floor, 1.25*floor+0.5, bytes, copies)
	})
}

// spreadFloor returns the seconds until every cut between the origin and some other sites has carried size bytes. It knows no uplinks.
func spreadFloor(sc *scenario.Scenario, origin int, start, size float64) (floor float64) {
	const step = 0.01
	for near := range 1<<len(sc.Sites) - 1 {
		took := 0.0
		for left := size; left > 0 && near>>origin&1 == 1; took += step {
			for _, l := range sc.Links {
				if from, to := ends(sc, l.From, l.To); near>>from&1 == 1 && near>>to&1 == 0 {
					mbps, _ := l.Mbps.At(start+took, sc.PeriodS)
					left -= mbps * bytesPerMbit * step
				}
			}
		}
		floor = max(floor, took)
	}
	return floor
}

func TestAnObjectGivesWayToStepsAndStillAdvances(t *testing.T) {
	for _, uplinks := range []bool{false, true} {
		t.Run(fmt.Sprint("uplinks ", uplinks), func(t *testing.T) {
			c := beginCloud(t, uplinks, uplinks)
			size := 8 << 20
			if !uplinks {
				size *= 2
			}
			c.step(size)
			alone := c.step(size)
			object := c.offer(c.hostAt[0][0].process, 1<<30, c.others(c.hostAt[0][0], 1))
			object.invite()
			c.wait(2 * time.Second)
			one := object.objects[c.hostAt[1][0].process]
			before := one.Held()
			took := c.job.step(size, 4, 0).Seconds()
			beside, held := float64(size)/took/cloudRate, float64(one.Held()-before)/took/cloudRate
			t.Logf("steps at %.3f of a link alone, and %.3f beside the object, which had %.2f", alone, beside, held)
			c.expect(beside > alone/1.1, "the object slowed the step by over a tenth")
			c.expect(held > 0.02, "the object stood still")
		})
	}
}

// TestStepsBesideAnObject is a measurement, not a check: one step at the same point of the traces, without an object under way and with one.
func TestStepsBesideAnObject(t *testing.T) {
	eachOrigin(t, func(t *testing.T, sc *scenario.Scenario, origin int, start float64) {
		var took [2]float64
		for objects := range took {
			s := beginAt(t, sc, start)
			job, from := s.joinBulk(), s.hostAt[origin][0]
			job.step(int(sc.Job.Bytes)/4, 4, 0)
			if objects > 0 {
				s.offer(from.process, int(*objectMB*1e6), s.others(from, 1)).invite()
			}
			s.wait(1500 * time.Millisecond)
			took[objects] = job.step(int(*scenarioShare*float64(sc.Job.Bytes)), 4, 0).Seconds()
		}
		t.Logf("alone %.2f s, beside %.2f s", took[0], took[1])
	})
}
