package relay

import (
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func newDesk(site mesh.Site, id uint8) *panel.Desk { return deskOn(new(panel.Memory), site, id) }

func deskOn(disk *panel.Memory, site mesh.Site, id uint8) *panel.Desk {
	return panel.NewDesk(panel.NewAcceptor(site, id, disk, rand.New(rand.NewPCG(1, 2))), badge.OfRelay(site, id, 0), func() {})
}

func (r *rig) syncDisk() {
	if batch := r.cfg.Desk.Take(r.now); batch != nil {
		batch.Run()
		r.cfg.Desk.Finish(r.now, batch)
	}
}

func TestAWillOutlivesItsRelaysRestart(t *testing.T) {
	disk, r := new(panel.Memory), newRig(t)
	restart := func() {
		r.cfg.Desk = deskOn(disk, here, 1)
		r.Relay = New(r.cfg, r.now)
		r.syncDisk()
	}
	restart()
	r.KeepWill(r.now, mesh.Will{Seal: 7})
	r.syncDisk()
	restart()
	if wills := r.records.wills(r.now); len(wills) != 1 || wills[0].Seal != 7 {
		t.Errorf("it shows %v", wills)
	}
}
