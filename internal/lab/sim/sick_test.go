package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// namedWithin is the promise to operators.
const namedWithin = 10 * time.Second

// named returns the machines that the table says are ill, as the last site's first host has it.
func (s *script) named() (texts []string) {
	for _, row := range s.hostAt[s.sites()-1][0].process.host.core.Access.Table {
		for _, p := range diagnosis.Explain(row.Work.Diagnoses, func(site mesh.Site) string { return fmt.Sprint(site) }) {
			if p.Code == diagnosis.RelaySick || p.Code == diagnosis.HostSlow {
				texts = append(texts, p.Text)
			}
		}
	}
	return texts
}

// beginLong is begin, for the tests that need half a minute of traffic.
func beginLong(t *testing.T, cfg config) *script {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	return begin(t, cfg)
}

// watch lets time pass, and checks something all the while.
func (s *script) watch(d time.Duration, check func()) {
	s.t.Helper()
	for end := s.now + d; s.now < end; s.wait(10 * time.Millisecond) {
		check()
	}
}

// diagnosed demands that a machine is named in time, rightly and alone, and stays so.
func (s *script) diagnosed(m *machine, symptom string) {
	s.t.Helper()
	began := s.now
	s.watch(2*namedWithin, func() {
		named := s.named()
		s.expect(len(named) == 1 || (len(named) == 0 && s.now-began < namedWithin), "named: %q", named)
		for _, text := range named {
			s.expect(strings.HasPrefix(text, m.String()) && strings.Contains(text, symptom), "named: %q", named)
		}
	})
}

// shunned returns the relays that any host avoids.
func (s *script) shunned() (relays []*machine) {
	for _, host := range s.live(hostRole) {
		for _, r := range host.host.core.Access.Relays() {
			if m := s.relayAt[host.site][r.ID]; r.Sick() && !slices.Contains(relays, m) {
				relays = append(relays, m)
			}
		}
	}
	return relays
}

// forwarded returns the bytes that a relay has handed to lanes and hosts.
func forwarded(m *machine) uint64 { return sent(m) + m.process.relay.core.Stats().Delivered }

func sent(m *machine) (total uint64) {
	for _, bytes := range m.process.relay.core.Stats().Sent {
		total += bytes
	}
	return total
}

var illnesses = []struct {
	name, symptom string
	begin         func(*script, *machine)
}{
	{"1% loss", "loses", func(s *script, m *machine) { s.loseAt(m, 0.01) }},
	{"5% loss", "loses", func(s *script, m *machine) { s.loseAt(m, 0.05) }},
	{"slow", "slower network", func(s *script, m *machine) { s.slow(m, 1.25e6) }},
	{"late", "300 ms later", func(s *script, m *machine) { s.delayAt(m, 300*time.Millisecond) }},
	{"starved", "CPU", func(s *script, m *machine) { s.starve(m, 0.95) }},
}

func TestASickRelayIsAvoidedAndNamedUntilItRecovers(t *testing.T) {
	for _, illness := range illnesses {
		for _, c := range []struct {
			relays, victim int
			idle           bool
		}{{4, 0, false}, {3, 1, false}, {2, 0, false}, {2, 1, true}, {6, 0, true}} {
			t.Run(fmt.Sprintf("%s/%+v", illness.name, c), func(t *testing.T) {
				t.Parallel()
				s := beginLong(t, cluster(3, c.relays, 1))
				if !c.idle {
					s.commits(s.train(1<<20, training{compute: time.Second}), 1)
				}
				m := s.relayAt[0][c.victim]
				illness.begin(s, m)
				s.diagnosed(m, illness.symptom)

				before := forwarded(m)
				s.watch(namedWithin, func() { s.expect(slices.Equal(s.shunned(), []*machine{m}), "shunned: %v", s.shunned()) })
				s.expect(forwarded(m) == before, "it still forwarded %d bytes", forwarded(m)-before)

				s.cure(m)
				s.until("its name is cleared", func() bool { return len(s.shunned())+len(s.named()) == 0 })
				s.until("it is used again", func() bool { return forwarded(m) > before })
				s.end()
			})
		}
	}
}

func TestTroubleThatSparesTheLANIsFoundOnTheLanes(t *testing.T) {
	for _, illness := range illnesses {
		if illness.name != "5% loss" && illness.name != "late" {
			continue
		}
		t.Run(illness.name, func(t *testing.T) {
			t.Parallel()
			s := beginLong(t, cluster(4, 2, 1))
			s.commits(s.train(2<<20, training{}), 1)
			// Of two relays, one carries two of the three trunks.
			m := slices.MaxFunc(s.relayAt[0], func(a, b *machine) int { return cmp.Compare(sent(a), sent(b)) })
			m.ill.wanOnly = true
			illness.begin(s, m)
			s.diagnosed(m, "other sites")
			before := sent(m)
			s.wait(2 * time.Second)
			s.expect(sent(m) == before, "it still sent %d bytes", sent(m)-before)
			s.end()
		})
	}
}

