package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/run/agent"
	"github.com/braid-net/braid/internal/run/forward"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/procs"
)

func newForwardCommand() *cobra.Command {
	var nodeFile string
	var allow, tunnels []string
	cmd := &cobra.Command{
		Use:   "forward --config NODEFILE",
		Short: "Carry TCP connections between sites over multipath streams",
		Long: `Carry TCP connections between sites over multipath streams.

A tunnel takes connections on this host and delivers them, through a far host,
to a destination that the far host allows. If the stream breaks, both TCP
connections are reset: a cut transfer never looks complete.

Flags add to the "forward" section of the node file. A host has one endpoint, so
where braid agent runs, use the node file alone, and the agent serves it.`,
		Example: `  braid forward --config host-tokyo-0/node.yaml --allow store.internal:443
  braid forward --config host-oregon-0/node.yaml --tunnel 127.0.0.1:8443,tokyo/0,store.internal:443`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			go procs.Follow(cmd.Context())
			node, err := loadHost(nodeFile)
			if err != nil {
				return err
			}
			rules, err := withFlags(node.Forward, allow, tunnels)
			if err == nil {
				err = rules.Validate(node.Cluster)
			}
			if err != nil {
				return err
			}
			endpoint, err := openAlone(cmd.Context(), node, nodeFile)
			if err != nil {
				return err
			}
			defer endpoint.Close()
			forwarder, err := forward.Start(endpoint, rules, slog.Default())
			if err != nil {
				return err
			}
			defer forwarder.Close()
			select {
			case <-cmd.Context().Done():
			case <-forwarder.Done():
			}
			staying, cancel := context.WithTimeout(context.Background(), agent.UsualTimeout) // a second signal kills it
			defer cancel()
			return errors.Join(forwarder.Finish(staying), endpoint.Shutdown(staying, agent.UsualTimeout))
		},
	}
	hostFlag(cmd, &nodeFile)
	cmd.Flags().StringArrayVar(&allow, "allow", nil, "let other hosts reach `HOST:PORT[,SITE...]`, from those sites or from all; may be repeated")
	cmd.Flags().StringArrayVar(&tunnels, "tunnel", nil, "carry connections `LISTEN,SITE/N,HOST:PORT`; may be repeated")
	return cmd
}

func withFlags(rules config.Forward, allow, tunnels []string) (config.Forward, error) {
	for _, text := range allow {
		to, sites, limited := strings.Cut(text, ",")
		rule := config.Destination{To: to}
		if limited {
			rule.From = strings.Split(sites, ",")
		}
		rules.Allow = append(rules.Allow, rule)
	}
	for _, text := range tunnels {
		fields := strings.Split(text, ",")
		if len(fields) != 3 {
			return rules, fmt.Errorf("--tunnel: %q is not LISTEN,SITE/N,HOST:PORT", text)
		}
		rules.Tunnels = append(rules.Tunnels, config.Tunnel{Listen: fields[0], Via: fields[1], To: fields[2]})
	}
	if len(rules.Allow)+len(rules.Tunnels) == 0 {
		return rules, errors.New("nothing to forward: give --allow or --tunnel, or a forward section in the node file")
	}
	return rules, nil
}
