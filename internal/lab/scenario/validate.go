package scenario

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/host/deal"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Bounds that catch a slip of units, and keep every time within a time.Duration.
const (
	maxRelays    = 256
	maxCount     = 1 << 20
	maxBytes     = 1 << 50
	maxMbps      = 1e7
	maxPPS       = 1e10
	maxStolenPct = 99
	maxMs        = 60e3
	maxSeconds   = 1e7
	maxSkew      = 10
	maxFlows     = 256
	maxPacket    = 65535
	// leastBurstMs keeps an idle link's outages few enough to draw.
	leastBurstMs = 0.1
)

var siteName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)

// Validate returns the first thing wrong with s, as "field: problem; fix".
func (s *Scenario) Validate() error {
	c := checker{Scenario: s}
	c.require(s.Name != "", "name", "missing; give the scenario a name")
	c.between("period_s", s.PeriodS, 0, maxSeconds)
	c.between("max_slowdown", s.MaxSlowdown, 0, mesh.MaxSlowdown)
	c.between("controller_delay_ms", s.ControllerDelayMs, 0, maxMs)
	c.require(len(s.Sites) >= 1 && len(s.Sites) <= mesh.MaxSites, "sites", "found %d; list 1 to %d sites", len(s.Sites), mesh.MaxSites)
	for i, site := range s.Sites {
		c.checkSite(fmt.Sprintf("sites[%d]", i), i, site)
	}
	for i, link := range s.Links {
		c.checkLink(fmt.Sprintf("links[%d]", i), i, link)
	}
	for i, b := range s.Bottlenecks {
		c.checkBottleneck(fmt.Sprintf("bottlenecks[%d]", i), i, b)
	}
	for i, tenant := range s.Tenants {
		c.checkTenant(fmt.Sprintf("tenants[%d]", i), tenant)
	}
	c.checkJob(s.Job)
	for i, stream := range s.Streams {
		c.checkStream(fmt.Sprintf("streams[%d]", i), stream)
	}
	for i, fault := range s.Faults {
		c.checkFault(fmt.Sprintf("faults[%d]", i), fault)
	}
	return c.err
}

// checker keeps the first failed requirement.
type checker struct {
	*Scenario
	err error
}

func (c *checker) require(ok bool, field, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = fmt.Errorf("%s: %s", field, fmt.Sprintf(format, args...))
	}
}

func (c *checker) between(field string, v, low, high float64) {
	c.require(v >= low && v <= high, field, "%g is out of range; use a value from %g to %g", v, low, high)
}

func (c *checker) knownSite(field, name string) {
	if _, ok := c.SiteIndex(name); ok || c.err != nil {
		return
	}
	var names []string
	for _, site := range c.Sites {
		names = append(names, site.Name)
	}
	c.require(false, field, "no site is called %q; use one of: %s", name, strings.Join(names, ", "))
}

func (c *checker) sitePair(at, from, to string) {
	c.knownSite(at+".from", from)
	c.knownSite(at+".to", to)
	c.require(from != to, at+".to", "the same site as from; name another site")
}

func (c *checker) checkSite(at string, i int, site Site) {
	c.require(siteName.MatchString(site.Name), at+".name", "%q will not do; use lower-case letters, digits and inner hyphens", site.Name)
	first, _ := c.SiteIndex(site.Name)
	c.require(first == i, at+".name", "%q is also the name of sites[%d]; rename one", site.Name, first)
	c.between(at+".relays", float64(site.Relays), 1, maxRelays)
	c.between(at+".hosts", float64(site.Hosts), 1, maxCount)
	c.between(at+".wan_mbps", site.WANMbps, 0, maxMbps)
}

