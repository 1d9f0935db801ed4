package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// Ports of a node that has a namespace to itself.
const (
	relayPort = 7400
	adminPort = 7401
)

// provision gives every node an address and a folder, as an operator would.
func (c *Cluster) provision() error {
	sites := c.options.Scenario.Sites
	file := &config.Cluster{Name: "lab"}
	for _, site := range sites {
		entry := config.Site{Name: site.Name, Hosts: site.Hosts}
		for id := range site.Relays {
			node, err := c.addNode(pki.Identity{Role: pki.Relay, Site: site.Name, ID: id})
			if err != nil {
				return err
			}
			addr, err := c.address(node, relayPort)
			if err != nil {
				return err
			}
			entry.Relays = append(entry.Relays, config.Relay{ID: id, Addr: addr, Listen: addr, Admin: node.Admin})
		}
		for id := range site.Hosts {
			if _, err := c.addNode(pki.Identity{Role: pki.Host, Site: site.Name, ID: id}); err != nil {
				return err
			}
		}
		file.Sites = append(file.Sites, entry)
	}
	controller, err := c.addNode(pki.Identity{Role: pki.Controller, Site: sites[0].Name})
	if err != nil {
		return err
	}
	file.Controller = &config.Controller{Site: controller.Site, Admin: controller.Admin}
	if c.options.Configure != nil {
		c.options.Configure(file)
	}
	if err := config.Init(file, c.NodesDir()); err != nil {
		return err
	}
	for _, node := range c.nodes {
		if node.Role == pki.Host { // only its own file can give a host an admin address
			settings, err := os.ReadFile(node.File)
			if err == nil {
				err = os.WriteFile(node.File, fmt.Appendf(settings, "admin: %s\n", node.Admin), 0o644)
			}
			if err != nil {
				return err
			}
		}
		node.issued, err = os.ReadDir(filepath.Dir(node.File))
		if err != nil {
			return err
		}
	}
	return nil
}

// NodesDir returns the directory that braid init wrote for this lab.
func (c *Cluster) NodesDir() string { return filepath.Join(c.Dir(), "nodes") }

func (c *Cluster) addNode(id pki.Identity) (*Node, error) {
	node := &Node{Identity: id, File: config.NodeFile(c.NodesDir(), id), cluster: c}
	node.Log = filepath.Join(c.options.LogDir, filepath.Base(filepath.Dir(node.File))+".log")
	err := os.WriteFile(node.Log, nil, 0o644)
	if err != nil {
		return nil, err
	}
	if id.Role == pki.Controller {
		node.Net, err = c.network.AddController()
	} else {
		node.Net, err = c.network.AddNode(id.Site)
	}
	if err == nil {
		node.Net.SetCluster(c.options.Index)
		node.Admin, err = c.address(node, adminPort)
	}
	if err != nil {
		return nil, fmt.Errorf("add %s: %w", node.Name(), err)
	}
	c.nodes = append(c.nodes, node)
	return node, nil
}

// address returns the node's address with the usual port or, where all nodes
// share loopback, with a free one.
func (c *Cluster) address(node *Node, port uint16) (string, error) {
	if c.network.Unshaped() == "" {
		return netip.AddrPortFrom(node.Net.Addr(), port).String(), nil
	}
	// Below the ephemeral range, so that no dialler takes a killed relay's port.
	const lowest, span, tries = 10000, 22000, 1000
	for range tries {
		addr := netip.AddrPortFrom(node.Net.Addr(), uint16(lowest+rand.N(span))).String()
		if !c.ports[addr] && isFree(addr) {
			c.ports[addr] = true
			return addr, nil
		}
	}
	return "", errors.New("no free port on loopback")
}

func isFree(addr string) bool {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return false
	}
	udp.Close()
	return true
}
