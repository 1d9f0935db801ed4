package commit

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

// The forger needs only the view's id, which is in the record that every relay keeps.
func TestARelayThatForgesAWillCannotSplitAnOutcome(t *testing.T) {
	known.Issue(t, "relay-forges-a-will", "the outcome is split")
	w := joined(t, 1, 1, 1)
	other, heir := w.nodes[0], w.nodes[2]
	w.route = isolating(2)
	w.vote(heir)
	w.abort(other, Requested)
	w.await("the abort", time.Second, func(n *node) bool { return n == heir || knows(0)(n) })

	heir.Inherit(w.now, willOf(other.view.id, ledger{next: 1, commits: 1, since: 1}))
	if outcome, _ := heir.Outcome(0); outcome.Committed {
		t.Error("the outcome is split: one site commits a step that the others have aborted")
	}
}
