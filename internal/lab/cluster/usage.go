package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of CPU time in /proc, the same on every Linux.
const clockTick = 10 * time.Millisecond

// Usage is what a process, or all the processes of a node, have used.
type Usage struct {
	CPU          time.Duration
	RSS, PeakRSS int64 // bytes
	Descriptors  int
}

// Usage returns what the node uses. CPU and PeakRSS span its restarts.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	var now Usage
	if n.process != nil {
		now = ProcessUsage(n.process.pid)
	}
	now.CPU += n.spent.CPU
	now.PeakRSS = max(now.PeakRSS, n.spent.PeakRSS)
	return now
}

// ProcessUsage returns what a process uses: nothing, if it has gone.
func ProcessUsage(pid int) Usage {
	dir := fmt.Sprintf("/proc/%d/", pid)
	descriptors, _ := os.ReadDir(dir + "fd")
	status, _ := os.ReadFile(dir + "status")
	usage := Usage{
		RSS:         kibibytes(string(status), "VmRSS:"),
		PeakRSS:     kibibytes(string(status), "VmHWM:"),
		Descriptors: len(descriptors),
	}
	// Fields are counted from the end of the command's name, which may hold spaces.
	const userTime, systemTime = 11, 12
	stat, _ := os.ReadFile(dir + "stat")
	if fields := strings.Fields(string(stat[strings.LastIndex(string(stat), ")")+1:])); len(fields) > systemTime {
		user, _ := strconv.Atoi(fields[userTime])
		system, _ := strconv.Atoi(fields[systemTime])
		usage.CPU = time.Duration(user+system) * clockTick
	}
	return usage
}

// AvailableMemory returns the bytes that the machine could give new processes,
// or 0 if it does not say.
func AvailableMemory() int64 {
	info, _ := os.ReadFile("/proc/meminfo")
	return kibibytes(string(info), "MemAvailable:")
}

// kibibytes returns, in bytes, the figure after a label in a file of /proc.
func kibibytes(file, label string) int64 {
	_, rest, _ := strings.Cut(file, label)
	figure, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
	n, _ := strconv.ParseInt(figure, 10, 64)
	return n << 10
}
