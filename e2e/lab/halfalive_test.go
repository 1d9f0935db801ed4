//go:build e2e

package lab_test

import "testing"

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
