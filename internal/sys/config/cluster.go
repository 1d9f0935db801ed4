// Package config reads and writes the files that describe a cluster: the
// cluster file, and the folder of keys and settings that each node runs from.
// An error about a file names the file, the field and the fix.
// docs/configuration.md is the reference.
package config

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/braid-net/braid/internal/sys/pki"
)

// Values of Cluster.Lanes and Cluster.Paths.
const (
	LanesUDP    = "udp"
	LanesTCP    = "tcp"
	PathsMulti  = "multi"
	PathsDirect = "direct"
)

// DefaultLaneMbps is Cluster.LaneMbps when the file leaves it out.
const DefaultLaneMbps = 500

// Cluster is the cluster file. One that this package returns is valid, has its
// defaults filled in and is never modified afterwards.
//
// These are off unless the file asks for them:
//   - Controller gains planned paths and trees: 2.73 s a step against 3.22 on a stale plan, though hosts now make trees as good
//     by themselves (journal/no-controller.md). It is off because only the operator can say where it runs. Name one in any cluster with detours.
//   - Lanes "tcp" gains nothing where UDP works: the main job took 8.16 s against 2.99 (journal/figures.md, journal/lanes.md). Lanes
//     fall back to TCP by themselves, so turn it on only where UDP may not be sent at all.
//   - Paths "direct" keeps data out of third sites, and gained 0.04 s of 5.47 where no detour helps. It is off because the main job's ring
//     then took 24.45 s against 4.29 (journal/figures.md, journal/baseline.md). Turn it on where data may not pass through another site.
//   - Caps leave part of a link to others (journal/rate-control.md); what they gain by a cap in Mbit/s was not measured. There are none
//     because they only slow Braid. Set one where a link's owner or its price asks for it.
//   - MaxSlowdown, with prices, saves money for time: see journal/prices.md for how much. It is 0 because only the operator knows
//     what a second is worth. Raise it where links are billed by the byte and steps are not what holds training up.
//   - Shares favour some work on links that others want too: see journal/shares.md for how much. There are none because only the
//     operator knows whose work matters more. Give one to a job, a version or a stream that others must not hold up.
//   - Each Admin, here and in a node's file, gains probes, metrics and the live page, and no speed (journal/watching.md). It is off
//     because it has no login. Turn it on, at a private address, wherever something watches them.
type Cluster struct {
	Name       string      `yaml:"name"`
	Sites      []Site      `yaml:"sites"`
	Controller *Controller `yaml:"controller,omitempty"`
	Lanes      string      `yaml:"lanes,omitempty"`
	Paths      string      `yaml:"paths,omitempty"`
	LaneMbps   float64     `yaml:"lane_mbps,omitempty"` // what one lane carries before a trunk widens
	Caps       []Cap       `yaml:"caps,omitempty"`
	// MaxSlowdown is the share by which work may take longer than it must, so as to cost less.
	MaxSlowdown float64 `yaml:"max_slowdown,omitempty"`
	Shares      []Share `yaml:"shares,omitempty"`
	Revision    uint32  `yaml:"revision,omitempty"` // Init counts the changes that it has published; it stays last, to show that a copy is whole

	padded written // see checkPaddedNumbers
}

// Site is one data centre. Its hosts are numbered from 0.
type Site struct {
	ID     *int    `yaml:"id,omitempty"` // its mesh.Site, for good; Init fills it in
	Name   string  `yaml:"name"`
	Relays []Relay `yaml:"relays"`
	Hosts  int     `yaml:"hosts"`

	UplinkMbps Uplink  `yaml:"uplink_mbps,omitempty"`
	CostPerGB  float64 `yaml:"cost_per_gb,omitempty"` // of each link out of it, unless a Cap says otherwise
}

// Relay is one of a site's gateways.
type Relay struct {
	ID     int    `yaml:"id"`                           // stable; holes are allowed
	Addr   string `yaml:"addr,omitempty" empty:"none"`  // as other sites reach it; empty if they cannot
	LAN    string `yaml:"lan,omitempty" empty:"none"`   // as its own site reaches it
	Listen string `yaml:"listen,omitempty"`             // what it binds
	Admin  string `yaml:"admin,omitempty" empty:"none"` // HTTP for health and metrics; empty for none
}

