package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/sys/pki"
)

// startSleepers starts a lab in which every node only sleeps.
func startSleepers(t *testing.T, name string) *Cluster {
	t.Helper()
	sleeper := filepath.Join(t.TempDir(), "sleeper")
	if err := os.WriteFile(sleeper, []byte("#!/bin/sh\nexec sleep 600\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	sc, err := scenario.Load("head-of-line")
	if err != nil {
		t.Fatal(err)
	}
	for i := range sc.Sites {
		sc.Sites[i].Relays, sc.Sites[i].Hosts = 2, 1
	}
	c, err := Start(Options{Scenario: sc, Name: name, Binary: sleeper, HostCommand: Agents, Network: wan.Options{Unshaped: true}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestKillsOverlapAndTheDiskIsEmptied(t *testing.T) {
	c := startSleepers(t, "")
	relays := c.NodesOf("dst", pki.Relay)
	state := filepath.Join(filepath.Dir(relays[1].File), "state")
	if err := os.WriteFile(state, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	one := must(c.Apply(scenario.Fault{Do: scenario.Kill, Targets: []string{"relay/dst/3"}}))
	if relays[0].PID() == 0 || relays[1].PID() != 0 {
		t.Fatal("relay 3 of 2 should be relay 1")
	}
	all := must(c.Apply(scenario.Fault{Do: scenario.Kill, Targets: []string{"relay/dst/*"}}))
	if err := all(); err != nil {
		t.Fatal(err)
	}
	if all() != nil || relays[0].PID() == 0 || relays[1].PID() != 0 {
		t.Fatal("only the relay with no kill in force should be back")
	}
	if one() != nil || relays[1].PID() == 0 {
		t.Fatal("the relay did not restart")
	}
	if _, err := os.Stat(state); err == nil {
		t.Error("a file survived the restart")
	}
	must(os.Stat(relays[1].File))
	select {
	case crash := <-c.Crashes():
		t.Errorf("a fault was reported as a crash: %v", crash)
	default:
	}
}

func TestASiteIsAllItsNodes(t *testing.T) {
	c := startSleepers(t, "")
	first := c.Nodes()[0].Site
	undo := must(c.Apply(scenario.Fault{Do: scenario.Kill, Targets: []string{"site/" + first}}))
	for _, node := range c.Nodes() {
		if (node.PID() == 0) != (node.Site == first) {
			t.Errorf("%s has process %d", node.Name(), node.PID())
		}
	}
	if undo() != nil || slices.ContainsFunc(c.Nodes(), func(n *Node) bool { return n.PID() == 0 }) {
		t.Error("the site did not come back")
	}
}

func TestAStarvedNodeIsStoppedForItsShareOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{cluster: &Cluster{open: t.Context()}}
		undo := node.Starve(70)
		stoppedMs := 0
		for range 1000 {
			synctest.Wait()
			node.mu.Lock()
			stoppedMs += node.paused
			node.mu.Unlock()
			time.Sleep(time.Millisecond)
		}
		if undo() != nil || stoppedMs != 700 || node.paused != 0 {
			t.Errorf("stopped for %d ms of a second, and left with %d pauses", stoppedMs, node.paused)
		}
	})
}

func TestAStolenNodeIsStoppedWhileItsNetworkIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := must(wan.New(must(scenario.Load("one-link")), wan.Options{Unshaped: true}))
		node := &Node{cluster: &Cluster{open: t.Context()}, Net: must(network.AddNode("a"))}
		must(node.Net.Impair(scenario.Fault{Do: scenario.Steal, Pct: 70}))
		undo, stoppedMs := node.followSteal(), 0
		for range 2000 {
			synctest.Wait()
			node.mu.Lock()
			if from, _ := node.Net.Slice(); from.After(time.Now()) != (node.paused == 1) {
				t.Errorf("it has %d pauses, and its network runs in %v", node.paused, time.Until(from))
			}
			stoppedMs += node.paused
			node.mu.Unlock()
			time.Sleep(time.Millisecond)
		}
		if undo() != nil || stoppedMs != 1400 || node.paused != 0 {
			t.Errorf("stopped for %d ms of two seconds, and left with %d pauses", stoppedMs, node.paused)
		}
	})
}

func TestCrashIsReported(t *testing.T) {
	c := startSleepers(t, "")
	if err := must(os.FindProcess(c.NodesOf("far", pki.Host)[0].PID())).Kill(); err != nil {
		t.Fatal(err)
	}
	select {
	case crash := <-c.Crashes():
		if !strings.Contains(crash.Error(), "host/far/0 crashed") {
			t.Error(crash)
		}
	case <-time.After(time.Minute):
		t.Fatal("no crash was reported")
	}
}

func TestClientReachesTheLabByName(t *testing.T) {
	c := startSleepers(t, "")
	other := startSleepers(t, c.Name()+"-b")
	if _, err := Start(Options{Name: c.Name()}); err == nil {
		t.Fatal("two labs share a name")
	}
	client := must(Find(c.Name()))
	must(client.Apply(t.Context(), scenario.Fault{Do: scenario.Kill, Targets: []string{"controller"}}))
	controllerOf := func(name string) int {
		return must(must(must(Find(name)).Describe(t.Context())).Node("controller")).PID
	}
	if controllerOf(c.Name()) != 0 || controllerOf(other.Name()) == 0 {
		t.Error("the fault should hit one lab and not the other")
	}
	if client.Undo(t.Context(), "2") == nil || client.Undo(t.Context(), AllFaults) != nil || controllerOf(c.Name()) == 0 {
		t.Error("only the fault that was applied should be undone")
	}
	if _, err := client.Apply(t.Context(), scenario.Fault{Do: scenario.Cut, Targets: []string{"relay/dst/0"}}); err == nil {
		t.Error("a relay was cut")
	}
}
