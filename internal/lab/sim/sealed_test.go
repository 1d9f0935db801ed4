package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

func TestLateAmidRelayFaultSeeds(t *testing.T) {
	runSomeSeeds(t, *seedCount/20, runLateAmidRelayFaults)
}

// runLateAmidRelayFaults is RunGraces while most relays die together, for good or to come back with any disk.
// Every host is up, and each site's first relay. So the job must neither be lost, nor need the operator.
func runLateAmidRelayFaults(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 36))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 3 || len(cfg.hosts) > 4 {
		cfg = randomConfig(r)
	}
	for site := range cfg.hosts {
		cfg.hosts[site], cfg.relays[site] = oneOf(r, 1, 1, 2), oneOf(r, 2, 3, 3)
	}
	w := newWorld(seed, cfg)
	w.log = log
	j := w.randomElasticJob()
	j.cfg.MinSites = 2
	j.drawGrace(r)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false

	const length = 8 * time.Second
	w.spoil = oneOf(r, nil, func(*machine) (panel.Memory, bool) { return panel.Memory{}, true })
	for range oneOf(r, 1, 2, 4) {
		at, spread, lasts := w.between(time.Second, length-time.Second), oneOf(r, time.Millisecond, 300*time.Millisecond), oneOf(r, time.Second, 4*length)
		for _, relays := range w.relayAt {
			for _, m := range relays[1:] {
				w.strike(at+w.between(0, spread), w.between(0, lasts), func() func() {
					w.kill(m)
					return func() { w.start(m) }
				})
			}
		}
	}
	result, err := w.play(length)
	if err == nil && result.Lost+result.Waits > 0 {
		err = fmt.Errorf("every host is up, but the job was lost or needed the operator: %+v", result)
	}
	return result, err
}
