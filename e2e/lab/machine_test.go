//go:build e2e

package lab_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/run/agent"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// takeDescriptors leaves a process those that it has, and no more.
func takeDescriptors(t *testing.T, pid int) (undo func()) {
	var was unix.Rlimit
	noError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &was))
	noError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: was.Max}, nil))
	return func() { noError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &was, nil)) }
}

func TestARelayAndTheControllerOutlastALackOfDescriptors(t *testing.T) {
	t.Parallel()
	l := startLoadedOn(t, pair())
	for _, node := range []string{"relay/b/0", "controller"} {
		undo := takeDescriptors(t, l.node(node).PID)
		answer := make(chan string, 1)
		go func() { answer <- l.get(node, "/livez") }()
		l.awaitLog(node, "has met its limit of 3 open files")
		l.awaitSteps(2)
		undo()
		mustContain(t, <-answer, "alive")
		if log, _ := os.ReadFile(l.node(node).Log); strings.Contains(string(log), "bad file") {
			t.Errorf("%s blames its files:\n%s", node, log)
		}
	}
	l.finish()
}

func TestAnAgentServesItsRanksWhateverTakesItsDescriptors(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	noError(t, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 2, Relays: []config.Relay{{Addr: "127.0.0.1:1"}}}}}, dir))
	file, socket := config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}), filepath.Join(dir, "s")
	noError(t, os.WriteFile(file, []byte("{role: host, site: a, forward: {tunnels: [{listen: '127.0.0.1:0', via: a/1, to: 'store:1'}]}}"), 0o644))
	log, err := os.Create(filepath.Join(dir, "log"))
	noError(t, err)
	process := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 128 && exec "$@"`, "sh", binary, "agent", "--config", file, "--socket", socket)
	process.Stderr = log
	noError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	logged := func(pattern string) (found []string) {
		eventually(t, "the agent logs "+pattern, func() bool {
			text, _ := os.ReadFile(log.Name())
			found = regexp.MustCompile(pattern).FindStringSubmatch(string(text))
			return found != nil
		})
		return found
	}
	dial := func(network, addr string) net.Conn {
		conn, err := net.Dial(network, addr)
		noError(t, err)
		t.Cleanup(func() { conn.Close() })
		noError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
	ask := func(rank net.Conn, kind string, control []byte) string {
		_, _, err := rank.(*net.UnixConn).WriteMsgUnix(fmt.Appendf(nil, `{"id":1,"type":%q,"version":%d}`, kind, agent.Version), control, nil)
		noError(t, err)
		reply := make([]byte, 4096)
		n, err := rank.Read(reply)
		noError(t, err)
		return string(reply[:n])
	}

	tunnel := logged(`listen=(\S+)`)[1]
	for range 128 {
		dial("tcp", tunnel)
	}
	logged("has met its limit of 128 open files")
	first := dial("unixpacket", socket)
	mustContain(t, ask(first, "hello", nil), `"site":"a"`)

	undo := takeDescriptors(t, process.Process.Pid)
	second := dial("unixpacket", socket)
	mustContain(t, ask(first, "map", unix.UnixRights(int(log.Fd()))), "limit of 3 open files")
	undo()
	mustContain(t, ask(second, "hello", nil), `"site":"a"`)
}

func TestASmallMTUThatTheKernelKnowsOfIsNoBlackHole(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	l := startLoadedOn(t, pair(), "--relays", "1", "--hosts", "1")
	tell := func(mtu string) { // as ICMP would
		l.do(t, "exec", "relay/a/0", "--", "sh", "-ec", `ip route replace $(ip -o route get $0 | sed 's/ src.*//') mtu $1`, l.node("relay/b/0").Addr, mtu)
	}
	l.do(t, "fault", "mtu", "link/a/b", "--size", "1280")
	l.awaitNamed(diagnosis.BlackHole, "the links from a")
	tell("1280")
	l.awaitNoProblem()
	l.do(t, "fault", "mtu", "link/a/b", "--size", "1000")
	tell("1000")
	l.awaitNamed(diagnosis.SmallMTU, "the links from a", "1000 bytes")
	l.finish()
}

func TestARelayWhoseOwnAddressDoesNotLeadOutCallsFromAnother(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	l := startLoadedOn(t, pair(), "--relays", "1", "--hosts", "1")
	const inner = "192.0.2.9" // to which no other machine has a route
	l.do(t, "exec", "relay/a/0", "--", "ip", "address", "add", inner, "dev", "lo")
	file := filepath.Join(filepath.Dir(l.node("relay/a/0").Config), "inner.yaml")
	noError(t, os.WriteFile(file, []byte("{role: relay, site: a, listen: '"+inner+":7400'}"), 0o644))
	output, _ := l.braidOn("relay/a/0", "doctor", "--config", file)
	if !regexp.MustCompile(`reach b.*1 of 1 relays answer`).MatchString(output) {
		t.Error(output)
	}
	l.finish()
}
