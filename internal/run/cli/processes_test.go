package cli

import (
	"bufio"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/ops/doctor"
	"github.com/braid-net/braid/internal/sys/config"
)

// commandVariable makes the test binary the braid command.
const commandVariable = "BRAID_TEST_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(Main())
	}
	m.Run()
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// deployment is a directory that braid init wrote, for two sites on a loopback address that nothing else uses.
type deployment struct{ dir, ip string }

func deploy(t *testing.T) deployment {
	dir, err := os.MkdirTemp("", "braid") // t.TempDir is too long for a socket
	noError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	d := deployment{dir, net.IPv4(127, 1+rand.N[byte](250), rand.N[byte](250), 1+rand.N[byte](250)).String()}
	relay := func(id int, port string) config.Relay {
		return config.Relay{ID: id, Addr: d.ip + port, Listen: d.ip + port}
	}
	noError(t, config.Init(&config.Cluster{Name: "test", Controller: &config.Controller{Site: "a"}, Sites: []config.Site{
		{Name: "a", Hosts: 1, Relays: []config.Relay{relay(0, ":7410"), relay(1, ":7411")}},
		{Name: "b", Hosts: 1, Relays: []config.Relay{relay(0, ":7412")}},
	}}, d.dir))
	for _, node := range []string{"relay-a-0", "relay-b-0"} {
		d.mustStart(t, node)
	}
	return d
}

func (d deployment) file(node string) string { return filepath.Join(d.dir, node, "node.yaml") }

// set adds to a node file. IP stands for the deployment's address.
func (d deployment) set(t *testing.T, node, setting string) {
	text, err := os.ReadFile(d.file(node))
	noError(t, err)
	noError(t, os.WriteFile(d.file(node), append(text, strings.ReplaceAll(setting, "IP", d.ip)+"\n"...), 0o644))
}

func (d deployment) command(t *testing.T, verb, node string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{verb, "--config", d.file(node)}, args...)...)
	cmd.Env = append(os.Environ(), commandVariable+"=1")
	return cmd
}

var readyLine = regexp.MustCompile(`relay is listening|controller is running|agent ready`)

// start runs a node until the test ends, if it can start.
func (d deployment) start(t *testing.T, node string, args ...string) (started bool, log string) {
	role, _, _ := strings.Cut(strings.Replace(node, "host", "agent", 1), "-")
	cmd := d.command(t, role, node, args...)
	output, err := cmd.StderrPipe()
	noError(t, err)
	noError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	for lines := bufio.NewScanner(output); !started && lines.Scan(); {
		started, log = readyLine.Match(lines.Bytes()), log+lines.Text()+"\n"
	}
	go io.Copy(io.Discard, output)
	return started, log
}

func (d deployment) mustStart(t *testing.T, node string, args ...string) {
	t.Helper()
	if started, log := d.start(t, node, args...); !started {
		t.Fatal(log)
	}
}

func (d deployment) load(t *testing.T, name string) *config.Node {
	node, err := config.LoadNode(d.file(name))
	noError(t, err)
	return node
}

func (d deployment) awaitRelay(t *testing.T, host string) {
	noError(t, doctor.AwaitRelay(t.Context(), d.load(t, host), time.Minute))
}
