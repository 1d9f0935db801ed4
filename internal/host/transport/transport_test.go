package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var far = mesh.Host{Site: 1}

// inbox is a handler that notes what it is given.
type inbox struct {
	order    []string
	times    map[string]int
	verdict  transport.Verdict
	restarts int
}

func listen(h *tabletop.Host) *inbox {
	in := &inbox{times: map[string]int{}}
	h.Handle(transport.TypeStream, in)
	return in
}

func (in *inbox) Deliver(_ time.Time, _ mesh.Host, payload []byte, _ *wire.Frame) transport.Verdict {
	in.order = append(in.order, string(payload))
	in.times[string(payload)]++
	return in.verdict
}

func (in *inbox) PeerRestarted(time.Time, mesh.Host) { in.restarts++ }

// letter is a message that counts its acknowledgements.
type letter struct {
	transport.Message
	acks int
}

func (*letter) Sending(time.Time) {}
func (l *letter) Acked(time.Time) { l.acks++ }

func send(n *tabletop.Network, text string, m transport.Message) *letter {
	l := &letter{Message: m}
	l.To, l.Type, l.Class, l.Head, l.Owner = far, transport.TypeStream, wire.Bulk, []byte(text), l
	n.Hosts[0].Send(n.Now, &l.Message)
	return l
}

func TestEveryMessageArrivesAndIsAcknowledgedOnce(t *testing.T) {
	n := tabletop.New(t)
	n.Loss, n.Repeat, n.Delay = 0.2, 0.2, 0.5
	in := listen(n.Hosts[1])
	var letters []*letter
	for i := range 500 {
		letters = append(letters, send(n, fmt.Sprint(i), transport.Message{}))
	}
	n.Until("all have arrived and nothing is in flight", func() bool { return len(in.times) == len(letters) && n.Hosts[0].Quiet() })
	n.Wait(time.Second)
	for i, l := range letters {
		if l.acks != 1 {
			t.Errorf("message %d was acknowledged %d times", i, l.acks)
		}
	}
}

func TestNothingIsSentTwiceWithoutLoss(t *testing.T) {
	n := tabletop.New(t)
	in := listen(n.Hosts[1])
	for priority, text := range []string{"c", "b", "a"} {
		send(n, text, transport.Message{Priority: int64(-priority)})
	}
	n.Hosts[0].Cancel(&send(n, "cancelled", transport.Message{}).Message)
	n.Wait(10 * time.Second)
	if got := fmt.Sprint(in.order); got != "[a b c]" {
		t.Errorf("these arrived: %s", got)
	}
}

func TestARefusedMessageComesAgain(t *testing.T) {
	n := tabletop.New(t)
	in := listen(n.Hosts[1])
	in.verdict = transport.Refused
	l := send(n, "early", transport.Message{})
	n.Until("it has been refused thrice", func() bool { return in.times["early"] == 3 })
	if l.acks != 0 {
		t.Fatal("a refusal passed for an acknowledgement")
	}
	in.verdict = transport.Used
	n.Until("it is acknowledged", func() bool { return l.acks == 1 })
}

func TestOnlyALastingMessageReachesAHostThatHasRestarted(t *testing.T) {
	n := tabletop.New(t)
	near := listen(n.Hosts[0])
	listen(n.Hosts[1])
	first := send(n, "first", transport.Message{})
	n.Until("the two have met", func() bool { return first.acks == 1 })

	n.Restart(1)
	in := listen(n.Hosts[1])
	send(n, "for the old process", transport.Message{})
	send(n, "lasting", transport.Message{Lasting: true})
	n.Wait(10 * time.Second)
	if got := fmt.Sprint(in.order); got != "[lasting]" || near.restarts != 1 {
		t.Errorf("after %d restarts, these arrived: %s", near.restarts, got)
	}
}

func TestNothingOfAReplacedProcessIsDeliveredAfterTheNews(t *testing.T) {
	n := tabletop.New(t)
	in := listen(n.Hosts[1])
	first := send(n, "first", transport.Message{})
	n.Until("the two have met", func() bool { return first.acks == 1 })
	n.Delay = 0.98 // half a second, on average
	for range 200 {
		send(n, "old", transport.Message{})
	}
	n.Step()

	n.Restart(0)
	send(n, "new", transport.Message{})
	n.Until("the restart is known", func() bool { return in.restarts > 0 })
	before := in.times["old"]
	n.Until("the new process is heard", func() bool { return in.times["new"] > 0 })
	n.Wait(10 * time.Second)
	if before == 200 || in.times["old"] != before || in.restarts != 1 {
		t.Errorf("%d old messages came before the news and %d in all, with %d restarts", before, in.times["old"], in.restarts)
	}
}

// On a very slow link a chunk is given a minute to arrive.
func TestALostControlMessageDoesNotWaitForAChunksTimeout(t *testing.T) {
	n := tabletop.New(t)
	in := listen(n.Hosts[1])
	n.Hosts[0].Access.Table[0].Links[1].Capacity = 4e3
	first := send(n, "first", transport.Message{})
	n.Until("the two have met", func() bool { return first.acks == 1 })
	n.Loss = 1
	send(n, "chunk", transport.Message{})
	n.Step()
	n.Hosts[0].Send(n.Now, &transport.Message{To: far, Type: transport.TypeStream, Head: []byte("control")})
	n.Wait(100 * time.Millisecond)
	n.Loss = 0
	n.Wait(5 * time.Second)
	if in.times["control"] == 0 {
		t.Error("it has not been sent again")
	}
}

func TestOnlyTheLatestStateCrossesASlowLink(t *testing.T) {
	for capacity, want := range map[float64][2]int{10e3: {2, 5}, 1e6: {100, 100}} {
		n := tabletop.New(t)
		in := listen(n.Hosts[1])
		n.Hosts[0].Access.Table[0].Links[1].Capacity = capacity
		first := send(n, "first", transport.Message{})
		n.Until("the two have met", func() bool { return first.acks == 1 })
		for i := range 100 {
			n.Hosts[0].PostState(n.Now, far, transport.TypeStream, []byte("state "), fmt.Append(nil, i), 0, true)
			n.Step()
		}
		n.Wait(time.Second)
		if got := len(in.order) - 1; got < want[0] || got > want[1] || in.times["state 99"] != 1 {
			t.Errorf("at %v bytes a second these arrived: %q", capacity, in.order)
		}
	}
}
