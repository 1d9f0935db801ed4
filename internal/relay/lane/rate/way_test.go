package rate

import (
	"slices"
	gotest "testing" // a mode has that name
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestEachWayGetsOneTurnAnHour(t *gotest.T) {
	const few, many, tcp = mesh.FewPorts, mesh.ManyPorts, mesh.OverTCP
	for name, c := range map[string]struct {
		carries [3]float64 // MB/s on each way; at 10 the link itself is full, and queues
		tenants bool
		step    time.Duration
		want    []mesh.Way
	}{
		"no policer":           {[3]float64{10, 10, 10}, false, 8 * time.Second, []mesh.Way{few}},
		"one for all traffic":  {[3]float64{4, 5, 9}, false, 8 * time.Second, []mesh.Way{few, many, tcp, few}},
		"one for each flow":    {[3]float64{2, 10, 10}, false, 8 * time.Second, []mesh.Way{few, many}},
		"that, and one in all": {[3]float64{2, 6, 6}, false, 8 * time.Second, []mesh.Way{few, many, tcp, many}},
		"one for UDP":          {[3]float64{1, 1, 7}, false, 8 * time.Second, []mesh.Way{few, many, tcp}},
		"short steps":          {[3]float64{4, 5, 9}, false, 3 * time.Second, []mesh.Way{few}},
		"tenants":              {[3]float64{1, 1, 7}, true, 8 * time.Second, []mesh.Way{few}},
	} {
		l := NewLink(mesh.Link{}, new(Budget))
		for hour := range 2 {
			var got []mesh.Way
			for end := l.trunk.Clock + wayLife/2; l.trunk.Clock < end; l.trunk.Clock += decideTime {
				way := l.ways.present
				got = slices.Compact(append(got, way))
				l.capacity, l.mode, l.dropping = c.carries[way]*1e6, own, 0
				if c.carries[way] < 10 {
					l.dropping = time.Second
				}
				if c.tenants {
					l.mode = shared
				}
				if l.trunk.Clock%(25*time.Second) < c.step {
					l.fullAt = l.trunk.Clock
					l.Compare(l.capacity, way == tcp)
				} else {
					l.Compare(0, way == tcp)
				}
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s, in hour %d: took ways %v, want %v", name, hour, got, c.want)
			}
			l.trunk.Clock += wayLife
			l.Compare(0, false)
		}
	}
}

// An all-reduce feeds a link no faster than the link back delivers, and that may have its own turn later.
func TestATurnWaitsForWorkThatCanShowSomething(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
		delivered := 2e6
		l.capacity, l.mode, l.dropping = 10e6, own, 0
		if l.ways.present == mesh.FewPorts {
			l.capacity, l.dropping, l.fullAt = delivered, time.Second, l.trunk.Clock
		} else if l.trunk.Clock > 30*time.Second {
			delivered = l.capacity
		}
		l.Compare(delivered, false)
	}
	if l.ways.best != mesh.ManyPorts {
		t.Errorf("it chose way %v", l.ways.best)
	}
}

// At rest the lead decides only twice a second, which must not make a gap seem short.
func TestAGapBetweenShortStepsIsAPause(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	l.capacity, l.mode, l.dropping = 4e6, own, time.Second
	for l.trunk.Clock < time.Minute {
		if l.trunk.Clock%(10*time.Second) < 3500*ms {
			l.trunk.Clock += decideTime
			l.Compare(l.capacity, false)
		} else {
			l.trunk.Clock += time.Second / 2
			l.Compare(0, false)
		}
		if l.ways.policed > 0 {
			t.Fatalf("the turns began at %v", l.trunk.Clock)
		}
	}
}

// Lanes fall back to TCP by themselves when UDP fails for a while.
func TestWhatTCPCarriesInAnotherWaysTurnCountsForNothing(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	var fellBack time.Duration
	for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
		l.capacity, l.mode, l.dropping, l.fullAt = 2e6, own, time.Second, l.trunk.Clock
		overTCP := l.ways.policed > 0 && fellBack < 5*time.Second
		if overTCP {
			fellBack, l.capacity = fellBack+decideTime, 10e6
		}
		if l.ways.present != mesh.FewPorts {
			l.capacity, l.dropping = 10e6, 0
		}
		l.Compare(l.capacity, overTCP)
	}
	if l.ways.best != mesh.ManyPorts {
		t.Errorf("it chose way %v", l.ways.best)
	}
}

// Where the work is the limit, TCP may be as fast as many ports, and yet neither full nor thrice as fast as few.
func TestTCPsTurnEndsOnceManyPortsHaveWon(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
		way, delivered := l.ways.present, 5e6
		if way == mesh.FewPorts {
			delivered = 2e6
		}
		l.capacity, l.mode, l.dropping = delivered, own, time.Second
		if way != mesh.OverTCP {
			l.fullAt = l.trunk.Clock
		}
		l.Compare(delivered, way == mesh.OverTCP)
	}
	if l.ways.present != mesh.ManyPorts || l.ways.chosen == 0 {
		t.Errorf("after a minute it is on way %v", l.ways.present)
	}
}
