package checkup

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestAnExaminerDoubtsItsOwnNetworkBeforeALateAnswerComes(t *testing.T) {
	var e Examiner
	asked := time.Unix(1000, 0)
	e.Attend(asked, []uint8{1})
	q, _ := e.Tick(asked, Situation{Busy: true})
	late := asked.Add(250 * time.Millisecond)
	if e.Unanswered(asked.Add(time.Millisecond)) || !e.Unanswered(late) {
		t.Error("only a late answer should raise doubt")
	}
	if e.Unanswered(asked.Add(time.Minute)) {
		t.Error("a dead sibling raised doubt")
	}
	e.RelayAnswered(late, 1, wire.Checkup{Round: q.round, Last: true})
	if e.Unanswered(late) || e.Clear() {
		t.Error("the answer did not show that the network is slow")
	}
}
