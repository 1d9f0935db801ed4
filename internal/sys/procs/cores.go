package procs

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// coresEvery is how often a busy process looks whether it may use more cores, or fewer. Go no longer does once GOMAXPROCS has been set.
const coresEvery = 10 * time.Second

// cores returns how many the process may use, by its affinity and by the quotas under root, as Go counts them.
func cores(root string) int {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // it fails only among over a thousand
	count := cmp.Or(allowed.Count(), runtime.NumCPU())
	for _, group := range groupsOf(root, "cpu") {
		quota, _ := numberIn(filepath.Join(group, "cpu.cfs_quota_us"))
		period, _ := numberIn(filepath.Join(group, "cpu.cfs_period_us"))
		text, _ := os.ReadFile(filepath.Join(group, "cpu.max"))
		_, _ = fmt.Sscan(string(text), &quota, &period) // no limit is no number
		if quota > 0 && period > 0 {
			count = min(count, max((quota+period-1)/period, 2))
		}
	}
	return count
}

// groupsOf lists the folders of the process's control group and its parents, for a controller.
func groupsOf(root, controller string) (folders []string) {
	groups, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup"))
	for _, line := range strings.Fields(string(groups)) {
		fields := strings.SplitN(line, ":", 3)
		if len(fields) < 3 || (fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), controller)) {
			continue
		}
		top := filepath.Join(root, "sys/fs/cgroup", fields[1])
		for group := filepath.Join(top, fields[2]); strings.HasPrefix(group, top); group = filepath.Dir(group) {
			folders = append(folders, group)
		}
	}
	return folders
}
