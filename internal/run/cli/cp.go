package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/run/agent"
	"github.com/braid-net/braid/internal/sys/config"
)

type copyOptions struct {
	nodeFile, socket string
	patience         time.Duration
	quiet            bool
}

func newCopyCommand() *cobra.Command {
	var o copyOptions
	cmd := &cobra.Command{
		Use:   "cp SOURCE HOSTS:FOLDER[/PATH]...",
		Short: "Copy a file or a folder to other sites, behind the training",
		Long: `Copy a file or a folder to hosts at other sites, which pass its pieces on to each
other. It gives way to steps.

HOSTS is a list such as tokyo,seoul/2. A site alone means its host 0, and * means
every other site. FOLDER is the name of one that the host's agent offers. The copy
keeps its name if there is no PATH, or if that ends in a slash.

A file appears whole and synced, or not at all. If the command fails it names the
hosts that may have no copy. Run it again, and it resumes.

It uses this host's agent, or where none runs, the node file that --config gives.`,
		Example: `  braid cp step-9000 '*:models/run7/'
  braid cp weights.pt tokyo,seoul/2:models/latest.pt`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := o.run(cmd, args[0], args[1:])
			if err != nil && cmd.Context().Err() != nil {
				return errors.New("the copy was interrupted; run it again to resume")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&o.nodeFile, "config", "", "this host's node file")
	cmd.Flags().StringVar(&o.socket, "socket", "", "the agent's socket (default: the node file's, $BRAID_AGENT, or /run/braid/agent.sock)")
	cmd.Flags().DurationVar(&o.patience, "patience", time.Minute, "how long a host may be silent, or its disk may hang, before it is given up")
	cmd.Flags().BoolVarP(&o.quiet, "quiet", "q", false, "print only errors")
	cmd.MarkFlagsMutuallyExclusive("config", "socket")
	RefuseEmpty(cmd.Flags(), "config", "socket", "patience")
	return cmd
}

func (o copyOptions) run(cmd *cobra.Command, source string, destinations []string) error {
	ctx := onset.WithCommand(cmd.Context(), time.Now())
	if o.patience < 0 {
		return errors.New("--patience cannot be negative")
	}
	folder, name, err := splitSource(source)
	if err != nil {
		return err
	}
	c, err := o.open(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	targets, err := parseTargets(destinations, slices.DeleteFunc(c.sites, func(site string) bool { return site == c.site }))
	if err != nil {
		return err
	}
	bar := &progressBar{out: cmd.ErrOrStderr(), began: time.Now(), held: make([]int64, len(targets))}
	if o.quiet {
		bar.out = io.Discard
	}
	err = c.copy(folder, name, targets, braid.CopyOptions{Patience: o.patience, Progress: bar.update})
	bar.clear()
	if err == nil && !o.quiet {
		fmt.Fprintf(cmd.OutOrStdout(), "copied %s in %.1f s to %s\n", source, time.Since(bar.began).Seconds(), strings.Trim(fmt.Sprint(targets), "[]"))
	}
	return err
}

// splitSource returns the folder that holds a source, and its name there. It leaves ".." to the kernel, since after a link that is not the folder written before.
func splitSource(source string) (folder, name string, err error) {
	meant, err := os.Stat(source)
	if err != nil {
		return "", "", err
	}
	folder, name = filepath.Split(strings.TrimRight(source, "/"))
	if name != "" && name != "." && name != ".." {
		return cmp.Or(folder, "."), name, nil
	}
	whole, err := filepath.Abs(source)
	if written, _ := os.Stat(whole); err == nil && !os.SameFile(written, meant) {
		if !filepath.IsAbs(source) {
			here, _ := os.Getwd() // Abs has just had it
			source = here + "/" + source
		}
		whole, err = filepath.EvalSymlinks(source)
	}
	return filepath.Dir(whole), filepath.Base(whole), err
}

// copier is an agent, or an endpoint of the command's own.
type copier struct {
	io.Closer
	site  string
	sites []string // that have hosts
	copy  func(folder, name string, targets []braid.Target, options braid.CopyOptions) error
}

func (o copyOptions) open(ctx context.Context) (copier, error) {
	socket := cmp.Or(o.socket, os.Getenv("BRAID_AGENT"), "/run/braid/agent.sock")
	if o.nodeFile != "" {
		node, err := loadHost(o.nodeFile)
		if err != nil {
			return copier{}, err
		}
		socket = node.Socket
		if !agent.Serving(socket) {
			return openCopier(ctx, node)
		}
	}
	client, err := agent.Connect(ctx, socket)
	if err != nil {
		return copier{}, fmt.Errorf("reach the agent: %w; give --socket, or where none runs, --config", err)
	}
	return copier{client, client.Site, client.Sites, client.Copy}, nil
}

func openCopier(ctx context.Context, node *config.Node) (copier, error) {
	endpoint, err := openAlone(ctx, node, node.File)
	if err != nil {
		return copier{}, err
	}
	c := copier{Closer: endpoint, site: node.Site, copy: func(folder, name string, targets []braid.Target, options braid.CopyOptions) error {
		return endpoint.Copy(ctx, os.DirFS(folder), name, targets, options)
	}}
	for _, site := range endpoint.Sites() {
		if site.Hosts > 0 {
			c.sites = append(c.sites, site.Name)
		}
	}
	return c, nil
}

func parseTargets(destinations, otherSites []string) (targets []braid.Target, err error) {
	for _, destination := range destinations {
		list, path, _ := strings.Cut(destination, ":")
		hosts := strings.Split(list, ",")
		if list == "*" {
			hosts = otherSites
		}
		for _, host := range hosts {
			host = strings.TrimSpace(host)
			if !strings.Contains(host, "/") {
				host += "/0"
			}
			addr, err := braid.ParseAddr(host)
			if err != nil || path == "" {
				return nil, fmt.Errorf("%q is not a destination such as tokyo,seoul/2:models/run7/; to copy several files, name their folder", destination)
			}
			targets = append(targets, braid.Target{Host: addr, Path: path})
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("no other site has hosts")
	}
	return targets, nil
}

// progressBar shows how far the slowest target has come: in place on a terminal, and otherwise in a line now and then.
type progressBar struct {
	out   io.Writer
	began time.Time

	mu    sync.Mutex
	held  []int64
	shown time.Duration
}

const eraseLine = "\r\x1b[K"

func (b *progressBar) update(target int, held, size int64) {
	const width = 24
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held[target] = held
	every, before, after := 10*time.Second, "", "\n"
	if isTerminal(b.out) {
		every, before, after = 100*time.Millisecond, eraseLine, ""
	}
	if took := time.Since(b.began); took-b.shown >= every {
		b.shown = took
		least := float64(min(max(slices.Min(b.held), 0), size))
		share := least / float64(max(size, 1))
		fmt.Fprintf(b.out, "%s[%-*s] %3d%%  %.0f of %.0f MB  %.1f MB/s%s", before, width, strings.Repeat("=", int(share*width)),
			int(100*share), least/1e6, float64(size)/1e6, least/1e6/took.Seconds(), after)
	}
}

func (b *progressBar) clear() {
	if isTerminal(b.out) {
		fmt.Fprint(b.out, eraseLine)
	}
}

// offerFolders has an agent's endpoint receive copies into the folders that its node file and its flags offer, or tell senders that there are none.
func offerFolders(endpoint *braid.Endpoint, offers []config.Offer, flags []string) (err error) {
	var folders []braid.Folder
	for _, o := range offers {
		folders = append(folders, braid.Folder(o))
	}
	for _, text := range flags {
		name, path, _ := strings.Cut(text, "=")
		if path == "" {
			return fmt.Errorf("--offer: %q is not NAME=PATH, as in models=/data/models", text)
		}
		folders = append(folders, braid.Folder{Name: name, Path: path})
	}
	_, err = endpoint.Offer(folders...)
	return err
}
