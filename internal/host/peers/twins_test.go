package peers

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// twin is one of two live processes of a host, as some peer hears it.
type twin struct {
	born, delay, leap time.Duration
	frozen            time.Duration // until the peer hears it, with its first hello on the way
	lead              uint64        // tells apart the relays that led its site when it started
}

// dismissed reports which of them a peer that is new to both tells to stop.
func dismissed(twins [2]twin) (told [2]bool) {
	start := time.Unix(1e9, 0)
	process := func(site mesh.Site, seed uint64, born time.Duration) *Directory {
		return newProcess(site, seed, start.Add(born))
	}
	judge, both := process(0, 1, 0), [2]*Directory{process(1, 2, twins[0].born), process(1, 3, twins[1].born)}
	for i, process := range both {
		number := twins[i].born/access.IdlePeriod + 1
		process.access.FirstBulletin = wire.Serial{Life: 1 + twins[i].lead, Number: uint64(number)}
		process.leaps.note(0, clockSteady, clockSteady, 0)
		process.access.FirstAt = start.Add(number * access.IdlePeriod)
	}
	p, now := judge.Of(both[0].self), start.Add(30*time.Second)
	judge.writeHello(start, p, 0, true, 0)
	for round := range 40 {
		for i, from := range both {
			sent := now.Add(-twins[i].delay)
			judge.awake, from.awake = now.Sub(judge.born), sent.Sub(from.born)
			if round == 0 {
				sent = sent.Add(-twins[i].frozen)
			}
			from.awake -= twins[i].frozen
			if leap, age := twins[i].leap, sent.Sub(from.born); leap > 0 {
				from.leaps.note(0, age+leap, age, leap)
			}
			hello := from.writeHello(sent.Add(twins[i].leap), from.Of(judge.self), p.challenge, false, 0)
			judge.TakeHello(now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: hello}))
		}
		now = now.Add(HelloEvery)
	}
	return [2]bool{p.isFormer(both[0].incarnation), p.isFormer(both[1].incarnation)}
}

func TestPeersDismissTheSameOfTwoProcessesWhateverTheirDelays(t *testing.T) { dismissAlike(t, 0) }

func TestPeersDismissTheSameOfTwoProcessesThatStartedUnderDifferentLeads(t *testing.T) {
	known.Issue(t, "both-processes-are-dismissed", "they differ")
	dismissAlike(t, 1)
}

func dismissAlike(t *testing.T, lead uint64) {
	younger := twin{born: 200 * time.Millisecond, lead: lead}
	near, far := dismissed([2]twin{{}, younger}), dismissed([2]twin{{delay: 300 * time.Millisecond}, younger})
	if near != far {
		t.Errorf("they differ: one dismisses %v, and the other %v", near, far)
	}
}

func TestASuccessorWhoseClockHasJustLeaptIsNotDismissed(t *testing.T) { outliveALeap(t, 0) }

func TestASuccessorUnderAnotherLeadWhoseClockHasJustLeaptIsNotDismissed(t *testing.T) {
	outliveALeap(t, 1)
}

func outliveALeap(t *testing.T, lead uint64) {
	successor := twin{born: 10 * time.Second, leap: time.Minute, lead: lead}
	if dismissed([2]twin{{}, successor}) != [2]bool{true, false} || dismissed([2]twin{successor, {}}) != [2]bool{false, true} {
		t.Error("the successor is dismissed")
	}
}

func TestOnlyTheOlderOfTwoProcessesIsDismissed(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	span := func(most time.Duration) time.Duration { return time.Duration(r.Int64N(int64(most) >> r.IntN(10))) }
	for range 30 {
		var twins [2]twin
		for i := range twins {
			twins[i] = twin{delay: span(5 * time.Second), leap: span(time.Minute)}
		}
		older := r.IntN(2)
		twins[older].born = span(time.Second)
		twins[1-older].born = twins[older].born + time.Millisecond + span(10*time.Second)
		if told := dismissed(twins); !told[older] || told[1-older] {
			t.Errorf("of %+v it dismisses %v", twins, told)
		}
	}
}

func TestAHelloThatWasHeldUpDoesNotMakeAFreezePassForALeap(t *testing.T) {
	old := twin{frozen: 29 * time.Second}
	if told := dismissed([2]twin{old, {born: 10 * time.Second, lead: 1}}); !told[0] || told[1] {
		t.Errorf("it dismisses %v", told)
	}
}
