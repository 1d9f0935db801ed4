package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/watch"
)

func newPathsCommand() *cobra.Command {
	return newInquiry(&cobra.Command{
		Use:   "paths FROM TO",
		Short: "Show how traffic between two sites is split; fail if there is no way",
		Args:  cobra.ExactArgs(2),
	}, func(q *inquiry, args []string) error {
		return q.look(func(_ *watch.Watcher, sight watch.Sight) error {
			ends, err := FindSites(sight, args...)
			if err != nil {
				return err
			}
			result := struct {
				watch.Route
				// TreeLoad is the bytes that the direct link carries for each byte all-reduced.
				TreeLoad float64 `json:"tree_load"`
			}{Route: sight.Route(ends[0], ends[1])}
			for _, tree := range sight.Snapshot().Trees {
				for _, edge := range slices.Concat(tree.Reduce, tree.Spread) {
					if edge == [2]string(args) {
						result.TreeLoad += tree.Share
					}
				}
			}
			err = q.print(result, func(w io.Writer) {
				fmt.Fprintln(w, "PATH\tSHARE\tRTT\tNARROWEST LINK\tSHARED LINKS")
				for _, p := range result.Paths {
					fmt.Fprintf(w, "%s\t%.0f%%\t%.1f ms\t%.0f Mbit/s\t%s\n", arrows(p.Sites), 100*p.Share, p.RTTMs, p.CapacityMbps, sharedLinks(p))
				}
				if !result.Planned {
					fmt.Fprintln(w, "No route is planned for this pair now, so streams start on the shortest working path.")
				}
				fmt.Fprintf(w, "All-reduce trees send %.2f of a gradient over the direct link.\n", result.TreeLoad)
			})
			if err == nil && len(result.Paths) == 0 {
				err = fmt.Errorf("no working path leads from %s to %s", args[0], args[1])
			}
			return err
		})
	}).withJSON()
}

// sharedLinks says where other tenants fill a path.
func sharedLinks(p watch.Path) string {
	if len(p.Shared) == 0 {
		return "none"
	}
	var links []string
	for _, l := range p.Shared {
		links = append(links, fmt.Sprintf("%s > %s: %.0f%% ours", l.From, l.To, 100*l.Share))
	}
	return strings.Join(links, ", ")
}
