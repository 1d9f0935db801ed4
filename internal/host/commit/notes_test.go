package commit

import (
	"testing"
	"time"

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
