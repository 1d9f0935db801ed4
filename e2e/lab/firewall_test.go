//go:build e2e

package lab_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/sys/config"
)

// The firewalls here are Linux's own, on the relays' machines.

func relaysOf(site string) []string { return []string{"relay/" + site + "/0", "relay/" + site + "/1"} }

// shell runs a script on each of some nodes, and returns all that it printed.
func (l *loaded) shell(script string, nodes ...string) (output string) {
	l.t.Helper()
	for _, node := range nodes {
		output += l.do(l.t, "exec", node, "--", "sh", "-ec", script) + "\n"
	}
	return output
}

// wallIn lets in nothing from other sites but replies, and gives each flow that leaves a random port, as the strictest NAT does.
func (l *loaded) wallIn(site string) {
	l.t.Helper()
	l.shell(`nft 'table ip wall {
		chain in { type filter hook input priority 0; iifname wan ct state != established drop; }
		chain out { type nat hook postrouting priority 100; oifname wan masquerade fully-random; }
	}'`, relaysOf(site)...)
}

func (l *loaded) editRelays(site string, edit func(*config.Relay)) {
	l.t.Helper()
	l.editCluster(func(c *config.Cluster) {
		id, _ := c.SiteID(site)
		for i := range c.Site(id).Relays {
			edit(&c.Site(id).Relays[i])
		}
	})
}

// awaitUDP waits until steps advance with no TCP lane at a site, and with nothing to report.
func (l *loaded) awaitUDP(site string) {
	l.t.Helper()
	const mostWithOnePeer = 3 // an offer, and a pairing each way; a TCP lane has nine
	l.awaitSteps(3)
	for _, relay := range relaysOf(site) {
		eventually(l.t, relay+" has no TCP lane", func() bool {
			far := l.shell(fmt.Sprintf("ss -Htn state established not dst %v/16 and not dst 127.0.0.1", l.node(relay).Addr), relay)
			conns := map[string]int{}
			for _, peer := range regexp.MustCompile(`(?m)([\d.]+)\]?:\d+ *$`).FindAllStringSubmatch(far, -1) {
				conns[peer[1]]++
			}
			return len(conns) > 0 && slices.Max(slices.Collect(maps.Values(conns))) <= mostWithOnePeer
		})
	}
	l.awaitSteps(3)
	l.awaitNoProblem()
}

// swallowPorts drops all UDP to and from the ports that a site's relays now use towards other relays' own.
func (l *loaded) swallowPorts(site string) {
	l.t.Helper()
	for _, relay := range relaysOf(site) {
		ports := func() []string {
			return regexp.MustCompile(`\d+`).FindAllString(l.shell(`ss -Hun dport 7400 | awk '{sub(/.*:/, "", $3); print $3}'`, relay), -1)
		}
		old := ports()
		l.shell(fmt.Sprintf(`nft 'table ip hole { chain in { type filter hook input priority 0; udp dport { %s } drop; }; }'`, strings.Join(old, ", ")), relay)
		eventually(l.t, relay+" has left its ports", func() bool {
			return !slices.ContainsFunc(ports(), func(port string) bool { return slices.Contains(old, port) })
		})
	}
}

func TestSitesThatOnlyDialOut(t *testing.T) {
	t.Parallel()
	for _, lanes := range []string{config.LanesUDP, config.LanesTCP} {
		t.Run(lanes, func(t *testing.T) {
			t.Parallel()
			need(t, "nft", "ss")
			l := startLoaded(t, "--lanes", lanes)
			healthy := func(site string) {
				t.Helper()
				if lanes == config.LanesUDP {
					l.awaitUDP(site)
				}
				l.awaitSteps(3)
				l.awaitNoProblem()
			}
			shut := func(site string) {
				l.editRelays(site, func(r *config.Relay) { r.Addr = "" })
				kill := l.do(t, "fault", "kill", "relay/"+site+"/*")
				l.wallIn(site)
				l.do(t, "undo", kill)
			}
			shut("c")
			healthy("c")
			for _, relay := range []string{"relay/a/0", "relay/c/0"} {
				if output, err := l.braidOn(relay, "doctor"); err != nil {
					t.Errorf("doctor on %s: %v\n%s", relay, err, output)
				}
			}
			for _, fault := range [][]string{{"kill", "relay/c/0", "relay/a/1"}, {"pause", "relay/c/1", "relay/b/0"}, {"isolate", "relay/c/0", "relay/a/0"}} {
				id := l.do(t, "fault", fault...)
				l.awaitSteps(6)
				l.do(t, "undo", id)
				healthy("c")
			}
			if lanes == config.LanesUDP {
				l.swallowPorts("c")
				healthy("c")
			}

			shut("b") // it now reaches c only through a
			healthy("b")
			l.finish(slices.Concat(relaysOf("b"), relaysOf("c"), []string{"relay/a/1"})...)
		})
	}
}

