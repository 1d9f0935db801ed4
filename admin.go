package braid

import (
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/admin"
)

func (e *Endpoint) health() admin.Health {
	var h admin.Health
	s := e.Stats()
	if s.Relays == 0 {
		h.Unready = "no relay of this site answers"
	}
	if !s.Planned && e.node.Cluster.Controller != nil {
		h.Warnings = append(h.Warnings, admin.NoController)
	}
	e.driver.Do(func(now time.Time) {
		h.Problems = diagnosis.Explain(e.core.Access.Diagnoses(now, mesh.HostSubject(e.core.Self())), e.cluster.SiteName)
	})
	return h
}

func (e *Endpoint) metrics(m *admin.Metrics) {
	s := e.Stats()
	m.Flag("plan_live", "Whether a live controller's plan is in force.", s.Planned)
	m.Gauge("host_relays", "Relays of this site that answer.", float64(s.Relays))
	m.Gauge("host_streams", "Open streams.", float64(s.Streams))
	m.Gauge("host_queued_bytes", "Bytes that the host must send, and has not.", float64(s.Queued))
	m.Gauge("host_reorder_bytes", "Stream data that waits for an earlier chunk.", float64(s.ReorderBytes))
	m.Gauge("host_buffered_bytes", "Memory that streams hold.", float64(s.BufferedBytes))
	m.Counter("host_resent", "Messages sent again.", float64(s.Resent))
	m.Counter("host_duplicates", "Messages received again, and dropped.", float64(s.Duplicates))
	m.Counter("host_rejected", "Frames that failed a check.", float64(s.Rejected))
	for _, p := range s.Paths {
		m.Counter("host_sent_bytes", "Bytes sent, by destination and the sites between.", float64(p.Bytes), "to", p.To, "via", strings.Join(p.Via, ","))
	}
	e.recordMetrics(m)
}
