package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
)

const (
	blastPort    = 7000
	segmentBytes = 1472
	// utilisation keeps the queues short, as a well-paced sender would.
	utilisation = 0.9
)

// loadMesh fills every link of steady.json, at scale 1/10, with paced UDP bursts.
func loadMesh() error {
	sc, err := scenario.Load("steady")
	if err != nil {
		return err
	}
	sc = sc.Scale(10)
	n, err := startNetwork(sc)
	if err != nil {
		return err
	}
	defer n.Close()
	start := time.Now()
	members := map[string][]*wan.Node{}
	for _, site := range sc.Sites {
		for range *nodes {
			node, err := n.AddNode(site.Name)
			if err != nil {
				return err
			}
			members[site.Name] = append(members[site.Name], node)
		}
	}
	fmt.Printf("%d nodes added in %v\n", len(sc.Sites)**nodes, time.Since(start).Round(time.Millisecond))
	before := cpuTime()
	time.Sleep(time.Second)
	fmt.Printf("idle: %v of CPU in a second\n", cpuTime()-before)

	if err := startLoad(sc, members); err != nil {
		return err
	}
	time.Sleep(time.Second)
	before, carriedBefore := cpuTime(), carriedGB(n)
	time.Sleep(time.Duration(*seconds) * time.Second)
	cpu, carried := cpuTime()-before, carriedGB(n)-carriedBefore
	fmt.Printf("busy: %.2f GB/s, %.2f CPU-s/GB, lateness %+v\n", carried/float64(*seconds), cpu.Seconds()/carried, n.Lateness())
	return nil
}

// startLoad starts senders and hogs, which end with the network.
func startLoad(sc *scenario.Scenario, members map[string][]*wan.Node) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	for _, site := range sc.Sites {
		for i, node := range members[site.Name] {
			cmd := exec.Command(self, "-burst", strconv.Itoa(*burst), "blast")
			cmd.Stderr = os.Stderr
			for _, l := range sc.Links {
				if l.From == site.Name {
					cmd.Args = append(cmd.Args, fmt.Sprintf("%s=%g", members[l.To][i].Addr(), l.Mbps.Peak()*utilisation/float64(*nodes)))
				}
			}
			err = errors.Join(err, node.Start(cmd))
		}
	}
	for range *hogs {
		err = errors.Join(err, members[sc.Sites[0].Name][0].Start(exec.Command(self, "hog")))
	}
	return err
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func carriedGB(n *wan.Network) (sum float64) {
	for _, l := range n.Links() {
		sum += float64(l.CarriedBytes) / 1e9
	}
	return sum
}

// blast sends to each "ADDRESS=MBPS", and reads all that comes, for ever.
func blast(targets []string) error {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: blastPort})
	if err != nil {
		return err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, segmentBytes),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<20))
	}); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	for _, target := range targets {
		host, rate, _ := strings.Cut(target, "=")
		addr, addrErr := netip.ParseAddr(host)
		mbps, rateErr := strconv.ParseFloat(rate, 64)
		if err := errors.Join(addrErr, rateErr); err != nil {
			return err
		}
		go pace(conn, netip.AddrPortFrom(addr, blastPort), mbps)
	}
	buf := make([]byte, 1<<16)
	for {
		if _, err := conn.Read(buf); err != nil {
			return err
		}
	}
}

func pace(conn *net.UDPConn, to netip.AddrPort, mbps float64) {
	payload := make([]byte, *burst*segmentBytes)
	gap := scenario.Seconds(float64(len(payload)) * 8 / (mbps * 1e6))
	for next := time.Now(); ; next = next.Add(gap) {
		time.Sleep(time.Until(next))
		_, _ = conn.WriteToUDPAddrPort(payload, to) // a failure shows as a lower rate
	}
}

// hog keeps a processor and its cache busy for ever.
func hog() {
	for buf := make([]byte, 4<<20); ; {
		clear(buf)
	}
}