func TestDoctorFailsWhereNoOtherSiteCanCall(t *testing.T) {
	t.Parallel()
	need(t, "nft")
	l := startLoaded(t)
	kill := l.do(t, "fault", "kill", "relay/c/*")
	l.wallIn("c")
	l.do(t, "undo", kill)
	eventually(t, "doctor says what to do", func() bool {
		output, err := l.braidOn("relay/c/0", "doctor")
		return err != nil && strings.Contains(output, "a lan and no addr")
	})
	l.editRelays("c", func(r *config.Relay) { r.Addr = "" })
	l.awaitSteps(3)
}

func TestARelayAnswersFromTheAddressThatWasDialled(t *testing.T) {
	t.Parallel()
	need(t, "ip", "ss")
	l := startLoaded(t)
	l.editRelays("c", func(r *config.Relay) { r.Listen = ":7400" })
	// Left to choose, the kernel now answers from another address.
	l.shell(`ip address add 192.0.2.7 dev wan; ip route add default dev wan src 192.0.2.7 table 7
		ip rule add ipproto udp sport 7400 table 7`, relaysOf("c")...)
	l.restart("relay/c/*")
	l.awaitUDP("c")
	l.finish(relaysOf("c")...)
}

func TestALaneLeavesPortsThatAreSwallowed(t *testing.T) {
	t.Parallel()
	need(t, "nft", "ss")
	l := startLoaded(t)
	l.swallowPorts("c")
	l.awaitUDP("c")
	l.finish()
}

// strangers hold 1,600 connections that say nothing, and come back whenever they are thrown out.
const strangers = `
import asyncio, contextlib, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
async def hold():
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sys.argv[1], 7400)
            await reader.read()
            writer.close()
        await asyncio.sleep(0.5)
async def main():
    await asyncio.gather(*[hold() for _ in range(1600)])
asyncio.run(main())`

func TestStrangersLeaveRoomForMembers(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	l := startLoaded(t)
	for _, relay := range relaysOf("b") {
		l.background("c", "python3", "-c", strangers, fmt.Sprint(l.node(relay).Addr))
		eventually(t, "strangers are refused", func() bool {
			return regexp.MustCompile(`refused\S* \d{4}`).MatchString(l.get(relay, "/metrics"))
		})
	}
	for range 3 {
		output, _ := l.braidOn("b", "doctor")
		mustContain(t, output, "2 of 2 relays answer")
	}
	l.restart("relay/a/*")
	l.awaitUDP("a")
	l.finish(relaysOf("a")...)
}

func TestLanesLeaveUDPWhereItIsLimited(t *testing.T) {
	t.Parallel()
	l := startLoadedOn(t, pair(), "--udp-mbps", "2")
	eventually(t, "status names both links, and nothing else", func() bool {
		problems, ok := l.problems()
		return ok && len(problems) == 2 && problems[0].Code == diagnosis.UDPLimited && problems[1].Code == diagnosis.UDPLimited
	})
	l.awaitSteps(20)
	for _, relay := range []string{"relay/a/0", "relay/b/0"} {
		if log := l.shell("cat "+l.node(relay).Log, relay); strings.Count(log, "code=udp_limited") != 1 {
			t.Errorf("%s did not choose TCP once and keep to it:\n%s", relay, log)
		}
	}
	l.finish()
}

func TestLanesUseManyPortsWhereEachFlowIsLimited(t *testing.T) {
	t.Parallel()
	need(t, "ss")
	l := startLoadedOn(t, pair(), "--flow-mbps", "2")
	l.awaitSteps(20)
	for _, site := range []string{"a", "b"} {
		if ports := l.shell("ss -Hun dport 7400", relaysOf(site)...); strings.Count(ports, "\n") < 16 {
			t.Errorf("%s sends from only these ports:\n%s", site, ports)
		}
		l.awaitUDP(site)
	}
	l.finish()
}

// pair returns the first two sites of the triangle.
func pair() *scenario.Scenario {
	sc := triangle()
	sc.Sites = sc.Sites[:2]
	sc.Links = slices.DeleteFunc(sc.Links, func(l scenario.Link) bool { return l.From == "c" || l.To == "c" })
	return sc
}
