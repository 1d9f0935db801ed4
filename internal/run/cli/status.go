package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/secure"
)

// inquiry is a command that looks at a cluster from one of its sites.
type inquiry struct {
	*cobra.Command
	nodeFile string
	asJSON   bool
}

func newInquiry(cmd *cobra.Command, run func(q *inquiry, args []string) error) *inquiry {
	q := &inquiry{Command: cmd}
	cmd.Flags().StringVar(&q.nodeFile, "config", "", "the node `file` of an operator, or of any node of this site, running or not (default: $BRAID_CONFIG)")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		q.nodeFile = cmp.Or(q.nodeFile, os.Getenv("BRAID_CONFIG"))
		if q.nodeFile == "" {
			return errors.New("give a node file with --config or $BRAID_CONFIG")
		}
		return run(q, args)
	}
	return q
}

func (q *inquiry) withJSON() *cobra.Command {
	q.Flags().BoolVar(&q.asJSON, "json", false, "print JSON")
	return q.Command
}

// look attaches to the site's relays, and calls f once they have answered or had time to.
func (q *inquiry) look(f func(*watch.Watcher, watch.Sight) error) error {
	node, err := config.LoadNode(q.nodeFile)
	if err != nil {
		return err
	}
	watcher := watch.Attach(node, nil, slog.Default())
	defer watcher.Close()
	ctx, cancel := context.WithTimeout(q.Context(), secure.HandshakeTime)
	defer cancel()
	return f(watcher, watcher.Await(ctx))
}

// print writes value as JSON, or else what table writes, with its columns aligned.
func (q *inquiry) print(value any, table func(io.Writer)) error {
	if q.asJSON {
		return json.NewEncoder(q.OutOrStdout()).Encode(value)
	}
	w := tabwriter.NewWriter(q.OutOrStdout(), 0, 0, 2, ' ', 0)
	table(w)
	return w.Flush()
}

// findSites resolves names given on the command line.
func findSites(sight watch.Sight, names ...string) ([]mesh.Site, error) {
	var sites []mesh.Site
	for _, name := range names {
		site, ok := sight.Cluster.SiteID(name)
		if !ok {
			return nil, fmt.Errorf("the cluster has no site %q; it has %s", name, strings.Join(sight.Cluster.SiteNames(), ", "))
		}
		sites = append(sites, site)
	}
	if mesh.SetOf(sites...).Len() < len(sites) {
		return nil, fmt.Errorf("%s: a path visits no site twice", arrows(names))
	}
	if sight.Blind() {
		return nil, errors.New("no relay of this site answers; braid doctor says why")
	}
	return sites, nil
}

func arrows(sites []string) string { return strings.Join(sites, " > ") }

func newStatusCommand() *cobra.Command {
	return newInquiry(&cobra.Command{
		Use:   "status",
		Short: "Show every site, link and build; fail if anything is down",
		Args:  cobra.NoArgs,
	}, func(q *inquiry, _ []string) error {
		return q.look(func(_ *watch.Watcher, sight watch.Sight) error {
			snap := sight.Snapshot()
			if err := q.print(snap, func(w io.Writer) { statusTables(w, snap) }); err != nil {
				return err
			}
			var texts []string
			for _, p := range snap.Problems {
				if p.Severity == diagnosis.Warning {
					fmt.Fprintln(q.ErrOrStderr(), "warning:", p)
				} else {
					texts = append(texts, p.String())
				}
			}
			if len(texts) > 0 {
				return fmt.Errorf("unhealthy:\n  %s", strings.Join(texts, "\n  "))
			}
			return nil
		})
	}).withJSON()
}

func statusTables(w io.Writer, snap watch.Snapshot) {
	fmt.Fprintf(w, "cluster %s, seen from %s; controller: %s\n\nSITE\tRELAYS\tHOSTS\tTO SEND\n", snap.Cluster, snap.SeenFrom, snap.Controller)
	for _, s := range snap.Sites {
		if !s.Reachable {
			fmt.Fprintf(w, "%s\t?/%d\t?/%d\tunreachable\n", s.Name, len(s.Relays), s.Hosts)
			continue
		}
		fmt.Fprintf(w, "%s\t%d/%d\t%d/%d\t%.1f MB\n", s.Name, len(s.Relays)-len(s.RelaysDown), len(s.Relays), s.HostsUp, s.Hosts, float64(s.BacklogBytes)/1e6)
	}
	for _, j := range snap.Jobs {
		fmt.Fprintf(w, "\nmembers of a job: %s\n", strings.Join(j.Members, ", "))
	}
	fmt.Fprint(w, "\nFROM\tTO\tSTATE\tMBIT/S\tCAPACITY\tRTT\tLOSS\tLANES\n")
	for _, l := range snap.Links {
		state := "up"
		if !l.Up {
			state = "DOWN"
		} else if l.Shared {
			state = fmt.Sprintf("up, shared: %.0f%% ours", 100*l.Share)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%.0f\t%.0f\t%.1f ms\t%.1f%%\t%d\n", l.From, l.To, state, l.RateMbps, l.CapacityMbps, l.RTTMs, l.LossPct, l.Lanes)
	}
	fmt.Fprint(w, "\nSITE\tBUILD\tPROTOCOL\tNODES\n")
	for _, s := range snap.Sites {
		for _, b := range s.Builds {
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", s.Name, b.Release, b.Protocol, b.Nodes())
		}
	}
}
