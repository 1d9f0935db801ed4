package cli

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/ops/doctor"
)

// obstacles returns doctor's failures, but for those of the network, which keep no node from starting.
func (d deployment) obstacles(t *testing.T, node string) (findings []doctor.Finding) {
	output, _ := d.command(t, "doctor", node, "--json").Output() // it fails if a check does
	noError(t, json.Unmarshal(output, &findings))
	return slices.DeleteFunc(findings, func(f doctor.Finding) bool {
		return f.Verdict != doctor.Fail || f.Check == "inbound" || strings.HasPrefix(f.Check, "reach")
	})
}

func TestDoctorFailsExactlyTheNodesThatCannotStart(t *testing.T) {
	t.Parallel()
	const tunnel = "forward: {tunnels: [{listen: 'IP:7420', via: b/0, to: 'IP:7421'}]}"
	for _, c := range []struct{ node, setting, taken string }{
		{"relay-a-1", "admin: IP:7420", ""},
		{"relay-a-1", "", "udp :7411"},
		{"relay-a-1", "", "tcp :7411"},
		{"relay-a-1", "admin: IP:7411", ""},
		{"relay-a-1", "listen: '[fe80::1]:7411'", ""},
		{"controller", "admin: IP:7420", ""},
		{"controller", "admin: IP:7420", "tcp :7420"},
		{"controller", "admin: IP:7420", "admin relay-a-1"},
		{"host-a-0", "admin: IP:7422\nsocket: other.sock\nstep_log: gone/steps\n" + tunnel, ""},
		{"host-a-0", "admin: IP:7420", "tcp :7420"},
		{"host-a-0", tunnel, "tcp :7420"},
		{"host-a-0", "socket: gone/agent.sock", ""},
		{"host-a-0", "socket: ca.pem", ""},
		{"host-a-0", "step_log: .", ""},
		{"host-a-0", "step_log: link", ""},
		{"host-a-0", "offer: [{name: models, path: gone}]", ""},
	} {
		t.Run(c.node, func(t *testing.T) {
			t.Parallel()
			d := deploy(t)
			d.awaitRelay(t, "host-a-0")
			d.set(t, c.node, c.setting)
			noError(t, os.Symlink("steps", filepath.Join(d.dir, c.node, "link")))
			switch kind, what, _ := strings.Cut(c.taken, " "); kind {
			case "tcp":
				other, err := net.Listen(kind, d.ip+what)
				noError(t, err)
				defer other.Close()
				go http.Serve(other, http.NotFoundHandler())
			case "udp":
				other, err := net.ListenPacket(kind, d.ip+what)
				noError(t, err)
				defer other.Close()
			case "admin":
				d.set(t, what, c.setting)
				d.mustStart(t, what)
			}
			found := d.obstacles(t, c.node)
			started, log := d.start(t, c.node)
			if started {
				found = append(found, d.obstacles(t, c.node)...) // its ports are now its own
			}
			if started != (len(found) == 0) {
				t.Errorf("%q: doctor found %v, and the node said:\n%s", c, found, log)
			}
		})
	}
}

func TestDoctorPassesAnAgentThatRunsWithOtherFlags(t *testing.T) {
	t.Parallel()
	d := deploy(t)
	d.set(t, "host-a-0", "admin: IP:7410\nsocket: gone/agent.sock")
	d.awaitRelay(t, "host-a-0")
	d.mustStart(t, "host-a-0", "--admin", d.ip+":7420", "--socket", filepath.Join(d.dir, "s"))
	for deadline := time.Now().Add(time.Minute); len(d.obstacles(t, "host-a-0")) > 0; { // until its relay has heard of it
		if time.Now().After(deadline) {
			t.Fatal(d.obstacles(t, "host-a-0"))
		}
	}
}
