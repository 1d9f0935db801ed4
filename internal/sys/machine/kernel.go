package machine

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/trace"
)

const (
	// jiffy is the unit of /proc/stat on every Linux that Go runs on.
	jiffy = 0.01
	// longestFile has room for the lines of a thousand processors, which come first in theirs.
	longestFile = 96 << 10
)

// kernel reads the machine's totals. Its files stay open, so a node that is short of descriptors loses nothing.
type kernel struct {
	stat, dev, snmp *os.File // nil if it could not be opened
	allowed         unix.CPUSet
	buffer          []byte
	fields          [][]byte
	cards           map[string]traffic // as last read
	carried         traffic
}

// traffic is in bytes.
type traffic struct{ in, out float64 }

func openKernel(proc string) *kernel {
	open := func(name string) *os.File {
		f, _ := os.Open(filepath.Join(proc, name))
		return f
	}
	k := &kernel{stat: open("stat"), dev: open("net/dev"), snmp: open("net/snmp"), buffer: make([]byte, longestFile)}
	_ = unix.SchedGetaffinity(os.Getpid(), &k.allowed) // if it stays empty, all count
	return k
}

func (k *kernel) close() {
	for _, f := range []*os.File{k.stat, k.dev, k.snmp} {
		f.Close()
	}
}

// read returns the totals, with the node's own time also in OtherCPU.
func (k *kernel) read() (m trace.Machine) {
	k.readProcessors(&m)
	k.readCards(&m)
	k.readProtocols(&m)
	var usage unix.Rusage
	if m.Measured() && unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		m[trace.OwnCPU] = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	return m
}

// lines calls each with the name and the fields of every line whose name has a prefix. A colon may end the name.
func (k *kernel) lines(f *os.File, prefix string, each func(name []byte)) {
	n, _ := f.ReadAt(k.buffer, 0)
	for line := range bytes.Lines(k.buffer[:n]) {
		if !bytes.HasPrefix(line, []byte(prefix)) {
			continue
		}
		k.fields = k.fields[:0]
		for field := range bytes.FieldsFuncSeq(line, func(c rune) bool { return c <= ' ' || c == ':' }) {
			k.fields = append(k.fields, field)
		}
		if len(k.fields) > 0 {
			each(k.fields[0])
		}
	}
}

// sum adds up some fields of the present line. One that is missing, or no number, is 0.
func (k *kernel) sum(places ...int) (total float64) {
	for _, i := range places {
		if i < len(k.fields) {
			n, _ := strconv.ParseUint(string(k.fields[i]), 10, 64)
			total += float64(n)
		}
	}
	return total
}

func (k *kernel) readProcessors(m *trace.Machine) {
	const user, nice, system, idle, iowait, irq, softirq, steal = 1, 2, 3, 4, 5, 6, 7, 8
	all := k.allowed.Count() == 0
	k.lines(k.stat, "cpu", func(name []byte) {
		cpu, err := strconv.Atoi(string(name[len("cpu"):]))
		if err != nil || (!all && !k.allowed.IsSet(cpu)) {
			return
		}
		m[trace.OtherCPU] += jiffy * k.sum(user, nice, system, irq, softirq)
		m[trace.StolenCPU] += jiffy * k.sum(steal)
		m[trace.DiskCPU] += jiffy * k.sum(iowait)
		m[trace.IdleCPU] += jiffy * k.sum(idle)
	})
}

// Tunnels, bridges and bonds each count the same packet again, so only the card that has been busiest since the last reading counts.
func (k *kernel) readCards(m *trace.Machine) {
	const bytesIn, droppedIn, bytesOut, droppedOut = 1, 4, 9, 12
	var most traffic
	before := k.cards
	k.cards = make(map[string]traffic, len(before))
	k.lines(k.dev, "", func(name []byte) {
		if string(name) != "lo" {
			now, last := traffic{k.sum(bytesIn), k.sum(bytesOut)}, before[string(name)]
			k.cards[string(name)] = now
			most = traffic{max(most.in, now.in-last.in), max(most.out, now.out-last.out)}
			m[trace.PacketsDropped] += k.sum(droppedIn, droppedOut)
		}
	})
	k.carried = traffic{k.carried.in + most.in, k.carried.out + most.out}
	m[trace.BytesIn], m[trace.BytesOut] = k.carried.in, k.carried.out
}

func (k *kernel) readProtocols(m *trace.Machine) {
	const retransSegs, rcvbufErrors, sndbufErrors = 12, 5, 6
	k.lines(k.snmp, "", func(name []byte) {
		switch string(name) {
		case "Tcp":
			m[trace.Retransmitted] += k.sum(retransSegs)
		case "Udp":
			m[trace.PacketsDropped] += k.sum(rcvbufErrors, sndbufErrors)
		}
	})
}
