package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Running reports whether some process has lately reported to this relay as the host.
func (fw *Forwarder) Running(now time.Time, host uint16) bool {
	return slices.ContainsFunc(fw.clients, func(c *Client) bool {
		return c.role == Host && c.id == host && now.Sub(c.workAt) < access.HostLife
	})
}

// noticeTwin is called when a client reports. One that goes on doing so well after
// a newer connection took its name is not that process's past, but a second process.
func (m *member) noticeTwin(now time.Time, c *Client) {
	newest := m.fw.hosts[c.id]
	if c.role != Host || newest == nil || newest == c || now.Sub(newest.attached) < access.HostLife {
		return
	}
	m.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.HostTaken, Subject: mesh.HostSubject(mesh.Host{Site: m.cfg.Site, ID: c.id}),
		Detail: "is run by two processes at once, and only the newer receives anything"})
}

// tellTwins copies a frame to a host's older connections, which get no others. So peers can meet both processes, and tell the older to stop.
func (fw *Forwarder) tellTwins(newest *Client, f *wire.Frame) {
	for _, c := range fw.clients {
		if c.role == Host && c.id == f.Dest().ID && c != newest {
			send(c, f.Clone())
		}
	}
}
