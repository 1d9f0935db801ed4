package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// twin is one of two live processes of a host, as some peer hears it.
type twin struct{ born, delay, leap time.Duration }

// dismissed reports which of them a peer that is new to both tells to stop.
func dismissed(twins [2]twin) (told [2]bool) {
	start := time.Unix(1e9, 0)
	process := func(site mesh.Site, seed uint64, born time.Duration) *Transport {
		return New(Config{Self: mesh.Host{Site: site}, Hosts: []int{1, 1}, Credentials: badge.Of(mesh.Host{Site: site}), Rand: rand.New(rand.NewPCG(seed, 0))}, start.Add(born))
	}
	judge, both := process(0, 1, 0), [2]*Transport{process(1, 2, twins[0].born), process(1, 3, twins[1].born)}
	p, now := judge.peer(both[0].Self()), start.Add(30*time.Second)
	for range 40 {
		for i, from := range both {
			sent := now.Add(-twins[i].delay)
			judge.awake, from.awake = now.Sub(judge.born), sent.Sub(from.born)
			hello := from.writeHello(sent.Add(twins[i].leap), from.peer(judge.Self()), p.challenge, false, 0)
			judge.hello(now, p, from.Keys.Sign(judge.Self(), wire.Packet{From: from.incarnation, Payload: hello}))
		}
		now = now.Add(helloEvery)
	}
	return [2]bool{p.isFormer(both[0].incarnation), p.isFormer(both[1].incarnation)}
}

func TestPeersDismissTheSameOfTwoProcessesWhateverTheirDelays(t *testing.T) {
	known.Issue(t, "both-processes-are-dismissed", "they differ")
	younger := twin{born: 200 * time.Millisecond}
	near, far := dismissed([2]twin{{}, younger}), dismissed([2]twin{{delay: 300 * time.Millisecond}, younger})
	if near != far {
		t.Errorf("they differ: one dismisses %v, and the other %v", near, far)
	}
}

func TestASuccessorWhoseClockHasJustLeaptIsNotDismissed(t *testing.T) {
	known.Issue(t, "leapt-clock-passes-for-older", "the successor is dismissed")
	if dismissed([2]twin{{}, {born: 10 * time.Second, leap: time.Minute}})[1] {
		t.Error("the successor is dismissed")
	}
}
