package peers

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Both live, and they began less than a hello's delay apart. The first hellos of the one that is not believed yet may be slow.
func TestOfTwoProcessesOfNearlyOneAgeTheYoungerIsBelieved(t *testing.T) {
	for apart, slow := range map[time.Duration]time.Duration{-245: 4, -65: 4, 65: 1, 245: 1} {
		start := time.Unix(1e9, 0)
		process := func(site mesh.Site, seed uint64, born time.Time) *Directory {
			return newProcess(site, seed, born)
		}
		judge, first, second := process(0, 1, start), process(1, 2, start), process(1, 3, start.Add(apart*time.Millisecond))
		p, now := judge.Of(first.self), start.Add(10*time.Second)
		greet := func(from *Directory, delay time.Duration) {
			sent := now.Add(-delay)
			judge.awake, from.awake = now.Sub(judge.born), sent.Sub(from.born)
			hello := from.writeHello(sent, from.Of(judge.self), p.challenge, false, 0)
			judge.TakeHello(now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: hello}))
		}
		for turn := range 20 {
			delay := 100 * time.Millisecond
			greet(first, delay)
			if turn < 3 {
				delay *= slow
			}
			greet(second, delay)
			now = now.Add(HelloEvery)
		}
		if believed := p.incarnation == second.incarnation; believed != (apart > 0) {
			t.Errorf("the second began %d ms later, and believed is %v", apart, believed)
		}
	}
}

func TestAProcessIsAgedByItsPausesButNotByALeapOfItsClock(t *testing.T) {
	for _, frozen := range []bool{true, false} {
		start := time.Unix(1e9, 0)
		process := func(site mesh.Site, seed uint64, born time.Duration) *Directory {
			return newProcess(site, seed, start.Add(born))
		}
		judge, old, successor := process(0, 1, 29*time.Second), process(1, 2, 0), process(1, 3, 10*time.Second)
		p, now, leap := judge.Of(old.self), start.Add(30*time.Second), time.Duration(0)
		greet := func(from *Directory) {
			sent := now
			judge.awake, from.awake = now.Sub(judge.born), now.Sub(from.born)
			if from == successor {
				sent = sent.Add(leap)
			} else if frozen {
				from.awake -= 27 * time.Second
			}
			judge.TakeHello(now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: from.writeHello(sent, from.Of(judge.self), p.challenge, false, 0)}))
		}
		if !frozen {
			greet(successor)
			leap = time.Minute
		}
		for range 20 {
			greet(old)
			greet(successor)
			now = now.Add(HelloEvery)
		}
		if p.incarnation != successor.incarnation || p.isFormer(successor.incarnation) {
			t.Errorf("the old one is believed; frozen is %v", frozen)
		}
	}
}

func TestTheSitesClockTellsALeapFromAPause(t *testing.T) {
	const gap = 40 * time.Second
	for name, c := range map[string]struct {
		siteMoves, want time.Duration
		nextLead        uint64
	}{
		"a leap": {0, gap, 1}, "a pause": {gap, 0, 1}, "a pause, and a clock that is set back": {-time.Hour, 0, 1},
		"a pause, and another lead whose clock is behind by as much": {0, 0, 2},
	} {
		var l leaps
		var age, missed time.Duration
		site, lead := 1000*time.Hour, uint64(1)
		run := func() {
			for range 20 {
				age, site = age+100*time.Millisecond, site+100*time.Millisecond
				l.note(lead, age, site, missed)
			}
		}
		run()
		age, missed = age+gap, gap
		l.note(lead, age, site+100*time.Millisecond, missed) // it has waited in the socket
		site, lead = site+c.siteMoves, c.nextLead
		run()
		if l.total != c.want {
			t.Errorf("%s is taken for a leap of %v", name, l.total)
		}
	}
}

// The old one was frozen soon after its start, so its successor has been awake for longer.
func TestAProcessThatSleptIsOlderThanItsSuccessorWhicheverIsHeardFirst(t *testing.T) {
	for _, oldFirst := range []bool{true, false} {
		start := time.Unix(1e9, 0)
		process := func(site mesh.Site, seed uint64, born time.Duration) *Directory {
			return newProcess(site, seed, start.Add(born))
		}
		judge, old, young := process(0, 1, 29*time.Second), process(1, 2, 0), process(1, 3, 10*time.Second)
		order := []*Directory{young, old}
		if oldFirst {
			order = []*Directory{old, young}
		}
		p, now := judge.Of(old.self), start.Add(30*time.Second)
		for range 20 {
			judge.awake, old.awake, young.awake = now.Sub(judge.born), now.Sub(old.born)-27*time.Second, now.Sub(young.born)
			for _, from := range order {
				judge.TakeHello(now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: from.writeHello(now, from.Of(judge.self), p.challenge, false, 0)}))
			}
			now = now.Add(HelloEvery)
		}
		if p.incarnation != young.incarnation || !p.isFormer(old.incarnation) {
			t.Errorf("with the old one heard first (%v), that is believed", oldFirst)
		}
	}
}

// The believed one is cut off, and heard again just as its contest ends. By then its rival's answer is to a
// challenge that is older than the gap between their ages, so that answer alone cannot tell which began first.
func TestARivalIsNotDismissedByItsAnswerToAnOldChallenge(t *testing.T) {
	for name, c := range map[string]struct{ born, delay time.Duration }{
		"a successor": {520 * time.Millisecond, 0}, "an older one whose hellos were held up": {-time.Second, 1520 * time.Millisecond},
	} {
		start := time.Unix(1e9, 0)
		process := func(site mesh.Site, seed uint64, born time.Duration) *Directory {
			return newProcess(site, seed, start.Add(born))
		}
		judge, believed, rival := process(0, 1, -time.Minute), process(1, 2, 0), process(1, 3, c.born)
		p, now := judge.Of(believed.self), start.Add(time.Second)
		greet := func(from *Directory, delay time.Duration) {
			sent := now.Add(-delay)
			judge.awake, from.awake = now.Sub(judge.born), sent.Sub(from.born)
			hello := from.writeHello(sent, from.Of(judge.self), p.challenge, false, 0)
			judge.TakeHello(now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: hello}))
		}
		greet(believed, 100*time.Millisecond)
		greet(rival, c.delay)
		now = now.Add(contestTime)
		greet(believed, 0)
		greet(believed, 100*time.Millisecond)
		greet(rival, c.delay)
		now = now.Add(HelloEvery)
		greet(rival, 0)
		younger, older := rival, believed
		if c.born < 0 {
			younger, older = believed, rival
		}
		if p.incarnation != younger.incarnation || p.isFormer(younger.incarnation) || !p.isFormer(older.incarnation) {
			t.Errorf("against %s, the older is believed or the younger dismissed", name)
		}
	}
}
