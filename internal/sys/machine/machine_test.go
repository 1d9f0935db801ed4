package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/trace"
)

func TestTheKernelsFilesAreReadForTheProcessorsThatTheNodeMayUse(t *testing.T) {
	proc := t.TempDir()
	for name, text := range map[string]string{
		"stat": "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 900 900 900 900 900 900 900 900 0 0\ncpu1 100 100 100 400 200 50 50 300 0 0\nintr 5 5\n",
		"net/dev": "Inter-|   Receive |  Transmit\n face |bytes packets errs drop fifo frame compressed multicast|bytes packets errs drop\n" +
			"    lo: 777 7 0 7 0 0 0 0 777 7 0 7 0 0 0 0\n  eth0:1000 5 0 1 0 0 0 0 2000 5 0 2 0 0 0 0\n",
		"net/snmp": "Tcp: RtoAlgorithm RtoMin\nTcp: 1 200 120000 -1 1 1 1 1 1 1 1 11 0 0 0\nUdp: InDatagrams\nUdp: 1 1 9 1 4 8 0 0 0\nUdpLite: 1 1 1 1 1 1\n",
	} {
		path := filepath.Join(proc, name)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
			t.Fatal("cannot write", path)
		}
	}
	k := openKernel(proc)
	defer k.close()
	k.allowed.Zero()
	k.allowed.Set(1)
	got := k.read()
	want := trace.Machine{trace.OwnCPU: got[trace.OwnCPU], trace.OtherCPU: 4, trace.StolenCPU: 3, trace.DiskCPU: 2, trace.IdleCPU: 4,
		trace.BytesIn: 1000, trace.BytesOut: 2000, trace.PacketsDropped: 15, trace.Retransmitted: 11}
	if got != want || got[trace.OwnCPU] == 0 {
		t.Errorf("read %v, want %v", got, want)
	}
}

func TestAPacketCountsOnceThoughItPassesATunnelAndACard(t *testing.T) {
	proc := t.TempDir()
	write := func(idle, tunnel, card int) {
		var text string
		for name, bytes := range map[string]int{"ib0": idle, "tun0": tunnel, "eth0": card} {
			text += fmt.Sprintf("%s: %d 0 0 0 0 0 0 0 %d 0 0 0 0 0 0 0\n", name, bytes, 2*bytes)
		}
		if os.MkdirAll(filepath.Join(proc, "net"), 0o700) != nil || os.WriteFile(filepath.Join(proc, "net/dev"), []byte(text), 0o600) != nil {
			t.Fatal("cannot write in", proc)
		}
	}
	write(1e9, 0, 0)
	k := openKernel(proc)
	defer k.close()
	before := k.read()
	write(1e9, 1000, 1040)
	after := k.read()
	if in, out := after[trace.BytesIn]-before[trace.BytesIn], after[trace.BytesOut]-before[trace.BytesOut]; in != 1040 || out != 2080 {
		t.Errorf("%v bytes in and %v out", in, out)
	}
}

func TestAMachineThatTellsNothingIsNotMeasured(t *testing.T) {
	k := openKernel(t.TempDir())
	defer k.close()
	if got := k.read(); got != (trace.Machine{}) {
		t.Errorf("read %v", got)
	}
}

func TestAMeterFindsTheWorkInItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := Start()
		defer m.Stop()
		pass := func() time.Time {
			time.Sleep(busyPeriod)
			m.Nudge(true)
			synctest.Wait()
			return time.Now()
		}
		from := pass()
		k := openKernel("/proc")
		defer k.close()
		for began := k.read()[trace.OwnCPU]; k.read()[trace.OwnCPU] < began+0.05; {
		}
		to := pass()
		if sums := m.Between(from, to); sums[trace.OwnCPU] < 0.049 || m.Between(to, to.Add(time.Hour)) != (trace.Machine{}) {
			t.Errorf("it found %v", sums)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	k := openKernel("/proc")
	defer k.close()
	for b.Loop() {
		k.read()
	}
}
