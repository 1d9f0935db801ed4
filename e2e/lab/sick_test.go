//go:build e2e

package lab_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/diagnosis"
)

// blamedOnly demands that no other machine or link was ever named.
func (l *loaded) blamedOnly(subject string) {
	l.t.Helper()
	for _, incident := range l.state().Incidents {
		if incident.Subject != subject {
			l.t.Errorf("the page also said: %s", incident.Text)
		}
	}
}

func TestASickRelayIsNamed(t *testing.T) {
	for _, c := range []struct{ fault, subject, says string }{
		{"loss relay/a/0 --pct 1", "relay a/0", "loses"},
		{"loss relay/b/1 --pct 5", "relay b/1", "loses"},
		{"slow relay/b/0 --mbps 10", "relay b/0", "slower network"},
		{"delay relay/a/0 --ms 300", "relay a/0", "ms later"},
		{"starve relay/c/0 --pct 95", "relay c/0", "CPU"},
	} {
		t.Run(c.fault, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t)
			fault := l.do(t, "fault", strings.Fields(c.fault)...)
			l.awaitNamed(diagnosis.RelaySick, c.subject)
			l.awaitProblem(c.says)
			l.awaitSteps(1)
			l.do(t, "undo", fault)
			l.awaitNoProblem()
			l.blamedOnly(c.subject)
			l.finish()
		})
	}
}

func TestASlowHostIsNamedAndHoldsStepsBack(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Bytes, sc.Job.Rings = 16_000_000, 4
	for i := range sc.Links {
		sc.Links[i].Mbps[0].Mbps = 100
	}
	l := startLoadedOn(t, sc, "--compute", "1")
	fault := l.do(t, "fault", "slow", "host/b/1", "--mbps", "20")
	l.awaitNamed(diagnosis.HostSlow, "host b/1")
	eventually(t, "it holds a step back", func() bool {
		return slices.ContainsFunc(l.state().Steps, func(s watch.Step) bool { return s.HeldBy == "host b/1" })
	})
	eventually(t, "braid why names it, from another site", func() bool {
		text, _ := l.braidOn("c", "why")
		return strings.Contains(text, "Why: host b/1 had a slow network") && strings.Contains(text, "held its whole result")
	})
	l.do(t, "undo", fault)
	l.awaitNoProblem()
	l.blamedOnly("host b/1")
	l.finish()
}
