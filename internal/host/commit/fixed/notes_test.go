package fixed

import (
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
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
		w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == commit.Era })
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
		w.relays.Answer(siteAt(site), panel.Question{Ticket: panel.Ticket{Run: v.Run, Verb: panel.Check}, Note: panel.Note{View: v.Stamp.View, Sealed: true}})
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
	w.eachRelay(w.relays.Start)
	w.await("the commit", 2*patience, func(n *node) bool { return n == w.at(1, 1) || n.Commits() == 1 })
}

func TestACommitThatNoVoterCanNoteIsToldThoughAHostStaysDead(t *testing.T) {
	w := joined(t, 2, 2)
	w.openAll()
	w.each(w.vote)
	w.pass(wan)
	w.kill(w.at(1, 1))
	w.eachRelay(w.relays.Start)
	w.await("the commit", 2*patience, func(n *node) bool { return n == w.at(1, 1) || n.Commits() == 1 })
}

func TestACommitThatWaitsForItsNoteLosesNoJobWhoseHostsLive(t *testing.T) {
	w := joined(t, 2, 2)
	w.openAll()
	w.each(w.vote)
	w.pass(wan)
	w.at(1, 1).wakeAt = w.now.Add(3 * patience)
	w.eachRelay(w.relays.Wipe)
	w.expect(0, 4*patience, 0, 0)
	w.commitOne()
}

func TestAForgedNoteCommitsNothing(t *testing.T) {
	w := joined(t, 1, 1, 1)
	w.openAll()
	w.vote(w.nodes[2])
	w.pass(time.Second)
	w.amnesia, w.relays.Failed = true, true
	w.relays.Lie = func(_ panel.Question, a *panel.Answer) { a.Note.Count = 1 }
	w.start(w.nodes[0])
	w.start(w.nodes[1])
	w.await("the loss", 2*patience, func(n *node) bool { return n.Err() == commit.ErrLost && n.Commits() == 0 })
}

func TestASurvivorWaitsForASilentRelayThatMayHaveANote(t *testing.T) {
	w := joined(t, 1, 1, 2)
	w.openAll()
	w.vote(w.at(2, 0))
	w.vote(w.at(2, 1))
	w.pass(time.Second)
	w.relays.Misses = func(site mesh.Site, id uint8, _ panel.Question) bool { return site == siteAt(1) && id == 1 }
	w.amnesia = true
	w.start(w.at(0, 0))
	w.start(w.at(1, 0))
	w.pass(90 * time.Second)
	w.each(func(n *node) {
		if f := n.Suspect(w.now); !strings.Contains(f.Detail, "relay 1 of site3") {
			t.Errorf("%v says that it waits for %v", n.host, f)
		}
	})
	w.relays.Misses = nil
	w.await("the next view", patience, func(n *node) bool { return inView(n) && n.Next() == commit.Era })
	w.commitOne()
}

func TestAMajorityEndsAStepThoughItsRelaysHaveRestarted(t *testing.T) {
	known.Issue(t, "majority-waits-for-a-note", "the majority is still in doubt")
	w := joined(t, 1, 1, 1)
	for site := range 3 {
		w.relays.Stop(siteAt(site), 1)
	}
	w.pass(2 * patience)
	w.openAll()
	w.each(w.vote)
	w.pass(wan + lan)
	w.route = isolating(2)
	w.relays.Start(siteAt(0), 0)
	w.relays.Start(siteAt(1), 0)
	if !w.until(time.Minute, func(n *node) bool { return n.site == 2 || knows(0)(n) }) {
		t.Error("the majority is still in doubt")
	}
}

// The second delegate seals, since its note has stalled and the first was silent. The first's note then gets through, and its commit ends that complaint.
func TestAViewThatEndsForASilenceCallsNobodyLate(t *testing.T) {
	w := joined(t, 1, 1)
	first, second := w.at(0, 0), w.at(1, 0)
	w.openAll()
	w.relays.Misses = func(_ mesh.Site, _ uint8, q panel.Question) bool { return q.Note.Count > 0 }
	w.relays.Ignored = panel.Prepare
	w.each(w.vote)
	w.pass(4 * wan)
	w.route = isolating(0)
	w.pass(patience / 2)
	w.expire(second)
	w.route = dropping(func(from, to *node) bool { return from == second && to == first })
	w.pass(time.Second)
	w.relays.Ignored = 0
	w.await("the seal", patience, func(n *node) bool { return n == first || n.views.Sealed })
	w.relays.Misses = nil
	w.expect(0, patience, 0, 0)
	w.route = steady
	w.await("the view's end", patience, knows(1))
	if o, _ := first.Outcome(1); o.Fault.Cause != commit.Silent {
		t.Errorf("it is put down to site %d: %v", o.Fault.Site, o.Fault)
	}
	w.commitOne()
}
