package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/sys/config"
)

// defaultStore is where init writes and cert looks, unless told otherwise.
const defaultStore = "braid-cluster"

func newInitCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "init CLUSTERFILE",
		Short: "Turn a cluster file into an authority and a folder for each node",
		Long: `Init writes a certificate authority, and for each node a folder with all that
it needs. Run it again after editing the cluster file: it adds the new nodes and
refreshes every copy of that file. It never overwrites a key.`,
		Example: "  braid init cluster.yaml --out braid-cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := config.LoadCluster(args[0])
			if err != nil {
				return err
			}
			before, _ := config.OpenStore(dir) // Init says why not, unless it is new
			if err := config.Init(cluster, dir); err != nil {
				return err
			}
			store, err := config.OpenStore(dir)
			if err != nil {
				return err
			}
			for _, id := range store.Keyless() {
				warnKeyless(id)
			}
			for _, id := range cluster.Nodes() {
				if before != nil && !before.Cluster().Has(id) && store.HasNodeFile(id) {
					fmt.Fprintf(cmd.OutOrStdout(), "Added %s. If it has run already, copy its folder here before any export.\n", id)
				}
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `Cluster %s is in %s (sites: %d, nodes: %d).
Send each site its folders with braid export, and on each machine run one of
  braid relay|agent|controller --config FOLDER/node.yaml
Keep all of %s secret, and back it up after each change: it holds every node's key and settings.
`, cluster.Name, dir, len(cluster.Sites), len(cluster.Nodes()), dir)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "out", defaultStore, "directory to write")
	RefuseEmpty(cmd.Flags(), "out")
	cobra.CheckErr(cmd.MarkFlagDirname("out"))
	return cmd
}
