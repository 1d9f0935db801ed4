// Package doctor checks that a node can do its job on this machine, and says
// how to fix what it finds. It does not disturb a node that is running.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
	"github.com/braid-net/braid/internal/sys/steplog"
)

// Verdict is how a check came out.
type Verdict string

// Only Fail means that the node cannot work.
const (
	OK   Verdict = "ok"
	Warn Verdict = "warn"
	Fail Verdict = "FAIL"
)

// Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Fix     string  `json:"fix,omitempty"`
}

// Examine runs every check on the node that a node file describes.
func Examine(ctx context.Context, nodeFile string) []Finding {
	node, err := config.LoadNode(nodeFile)
	if err != nil { // these errors name their own fix
		return []Finding{{Check: "files", Verdict: Fail, Detail: err.Error()}}
	}
	findings := []Finding{
		{Check: "files", Verdict: OK, Detail: fmt.Sprintf("%v of cluster %s", node.Identity, node.Cluster.Name)},
		certificate(node, time.Now()),
		key(filepath.Join(filepath.Dir(nodeFile), "key.pem")),
	}
	if host, _, _ := net.SplitHostPort(node.Admin); node.Admin != "" && !isPrivate(host) {
		findings = append(findings, Finding{"admin", Warn, node.Admin + " may be open to anyone, and asks for no login",
			"set admin to a loopback or private address, or firewall the port"})
	}
	if node.Role == pki.Relay {
		findings = append(findings, kernel("/proc/sys", node)...)
	}
	if node.StepLog != "" {
		findings = append(findings, stepLog(node.StepLog))
	}
	findings = slices.Concat(findings, obstacles(ctx, node), reach(ctx, node))
	if slices.ContainsFunc(findings, func(f Finding) bool { return f.Check == "reach "+node.Site && f.Verdict == Fail }) {
		return findings
	}
	return append(findings, cluster(ctx, node)...)
}

// callTime is how long other sites have to call this one: two of their idle periods, and a handshake.
const callTime = 2 * time.Second

// cluster passes on what the running cluster says is wrong with it. That is only
// a warning here, since this node may be able to work all the same, unless its site cannot be called.
func cluster(ctx context.Context, node *config.Node) []Finding {
	watcher := watch.Attach(node, nil, slog.New(slog.DiscardHandler))
	defer watcher.Close()
	ctx, cancel := context.WithTimeout(ctx, secure.HandshakeTime)
	defer cancel()
	sight := watcher.Await(ctx)
	for began := time.Now(); sight.Uncalled() && time.Since(began) < callTime; sight = watcher.Look() { // the others may only just have begun to call
		time.Sleep(callTime / 20)
	}
	if sight.Blind() {
		return []Finding{{"cluster", Warn, "this site's relays answer, but have not said how the cluster is", "run braid status, and check their load and their logs"}}
	}
	var findings []Finding
	for _, p := range sight.Snapshot().Problems {
		findings = append(findings, Finding{string(p.Code), Warn, p.Text, p.Fix})
	}
	if sight.Uncalled() {
		findings = append(findings, Finding{"inbound", Fail, "this site's relays reach other sites, but no other site reaches them",
			"open their port for TCP and UDP, and check their addr; or, if they may only dial out, give each a lan and no addr in the cluster file"})
	}
	if len(findings) == 0 {
		return []Finding{{Check: "cluster", Verdict: OK, Detail: "no node reports a problem"}}
	}
	return findings
}

func isPrivate(host string) bool {
	ip := net.ParseIP(host)
	return host == "localhost" || ip.IsLoopback() || ip.IsPrivate()
}

func certificate(node *config.Node, now time.Time) Finding {
	expiry := node.Credentials.Expiry()
	f := Finding{Check: "certificate", Verdict: OK, Detail: "valid until " + expiry.Format(time.DateOnly)}
	if expiry.Sub(now) < config.ExpiryWarning {
		f.Verdict, f.Fix = Warn, fmt.Sprintf("run braid cert renew %v, and copy the new cert.pem here", node.Identity)
	}
	return f
}

func key(path string) Finding {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o007 != 0 {
		return Finding{"key", Warn, "every user of this machine can read it", "chmod 600 " + path}
	}
	return Finding{Check: "key", Verdict: OK, Detail: "private"}
}

// stepLog creates nothing, since the node may run as another user.
func stepLog(path string) Finding {
	if _, err := steplog.Size(path); err != nil {
		return Finding{"step log", Fail, err.Error(), "set step_log to a file that is no link, folder or device"}
	}
	err := unix.Access(path, unix.W_OK)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = unix.Access(filepath.Dir(path), unix.W_OK)
	}
	if err != nil {
		return Finding{"step log", Warn, fmt.Sprintf("%s cannot be written: %v", path, err), "set step_log to a file in a folder that this user can write to"}
	}
	return Finding{Check: "step log", Verdict: OK, Detail: path}
}