func (c *checker) checkLink(at string, i int, link Link) {
	c.sitePair(at, link.From, link.To)
	first, _ := c.LinkIndex(link.From, link.To)
	c.require(first == i, at, "repeats links[%d]; keep one entry for each direction", first)
	c.between(at+".rtt_ms", link.RTTMs, 0, maxMs)
	c.between(at+".loss_pct", link.LossPct, 0, 100)
	c.between(at+".queue_ms", link.Queue(), 0, maxMs)
	c.between(at+".bucket_ms", link.BucketMs, 0, maxMs)
	c.between(at+".routes_ms", link.RoutesMs, 0, maxMs)
	c.between(at+".jitter_ms", link.JitterMs, 0, maxMs)
	if link.LossBurstMs != 0 {
		c.between(at+".loss_burst_ms", link.LossBurstMs, leastBurstMs, maxMs)
	}
	c.checkTrace(at+".mbps", link.Mbps)
	c.between(at+".flow_mbps", link.FlowMbps, 0, maxMbps)
	c.between(at+".cost_per_gb", link.CostPerGB, 0, mesh.MaxPrice)
	c.between(at+".udp_mbps", link.UDPMbps, 0, maxMbps)
	c.require(len(link.RouteMbps) == 0 || len(link.RouteMbps) == Routes, at+".route_mbps", "found %d traces; give %d, one for each route", len(link.RouteMbps), Routes)
	for j, route := range link.RouteMbps {
		c.checkTrace(fmt.Sprintf("%s.route_mbps[%d]", at, j), route)
	}
	c.require(!link.Spray || link.RoutesMs > 0 || len(link.RouteMbps) > 0, at+".spray", "the routes are all alike; give routes_ms or route_mbps")
	_, known := c.BottleneckIndex(link.Via)
	c.require(known || link.Via == "", at+".via", "no bottleneck is called %q; list it under bottlenecks", link.Via)
}

func (c *checker) checkBottleneck(at string, i int, b Bottleneck) {
	c.require(siteName.MatchString(b.Name), at+".name", "%q will not do; use lower-case letters, digits and inner hyphens", b.Name)
	first, _ := c.BottleneckIndex(b.Name)
	c.require(first == i, at+".name", "%q is also the name of bottlenecks[%d]; rename one", b.Name, first)
	c.require(slices.ContainsFunc(c.Links, func(l Link) bool { return l.Via == b.Name }), at, "no link passes through it; name it in a link's via, or remove it")
	c.between(at+".queue_ms", b.AsLink().Queue(), 0, maxMs)
	c.checkTrace(at+".mbps", b.Mbps)
}

func (c *checker) checkTrace(at string, trace Trace) {
	c.require(len(trace) > 0, at, "missing; write [[0, CAPACITY]] for a steady link")
	for j, p := range trace {
		field := fmt.Sprintf("%s[%d]", at, j)
		c.require(p.AtS >= 0 && p.Mbps >= 0, field, "not a pair of numbers from 0 up; write [seconds, capacity]")
		c.between(field, p.AtS, 0, maxSeconds)
		c.between(field, p.Mbps, 0, maxMbps)
		if j == 0 {
			c.require(p.AtS == 0, field, "the trace starts at %g s; start it at 0", p.AtS)
		} else {
			c.require(p.AtS > trace[j-1].AtS, field, "%g s is not after the point before; put the times in rising order", p.AtS)
		}
		c.require(c.PeriodS == 0 || p.AtS <= c.PeriodS, field, "%g s is not within period_s; drop the point or lengthen the period", p.AtS)
	}
}

func (c *checker) checkTenant(at string, tenant Tenant) {
	c.sitePair(at, tenant.From, tenant.To)
	_, out := c.LinkIndex(tenant.From, tenant.To)
	_, back := c.LinkIndex(tenant.To, tenant.From)
	c.require(out && back, at, "TCP needs a link each way between %s and %s; list both under links", tenant.From, tenant.To)
	c.require(tenant.TCP == BBR || tenant.TCP == Cubic, at+".tcp", "%q is not a kind of TCP; use bbr or cubic", tenant.TCP)
	c.between(at+".flows", float64(tenant.Flows), 1, maxFlows)
}

