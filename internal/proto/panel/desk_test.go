package panel

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// office is some sites' relays, in virtual time.
type office struct {
	*testing.T
	now    time.Time
	sites  int
	clerks []*clerk
	mail   []Pull
	lose   func(Pull) bool
}

type clerk struct {
	Address
	*Desk  // nil while it is down
	office *office
	disk   Memory
}

func newOffice(t *testing.T, relays ...int) *office {
	o := &office{T: t, now: time.Unix(1e9, 0), sites: len(relays), lose: func(Pull) bool { return false }}
	for site, count := range relays {
		for id := range count {
			o.clerks = append(o.clerks, &clerk{Address: Address{mesh.Site(site), uint8(id)}, office: o})
			o.clerks[len(o.clerks)-1].start()
		}
	}
	o.wait(time.Second)
	return o
}

func (c *clerk) start() {
	c.Desk = NewDesk(startAt(c.Address, &c.disk), badge.OfRelay(c.Site, c.Relay, lives), func() {})
}

func (c *clerk) InReach(_ time.Time, site mesh.Site) (ids []uint8) {
	for _, other := range c.office.clerks {
		if other.Site == site && other.Desk != nil {
			ids = append(ids, other.Relay)
		}
	}
	return ids
}

func (c *clerk) Listed(site mesh.Site) bool {
	return slices.ContainsFunc(c.office.clerks, func(other *clerk) bool { return other.Site == site && other != c })
}

func (c *clerk) Send(_ time.Time, p Pull) {
	p, err := wire.Unseal[Pull](p.Frame(make([]mesh.Site, mesh.MaxSites)))
	if err != nil {
		c.office.Fatal(err)
	}
	c.office.mail = append(c.office.mail, p)
}

func (c *clerk) work() {
	if b := c.Take(c.office.now); b != nil {
		b.Run()
		c.Finish(c.office.now, b)
	}
}

// ask returns the last answer.
func (c *clerk) ask(q Question) (last Answer) {
	c.Ask(c.office.now, q, func(_ time.Time, a Answer) { last = a })
	c.work()
	return last
}

func (c *clerk) check(n int) Answer { return c.ask(ask(Check, n, View{})) }

func (o *office) wait(d time.Duration) {
	for end := o.now.Add(d); o.now.Before(end); o.now = o.now.Add(10 * time.Millisecond) {
		mail := slices.DeleteFunc(o.mail, o.lose)
		o.mail = nil
		for _, c := range o.clerks {
			if c.Desk == nil {
				continue
			}
			for _, p := range mail {
				if p.To == c.Address {
					c.TakePull(p, c)
				}
			}
			c.Tick(o.now, o.sites, c)
			c.work()
		}
	}
}

func TestOnlyACheckIsAnsweredWhileTheDiskHangs(t *testing.T) {
	o := newOffice(t, 1)
	c := o.clerks[0]
	c.ask(ask(Store, 1, view(1, 0)))
	var answers []Answer
	hear := func(_ time.Time, a Answer) { answers = append(answers, a) }
	c.Ask(o.now, ask(Fence, 1, View{}), hear)
	hanging := c.Take(o.now)
	hanging.Run()
	o.wait(SlowDisk)

	check := ask(Check, 1, View{})
	check.Stamp = view(1, 0).Stamp()
	c.Ask(o.now, check, hear)
	if len(answers) != 1 || answers[0].Standing != Open || !answers[0].Unfit {
		t.Fatalf("%+v", answers)
	}
	for range 3 * maxWaiting {
		c.Ask(o.now, ask(Read, 1, View{}), hear)
	}
	c.HostEnded(here)
	c.Finish(o.now, hanging)
	c.Ask(o.now, check, hear)
	if len(answers) != 3 || answers[1].Verb != Fence || answers[2].Standing != Fenced {
		t.Fatalf("%+v", answers)
	}
	o.wait(2 * retryDisk)
	if got := c.check(1); len(answers) != 3+maxWaiting || got.Unfit || len(got.Records[0].Gone) != 1 {
		t.Errorf("%d answers, and then %+v", len(answers), got)
	}
}

func TestAFitDiskIsLeftInPeaceAndAFailedOneIsTriedAgain(t *testing.T) {
	o := newOffice(t, 2, 1)
	c := o.clerks[0]
	c.disk.Fault = errFull
	c.ask(ask(Store, 1, view(1, 0)))
	o.wait(time.Minute)
	if h := c.Health(o.now); h.Fault != errFull {
		t.Errorf("%+v", h)
	}
	c.disk.Fault = nil
	o.wait(2 * retryDisk)
	saved := c.disk
	if read(start(&saved), 1).Standing != Open {
		t.Error("the run was not saved")
	}
	syncs := c.disk.Syncs
	for range 60 {
		c.check(1)
		o.wait(time.Second)
	}
	if c.disk.Syncs != syncs {
		t.Errorf("checks made %d syncs", c.disk.Syncs-syncs)
	}
}

