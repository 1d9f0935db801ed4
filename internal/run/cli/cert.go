package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// certCommand holds the flags that the cert subcommands share.
type certCommand struct {
	dir    string
	days   uint16
	all    bool
	asJSON bool
}

func newCertCommand() *cobra.Command {
	c := new(certCommand)
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Issue, renew, revoke and show certificates",
		Long: `These commands change the directory that braid init wrote. A running node takes
up a changed file within a second of its reaching the node's folder.

A NODE is written ROLE-SITE-NUMBER, such as relay-tokyo-0, or as controller.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().StringVar(&c.dir, "dir", defaultStore, "directory that braid init wrote")
	cobra.CheckErr(cmd.MarkPersistentFlagDirname("dir"))

	issue := c.subcommand("issue NODE...", "Make a folder for an operator, or a new key for a revoked node", c.issue)
	renew := c.subcommand("renew {NODE... | --all}", "Give nodes new certificates for the keys they have", c.renew)
	revoke := c.subcommand("revoke NODE...", "Withdraw every certificate that nodes were ever given", c.revoke)
	show := c.subcommand("show [NODE...]", "List certificates; fail if one in use has expired or soon will", c.show)
	issue.Args, revoke.Args = cobra.MinimumNArgs(1), cobra.MinimumNArgs(1)
	for _, sub := range []*cobra.Command{issue, renew} {
		sub.Flags().Uint16Var(&c.days, "days", uint16(pki.DefaultLifetime/day), "how long the certificates last")
	}
	renew.Flags().BoolVar(&c.all, "all", false, "renew every node that is in the cluster and not revoked")
	show.Flags().BoolVar(&c.asJSON, "json", false, "print JSON")
	cmd.AddCommand(issue, renew, revoke, show)
	return cmd
}

const day = 24 * time.Hour

func (c *certCommand) lifetime() time.Duration { return time.Duration(c.days) * day }

func (c *certCommand) subcommand(use, short string, run func(io.Writer, *config.Store, []pki.Identity) error) *cobra.Command {
	return &cobra.Command{
		Use:               use,
		Short:             short,
		ValidArgsFunction: c.completeNodes,
		RunE: func(cmd *cobra.Command, args []string) error {
			defer config.Lock(c.dir)()
			store, err := config.OpenStore(c.dir)
			if err != nil {
				return err
			}
			nodes := make([]pki.Identity, len(args))
			for i, arg := range args {
				if controller := store.Cluster().Controller; arg == string(pki.Controller) && controller != nil {
					nodes[i] = pki.Identity{Role: pki.Controller, Site: controller.Site}
					continue
				}
				nodes[i], err = pki.ParseIdentity(arg)
				if err != nil {
					return err
				}
			}
			return run(cmd.OutOrStdout(), store, nodes)
		},
	}
}

func (c *certCommand) completeNodes(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	store, err := config.OpenStore(c.dir)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	var names []string
	for _, id := range store.Cluster().Nodes() {
		names = append(names, id.String())
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func (c *certCommand) issue(out io.Writer, store *config.Store, nodes []pki.Identity) error {
	for _, id := range nodes {
		kept := store.HasNodeFile(id)
		if err := store.Issue(id, c.lifetime()); err != nil {
			return err
		}
		fmt.Fprintf(out, "Issued %s. Copy %s to its machine.\n", id, filepath.Dir(config.NodeFile(c.dir, id)))
		if !kept && id.Role != pki.Operator {
			fmt.Fprintln(out, "Its node.yaml is new, with default settings. First add any that the machine's copy has.")
		}
	}
	return store.Publish()
}

func (c *certCommand) renew(out io.Writer, store *config.Store, nodes []pki.Identity) error {
	if c.all == (len(nodes) > 0) {
		return errors.New("name the nodes to renew, or give --all, but not both")
	}
	if c.all {
		statuses, err := certificateStatuses(store, nil)
		if err != nil {
			return err
		}
		for _, status := range statuses {
			if !status.Revoked && store.Cluster().Has(status.Node) {
				nodes = append(nodes, status.Node)
			}
		}
	}
	// One lost folder must not leave all the later nodes to expire.
	var failures []error
	for _, id := range nodes {
		if err := store.Renew(id, c.lifetime()); err != nil {
			failures = append(failures, err)
		}
	}
	fmt.Fprintf(out, "Renewed %d of %d. Copy each one's cert.pem to its machine; no restart is needed.\n", len(nodes)-len(failures), len(nodes))
	if c.all {
		failures = append(failures, checkAllOnRecord(store))
		for _, id := range store.Keyless() {
			fmt.Fprintf(out, "Passed over %s, which is revoked. If it has a newer key than this directory knows of, copy its folder here and renew it.\n", id)
		}
	}
	return errors.Join(append(failures, store.Publish())...)
}

// checkAllOnRecord names the cluster's nodes whose certificates would lapse unseen, as after a restore.
func checkAllOnRecord(store *config.Store) error {
	recorded, err := store.Nodes()
	lacking := slices.DeleteFunc(store.Cluster().Nodes(), func(id pki.Identity) bool { return slices.Contains(recorded, id) })
	if err == nil && len(lacking) > 0 {
		return fmt.Errorf("the cluster file lists %v, of which this directory has no certificate; copy their folders here, or run braid cert issue", lacking)
	}
	return err
}

func (c *certCommand) revoke(out io.Writer, store *config.Store, nodes []pki.Identity) error {
	if err := store.Revoke(nodes...); err != nil {
		return err
	}
	fmt.Fprintf(out, "Revoked %v. Copy revoked.pem to EVERY node's machine. Running nodes also pass it to each other, but only relays save what they are passed.\n", nodes)
	return nil
}

// certificateRow is a line of braid cert show.
type certificateRow struct {
	Node   string    `json:"node"`
	State  string    `json:"state"`
	Expiry time.Time `json:"expiry"`
	Serial string    `json:"serial"`
}

func (c *certCommand) show(out io.Writer, store *config.Store, nodes []pki.Identity) error {
	statuses, err := certificateStatuses(store, nodes)
	if err != nil {
		return err
	}
	rows := make([]certificateRow, len(statuses))
	due := 0
	for i, status := range statuses {
		state, needsRenewal := certificateState(status, store.Cluster(), time.Now())
		if needsRenewal {
			due++
		}
		rows[i] = certificateRow{status.Node.String(), state, status.Expiry, status.Serial}
	}
	if err := c.print(out, rows); err != nil {
		return err
	}
	if len(nodes) == 0 {
		err = checkAllOnRecord(store)
	}
	if due > 0 {
		return errors.Join(fmt.Errorf("%d of %d certificates need braid cert renew", due, len(rows)), err)
	}
	return err
}

func (c *certCommand) print(out io.Writer, rows []certificateRow) error {
	if c.asJSON {
		return json.NewEncoder(out).Encode(rows)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tEXPIRY\tSERIAL")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", row.Node, row.State, row.Expiry.Format(time.DateOnly), row.Serial)
	}
	return table.Flush()
}

func certificateState(status config.CertificateStatus, cluster *config.Cluster, now time.Time) (state string, needsRenewal bool) {
	switch {
	case status.Revoked:
		return "revoked", false
	case !cluster.Has(status.Node):
		return "unlisted", false
	case now.After(status.Expiry):
		return "expired", true
	case status.Expiry.Sub(now) < config.ExpiryWarning:
		return "expiring", true
	}
	return "valid", false
}

// certificateStatuses describes the nodes, or all of them if none is given.
func certificateStatuses(store *config.Store, nodes []pki.Identity) (statuses []config.CertificateStatus, err error) {
	if len(nodes) == 0 {
		nodes, err = store.Nodes()
		if err != nil {
			return nil, err
		}
	}
	statuses = make([]config.CertificateStatus, len(nodes))
	for i, id := range nodes {
		statuses[i], err = store.Status(id)
		if err != nil {
			return nil, err
		}
	}
	return statuses, nil
}
