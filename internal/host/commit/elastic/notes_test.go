package elastic

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// The only notes are at voters that are then dropped. The survivor hears of that from a site that has read the view at a relay.
func TestASurvivorThatHearsOfAMoveFromAnOutsiderMissesNoCommit(t *testing.T) {
	c := newClub(t, 4)
	mover, finder, survivor, outsider := c.at(0, 0), c.at(1, 0), c.at(2, 0), c.roster[3][0]
	c.cut[outsider], c.cut[c.roster[3][1]] = true, true
	c.until("the last site is left out", func() bool { return !mover.record.sites().Has(3) })
	c.run(time.Second)

	dropped := func(site mesh.Site, id uint8) bool { return site <= 1 && id == 0 }
	c.relays.Misses = func(site mesh.Site, id uint8, q panel.Question) bool { return q.Note.Count > 0 || dropped(site, id) }
	c.drops = func(from, to mesh.Host) bool { return to.Site == 1 && c.hosts[from].views.Stamp.Newest > 0 }
	c.vote(mesh.SetOf(0, 1, 2))
	c.until("the move has begun", func() bool { return survivor.views.Stamp.Newest > 0 })
	c.relays.Misses = func(site mesh.Site, id uint8, q panel.Question) bool { return q.Note.Count > 0 && !dropped(site, id) }
	c.drops = func(from, to mesh.Host) bool {
		return to.Site != from.Site && to.Site != 0 && (to.Site != 1 || finder.Commits() == 0)
	}
	c.until("the move has ended", func() bool { return mover.views.Stamp.Oldest > 0 })

	c.cut[outsider] = false
	c.drops = func(from, to mesh.Host) bool {
		return to.Site >= 2 && (from.Site < 2 || c.hosts[outsider].views.Stamp.Oldest == 0)
	}
	c.until("the survivor has heard so", func() bool { return survivor.views.Stamp.Oldest > 0 })
	c.mail, c.drops = nil, nil
	c.start(0)
	c.start(1)
	c.until("the step has ended", func() bool { return survivor.Next() > 0 })
	if finder.Commits() != 1 || survivor.Commits() != 1 {
		t.Errorf("one site was told of %d commits, and the survivor of %d", finder.Commits(), survivor.Commits())
	}
}

// Whoever sealed them took its members for gone, and has done no more.
func TestAnElasticJobGoesOnThoughItsNotesWereSealedInVain(t *testing.T) {
	for sites := mesh.Site(1); sites <= 2; sites++ {
		c := newClub(t, sites)
		v := &c.at(0, 0).views
		for site := range sites {
			c.relays.Answer(site, panel.Question{Ticket: panel.Ticket{Run: v.Run, Verb: panel.Check}, Note: panel.Note{View: v.Stamp.View, Sealed: true}})
		}
		c.vote(1<<sites - 1)
		c.until("the next view has the commit", func() bool { return c.at(0, 0).Commits() == 1 && v.Stamp.View == 2 })
	}
}
