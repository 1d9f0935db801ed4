package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestHostsIgnoreAPathThroughAnUnknownSite(t *testing.T) {
	s := begin(t, cluster(2, 1, 1))
	j := s.train(64<<10, training{})
	s.commits(j, 1)

	plan := &mesh.Plan{Controller: 1 << 63, Version: 1, Routes: []mesh.Route{{From: 0, To: 1, Paths: []mesh.Path{{Via: []mesh.Site{9}, Rate: 1}}}}}
	controller := s.controllers[0].process
	controller.run(func() { // over the controller's own connection, as any plan goes
		frame := wire.With(wire.Header{Kind: wire.KindPlan, Route: []mesh.Site{0}}, wire.AppendPlan(nil, plan, 0))
		controller.controller.core.Access.Nth(0).Send(controller.now(), frame)
	})
	s.wait(time.Second)
	s.commits(j, 2)
}