func (c *checker) checkJob(job Job) {
	c.between("job.bytes", float64(job.Bytes), 0, maxBytes)
	c.require(slices.Contains([]string{"f32", "bf16", "f16"}, job.DType) || (job.DType == "" && job.Bytes == 0),
		"job.dtype", "%q is not a type; use f32, bf16 or f16", job.DType)
	c.between("job.rings", float64(job.Rings), float64(min(job.Bytes, 1)), maxCount)
	c.between("job.skew", job.Skew, 0, maxSkew)
	c.between("job.steps", float64(job.Steps), 1, maxCount)
	c.between("job.compute_s", job.ComputeS, 0, maxSeconds)
	c.between("job.straggle_s", job.StraggleS, 0, maxSeconds)
	c.between("job.backward_s", job.BackwardS, 0, maxSeconds)
	for i, site := range job.Without {
		c.knownSite(fmt.Sprintf("job.without[%d]", i), site)
	}
	members := len(c.Members().Sites)
	c.require(members > 0, "job.without", "it leaves the job no site; name fewer")
	c.require(len(job.Without) == 0 || len(c.Streams) == 0, "job.without", "a scenario with streams must have all its sites; remove one or the other")
	c.between("job.min_sites", float64(job.MinSites), 0, float64(members))
	c.require(!job.Dealt || job.Rings <= deal.MaxGroups, "job.dealt", "at most %d rings can be dealt", deal.MaxGroups)
	c.require(!job.Dealt || job.MinSites == 0, "job.dealt", "an elastic job's rings stay where its state is")
	c.between("job.grace_s", job.GraceS, 0, maxSeconds)
	c.require(job.GraceS == 0 || job.MinSites > 0, "job.grace_s", "only an elastic job can have a grace; give min_sites")
	c.between("job.state_bytes", float64(job.StateBytes), 0, maxBytes)
}

func (c *checker) checkStream(at string, stream Stream) {
	c.sitePair(at, stream.From, stream.To)
	c.between(at+".count", float64(stream.Count), 1, maxCount)
	c.between(at+".bytes", float64(stream.Bytes), 0, maxBytes)
	c.between(at+".skew", stream.Skew, 0, maxSkew)
}

func (c *checker) checkFault(at string, f Fault) {
	c.between(at+".step", float64(f.Step), 0, maxCount)
	c.between(at+".after_s", f.AfterS, 0, maxSeconds)
	c.between(at+".for_s", f.ForS, 0, maxSeconds)
	kinds, known := targetKinds[f.Do]
	c.require(known, at+".do", "%q is not a fault; use one of: %s", f.Do, strings.Join(slices.Sorted(maps.Keys(targetKinds)), ", "))
	// amount checks a field that the listed faults need, and that the others must lack.
	amount := func(field, what string, value, most float64, takers ...string) {
		if slices.Contains(takers, f.Do) {
			c.require(value > 0 && value <= most, at+"."+field, "%s needs %s; give one above 0, up to %g", f.Do, what, most)
		} else {
			c.require(value == 0, at+"."+field, "means nothing to %s; remove it", f.Do)
		}
	}
	amount("pct", "a percentage", f.Pct, 100, Loss, Corrupt, Duplicate, Reorder, Starve, Steal)
	c.require(f.Do != Steal || f.Pct <= maxStolenPct, at+".pct", "steal must leave the machine some time; give up to %d, or use isolate and pause", maxStolenPct)
	amount("pps", "packets a second", f.PPS, maxPPS, Packets)
	amount("ms", "a time", f.Ms, maxMs, Delay, Late)
	c.require(f.Do != Late || f.AfterS+f.ForS == 0, at+".do", "late takes its time from ms; remove after_s and for_s")
	amount("mbps", "a speed", f.Mbps, maxMbps, Slow)
	amount("size", "a size in bytes", float64(f.Size), maxPacket, MTU)
	c.require(len(f.Targets) > 0, at+".targets", "missing; list at least one target")
	for i, text := range f.Targets {
		field := fmt.Sprintf("%s.targets[%d]", at, i)
		target, err := ParseTarget(text)
		c.require(err == nil, field, "%v", err)
		c.require(slices.Contains(kinds, target.Kind), field, "%s does not apply to a %s; target one of: %s", f.Do, target.Kind, strings.Join(kinds, ", "))
		if target.Kind != KindController {
			c.knownSite(field, target.Site)
		}
		if target.Kind == KindLink {
			_, ok := c.LinkIndex(target.Site, target.To)
			c.require(ok, field, "there is no link from %s to %s; name one listed under links", target.Site, target.To)
		}
	}
}
