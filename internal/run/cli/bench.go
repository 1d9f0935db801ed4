package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/run/bench"
	"github.com/braid-net/braid/internal/sys/procs"
)

func newBenchCommand() *cobra.Command {
	var opts bench.Options
	var nodeFile, minBytes, maxBytes, stateBytes string
	var streams []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "bench --config NODEFILE",
		Short: "Measure and check all-reduces and streams on a deployed cluster",
		Long: `Measure all-reduces, and plain streams beside them, on a deployed cluster.

Run it with the same flags on every host, in place of the agent. A size is one
site's whole gradient. Every iteration uses fresh data, starts at an agreed
moment, is retried if it aborts, and has every element and byte checked.

The columns are those of nccl-tests, with sites for ranks. A host's table covers
its own shards at all sites; it exits non-zero if any of those were wrong.`,
		Example: `  braid bench --config node.yaml -b 1M -e 1G -f 4
  braid bench --config node.yaml -b 3e9 --rings 512 --gap 22s -w 0 -n 12 --json
  braid bench --config node.yaml -b 0 --streams oregon:tokyo:100:500M:1.1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			go procs.TuneHost(cmd.Context())
			opts.MinBytes, err = bench.ParseSize(minBytes)
			if err != nil {
				return fmt.Errorf("-b: %w", err)
			}
			opts.MaxBytes, err = bench.ParseSize(cmp.Or(maxBytes, minBytes))
			if err != nil {
				return fmt.Errorf("-e: %w", err)
			}
			opts.StateBytes, err = bench.ParseSize(stateBytes)
			if err != nil {
				return fmt.Errorf("--state: %w", err)
			}
			for _, text := range streams {
				set, err := bench.ParseStreamSet(text)
				if err != nil {
					return fmt.Errorf("--streams: %w", err)
				}
				opts.Streams = append(opts.Streams, set)
			}
			node, err := loadHost(nodeFile)
			if err != nil {
				return err
			}
			endpoint, err := openAlone(cmd.Context(), node, nodeFile)
			if err != nil {
				return err
			}
			defer endpoint.Close()
			out := bench.Table(cmd.OutOrStdout())
			if asJSON {
				out = bench.JSON(cmd.OutOrStdout())
			}
			return bench.Run(cmd.Context(), endpoint, opts, out, slog.Default())
		},
	}
	hostFlag(cmd, &nodeFile)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVarP(&minBytes, "minbytes", "b", "32M", "first `size`; K, M and G are powers of 1024; 0 for streams alone")
	flags.StringVarP(&maxBytes, "maxbytes", "e", "", "last `size` (default: the first)")
	flags.Float64VarP(&opts.Factor, "stepfactor", "f", 2, "from one size to the next")
	flags.IntVarP(&opts.Iterations, "iters", "n", 5, "timed iterations of each size")
	flags.IntVarP(&opts.Warmups, "warmup_iters", "w", 1, "untimed iterations before them")
	flags.StringVarP(&opts.DType, "dtype", "d", "f32", "f32, bf16 or f16")
	flags.StringVar(&opts.Values, "values", "floats", ValuesUsage)
	flags.IntVar(&opts.Rings, "rings", 0, "shards of the gradient, dealt to a site's hosts in turn (default: one for each host)")
	flags.Float64Var(&opts.Skew, "skew", 0, "shard i, from 1, has a size in proportion to i^-skew")
	flags.StringVar(&opts.Codec, "codec", "lossless", CodecUsage)
	flags.StringVar(&opts.Schedule, "schedule", "auto", "auto, ring or trees")
	flags.StringArrayVar(&streams, "streams", nil, "also send `FROM:TO:COUNT:BYTES[:SKEW]` in every iteration; may be repeated")
	flags.DurationVar(&opts.Gap, "gap", 0, "least idle time between iterations, in which data is checked and made")
	flags.DurationVar(&opts.Lead, "lead", time.Second, "from the last host being ready to the common start")
	flags.DurationVar(&opts.Timeout, "timeout", 10*time.Minute, "for the hosts to meet, and for each iteration with its retries")
	flags.StringSliceVar(&opts.Sites, "sites", nil, "the sites that take part (default: all)")
	flags.IntVar(&opts.Hosts, "hosts", 0, "use `N` hosts of each site (default: all)")
	flags.IntVar(&opts.FirstHost, "first-host", 0, "leave out each site's hosts below this `number`, as to try new ones while the rest train")
	flags.IntVar(&opts.MinSites, "min-sites", 0, "run an elastic job, which goes on while `N` sites remain, and takes the others back")
	flags.StringVar(&stateBytes, "state", "1M", "with --min-sites, the `size` of a site's state, which one that comes back must fetch")
	flags.StringVar(&opts.Name, "name", "bench", "the job's name, to tell this run from an earlier one")
	flags.BoolVar(&asJSON, "json", false, "write one JSON object a line: each iteration's times, and each size's row")
	RefuseEmpty(flags, "sites", "hosts", "rings")
	CompleteFlag(cmd, "dtype", "f32", "bf16", "f16")
	CompleteFlag(cmd, "values", "floats", "integers", "mixed", "random")
	CompleteFlag(cmd, "codec", codec.Names...)
	CompleteFlag(cmd, "schedule", "auto", "ring", "trees")
	return cmd
}

// What --codec and --values say of themselves, here and in the lab.
var (
	CodecUsage  = "how values travel: " + strings.Join(codec.Names, ", ")
	ValuesUsage = "floats like real gradients, integers that sum exactly, mixed, or random bits"
)
