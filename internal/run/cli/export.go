package cli

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

var exportFormats = map[string]func(io.Writer, []config.NodeFolder) error{"tar": writeArchive, "kubernetes": writeSecrets}

func newExportCommand() *cobra.Command {
	var dir, format string
	cmd := &cobra.Command{
		Use:   "export SITE ROLE...",
		Short: "Write the folders of a site's hosts, relays or controller, to send to that site",
		Long: `Export writes to standard output the folders of those of a site's nodes that have
the given roles: host, relay or controller. They hold those nodes' keys and no
others. Run it again to pass on a renewal, a revocation or a new cluster file.

Keep relays' keys away from the account that trains.`,
		Example: `  braid export tokyo host | ssh login.tokyo 'mkdir -p braid && tar x -C braid'
  braid export tokyo relay host --format kubernetes | kubectl apply --server-side -f -`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			write := exportFormats[format]
			if write == nil {
				return fmt.Errorf("--format: %q is unknown; use tar or kubernetes", format)
			}
			folders, err := foldersToExport(dir, args[0], args[1:])
			if err != nil {
				return err
			}
			if isTerminal(cmd.OutOrStdout()) {
				return errors.New("this would print secret keys; send the output to a file or a pipe")
			}
			return write(cmd.OutOrStdout(), folders)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultStore, "the directory that braid init wrote")
	cmd.Flags().StringVar(&format, "format", "tar", "tar, or kubernetes for a Secret for each node")
	CompleteFlag(cmd, "format", "tar", "kubernetes")
	return cmd
}

func foldersToExport(dir, site string, roleNames []string) ([]config.NodeFolder, error) {
	var roles []pki.Role
	for _, name := range roleNames {
		role := pki.Role(name)
		if role != pki.Host && role != pki.Relay && role != pki.Controller {
			return nil, fmt.Errorf("%q is not a role to export; use host, relay or controller", name)
		}
		roles = append(roles, role)
	}
	defer config.Lock(dir)()
	store, err := config.OpenStore(dir)
	if err != nil {
		return nil, err
	}
	for _, id := range store.Keyless() {
		if id.Site == site && slices.Contains(roles, id.Role) {
			warnKeyless(id)
		}
	}
	folders, err := store.Export(site, roles)
	for _, folder := range folders {
		if time.Until(folder.Expiry) < config.ExpiryWarning {
			slog.Warn("a certificate expires soon, and will replace any that its machine has", "node", folder.Name, "fix", "run braid cert renew --all, and export again")
		}
	}
	return folders, err
}

func warnKeyless(id pki.Identity) {
	slog.Warn("a node of the cluster file is revoked, and is sent no folder", "fix", fmt.Sprintf("run braid cert issue %v, or take it out of the file", id))
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// writeArchive makes everything private to whoever unpacks it.
func writeArchive(w io.Writer, folders []config.NodeFolder) error {
	archive := tar.NewWriter(w)
	now := time.Now().Truncate(time.Second)
	for _, folder := range folders {
		err := archive.WriteHeader(&tar.Header{Name: folder.Name + "/", Mode: 0o700, ModTime: now})
		for _, name := range slices.Sorted(maps.Keys(folder.Files)) {
			data := folder.Files[name]
			headerErr := archive.WriteHeader(&tar.Header{Name: folder.Name + "/" + name, Mode: 0o600, ModTime: now, Size: int64(len(data))})
			_, dataErr := archive.Write(data)
			err = errors.Join(err, headerErr, dataErr)
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

// writeSecrets names each Secret as the Helm chart expects.
func writeSecrets(w io.Writer, folders []config.NodeFolder) error {
	type object = map[string]any
	var secrets []object
	for _, folder := range folders {
		name := "braid-" + strings.ToLower(strings.ReplaceAll(folder.Name, "_", "-"))
		metadata := object{"name": name, "labels": object{"app.kubernetes.io/name": "braid"}}
		secrets = append(secrets, object{"apiVersion": "v1", "kind": "Secret", "metadata": metadata, "data": folder.Files})
	}
	return json.NewEncoder(w).Encode(object{"apiVersion": "v1", "kind": "List", "items": secrets})
}
