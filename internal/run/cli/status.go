package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"strings"
	"text/tabwriter"
	"time"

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

// Watching makes cmd one that looks at a cluster, as status does.
func Watching(cmd *cobra.Command, run func(*watch.Watcher, watch.Sight) error) *cobra.Command {
	return newInquiry(cmd, func(q *inquiry, _ []string) error { return q.look(run) }).Command
}

func (q *inquiry) withJSON() *cobra.Command {
	q.Flags().BoolVar(&q.asJSON, "json", false, "print JSON")
	return q.Command
}

// look attaches to the site's relays, and calls f once they have answered or had time to.
func (q *inquiry) look(f func(*watch.Watcher, watch.Sight) error) error {
	return q.attach((*watch.Watcher).Await, f)
}

func (q *inquiry) attach(await func(*watch.Watcher, context.Context) watch.Sight, f func(*watch.Watcher, watch.Sight) error) error {
	node, err := config.LoadNode(q.nodeFile)
	if err != nil {
		return err
	}
	watcher := watch.Attach(node, nil, slog.Default())
	defer watcher.Close()
	watcher.AwaitNames(q.Context())
	ctx, cancel := context.WithTimeout(q.Context(), secure.HandshakeTime)
	defer cancel()
	return f(watcher, await(watcher, ctx))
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

// FindSites resolves names given on the command line.
func FindSites(sight watch.Sight, names ...string) ([]mesh.Site, error) {
	var sites []mesh.Site
	for _, name := range names {
		site, ok := sight.Cluster.SiteID(name)
		if !ok {
			return nil, fmt.Errorf("the cluster has no site %q; it has %s", name, strings.Join(sight.Cluster.SiteNames(), ", "))
		}
		sites = append(sites, site)
	}
	if mesh.SetOf(sites...).Len() < len(sites) {
		return nil, fmt.Errorf("%s: name no site twice", strings.Join(names, ", "))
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
		Short: "Show every site, job, link and build; fail if anything is down",
		Args:  cobra.NoArgs,
	}, func(q *inquiry, _ []string) error {
		return q.look(func(watcher *watch.Watcher, sight watch.Sight) error {
			snap := sight.Snapshot()
			watcher.Blame(q.Context(), snap.Jobs)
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
	uplinkTable(w, snap)
	jobTables(w, snap)
	shareTable(w, snap.Shares)
	costTable(w, snap.Cost)
	fmt.Fprint(w, "\nFROM\tTO\tSTATE\tMBIT/S\tCAPACITY\tRTT\tLOSS\tLANES\n")
	for _, l := range snap.Links {
		state := "up"
		if !l.Up {
			state = "DOWN"
		} else if l.Shared {
			state = fmt.Sprintf("up, shared: %.0f%% ours", 100*l.Share)
		}
		if l.CostPerGB > 0 {
			state += fmt.Sprintf(", %g a GB", l.CostPerGB)
		}
		if l.Haul != "" {
			state += ", haul " + l.Haul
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

// uplinkTable lists the sites whose links are known to share a limit, if there are any.
func uplinkTable(w io.Writer, snap watch.Snapshot) {
	rate := func(mbps float64) string {
		if mbps == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f", mbps)
	}
	heading := "\nUPLINK OF\tMBIT/S OUT\tMBIT/S IN\n"
	for _, s := range snap.Sites {
		if s.Uplink != (watch.Uplink{}) {
			fmt.Fprintf(w, "%s%s\t%s\t%s\n", heading, s.Name, rate(s.Uplink.OutMbps), rate(s.Uplink.InMbps))
			heading = ""
		}
	}
}

// shareTable says who is sending, if that is more than one job with no weight.
func shareTable(w io.Writer, shares []watch.Share) {
	heading := "\nSENDING\tWEIGHT\tMBIT/S\tPART\n"
	for _, s := range shares {
		who := s.Kind + " " + s.Name
		if s.Name == "" {
			who = "all else"
		}
		fmt.Fprintf(w, "%s%s\t%g\t%.0f\t%.0f%%\n", heading, who, s.Weight, s.RateMbps, 100*s.Part)
		heading = ""
	}
}

// costTable says what the links cost, if they have prices.
func costTable(w io.Writer, cost *watch.Cost) {
	if cost == nil {
		return
	}
	fmt.Fprintf(w, "\ncost: %.4f since the relays started, and now %.2f an hour; work may take %g%% longer to save it\n", cost.Spent, cost.PerHour, math.Round(1000*cost.MaxSlowdown)/10)
	heading := "\nALL-REDUCE AMONG\tCOST A GB\tAT FULL SPEED\n"
	for _, p := range cost.Plans {
		fmt.Fprintf(w, "%s%s\t%.4f\t%.4f\n", heading, strings.Join(p.Sites, ", "), p.PerGB, p.FastestPerGB)
		heading = ""
	}
}

func jobTables(w io.Writer, snap watch.Snapshot) {
	if len(snap.Jobs) == 0 {
		return
	}
	var steps []watch.Step
	fmt.Fprint(w, "\nJOB\tMEMBERS\tCOMMITS\tABORTS\tNOW\n")
	for _, j := range snap.Jobs {
		state := j.State
		if j.Waits != nil {
			state += fmt.Sprintf(" for %d s, waits for %s: %s", j.Waits.Seconds, j.Waits.Site, j.Waits.Reason)
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", j.Name, strings.Join(j.Members, ", "), j.Commits, j.Aborts, state)
		steps = append(steps, j.Steps...)
	}
	if len(steps) > 0 {
		fmt.Fprint(w, "\nJOB\tSTEP\tOUTCOME\tBEGAN\tSYNC\tHELD BY\n")
	}
	for _, s := range steps {
		ago := max(snap.Time.Sub(s.Began), 0).Round(time.Second)
		fmt.Fprintf(w, "%s\t%d\t%s\t%v ago\t%.3f s\t%s\n", s.Job, s.Number, s.Outcome, ago, s.SyncS, s.HeldBy)
	}
}
