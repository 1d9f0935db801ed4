package braid

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Addr is a port on a host of the overlay, written "tokyo/3:9000". It is a [net.Addr].
type Addr struct {
	Site string
	Host int
	Port uint16
}

// Network returns "braid".
func (Addr) Network() string { return "braid" }

func (a Addr) String() string {
	if a.Port == 0 {
		return fmt.Sprintf("%s/%d", a.Site, a.Host)
	}
	return fmt.Sprintf("%s/%d:%d", a.Site, a.Host, a.Port)
}

// ParseAddr reads SITE/HOST or SITE/HOST:PORT.
func ParseAddr(s string) (Addr, error) {
	site, rest, _ := strings.Cut(s, "/")
	hostText, portText, hasPort := strings.Cut(rest, ":")
	host, err := strconv.ParseUint(hostText, 10, 16)
	var port uint64
	if hasPort && err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	if err != nil || site == "" {
		return Addr{}, fmt.Errorf("address %q: write it as SITE/HOST:PORT, such as tokyo/3:9000", s)
	}
	return Addr{site, int(host), uint16(port)}, nil
}

func hostOf(site mesh.Site, id int) mesh.Host { return mesh.Host{Site: site, ID: uint16(id)} }

// resolve needs the endpoint locked.
func (e *Endpoint) resolve(a Addr) (mesh.Host, error) {
	site, ok := e.cluster.SiteID(a.Site)
	if !ok {
		return mesh.Host{}, fmt.Errorf("no site is named %q; the cluster has %s", a.Site, strings.Join(e.cluster.SiteNames(), ", "))
	}
	if hosts := e.core.Hosts()[site]; a.Host < 0 || a.Host >= hosts {
		return mesh.Host{}, fmt.Errorf("%s has no host %d; it has %d, numbered from 0", a.Site, a.Host, hosts)
	}
	return hostOf(site, a.Host), nil
}
