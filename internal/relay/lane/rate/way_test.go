package rate

import (
	"slices"
	gotest "testing" // a mode has that name
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestTCPHasOneTrialAnHourWhereUDPMayBeLimited(t *gotest.T) {
	const udp, tcp = mesh.OverUDP, mesh.OverTCP
	for name, c := range map[string]struct {
		carries                    [2]float64 // MB/s on each way
		policed, bypassed, tenants bool
		step                       time.Duration
		want                       []mesh.Way
	}{
		"no limit":                     {[2]float64{10, 10}, false, false, false, 8 * time.Second, []mesh.Way{udp}},
		"a policer for all traffic":    {[2]float64{4, 9}, true, false, false, 8 * time.Second, []mesh.Way{udp, tcp, udp}},
		"one for UDP":                  {[2]float64{1, 7}, true, false, false, 8 * time.Second, []mesh.Way{udp, tcp}},
		"that, and short steps":        {[2]float64{1, 7}, true, false, false, 3 * time.Second, []mesh.Way{udp, tcp}},
		"a queue for UDP":              {[2]float64{4, 9}, false, true, false, time.Second, []mesh.Way{udp, tcp}},
		"a queue that only pings pass": {[2]float64{9, 10}, false, true, false, time.Second, []mesh.Way{udp, tcp, udp}},
		"tenants":                      {[2]float64{1, 7}, true, false, true, 8 * time.Second, []mesh.Way{udp}},
	} {
		l := NewLink(mesh.Link{}, new(Budget))
		for hour := range 2 {
			var got []mesh.Way
			for end := l.trunk.Clock + wayLife/2; l.trunk.Clock < end; l.trunk.Clock += decideTime {
				way := l.ways.present
				got = slices.Compact(append(got, way))
				l.capacity, l.mode, l.dropping = c.carries[way]*1e6, own, 0
				if c.policed {
					l.dropping = time.Second
				}
				if c.tenants {
					l.mode = shared
				}
				if l.trunk.Clock%(25*time.Second) < c.step {
					l.fullAt = l.trunk.Clock
					l.Compare(l.capacity, way == tcp, c.bypassed)
				} else {
					l.Compare(0, way == tcp, false)
				}
			}
			if _, _, limited := l.LimitsUDP(); !slices.Equal(got, c.want) || limited != (c.want[len(c.want)-1] == tcp) {
				t.Errorf("%s, in hour %d: took ways %v, want %v; UDP is said to be limited: %v", name, hour, got, c.want, limited)
			}
			l.trunk.Clock += wayLife
			l.Compare(0, false, false)
		}
	}
}

// An all-reduce feeds a link no faster than the link back delivers, and that may have its own trial later.
func TestATrialWaitsForWorkThatCanShowSomething(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
		delivered, way := 2e6, l.ways.present
		l.capacity, l.mode, l.dropping = 10e6, own, 0
		if way == mesh.OverUDP {
			l.capacity, l.dropping, l.fullAt = delivered, time.Second, l.trunk.Clock
		} else if l.trunk.Clock > 30*time.Second {
			delivered = l.capacity
		}
		l.Compare(delivered, way == mesh.OverTCP, false)
	}
	if _, _, chosen := l.LimitsUDP(); !chosen {
		t.Error("it did not choose TCP")
	}
}

// A black hole's losses once passed for a policer's, and the link then stayed on TCP for good, with no warning.
func TestALinkThatWorkDoesNotFillKeepsToUDP(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	var overTCP time.Duration
	for ; l.trunk.Clock < 5*time.Minute; l.trunk.Clock += decideTime {
		l.capacity, l.mode, l.dropping = 10e6, own, time.Second
		if l.ways.present == mesh.OverTCP {
			overTCP += decideTime
		}
		l.Compare(2e6, l.ways.present == mesh.OverTCP, l.trunk.Clock == time.Minute)
	}
	if overTCP == 0 || overTCP > vainWork+time.Second {
		t.Errorf("after one false sign, TCP carried for %v", overTCP)
	}
}

// At rest the lead decides only twice a second, which must not make a gap seem short.
func TestAGapBetweenShortStepsIsAPause(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	l.capacity, l.mode, l.dropping = 4e6, own, time.Second
	for l.trunk.Clock < time.Minute {
		if l.trunk.Clock%(10*time.Second) < 3500*ms {
			l.fullAt = l.trunk.Clock
			l.trunk.Clock += decideTime
			l.Compare(l.capacity, false, false)
		} else {
			l.trunk.Clock += time.Second / 2
			l.Compare(0, false, false)
		}
		if l.ways.present != mesh.OverUDP {
			t.Fatalf("the trial began at %v", l.trunk.Clock)
		}
	}
}

// Lanes fall back to TCP by themselves when UDP fails for a while.
func TestWhatTCPCarriesOutsideATrialCountsForNothing(t *gotest.T) {
	l := NewLink(mesh.Link{}, new(Budget))
	for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
		l.capacity, l.mode, l.dropping, l.fullAt = 10e6, own, time.Second, l.trunk.Clock
		l.Compare(l.capacity, true, true)
	}
	if l.ways.present != mesh.OverUDP {
		t.Error("it chose TCP")
	}
}

// As when the MTU falls too low: UDP's capacity collapses, TCP wins a trial, and only then is UDP found to be down.
func TestAChoiceMadeAsUDPFailedIsDropped(t *gotest.T) {
	for down, kept := range map[time.Duration]bool{0: true, trialTime / 4: true, trialTime: false} {
		l := NewLink(mesh.Link{}, new(Budget))
		for ; l.trunk.Clock < time.Minute; l.trunk.Clock += decideTime {
			overTCP := l.ways.present == mesh.OverTCP
			l.capacity, l.mode, l.fullAt = 1e6, own, l.trunk.Clock
			if overTCP {
				l.capacity = 4e6
			}
			l.Compare(l.capacity, overTCP, l.trunk.Clock == 10*time.Second)
			l.NoteAlone(l.trunk.Clock >= 30*time.Second && l.trunk.Clock < 30*time.Second+down)
		}
		if _, _, chosen := l.LimitsUDP(); chosen != kept {
			t.Errorf("after UDP was down for %v, it is said to be limited: %v", down, chosen)
		}
	}
}
