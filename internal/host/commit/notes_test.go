package commit

import (
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// The world fails if the survivors' outcome is not the one that the others were told.
func TestAVotedStepKeepsItsOutcomeWheneverMostDelegatesRestart(t *testing.T) {
	commits := map[uint64]bool{}
	for after := 2*wan - lan; after < 2*wan+5*lan; after += lan / 4 {
		w := joined(t, 1, 1, 2)
		w.openAll()
		w.amnesia, w.route = true, dropping(func(from, to *node) bool { return from.site != 2 && to.site == 2 })
		w.each(w.vote)
		w.pass(after)
		w.start(w.at(0, 0))
		w.start(w.at(1, 0))
		w.route = steady
		w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == era })
		commits[w.at(2, 1).Commits()] = true
		w.commitOne()
	}
	if len(commits) != 2 {
		t.Errorf("the step always ended alike: %v", commits)
	}
}

func TestADelegateWhoseNotesHaveBeenSealedTellsOfNoCommit(t *testing.T) {
	w := joined(t, 1, 1)
	w.openAll()
	v := &w.nodes[0].views
	for site := range 2 {
		w.relays.answer(siteAt(site), panel.Question{Ticket: v.notes.ticket, Note: panel.Note{View: v.stamp.View, Sealed: true}})
	}
	w.each(w.vote)
	w.pass(time.Second)
	if w.nodes[0].Commits()+w.nodes[1].Commits() != 0 {
		t.Fatalf("it has committed:\n%s", w)
	}
}

func TestACommitThatNoVoterCanNoteGoesIntoTheNextView(t *testing.T) {
	w := joined(t, 2, 2)
	w.openAll()
	w.each(w.vote)
	w.pass(wan)
	w.start(w.at(1, 1))
	w.eachRelay(w.relays.start)
	w.await("the commit", 2*patience, func(n *node) bool { return n == w.at(1, 1) || n.Commits() == 1 })
}

func TestACommitThatNoVoterCanNoteIsToldThoughAHostStaysDead(t *testing.T) {
	w := joined(t, 2, 2)
	w.openAll()
	w.each(w.vote)
	w.pass(wan)
	w.kill(w.at(1, 1))
	w.eachRelay(w.relays.start)
	w.await("the commit", 2*patience, func(n *node) bool { return n == w.at(1, 1) || n.Commits() == 1 })
}

func TestACommitThatWaitsForItsNoteLosesNoJobWhoseHostsLive(t *testing.T) {
	w := joined(t, 2, 2)
	w.openAll()
	w.each(w.vote)
	w.pass(wan)
	w.at(1, 1).wakeAt = w.now.Add(3 * patience)
	w.eachRelay(w.relays.wipe)
	w.expect(0, 4*patience, 0, 0)
	w.commitOne()
}

func TestAForgedNoteCommitsNothing(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.openAll()
	w.vote(w.nodes[2])
	w.pass(time.Second)
	w.amnesia, w.relays.failed = true, true
	w.relays.lie = func(_ panel.Question, a *panel.Answer) { a.Note.Count = 1 }
	w.start(w.nodes[0])
	w.start(w.nodes[1])
	w.await("the loss", 2*patience, func(n *node) bool { return n.Err() == ErrLost && n.Commits() == 0 })
}

func TestASurvivorWaitsForASilentRelayThatMayHaveANote(t *testing.T) {
	w := joined(t, 1, 1, 2)
	w.openAll()
	w.vote(w.at(2, 0))
	w.vote(w.at(2, 1))
	w.pass(time.Second)
	w.relays.misses = func(site mesh.Site, id uint8, _ panel.Question) bool { return site == siteAt(1) && id == 1 }
	w.amnesia = true
	w.start(w.at(0, 0))
	w.start(w.at(1, 0))
	w.pass(3 * keepTime)
	w.each(func(n *node) {
		if f := n.Suspect(w.now); !strings.Contains(f.Detail, "relay 1 of site3") {
			t.Errorf("%v says that it waits for %v", n.host, f)
		}
	})
	w.relays.misses = nil
	w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == era })
	w.commitOne()
}

// The only notes are at voters that are then dropped. The survivor hears of that from a site that has read the view at a relay.
func TestASurvivorThatHearsOfAMoveFromAnOutsiderMissesNoCommit(t *testing.T) {
	c := newClub(t, 4)
	mover, finder, survivor, outsider := c.at(0, 0), c.at(1, 0), c.at(2, 0), c.roster[3][0]
	c.cut[outsider], c.cut[c.roster[3][1]] = true, true
	c.until("the last site is left out", func() bool { return !mover.record.sites().Has(3) })
	c.run(time.Second)

	dropped := func(site mesh.Site, id uint8) bool { return site <= 1 && id == 0 }
	c.relays.misses = func(site mesh.Site, id uint8, q panel.Question) bool { return q.Note.Count > 0 || dropped(site, id) }
	c.drops = func(from, to mesh.Host) bool { return to.Site == 1 && c.hosts[from].views.stamp.Newest > 0 }
	c.vote(mesh.SetOf(0, 1, 2))
	c.until("the move has begun", func() bool { return survivor.views.stamp.Newest > 0 })
	c.relays.misses = func(site mesh.Site, id uint8, q panel.Question) bool { return q.Note.Count > 0 && !dropped(site, id) }
	c.drops = func(from, to mesh.Host) bool {
		return to.Site != from.Site && to.Site != 0 && (to.Site != 1 || finder.Commits() == 0)
	}
	c.until("the move has ended", func() bool { return mover.views.stamp.Oldest > 0 })

	c.cut[outsider] = false
	c.drops = func(from, to mesh.Host) bool {
		return to.Site >= 2 && (from.Site < 2 || c.hosts[outsider].views.stamp.Oldest == 0)
	}
	c.until("the survivor has heard so", func() bool { return survivor.views.stamp.Oldest > 0 })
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
			c.relays.answer(site, panel.Question{Ticket: v.notes.ticket, Note: panel.Note{View: v.stamp.View, Sealed: true}})
		}
		c.vote(1<<sites - 1)
		c.until("the next view has the commit", func() bool { return c.at(0, 0).Commits() == 1 && v.stamp.View == 2 })
	}
}

func TestAMajorityEndsAStepThoughItsRelaysHaveRestarted(t *testing.T) {
	known.Issue(t, "majority-waits-for-a-note", "the majority is still in doubt")
	w := joined(t, 1, 1, 1)
	for site := range 3 {
		w.relays.stop(siteAt(site), 1)
	}
	w.pass(2 * patience)
	w.openAll()
	w.each(w.vote)
	w.pass(wan + lan)
	w.route = isolating(2)
	w.relays.start(siteAt(0), 0)
	w.relays.start(siteAt(1), 0)
	if !w.until(time.Minute, func(n *node) bool { return n.site == 2 || knows(0)(n) }) {
		t.Error("the majority is still in doubt")
	}
}
