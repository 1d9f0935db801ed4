package watch

import (
	"github.com/braid-net/braid/internal/sys/admin"
	"github.com/braid-net/braid/internal/sys/config"
)

// Metrics adds the state of the whole cluster. Its samples say which site they
// are about with "of", or "from" and "to"; "site" is always the reporter's.
func (o *Observer) Metrics(m *admin.Metrics) {
	snap, ok := o.Snapshot()
	if !ok {
		return
	}
	costMetrics(m, snap)
	shareMetrics(m, snap)
	for _, s := range snap.Sites {
		m.Flag("site_reachable", "Whether working links lead to the site.", s.Reachable, "of", s.Name)
		if s.Reachable {
			m.Gauge("site_relays", "Relays in the cluster file.", float64(len(s.Relays)), "of", s.Name)
			m.Gauge("site_relays_down", "Relays that do not report.", float64(len(s.RelaysDown)), "of", s.Name)
			m.Gauge("site_hosts_up", "Hosts that report.", float64(s.HostsUp), "of", s.Name)
			m.Gauge("site_backlog_bytes", "Bytes that the site's hosts have yet to send.", float64(s.BacklogBytes), "of", s.Name)
			const uplink = "What all of the site's links share, headers included; 0 if no limit is known."
			m.Gauge("site_uplink_bytes_per_second", uplink, config.BytesPerSecond(s.Uplink.OutMbps), "of", s.Name, "direction", "out")
			m.Gauge("site_uplink_bytes_per_second", uplink, config.BytesPerSecond(s.Uplink.InMbps), "of", s.Name, "direction", "in")
		}
	}
	for _, l := range snap.Links {
		link := []string{"from", l.From, "to", l.To}
		m.Flag("link_up", "Whether the link works.", l.Up, link...)
		m.Gauge("link_lanes", "Lanes that carry the link's traffic.", float64(l.Lanes), link...)
		m.Gauge("link_capacity_bytes_per_second", "What the link carried when last full or probed.", config.BytesPerSecond(l.CapacityMbps), link...)
		m.Gauge("link_rate_bytes_per_second", "What the link carries now.", config.BytesPerSecond(l.RateMbps), link...)
		m.Gauge("link_rtt_seconds", "The link's round trip with no queue.", l.RTTMs/1e3, link...)
		m.Flag("link_shared", "Whether other tenants fill the link.", l.Shared, link...)
		m.Flag("link_on_haul", "Whether the link shares its capacity with others between the same two metros.", l.Haul != "", link...)
		m.Gauge("link_share_ratio", "The part of the link that Braid gets when it pushes; 1 if it is not shared.", l.Share, link...)
		m.Gauge("link_loss_ratio", "The share of the link's packets lost at random.", l.LossPct/100, link...)
	}
}
