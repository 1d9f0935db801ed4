package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// told returns the subjects of a diagnosis, in the first site's row.
func (s *script) told(code mesh.Code) (subjects []mesh.Subject) {
	for _, d := range s.hostAt[0][0].process.host.core.Access.Table[0].Work.Diagnoses {
		if d.Code == code {
			subjects = append(subjects, d.Subject)
		}
	}
	return subjects
}

// The first site's links could carry 20 MB/s each way, and its relays only 7.5.
func TestRelaysThatAreFullSlowAStepInProportion(t *testing.T) {
	const linkRate, together, size = 10e6, 15e6, 8 << 20
	card := func(rate float64) scenario.Illness { return scenario.Illness{Mbps: rate / bytesPerMbit} }
	for name, c := range map[string]struct {
		relays []scenario.Illness
		weak   []mesh.Subject
	}{
		"cards":         {relays: []scenario.Illness{card(5e6), card(5e6), card(5e6)}},
		"unequal cards": {[]scenario.Illness{card(6.5e6), card(2e6), card(6.5e6)}, []mesh.Subject{mesh.RelaySubject(0, 1)}},
		"a lone relay":  {relays: []scenario.Illness{card(15e6)}},
		"kernels":       {relays: slices.Repeat([]scenario.Illness{{PPS: 2 * 5e6 / packetSize}}, 3)},
		"stolen time":   {relays: slices.Repeat([]scenario.Illness{{Mbps: 10e6 / bytesPerMbit, Stolen: 0.5}}, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := cluster(3, len(c.relays), 2)
			spec := cfg.link(0, 1)
			spec.capacity, cfg.laneRate = linkRate, together/2/float64(len(c.relays))
			cfg.link = func(int, int) linkSpec { return spec }
			s := beginLong(t, cfg)
			job := s.joinBulk()
			s.wait(2 * time.Second)
			for id, limit := range c.relays {
				s.sicken(s.relayAt[0][id], limit)
			}
			least := seconds(2 * size / together) // its input goes out, and its result comes in
			for step := range 6 {
				took := job.step(size, 4, 0)
				t.Logf("step %d takes %v for %v", step, took, least)
				s.expect(took < 2*least || step == 0, "step %d took %v, where the relays need %v", step, took, least)
				s.expect(len(s.shunned())+len(s.named()) == 0, "shunned: %v; named: %q", s.shunned(), s.named())
				s.wait(time.Second)
			}
			for to, l := range s.hostAt[0][0].process.host.core.Access.Table[0].Links[1:] {
				s.expect(!l.Shared() && l.Capacity > linkRate/2, "the link to site %d is believed to be %+v", to+1, l)
			}
			s.expect(len(s.told(diagnosis.RelaysFull)) == 1, "nobody is told that the relays are full")
			s.expect(slices.Equal(s.told(diagnosis.RelayWeak), c.weak), "called weak: %v", s.told(diagnosis.RelayWeak))

			for _, m := range s.relayAt[0] {
				s.cure(m)
			}
			for range 8 {
				job.step(size, 4, 0)
			}
			s.expect(job.step(size, 4, 0) < least, "steps are still slow")
			s.until("the warnings end", func() bool { return len(s.told(diagnosis.RelaysFull))+len(s.told(diagnosis.RelayWeak)) == 0 })
		})
	}
}
