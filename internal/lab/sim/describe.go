package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// describe logs what every node believes, for whoever replays a failure.
func (w *world) describe() {
	for _, m := range w.machines {
		if !m.running() {
			w.logf("%v is not running", m)
			continue
		}
		p := m.process
		state := fmt.Sprintf("%v: paused %v, LAN cut %v, WAN cut %v", m, p.paused, m.lanCut, m.wanCut)
		switch m.role {
		case relayRole:
			core := p.relay.core
			for _, pair := range p.relay.pairings {
				if pair != nil && pair.partner != nil {
					state += fmt.Sprintf(", lane to %v up %v at %.0f", pair.partner, pair.State().Up, pair.Capacity())
				}
			}
			w.logf("%s; %+v; %s; %s", state, core.Stats(), describeTable(core.Table(p.now())), describePlan(p, core.Plan()))
		case hostRole:
			core := p.host.core
			if j := w.elastic; j != nil && j.trainers[m] != nil {
				w.logf("%v in founding %x: %v", m, j.trainers[m].elastic.Founding(), j.trainers[m])
			}
			w.logf("%s; %+v; %s; %s", state, core.Stats(), describeTable(core.Access.Table), describePlan(p, core.Access.Plan))
		default:
			core := p.controller.core
			w.logf("%s; %s; %s", state, describeTable(core.Access.Table), describePlan(p, core.Plan()))
		}
	}
}

func describeTable(t mesh.Table) string {
	var rows []string
	for from, row := range t {
		var up []int
		for to, l := range row.Links {
			if l.Up {
				up = append(up, to)
			}
		}
		rows = append(rows, fmt.Sprintf("%d>%v (%v)", from, up, row.Age.Round(100*time.Millisecond)))
	}
	return strings.Join(rows, " ")
}

func describePlan(p *process, plan mesh.HeldPlan) string {
	if plan.Plan == nil {
		return "no plan"
	}
	return fmt.Sprintf("plan %x/%d, live %v", plan.Controller, plan.Version, plan.Live(p.now()))
}
