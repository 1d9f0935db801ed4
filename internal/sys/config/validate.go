package config

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/pki"
)

// checker keeps the first mistake in a file, beginning with the path of its field.
type checker struct {
	path  string // of what is being checked, such as "sites[2]."
	first *error
}

func (k checker) within(list string, i int) checker {
	return checker{fmt.Sprintf("%s%s[%d].", k.path, list, i), k.first}
}

func (k checker) field(name string, err error) {
	if err != nil && *k.first == nil {
		*k.first = fmt.Errorf("%s: %w", strings.TrimSuffix(k.path+name, "."), err)
	}
}

func (k checker) require(ok bool, name, format string, args ...any) {
	if !ok {
		k.field(name, fmt.Errorf(format, args...))
	}
}

func (c *Cluster) validate(w written) (err error) {
	k := checker{first: &err}
	k.field("name", pki.CheckName(c.Name))
	k.require(len(c.Sites) >= 1 && len(c.Sites) <= mesh.MaxSites, "sites", "there are %d; list 1 to %d", len(c.Sites), mesh.MaxSites)
	advertised := make(map[string]string)
	for i, site := range c.Sites {
		site.validate(k.within("sites", i), advertised)
		first := slices.Index(c.SiteNames(), site.Name)
		k.within("sites", i).require(first == i, "name", "%q is also the name of sites[%d]; rename one", site.Name, first)
	}
	err = cmp.Or(err, c.validateSiteIDs())
	if c.Controller != nil {
		k.field("controller.site", c.checkSite(c.Controller.Site))
		k.field("controller.admin", checkBind(c.Controller.Admin))
	}
	k.require(c.Lanes == LanesUDP || c.Lanes == LanesTCP, "lanes", "%q is unknown; use udp or tcp", c.Lanes)
	k.require(c.Paths == PathsMulti || c.Paths == PathsDirect, "paths", "%q is unknown; use multi or direct", c.Paths)
	k.field("lane_mbps", checkMbps(c.LaneMbps))
	k.require(c.MaxSlowdown >= 0 && c.MaxSlowdown <= mesh.MaxSlowdown, "max_slowdown",
		"%v is out of range; use 0 to %v, as in 0.25 for steps that may take a quarter longer", c.MaxSlowdown, mesh.MaxSlowdown)
	for i := range c.Caps {
		c.validateCap(k.within("caps", i), i, w)
	}
	c.validateShares(k, w)
	return err
}

// validate adds the site's relays to advertised, which maps an address to its relay.
func (s Site) validate(k checker, advertised map[string]string) {
	k.field("name", pki.CheckName(s.Name))
	k.require(s.Hosts >= 0 && s.Hosts <= mesh.MaxHosts, "hosts", "%d is out of range; use 0 to %d", s.Hosts, mesh.MaxHosts)
	k.field("cost_per_gb", checkPrice(s.CostPerGB))
	k.require(len(s.Relays) > 0, "relays", "there are none; add at least one, such as {addr: relay.example.com:7400}")
	ids := make(map[int]bool)
	for i, relay := range s.Relays {
		k, owner := k.within("relays", i), advertised[relay.Addr]
		relay.validate(k)
		k.require(!ids[relay.ID], "id", "%d is taken; give each relay of %s its own id", relay.ID, s.Name)
		k.require(owner == "" || relay.DialsOut(), "addr", "%s belongs to %s; give each relay its own address or port", relay.Addr, owner)
		ids[relay.ID] = true
		advertised[relay.Addr] = pki.Identity{Role: pki.Relay, Site: s.Name, ID: relay.ID}.String()
	}
}

func (r Relay) validate(k checker) {
	k.require(r.ID >= 0 && r.ID < mesh.MaxRelays, "id", "%d is out of range; use 0 to %d", r.ID, mesh.MaxRelays-1)
	if onlyLAN := r.DialsOut() && r.LAN != ""; !onlyLAN {
		k.field("addr", checkDial(r.Addr))
	}
	k.field("lan", checkDial(r.LAN))
	k.field("listen", checkBind(r.Listen))
	k.field("admin", checkBind(r.Admin))
}

func (c *Cluster) validateCap(k checker, i int, w written) {
	limit := c.Caps[i]
	k.field("from", c.checkSite(limit.From))
	k.field("to", c.checkSite(limit.To))
	k.require(limit.From != limit.To, "to", "%q is the same as from; name two different sites", limit.To)
	if price := limit.CostPerGB; price != nil {
		k.field("cost_per_gb", checkPrice(*price))
	}
	if noRate := (limit.Share != nil || limit.CostPerGB != nil) && w[k.path+"mbps"] == nil; !noRate {
		k.field("mbps", checkMbps(limit.Mbps))
	}
	if share := limit.Share; share != nil {
		k.require(*share >= 0 && *share <= mesh.MaxShare, "share", "%v is out of range; use 0 (only what is spare) to %v", *share, mesh.MaxShare)
	}
	sameLink := func(other Cap) bool { return other.From == limit.From && other.To == limit.To }
	k.require(!slices.ContainsFunc(c.Caps[:i], sameLink), "", "%s to %s is capped twice; keep one", limit.From, limit.To)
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

func checkPrice(price float64) error {
	if !(price >= 0 && price <= mesh.MaxPrice) {
		return fmt.Errorf("%v is not a price; give what a gigabyte costs, from 0 to %.0f", price, mesh.MaxPrice)
	}
	return nil
}
