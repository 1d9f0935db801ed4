package transport_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
)

func TestAfterADuplicateALostAcknowledgementCostsNoResend(t *testing.T) {
	for verdict, copies := range map[transport.Verdict]int{transport.Used: 2, transport.Repeated: 1} {
		n := tabletop.New(t)
		in := listen(n.Hosts[1])
		in.verdict = verdict
		first := send(n, "first", transport.Message{})
		n.Until("the two have met", func() bool { return first.acks == 1 })

		in.verdict = transport.Used
		unanswered := send(n, "unanswered", transport.Message{})
		n.Until("it arrives", func() bool { return in.times["unanswered"] == 1 })
		n.Loss = 1
		n.Wait(50 * time.Millisecond)
		n.Loss = 0
		send(n, "next", transport.Message{})
		n.Wait(5 * time.Second)
		if in.times["unanswered"] != copies || unanswered.acks != 1 {
			t.Errorf("after verdict %d it came %d times, and was acknowledged %d times", verdict, in.times["unanswered"], unanswered.acks)
		}
	}
}