// DialsOut reports whether no other site can reach the relay, so that it must open every connection.
func (r Relay) DialsOut() bool { return r.Addr == "" }

// Controller says where the controller runs.
type Controller struct {
	Site  string `yaml:"site"`
	Admin string `yaml:"admin,omitempty" empty:"none"`
}

// Cap limits or prices what Braid sends over one direction of one link.
type Cap struct {
	From string  `yaml:"from"`
	To   string  `yaml:"to"`
	Mbps float64 `yaml:"mbps,omitempty"`
	// Share is how much of the link to take while other tenants fill it; 0 for only what is spare.
	Share *float64 `yaml:"share,omitempty"`
	// CostPerGB replaces the price of the site that it leaves.
	CostPerGB *float64 `yaml:"cost_per_gb,omitempty"`
}

// LoadCluster reads and checks the cluster file that a user wrote.
func LoadCluster(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return parseCluster(path, data)
}

// parseCluster is stricter than decodeCluster, since a copy that has been published must open in every later release.
func parseCluster(path string, data []byte) (*Cluster, error) {
	c, w, err := decodeCluster(path, data)
	if err != nil {
		return nil, err
	}
	if err := c.validateAddresses(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, w.locate(err))
	}
	c.padded = w.padded()
	return c, nil
}

func decodeCluster(path string, data []byte) (*Cluster, written, error) {
	c := new(Cluster)
	w, err := decodeYAML(data, c)
	if err == nil {
		c.fillDefaults(w)
		err = w.locate(c.validate(w))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, w, nil
}

func (c *Cluster) fillDefaults(w written) {
	c.Lanes = cmp.Or(c.Lanes, LanesUDP)
	c.Paths = cmp.Or(c.Paths, PathsMulti)
	if w["lane_mbps"] == nil {
		c.LaneMbps = DefaultLaneMbps
	}
	for s, site := range c.Sites {
		for i := range site.Relays {
			relay := &site.Relays[i]
			if w[relayIDPath(s, i)] == nil {
				relay.ID = i
			}
			relay.LAN = cmp.Or(relay.LAN, relay.Addr)
			// The LAN port, since a NAT may show other sites a different one.
			if _, port, err := net.SplitHostPort(relay.LAN); err == nil {
				relay.Listen = cmp.Or(relay.Listen, ":"+port)
			}
		}
	}
}

func relayIDPath(site, relay int) string { return fmt.Sprintf("sites[%d].relays[%d].id", site, relay) }

// Relay returns the site's relay with the given ID.
func (s Site) Relay(id int) (Relay, bool) {
	i := slices.IndexFunc(s.Relays, func(r Relay) bool { return r.ID == id })
	if i < 0 {
		return Relay{}, false
	}
	return s.Relays[i], true
}

// DialsOut reports whether a node is a relay of the cluster that only dials out.
func (c *Cluster) DialsOut(id pki.Identity) bool {
	site, _ := c.SiteID(id.Site)
	relay, _ := c.Site(site).Relay(id.ID)
	return id.Role == pki.Relay && c.Has(id) && relay.DialsOut()
}

// Nodes lists every relay and host, then the controller if there is one.
func (c *Cluster) Nodes() []pki.Identity {
	var nodes []pki.Identity
	for _, site := range c.Sites {
		for _, relay := range site.Relays {
			nodes = append(nodes, pki.Identity{Role: pki.Relay, Site: site.Name, ID: relay.ID})
		}
		for host := range site.Hosts {
			nodes = append(nodes, pki.Identity{Role: pki.Host, Site: site.Name, ID: host})
		}
	}
	if c.Controller != nil {
		nodes = append(nodes, pki.Identity{Role: pki.Controller, Site: c.Controller.Site})
	}
	return nodes
}

// Has reports whether the cluster has a place for id. Operators are not
// listed, so any at a known site has one.
func (c *Cluster) Has(id pki.Identity) bool {
	i := slices.Index(c.SiteNames(), id.Site)
	if i < 0 {
		return false
	}
	site := c.Sites[i]
	switch id.Role {
	case pki.Relay:
		_, ok := site.Relay(id.ID)
		return ok
	case pki.Host:
		return id.ID >= 0 && id.ID < site.Hosts
	case pki.Controller:
		return c.Controller != nil && c.Controller.Site == id.Site
	}
	return id.Role == pki.Operator
}
