package peers

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

type drain struct{}

func (drain) Send(f *wire.Frame) bool { f.Release(); return true }

// newborn is a process with one relay, and its own clock.
type newborn struct {
	*Directory
	now time.Time
}

func newNewborn(site mesh.Site, seed uint64) *newborn {
	now := time.Unix(1e9, 0)
	return &newborn{newProcess(site, seed, now), now}
}

func (n *newborn) live(d time.Duration) {
	for end := n.now.Add(d); n.now.Before(end); {
		n.miss(50 * time.Millisecond)
	}
}

// miss is a pause or a leap, if it is long.
func (n *newborn) miss(d time.Duration) {
	n.now = n.now.Add(d)
	if d > time.Second {
		d = 0
	}
	n.Tick(n.now, d)
	n.access.Tick(n.now)
}

func (n *newborn) attach() {
	n.access.Attach(0, drain{})
	status := make(wire.Status, 2)
	n.access.Receive(n.now, 0, status.Frame())
	n.access.Report(n.now, false, func() mesh.Work { return mesh.Work{} })
}

func (n *newborn) hear(number uint64) {
	bulletin := wire.Bulletin{Table: mesh.NewTable(2), Serial: wire.Serial{Life: 1, Number: number}}
	n.access.Receive(n.now, 0, wire.With(wire.Header{Kind: wire.KindBulletin}, wire.AppendBulletin(nil, bulletin)))
}

func TestASuccessorWhoseClockLeapsBeforeItsFirstBulletinIsNotDismissed(t *testing.T) {
	for _, oldFirst := range []bool{true, false} {
		judge, old, next := newNewborn(0, 1), newNewborn(1, 2), newNewborn(1, 3)
		old.attach()
		old.hear(1)
		old.live(10 * time.Second)
		next.attach()
		next.live(100 * time.Millisecond)
		next.miss(time.Minute)
		next.hear(21)

		p, both := judge.Of(old.self), []*newborn{next, old}
		if oldFirst {
			both = []*newborn{old, next}
		}
		for range 40 {
			judge.miss(HelloEvery)
			for _, from := range both {
				from.miss(HelloEvery)
				hello := from.writeHello(from.now, from.Of(judge.self), p.challenge, false, 0)
				judge.TakeHello(judge.now, p, from.keys.Sign(judge.self, wire.Packet{From: from.incarnation, Payload: hello}))
			}
		}
		if !p.isFormer(old.incarnation) || p.isFormer(next.incarnation) {
			t.Errorf("the old one is not the one dismissed; that it is heard first is %v", oldFirst)
		}
	}
}

func TestAFirstBulletinThatMayBeLateDatesNoProcess(t *testing.T) {
	for name, before := range map[string]func(*newborn){
		"it was paused before it asked": func(n *newborn) { n.miss(time.Minute); n.attach() },
		"its connection did not last":   func(n *newborn) { n.attach(); n.miss(time.Minute); n.attach() },
		"its relay kept it waiting":     func(n *newborn) { n.attach(); n.live(2 * time.Second) },
	} {
		n := newNewborn(1, 2)
		before(n)
		n.hear(200)
		n.live(time.Second)
		if born := n.birth(); n.access.FirstAt.IsZero() || born != (birth{}) {
			t.Errorf("%s, and it is dated %v by a bulletin of %v", name, born, n.access.FirstAt)
		}
	}
}

func TestAProcessThatWasCutOffBeforeItsFirstBulletinIsStillTheOlder(t *testing.T) {
	const ms = time.Millisecond
	first := birth{1, 7, 1000, 30 * ms}
	for name, c := range map[string]struct {
		birth
		later bool
	}{
		"it began 60 ms before, and was cut off": {birth{1, 12, 1200, 290 * ms}, false},
		"it began 60 ms after, and was cut off":  {birth{1, 12, 1200, 170 * ms}, true},
		"the lead's clock has leapt back":        {birth{1, 12, 400, 170 * ms}, true},
	} {
		if c.compare(first) > 0 != c.later || first.compare(c.birth) < 0 != c.later {
			t.Errorf("%s, and it is not ordered so", name)
		}
	}
}
