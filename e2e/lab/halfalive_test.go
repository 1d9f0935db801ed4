//go:build e2e

package lab_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
)

// Lanes that stay up, or keep coming up, and deliver next to nothing.

func TestTCPStandsInForUDPThatIsNearlyBlocked(t *testing.T) {
	t.Parallel()
	need(t, "nft")
	for _, which := range []string{"limit rate over 2/second", "limit rate over 10/second"} {
		t.Run(which, func(t *testing.T) {
			t.Parallel()
			l := startLoadedOn(t, pair(), "--relays", "1", "--hosts", "1")
			l.shell("nft 'table ip guard { chain in { type filter hook input priority 0; iifname wan udp dport 7400 "+which+" drop; }; }'", "relay/b/0")
			l.awaitSteps(3)
			l.finish()
		})
	}
}

func TestTCPLanesGetThroughANewBlackHole(t *testing.T) {
	t.Parallel()
	l := startLoadedOn(t, pair(), "--relays", "1", "--hosts", "1", "--block-udp")
	l.do(t, "fault", "mtu", "link/a/b", "link/b/a", "--size", "1000")
	l.awaitSteps(3)
	l.finish()
}

func TestRelaysPairAgainAcrossALongRoundTrip(t *testing.T) {
	t.Parallel()
	sc := pair()
	sc.Job.Bytes = 10_000
	l := startLoadedOn(t, sc, "--relays", "1", "--hosts", "1")
	delay := l.do(t, "fault", "delay", "link/a/b", "link/b/a", "--ms", "700")
	l.restart("relay/a/0")
	l.awaitSteps(2)
	l.do(t, "undo", delay)
	l.finish("relay/a/0")
}

func TestATCPLaneComesUpAcrossALongRoundTrip(t *testing.T) {
	t.Parallel()
	sc := pair()
	sc.Job.Bytes = 10_000
	l := startLoadedOn(t, sc, "--relays", "1", "--hosts", "1", "--block-udp")
	delay := l.do(t, "fault", "delay", "link/a/b", "link/b/a", "--ms", "600")
	l.restart("relay/a/0")
	l.awaitSteps(2)
	l.do(t, "undo", delay)
	l.finish("relay/a/0")
}

func TestTCPLanesCarryAStepOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	overAVerySlowLink(t, "2").awaitSteps(1)
}

// It takes 40 to 50 s, and Braid promises no speed. So only a hang may fail it.
func TestFourRelaysTCPLanesCarryAStepOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	l := overAVerySlowLink(t, "4")
	within(t, 4*time.Minute, "a step is done", func() bool { return l.stepsDone() > 0 })
}

func TestManyRelaysTCPLanesCarryAStepOverAVerySlowLink(t *testing.T) {
	known.Issue(t, "tcp-lanes-drown-a-slow-link", "still waiting until 1 more steps are done")
	overAVerySlowLink(t, "12").awaitSteps(1)
}

func overAVerySlowLink(t *testing.T, relays string) *loaded {
	sc, queueMs := pair(), 1000.0
	sc.Job.Bytes, sc.Job.Rings = 2000, 1
	for i := range sc.Links {
		sc.Links[i].Mbps, sc.Links[i].QueueMs = scenario.Trace{{Mbps: 0.08}}, &queueMs
	}
	flags := append(flagsFor(t, sc), "--relays", relays, "--hosts", "1", "--steps", "100000", "--page", "127.0.0.1:0", "--block-udp")
	l := &loaded{t: t, running: start(t, "watch it at", flags...)}
	if unshaped := l.describe(t).Unshaped; unshaped != "" {
		testbed.Lacks(t, "nodes have no machines of their own: ", unshaped)
	}
	return l
}
