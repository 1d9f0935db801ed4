package apitest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

func TestAReplacedProcessLogsItsLastStep(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "steps.jsonl")
	old := must(braid.Open(config.NodeFile(shared.dir, pki.Identity{Role: pki.Host, Site: siteNames[0], ID: replacedHost}),
		braid.WithLogger(quiet), braid.WithStepLog(path, 0)))
	defer old.Close()
	job := join(old, jobConfig(t, 1, replacedHost))
	must(job.Begin(t.Context()))
	witness := shared.endpoints[1].Addr()
	must(old.Ping(t.Context(), witness))

	successor := open(0, replacedHost)
	defer successor.Close()
	must(successor.Ping(t.Context(), witness))
	eventually(func() bool {
		_, err := old.Ping(t.Context(), witness)
		return errors.Is(err, braid.ErrReplaced)
	})
	time.Sleep(200 * time.Millisecond) // its caller computes
	old.Close()
	if log := string(must(os.ReadFile(path))); strings.Count(log, `"outcome"`) != 1 {
		t.Errorf("one step was begun, and the log has %q", log)
	}
}
