package relay

import (
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestTwoProcessesAsOneHostAreNamedButASuccessorIsNot(t *testing.T) {
	r := newRig(t)
	report := func(c *Client) {
		r.FromClient(r.now, c, wire.With(wire.Header{Kind: wire.KindWork}, wire.AppendWork(nil, mesh.NewWork(sites))))
	}
	named := func() bool {
		return slices.ContainsFunc(r.Findings.Standing(r.now), func(d mesh.Diagnosis) bool { return d.Code == diagnosis.HostTaken })
	}
	first := r.clients[Host]
	report(first)
	report(r.clients[Watcher])
	if !r.Running(r.now, 0) || r.Running(r.now, 1) {
		t.Error("host 0 alone should be running")
	}
	if r.Running(r.now.Add(access.HostLife), 0) {
		t.Error("a frozen host keeps its number")
	}
	second := r.Attach(r.now, Host, 0, &port{t: t})
	report(first) // which was on its way
	r.now = r.now.Add(access.HostLife)
	report(second)
	if named() {
		t.Error("a successor was taken for a twin")
	}
	report(first)
	if !named() {
		t.Error("twins went unnoticed")
	}
}

func TestAQuestionIsAnsweredThoughAnOldProcessHasTheNewerConnection(t *testing.T) {
	r := newRig(t)
	r.Attach(r.now, Host, 0, &port{t: t})
	r.FromClient(r.now, r.clients[Host], panel.NewClient(badge.Of(mesh.Host{Site: here}), 1).Frame(panel.Question{Ticket: panel.Ticket{Verb: panel.Check}}, wire.Header{Route: []mesh.Site{here}}))
	r.syncDisk()
	if got := r.ports[Host].got[wire.KindAnswer]; got != 1 {
		t.Errorf("the one that asked has had %d answers", got)
	}
}
