package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// Build compiles braid with the given build tags into dir, and returns its path
// for Options.Binary. The working directory must be inside Braid's source.
func Build(ctx context.Context, dir string, tags ...string) (string, error) {
	binary := filepath.Join(dir, strings.Join(append([]string{"braid"}, tags...), "-"))
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags", strings.Join(tags, ","), "-o", binary, "github.com/braid-net/braid/cmd/braid")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build braid: %w\n%s", err, output)
	}
	return binary, nil
}
