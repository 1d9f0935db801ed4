package lab

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/secure"
)

// attachWatcher watches from a machine of its own at the first site.
func attachWatcher(c *cluster.Cluster) (*watch.Watcher, error) {
	node, err := config.LoadNode(c.Nodes()[0].File)
	if err != nil {
		return nil, err
	}
	machine, err := c.Network().AddNode(node.Site)
	if err != nil {
		return nil, err
	}
	return watch.Attach(node, machine, slog.New(slog.DiscardHandler)), nil
}

// explain shows what braid why says of the run's steps, while its hosts still run, and adds that to the report.
func (r *runner) explain(ctx context.Context) error {
	watcher, err := attachWatcher(r.cluster)
	if err != nil {
		return err
	}
	defer watcher.Close()
	limited, cancel := context.WithTimeout(ctx, secure.HandshakeTime)
	defer cancel()
	watcher.AwaitTable(limited)
	r.report.Why, err = watcher.Inquiry(ctx).Explain(why.Choice{Steps: why.Last(why.MaxSteps)})
	if err != nil {
		return fmt.Errorf("--why: %w", err)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	why.PrintAll(table, r.report.Why)
	table.Flush()
	r.display.line("\n%s", strings.TrimSpace(text.String()))
	return nil
}
