package watch

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestCostsAreShownOnlyWithPrices(t *testing.T) {
	s := healthy(time.Now())
	if cost := s.Snapshot().Cost; cost != nil {
		t.Errorf("with no prices the cost is %+v", cost)
	}
	s.Table[0].Tariff = mesh.TariffOf([]mesh.Policy{{}, {Price: 0.08, Slowdown: 0.25}})
	s.Table[0].Spent, s.Table[1].Spent = mesh.MoneyOf(1.5), mesh.MoneyOf(0.25)
	s.Table[0].Links[1].Rate, s.Table[1].Links[0].Rate = mesh.ChunkShare*mesh.Gigabyte, mesh.Gigabyte
	if cost := s.Snapshot().Cost; cost == nil || cost.Spent != 1.75 || cost.MaxSlowdown != 0.25 || math.Abs(cost.PerHour-0.08*3600) > 0.01 {
		t.Errorf("the cost is %+v", cost)
	}
}