func TestMemoryDoesNotGrowWithRuns(t *testing.T) {
	c := newOffice(t, 1).clerks[0]
	for n := range 10 * remembered {
		c.check(n)
	}
	if held := len(c.recent[0]) + len(c.recent[1]); held > 2*remembered {
		t.Errorf("it holds %d", held)
	}
}

func TestAnEmptyDiskPullsFactsAndNoVotes(t *testing.T) {
	o := newOffice(t, 2, 1, 1)
	wiped, sibling, far, gone := o.clerks[0], o.clerks[1], o.clerks[2], o.clerks[3]
	elastic := func(q Question) Question { q.Elastic = true; return q }
	want := map[int]Standing{1: Open, 2: Fenced, 3: Open, 4: Open, 5: Closed, 6: Closed, 7: Ended, 8: Open}
	listed := wiped.ask(ballot(Accept, 1, view(1, 0))).Voter
	sibling.ask(ballot(Accept, 1, view(1, 0)))
	sibling.ask(ask(Fence, 2, view(1, 0)))
	for _, q := range []Question{ask(Store, 3, view(1, 0)), elastic(ask(Store, 4, view(1, 0))), ask(Close, 5, View{}), elastic(ask(Close, 6, View{})), ask(End, 7, View{})} {
		far.ask(q)
	}
	far.ask(ask(Store, 8, View{Number: 1, Seats: []Seat{{Delegate: there}}}))
	for n := 10; n < 10+2*pageRuns; n++ {
		q := ask(Close, n, view(1, 0))
		if n < 40 {
			q.Verb, q.View.State = Store, make([]byte, n*1600)
		}
		want[n] = sibling.ask(q).Standing
	}
	sent := 0
	gone.Desk, wiped.disk, o.lose = nil, Memory{}, func(Pull) bool { sent++; return sent%7 == 0 }
	wiped.start()
	for got := wiped.check(2); got.CatchingUp; got = wiped.check(2) {
		o.wait(10 * time.Millisecond)
	}
	for n, standing := range want {
		if got := wiped.check(n); got.Standing != standing {
			t.Errorf("run %d is %v, not %v", n, got.Standing, standing)
		}
	}
	got := wiped.check(1)
	if r := got.Records[0]; got.Voter.Copy == listed.Copy || got.Voter.Copy == sibling.check(1).Voter.Copy || r.Promised.Round+r.Successor.Number != 0 {
		t.Errorf("it passes for a voter: %+v", got)
	}
	if got.Pulled != mesh.Below(3) {
		t.Errorf("it has pulled from %v, with what its sibling had", got.Pulled.Sites())
	}
}

func TestAnOldDiskLearnsOfAnEndAndRevivesNothing(t *testing.T) {
	o := newOffice(t, 2)
	old, other := o.clerks[0], o.clerks[1]
	old.ask(ask(Store, 1, view(1, 0)))
	other.ask(ask(End, 1, View{}))
	old.start()
	other.start()
	o.wait(time.Second)
	if a, b := old.check(1), other.check(1); a.Standing != Ended || b.Standing != Ended || a.CatchingUp {
		t.Errorf("%+v\n%+v", a, b)
	}
}

func TestEmptyDisksDoNotSettleForEachOther(t *testing.T) {
	for keeper := range 3 {
		o := newOffice(t, 3)
		o.clerks[keeper].ask(ask(End, 1, View{}))
		o.clerks[keeper].Desk = nil
		others := slices.Delete(slices.Clone(o.clerks), keeper, keeper+1)
		for _, c := range others {
			c.disk = Memory{}
			c.start()
		}
		o.wait(time.Minute)
		o.clerks[keeper].start()
		o.wait(time.Second)
		for _, c := range others {
			if got := c.check(1); got.Standing != Ended {
				t.Errorf("%+v", got)
			}
		}
	}
}

func TestASiteThatGivesNoPageIsNotWaitedFor(t *testing.T) {
	o := newOffice(t, 1, 1)
	c := o.clerks[0]
	c.disk, o.lose = Memory{}, func(Pull) bool { return true }
	c.start()
	o.wait(pullPatience + time.Second)
	if got := c.check(1); got.CatchingUp || got.Pulled != 0 || c.HasPulled(1) {
		t.Errorf("%+v", got)
	}
	o.lose = func(Pull) bool { return false }
	o.wait(20 * time.Second)
	if got := c.check(1); got.Pulled != mesh.SetOf(1) || !c.HasPulled(1) {
		t.Errorf("%+v", got)
	}
}

func TestAnEndReachesRelaysThatMissedItAndThenThePullsStop(t *testing.T) {
	o := newOffice(t, 5, 1, 2)
	o.clerks[0].ask(ask(End, 1, View{}))
	o.clerks[7].ask(ask(End, 2, View{}))
	o.wait(10 * compareEvery)
	for _, c := range o.clerks {
		if c.check(1).Standing != Ended || c.check(2).Standing != Ended {
			t.Errorf("%v lacks one", c.Address)
		}
	}
	o.lose = func(p Pull) bool {
		if p.Life != 0 {
			t.Fatalf("%+v", p)
		}
		return false
	}
	o.wait(time.Minute)
}
