package wan

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/testbed"
)

func TestNoPacketIsLostOrPassedAsPumpsDivideTheWork(t *testing.T) {
	n, err := New(pair(1000, 10, 0), Options{ThreadsPerSite: 2, frail: true})
	check(t, err)
	defer n.Close()
	if reason := n.Unshaped(); reason != "" {
		testbed.Lacks(t, reason)
	}
	for range 2 { // the second pair of nodes finds the work divided
		a, b := listenUDP(t, addNode(t, n, "a")), listenUDP(t, addNode(t, n, "b"))
		const packets = 50
		for i := range packets {
			send(t, a, b, fmt.Sprint(i))
			send(t, b, a, fmt.Sprint(i))
		}
		for i := range packets {
			if there, back := receive(t, b), receive(t, a); there != fmt.Sprint(i) || back != there {
				t.Fatalf("packet %d: received %s and %s", i, there, back)
			}
		}
	}
	c := n.machine.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pumps) < 2 {
		t.Error("one pump did it all")
	}
}

func TestOnlyLastingWorkStrainsAPump(t *testing.T) {
	for name, c := range map[string]struct {
		pass, stall time.Duration
		want        bool
	}{"half busy": {tick / 2, 0, false}, "busy": {tick * 9 / 10, 0, true}, "stopped once": {tick / 4, time.Second, false}} {
		var s strain
		strained := s.add(0, c.stall)
		for at := c.stall; at < c.stall+3*strainSpan; at += tick {
			strained = s.add(at, at+c.pass) || strained
		}
		if strained != c.want {
			t.Errorf("%s: strained is %v", name, strained)
		}
	}
}
