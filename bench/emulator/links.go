package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
)

func startNetwork(sc *scenario.Scenario) (*wan.Network, error) {
	n, err := wan.New(sc, wan.Options{})
	if err == nil && n.Unshaped() != "" {
		return nil, errors.New(n.Unshaped())
	}
	return n, err
}

func calibrateLinks() error {
	for _, l := range []struct{ mbps, rttMs, lossPct float64 }{{100, 30, 0}, {500, 100, 1}, {3000, 180, 2}} {
		fmt.Printf("%g Mbit/s, %g ms, %g%% loss one way\n", l.mbps, l.rttMs, l.lossPct)
		trace := scenario.Trace{{Mbps: l.mbps}}
		if err := calibrate(&scenario.Scenario{
			Name:  "calibration",
			Sites: []scenario.Site{{Name: "a", Relays: 1, Hosts: 1}, {Name: "b", Relays: 1, Hosts: 1}},
			Links: []scenario.Link{
				{From: "a", To: "b", RTTMs: l.rttMs, LossPct: l.lossPct, Mbps: trace},
				{From: "b", To: "a", RTTMs: l.rttMs, Mbps: trace},
			},
			Job: scenario.Job{Steps: 1},
		}); err != nil {
			return err
		}
	}
	return nil
}

func calibrate(sc *scenario.Scenario) error {
	n, err := startNetwork(sc)
	if err != nil {
		return err
	}
	defer n.Close()
	a, errA := n.AddNode("a")
	b, errB := n.AddNode("b")
	if err := errors.Join(errA, errB); err != nil {
		return err
	}
	out, err := output(a, "ping", "-q", "-c", "300", "-i", "0.01", b.Addr().String())
	if err != nil {
		return err
	}
	_, summary, _ := strings.Cut(string(out), "---\n")
	fmt.Printf("  ping: %s\n", strings.Join(strings.Fields(summary), " "))
	for _, flows := range []string{"-C bbr -P 16", "-C reno -P 1"} {
		mbps, err := iperf(a, b, flows)
		if err != nil {
			return err
		}
		fmt.Printf("  iperf3 %s: %.1f Mbit/s\n", flows, mbps)
	}
	l := n.Links()[0]
	fmt.Printf("  lost %.2f%%; lateness %+v\n", 100*float64(l.LostBytes)/float64(l.CarriedBytes), n.Lateness())
	return nil
}

// iperf returns TCP's goodput, leaving out its first three seconds.
func iperf(from, to *wan.Node, flags string) (mbps float64, err error) {
	server := exec.Command("iperf3", "--server", "--one-off", "--forceflush")
	banner, err := server.StdoutPipe()
	if err != nil {
		return 0, err
	}
	if err := to.Start(server); err != nil {
		return 0, err
	}
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	bufio.NewScanner(banner).Scan() // it prints once it listens
	out, err := output(from, "iperf3", append(strings.Fields(flags), "-J", "-O", "3", "-t", strconv.Itoa(*seconds), "-c", to.Addr().String())...)
	if err != nil {
		return 0, err
	}
	var report struct {
		End struct {
			Received struct {
				BitsPerS float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	err = json.Unmarshal(out, &report)
	return report.End.Received.BitsPerS / 1e6, err
}

func output(node *wan.Node, name string, args ...string) ([]byte, error) {
	var out bytes.Buffer
	cmd := exec.Command(name, args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	err := node.Start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", name, err, &out)
	}
	return out.Bytes(), nil
}
