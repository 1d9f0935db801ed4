package config

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/sys/pki"
)

// socketName is where the agent listens unless the node file says otherwise.
const socketName = "agent.sock"

// Forward says which TCP connections a host carries. The zero value carries none.
type Forward struct {
	Allow   []Destination `yaml:"allow,omitempty"`
	Tunnels []Tunnel      `yaml:"tunnels,omitempty"`
}

// A Destination is an address that other hosts may reach through this one.
type Destination struct {
	To   string   `yaml:"to"`             // HOST:PORT, matched as written
	From []string `yaml:"from,omitempty"` // sites; nil means all, and an empty list none
}

// Admits reports whether a site's hosts may reach the destination.
func (d Destination) Admits(site string) bool { return d.From == nil || slices.Contains(d.From, site) }

// A Tunnel carries the connections made to Listen, through the far host Via, to To.
type Tunnel struct {
	Listen string `yaml:"listen"`
	Via    string `yaml:"via"` // SITE/N
	To     string `yaml:"to"`
}

// Validate checks the addresses, and that the sites and hosts are the cluster's.
func (f Forward) Validate(c *Cluster) (err error) {
	file := checker{first: &err}
	for i, d := range f.Allow {
		k := file.within("allow", i)
		k.field("to", checkDestination(d.To))
		for _, site := range d.From {
			k.require(slices.Contains(c.SiteNames(), site), "from", "the cluster has no site %q", site)
		}
	}
	for i, t := range f.Tunnels {
		k := file.within("tunnels", i)
		_, port, notAddress := net.SplitHostPort(t.Listen)
		k.require(notAddress == nil && port != "", "listen", "%q is not an address such as 127.0.0.1:8080", t.Listen)
		site, number, _ := strings.Cut(t.Via, "/")
		host, notNumber := strconv.Atoi(number)
		listed := notNumber == nil && c.Has(pki.Identity{Role: pki.Host, Site: site, ID: host})
		k.require(listed, "via", "%q is not one of the cluster's hosts, written as SITE/N", t.Via)
		k.field("to", checkDestination(t.To))
	}
	return err
}

func checkDestination(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, _ := strconv.ParseUint(port, 10, 32); err != nil || host == "" || len(addr) > 255 || n == 0 || n > 65535 {
		return fmt.Errorf("%q is not an address such as storage.internal:443", addr)
	}
	return nil
}

// adoptHostSettings takes the fields that only a host's node file may have.
func (n *Node) adoptHostSettings(s nodeSettings) error {
	n.StepLog, n.StepLogBytes = n.resolve(s.StepLog), int64(s.StepLogMB)*1e6
	if err := n.adoptOffers(s); err != nil {
		return err
	}
	if n.Role != pki.Host {
		if s.Socket != "" || len(s.Forward.Allow)+len(s.Forward.Tunnels) > 0 {
			return fmt.Errorf("socket, forward: these are for hosts, not a %s; remove them", n.Role)
		}
		return nil
	}
	n.Socket, n.Forward = n.resolve(cmp.Or(s.Socket, socketName)), s.Forward
	return s.validateForward(n.Cluster)
}

func (s nodeSettings) validateForward(c *Cluster) error {
	if err := s.Forward.Validate(c); err != nil {
		return s.written.locate(fmt.Errorf("forward.%w", err))
	}
	return nil
}
