package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	pingGap     = 200 * time.Millisecond
	pingTimeout = 2 * time.Second
)

// pingResult is a line of braid ping.
type pingResult struct {
	Path  []string `json:"path"`
	RTTMs float64  `json:"rtt_ms,omitempty"`
	Error string   `json:"error,omitempty"`
}

func newPingCommand() *cobra.Command {
	var (
		count uint
		via   []string
	)
	q := newInquiry(&cobra.Command{
		Use:   "ping SITE",
		Short: "Time round trips over the overlay to a site's relays; fail if none returns",
		Args:  cobra.ExactArgs(1),
	}, func(q *inquiry, args []string) error {
		return q.look(func(watcher *watch.Watcher, sight watch.Sight) error {
			names := slices.Concat(sight.Names([]mesh.Site{sight.From}), via, args)
			sites, err := FindSites(sight, slices.Compact(names)...)
			if err != nil {
				return err
			}
			failure := fmt.Errorf("no answer from %s", args[0])
			for i := uint(0); i < count && q.Context().Err() == nil; i++ {
				if i > 0 {
					time.Sleep(pingGap)
				}
				route := sites
				if len(via) == 0 {
					route = watcher.Look().Shortest(sight.From, sites[len(sites)-1])
				}
				result := pingResult{Path: sight.Names(route)}
				text := ""
				if rtt, err := pingOnce(q.Context(), watcher, route); err != nil {
					result.Error, text = err.Error(), err.Error()
				} else {
					result.RTTMs, failure = rtt.Seconds()*1e3, nil
					text = fmt.Sprintf("%.1f ms", result.RTTMs)
				}
				if err := q.print(result, func(w io.Writer) { fmt.Fprintf(w, "%s\t%s\n", arrows(result.Path), text) }); err != nil {
					return err
				}
			}
			return failure
		})
	})
	q.Flags().UintVarP(&count, "count", "c", 4, "how many to send")
	q.Flags().StringSliceVar(&via, "via", nil, "go through these `sites` (default: the shortest working path)")
	RefuseEmpty(q.Flags(), "count", "via")
	return q.withJSON()
}

func pingOnce(ctx context.Context, watcher *watch.Watcher, route []mesh.Site) (time.Duration, error) {
	if route == nil {
		return 0, errors.New("no working path")
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return watcher.Echo(ctx, route)
}
