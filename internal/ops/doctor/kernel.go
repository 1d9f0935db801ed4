package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/sys/config"
	"golang.org/x/sys/unix"
)

// kernel checks what a relay asks of Linux, whose settings are under root.
func kernel(root string, node *config.Node) []Finding {
	var neighbours int
	for _, site := range node.Cluster.Sites {
		if site.Name == node.Site {
			neighbours = site.Hosts + len(site.Relays)
		}
	}
	findings := append(socketBuffers(root, node.Cluster.Lanes), neighbourTable(root, neighbours)...)
	if node.Cluster.Lanes == config.LanesTCP {
		return append(findings, bbr(root))
	}
	return append(findings, offload())
}

// setting returns the words of one; none if it cannot be read, as many cannot in a container.
func setting(root, name string) []string {
	text, _ := os.ReadFile(filepath.Join(root, strings.ReplaceAll(name, ".", "/")))
	return strings.Fields(string(text))
}

// withSocket calls try with a new one, which is never bound. It returns try's error, or else the kernel's.
func withSocket(kind int, try func(fd int) error) error {
	fd, err := unix.Socket(unix.AF_INET, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return try(fd)
}

// bbr goes by the list if it can. To ask for BBR would load it for root, and hide that the relay's own user cannot.
func bbr(root string) Finding {
	loaded := setting(root, "net.ipv4.tcp_available_congestion_control")
	ask := func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }
	if slices.Contains(loaded, "bbr") || (len(loaded) == 0 && withSocket(unix.SOCK_STREAM, ask) == nil) {
		return Finding{Check: "bbr", Verdict: OK, Detail: "TCP lanes can use it"}
	}
	return Finding{"bbr", Warn, "it is not loaded, so a little loss makes TCP lanes several times slower", "modprobe tcp_bbr, and add tcp_bbr to /etc/modules-load.d"}
}

func offload() Finding {
	err := withSocket(unix.SOCK_DGRAM, func(fd int) error {
		_, err := unix.GetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		return err
	})
	if err != nil {
		return Finding{"offload", Warn, "the kernel cannot cut UDP batches apart, so lanes take four times the CPU", "use Linux 4.18 or later"}
	}
	return Finding{Check: "offload", Verdict: OK, Detail: "the kernel cuts UDP batches apart"}
}

// neighbourTable says nothing of a site that is far too small to fill it. A full one loses packets, and gives no error.
func neighbourTable(root string, neighbours int) []Finding {
	const name, usual = "net.ipv4.neigh.default.gc_thresh3", 1024
	most := usual
	if words := setting(root, name); len(words) > 0 {
		most, _ = strconv.Atoi(words[0])
	}
	if 4*neighbours <= 3*most {
		return nil
	}
	return []Finding{{"neighbours", Warn, fmt.Sprintf("the site has %d nodes, and %s may allow only %d on one subnet", neighbours, name, most),
		fmt.Sprintf("sysctl -w %s=%d on the machine, likewise for ipv6, and add that to /etc/sysctl.d", name, 4*neighbours)}}
}

// Socket buffers that a lane needs: UDP's to ride out a pause of the relay, and
// TCP's to hold a long link's round trip.
const (
	udpBuffer = 16 << 20
	tcpBuffer = 32 << 20
)

// socketBuffers reads Linux's settings under root. Where a container hides one of UDP's, it asks a socket.
func socketBuffers(root, lanes string) []Finding {
	type buffer struct {
		name, format  string
		least, option int
	}
	settings := []buffer{{"net.core.rmem_max", "%d", udpBuffer, unix.SO_RCVBUF}, {"net.core.wmem_max", "%d", udpBuffer, unix.SO_SNDBUF}}
	if lanes == config.LanesTCP {
		settings = []buffer{{"net.ipv4.tcp_rmem", `"4096 131072 %d"`, tcpBuffer, 0}, {"net.ipv4.tcp_wmem", `"4096 16384 %d"`, tcpBuffer, 0}}
	}
	var findings []Finding
	for _, s := range settings {
		var most int
		if words := setting(root, s.name); len(words) > 0 {
			most, _ = strconv.Atoi(words[len(words)-1])
		} else if s.option != 0 {
			most = granted(s.option, s.least)
		}
		if most == 0 {
			continue
		}
		f := Finding{Check: "buffers", Verdict: OK, Detail: fmt.Sprintf("%s allows %d kB", s.name, most>>10)}
		if most < s.least {
			f.Verdict, f.Detail = Warn, f.Detail+", which slows fast lanes"
			f.Fix = fmt.Sprintf("sysctl -w %s="+s.format+", and add that to /etc/sysctl.d", s.name, s.least)
		}
		findings = append(findings, f)
	}
	return findings
}

// granted returns how much of a buffer a UDP socket gets; 0 if unknown.
func granted(option, asked int) (bytes int) {
	_ = withSocket(unix.SOCK_DGRAM, func(fd int) (err error) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, asked)
		bytes, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, option)
		return err
	})
	return max(bytes, 0) / 2 // Linux doubles it
}