// Its answers used to fall so far behind that it passed for dead, and went on leading its site.
func TestALeadTooSlowEvenForItsCheckupsIsReplaced(t *testing.T) {
	s := beginLong(t, cluster(6, 2, 1))
	job := s.train(100<<10, training{})
	s.commits(job, 1)
	m := s.relayAt[0][0]
	s.slow(m, 100e3)
	s.wait(namedWithin)
	s.watch(namedWithin, func() { s.expect(slices.Equal(s.shunned(), []*machine{m}), "shunned: %v", s.shunned()) })
	s.commits(job, 3)
}

func TestTheLeastSickRelayIsUsed(t *testing.T) {
	s := beginLong(t, cluster(2, 3, 1))
	job := s.train(1<<20, training{compute: time.Second})
	for id, loss := range []float64{0.08, 0.01, 0.08} {
		s.loseAt(s.relayAt[0][id], loss)
	}
	s.wait(namedWithin)
	s.expect(slices.Equal(s.shunned(), []*machine{s.relayAt[0][0], s.relayAt[0][2]}), "shunned: %v", s.shunned())
	s.commits(job, 2)
	s.end()
}

func TestASickRelayThatIsTheOnlyWayIsUsed(t *testing.T) {
	s := beginLong(t, cluster(2, 2, 1))
	job := s.train(100<<10, training{compute: time.Second})
	s.delayAt(s.relayAt[0][0], 100*time.Millisecond)
	s.narrow(s.relayAt[0][0], s.relayAt[1][1])
	s.wait(namedWithin)
	s.commits(job, 3)
	s.end()
}

func TestALoneRelayLeavesASickPartner(t *testing.T) {
	cfg := cluster(2, 2, 1)
	cfg.relays[1] = 1
	s := beginLong(t, cfg)
	s.delayAt(s.relayAt[0][0], 300*time.Millisecond)
	s.diagnosed(s.relayAt[0][0], "later")
	partner := s.relayAt[1][0].process.relay.pairings[0].partner
	s.expect(partner == s.relayAt[0][1].process, "its partner is %v", partner)
}

func TestARelayThatKeepsRelapsingIsKeptOut(t *testing.T) {
	s := beginLong(t, cluster(2, 3, 1))
	s.train(1<<20, training{})
	m, returns := s.relayAt[0][1], 0
	for end := s.now + time.Minute; s.now < end; returns++ {
		s.delayAt(m, 100*time.Millisecond)
		s.until("it is shunned", func() bool { return len(s.shunned()) > 0 })
		s.cure(m)
		s.until("it is tried again", func() bool { return len(s.shunned()) == 0 })
	}
	s.expect(returns <= 6, "it came back %d times in a minute", returns)
}

func TestWhatIsNotAMachinesFaultCondemnsNone(t *testing.T) {
	for name, trouble := range map[string]func(*script){
		"a storm on the links": func(s *script) { s.draws.storm() },
		"a cut link":           func(s *script) { s.cutLink(0, 1, true) },
		"a broken cable":       func(s *script) { s.estrange(s.relayAt[0][0], s.relayAt[0][1]) },
		"a paused host":        func(s *script) { s.pause(s.hostAt[0][0]) },
		"a lossy host":         func(s *script) { s.loseAt(s.hostAt[0][0], 0.05) },
		"a late host":          func(s *script) { s.delayAt(s.hostAt[0][0], 300*time.Millisecond) },
		"crowded machines": func(s *script) {
			for _, p := range slices.Concat(s.live(relayRole), s.live(hostRole)) {
				s.stall(p.machine, 15*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := beginLong(t, cluster(3, 3, 2))
			s.commits(s.train(1<<20, training{compute: time.Second}), 1)
			trouble(s)
			s.wait(2 * time.Second) // a relay that falls silent is avoided, until it is known to be out of reach
			s.watch(2*namedWithin, func() {
				s.expect(len(s.named())+len(s.shunned()) == 0, "named: %q; shunned: %v", s.named(), s.shunned())
			})
		})
	}
}

// A chunk whose packets a link loses several times over is rightly sent again. So where
// links lose any, the count is of what the slow host gets twice or sends again.
func TestASlowHostIsNamedAndSentNothingTwice(t *testing.T) {
	t.Run("links lose packets", func(t *testing.T) {
		slowOneHost(t, cluster(4, 2, 2), func(_ *script, slow *machine) uint64 {
			stats := slow.process.host.core.Stats()
			return stats.Duplicates + stats.Resent
		})
	})
	t.Run("they lose none", func(t *testing.T) {
		cfg := cluster(4, 2, 2)
		sound := cfg.link(0, 1)
		sound.loss = 0
		cfg.link = func(int, int) linkSpec { return sound }
		slowOneHost(t, cfg, func(s *script, _ *machine) uint64 { return s.stats().Duplicates })
	})
}

func slowOneHost(t *testing.T, cfg config, twice func(s *script, slow *machine) uint64) {
	s := beginLong(t, cfg)
	job := s.train(4<<20, training{compute: time.Second})
	s.commits(job, 1)
	m := s.hostAt[1][1]
	before := twice(s, m)
	s.slow(m, 1e6)
	s.diagnosed(m, "too slow")
	s.expect(twice(s, m) == before, "%d messages arrived twice", twice(s, m)-before)
	s.expect(len(s.shunned()) == 0, "shunned: %v", s.shunned())
	s.cure(m)
	s.until("its name is cleared", func() bool { return len(s.named()) == 0 })
	s.end()
}
