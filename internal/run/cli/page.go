package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/sys/admin"
)

func newPageCommand() *cobra.Command {
	var addr string
	q := newInquiry(&cobra.Command{
		Use:   "page",
		Short: "Serve the live page from any site, with or without a controller",
		Args:  cobra.NoArgs,
	}, func(q *inquiry, _ []string) error {
		return q.look(func(watcher *watch.Watcher, _ watch.Sight) error {
			listener, err := net.Listen("tcp", addr)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			var observer watch.Observer
			defer admin.ServeOn(listener, addr, observer.Page())()
			fmt.Fprintf(q.OutOrStdout(), "watch it at http://%s/\n", listener.Addr())
			defer observer.Explain(q.Context(), func() *watch.Watcher { return watcher })()
			observer.Run(q.Context(), watcher.Look)
			return nil
		})
	})
	q.Flags().StringVar(&addr, "listen", "127.0.0.1:9480", "the `address` to serve on; it asks for no login")
	RefuseEmpty(q.Flags(), "listen")
	return q.Command
}
