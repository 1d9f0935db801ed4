package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/ops/doctor"
)

func (d deployment) cert(t *testing.T, verb, node string) {
	cmd := exec.Command(os.Args[0], "cert", verb, node, "--dir", d.dir)
	cmd.Env = append(os.Environ(), commandVariable+"=1")
	noError(t, cmd.Run())
}

func TestAForwardedConnectionCarriesNothingFromARevokedHostUntilThatHasANewKey(t *testing.T) {
	t.Parallel()
	d := deploy(t)
	destination, err := net.Listen("tcp", d.ip+":7421")
	noError(t, err)
	defer destination.Close()
	d.set(t, "host-a-0", "forward: {tunnels: [{listen: 'IP:7420', via: b/0, to: 'IP:7421'}]}")
	d.set(t, "host-b-0", "forward: {allow: [{to: 'IP:7421'}]}")
	d.mustStart(t, "host-a-0")
	d.mustStart(t, "host-b-0")
	near, err := net.Dial("tcp", d.ip+":7420")
	noError(t, err)
	defer near.Close()
	far, err := destination.Accept()
	noError(t, err)
	defer far.Close()

	leaked := d.load(t, "host-a-0")
	d.cert(t, "revoke", "host-a-0")
	for deadline := time.Now().Add(time.Minute); !strings.Contains(fmt.Sprint(doctor.AwaitRelay(t.Context(), leaked, 0)), "certificate"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the relay does not refuse the key")
		}
	}
	time.Sleep(time.Second) // the manual allows open connections that long
	const words = "written while revoked"
	_, err = io.WriteString(near, words)
	noError(t, err)
	got := make([]byte, len(words))
	noError(t, far.SetReadDeadline(time.Now().Add(2*time.Second)))
	if n, err := far.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %q: %v", got[:n], err)
	}
	d.cert(t, "issue", "host-a-0")
	noError(t, far.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadFull(far, got); string(got) != words {
		t.Fatalf("read %q: %v", got, err)
	}
}
