package planner

import (
	"math/rand/v2"
	"testing"
	"time"
)

// watchSwings shows 30 links for a minute of work. Each is drawn anew, 1 or 0.15, once in about so long.
// It returns the mean square error of the readings and of the forecasts, against the capacities a second later.
func watchSwings(every time.Duration) (s swings, read, forecast float64) {
	const period, later = 100 * time.Millisecond, 10
	rng, truth := rand.New(rand.NewPCG(1, 2)), make([]float64, 30)
	var readings, forecasts [][]float64
	for n := range 600 {
		net := &network{up: make([]bool, len(truth))}
		for l := range truth {
			if n == 0 || rng.Float64() < float64(period)/float64(every) {
				truth[l] = []float64{1, 0.15}[rng.IntN(2)]
			}
			net.up[l], net.capacity = true, append(net.capacity, truth[l])
		}
		readings = append(readings, append([]float64(nil), truth...))
		s.forecast(time.Unix(0, 0).Add(time.Duration(n)*period), net, true)
		forecasts = append(forecasts, net.capacity)
		for l := 0; n >= later && l < len(truth); l++ {
			a, b := readings[n-later][l]-truth[l], forecasts[n-later][l]-truth[l]
			read, forecast = read+a*a, forecast+b*b
		}
	}
	return s, read, forecast
}

func TestLinksThatSwingArePlannedNearerTheirMeans(t *testing.T) {
	s, read, forecast := watchSwings(time.Second)
	if forecast > 0.85*read || s.ahead() < time.Second/2 {
		t.Errorf("the forecasts' error is %.2f of the readings', and leaders are to be %v ahead", forecast/read, s.ahead())
	}
}

func TestLinksThatSeldomChangeArePlannedAsTheyAreRead(t *testing.T) {
	s, read, forecast := watchSwings(time.Minute)
	if forecast > 1.05*read || s.ahead() > 100*time.Millisecond {
		t.Errorf("the forecasts' error is %.2f of the readings', and leaders are to be %v ahead", forecast/read, s.ahead())
	}
}

func TestALinkThatCollapsesAmongOthersThatSwingIsNotPlannedAtItsMean(t *testing.T) {
	s, _, _ := watchSwings(time.Second)
	net := &network{up: make([]bool, len(s.mean)), capacity: make([]float64, len(s.mean))}
	for l := range net.up {
		net.up[l], net.capacity[l] = true, 0.001
	}
	s.forecast(s.at.Add(time.Millisecond), net, true)
	if net.capacity[0] > 0.001*mostReturn {
		t.Errorf("it is planned at %v", net.capacity[0])
	}
}
