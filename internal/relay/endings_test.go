package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const launchedHosts = 64

func (r *rig) endLaunch(process uint32) {
	for host := range uint16(launchedHosts) {
		r.HostEnded(r.now, mesh.Ended{Host: host, Process: process})
	}
}

func wantLaunch(t *testing.T, row mesh.Row, process uint32) {
	t.Helper()
	for host := range uint16(launchedHosts) {
		if !slices.Contains(row.Ended, mesh.Ended{Host: host, Process: process}) {
			t.Fatalf("the row lacks the last ending of host %d", host)
		}
	}
}

func TestOneRelaysOldEndingsHideNoNewOneOfAnother(t *testing.T) {
	lead, sibling := newRig(t), newRig(t)
	for launch := range uint32(7) {
		sibling.endLaunch(1 + launch)
	}
	lead.now = lead.now.Add(5 * time.Second)
	lead.endLaunch(8)
	report := wire.AppendReport(nil, sibling.member.ownReport(lead.now))
	lead.FromClient(lead.now, lead.clients[Sibling], wire.With(wire.Header{Kind: wire.KindReport}, report))
	wantLaunch(t, lead.lead.siteRow(lead.now), 8)
}

func TestABulletinFitsAFrameHoweverManyHostsHaveEnded(t *testing.T) {
	const last = 1<<31 + 3
	r := newRig(t)
	r.Widen(mesh.MaxSites)
	for process := uint32(last - 3); process <= last; process++ {
		r.endLaunch(process)
	}
	body := wire.AppendBulletin(nil, wire.Bulletin{Table: slices.Repeat(mesh.Table{r.lead.siteRow(r.now)}, mesh.MaxSites)})
	bulletin, err := wire.DecodeBulletin(body, mesh.MaxSites)
	if err != nil || len(body) > wire.MaxFrame {
		t.Fatalf("it takes %d bytes of %d: %v", len(body), wire.MaxFrame, err)
	}
	wantLaunch(t, bulletin.Table[here], last)
}
