package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/pki"
)

// validate returns the first mistake, beginning with the path of its field.
func (c *Cluster) validate() error {
	if err := pki.CheckName(c.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if n := len(c.Sites); n < 1 || n > mesh.MaxSites {
		return fmt.Errorf("sites: there are %d; list 1 to %d", n, mesh.MaxSites)
	}
	advertised := make(map[string]string)
	for i, site := range c.Sites {
		if err := site.validate(advertised); err != nil {
			return fmt.Errorf("sites[%d].%w", i, err)
		}
		if first := slices.Index(c.SiteNames(), site.Name); first != i {
			return fmt.Errorf("sites[%d].name: %q is also the name of sites[%d]; rename one", i, site.Name, first)
		}
	}
	if err := c.validateSiteIDs(); err != nil {
		return err
	}
	if c.Controller != nil {
		if err := c.checkSite(c.Controller.Site); err != nil {
			return fmt.Errorf("controller.site: %w", err)
		}
		if err := checkBind(c.Controller.Admin); err != nil {
			return fmt.Errorf("controller.admin: %w", err)
		}
	}
	if c.Lanes != LanesUDP && c.Lanes != LanesTCP {
		return fmt.Errorf("lanes: %q is unknown; use udp or tcp", c.Lanes)
	}
	if c.Paths != PathsMulti && c.Paths != PathsDirect {
		return fmt.Errorf("paths: %q is unknown; use multi or direct", c.Paths)
	}
	if err := checkMbps(c.LaneMbps); err != nil {
		return fmt.Errorf("lane_mbps: %w", err)
	}
	return c.validateCaps()
}

// validate adds the site's relays to advertised, which maps an address to its relay.
func (s Site) validate(advertised map[string]string) error {
	if err := pki.CheckName(s.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if s.Hosts < 0 || s.Hosts > mesh.MaxHosts {
		return fmt.Errorf("hosts: %d is out of range; use 0 to %d", s.Hosts, mesh.MaxHosts)
	}
	if len(s.Relays) == 0 {
		return errors.New("relays: there are none; add at least one, such as {addr: relay.example.com:7400}")
	}
	ids := make(map[int]bool)
	for i, relay := range s.Relays {
		if err := relay.validate(); err != nil {
			return fmt.Errorf("relays[%d].%w", i, err)
		}
		if ids[relay.ID] {
			return fmt.Errorf("relays[%d].id: %d is taken; give each relay of %s its own id", i, relay.ID, s.Name)
		}
		if owner, taken := advertised[relay.Addr]; taken && !relay.DialsOut() {
			return fmt.Errorf("relays[%d].addr: %s belongs to %s; give each relay its own address or port", i, relay.Addr, owner)
		}
		ids[relay.ID] = true
		advertised[relay.Addr] = pki.Identity{Role: pki.Relay, Site: s.Name, ID: relay.ID}.String()
	}
	return nil
}

func (r Relay) validate() error {
	if r.ID < 0 || r.ID >= mesh.MaxRelays {
		return fmt.Errorf("id: %d is out of range; use 0 to %d", r.ID, mesh.MaxRelays-1)
	}
	onlyLAN := r.DialsOut() && r.LAN != ""
	if err := checkDial(r.Addr); err != nil && !onlyLAN {
		return fmt.Errorf("addr: %w", err)
	}
	if err := checkDial(r.LAN); err != nil {
		return fmt.Errorf("lan: %w", err)
	}
	if err := checkBind(r.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if err := checkBind(r.Admin); err != nil {
		return fmt.Errorf("admin: %w", err)
	}
	return nil
}

func (c *Cluster) validateCaps() error {
	capped := make(map[[2]string]bool)
	for i, limit := range c.Caps {
		if err := c.checkSite(limit.From); err != nil {
			return fmt.Errorf("caps[%d].from: %w", i, err)
		}
		if err := c.checkSite(limit.To); err != nil {
			return fmt.Errorf("caps[%d].to: %w", i, err)
		}
		if limit.From == limit.To {
			return fmt.Errorf("caps[%d].to: %q is the same as from; name two different sites", i, limit.To)
		}
		onlyShare := limit.Share != nil && limit.Mbps == 0
		if err := checkMbps(limit.Mbps); err != nil && !onlyShare {
			return fmt.Errorf("caps[%d].mbps: %w", i, err)
		}
		if share := limit.Share; share != nil && !(*share >= 0 && *share <= mesh.MaxShare) {
			return fmt.Errorf("caps[%d].share: %v is out of range; use 0 (only what is spare) to %v", i, *share, mesh.MaxShare)
		}
		link := [2]string{limit.From, limit.To}
		if capped[link] {
			return fmt.Errorf("caps[%d]: %s to %s is capped twice; keep one", i, limit.From, limit.To)
		}
		capped[link] = true
	}
	return nil
}

func (c *Cluster) checkSite(name string) error {
	if _, ok := c.SiteID(name); !ok {
		return fmt.Errorf("%q is not a site; use one of %s", name, strings.Join(c.SiteNames(), ", "))
	}
	return nil
}

func checkMbps(mbps float64) error {
	if !(mbps > 0) || math.IsInf(mbps, 0) {
		return fmt.Errorf("%v is not a rate; give Mbit/s above 0", mbps)
	}
	return nil
}

// checkDial checks an address that other nodes will connect to.
func checkDial(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 {
		return fmt.Errorf("%q is not an address; write HOST:PORT, such as 192.0.2.1:7400", addr)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q cannot be dialled; give the name or IP address that other nodes reach", addr)
	}
	return nil
}

// checkBind checks an optional address to listen on.
func checkBind(addr string) error {
	if addr == "" {
		return nil
	}
	_, port, err := net.SplitHostPort(addr)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
		return fmt.Errorf("%q is not an address; write IP:PORT, or :PORT for every interface", addr)
	}
	return nil
}
