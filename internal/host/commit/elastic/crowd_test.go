package elastic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// crowd is a club whose first site has many hosts. Each is ticked only when it asks to be, as an endpoint does it.
type crowd struct {
	now   time.Time
	hosts []*Member
	mail  []func()
	spent time.Duration // by the first host
}

func newCrowd(tb testing.TB, hosts int) *crowd {
	c, relays := &crowd{now: time.Unix(1e9, 0)}, committest.NewRelays(1)
	roster := [][]mesh.Host{everyHost[0]()[:hosts], {{Site: 1}}, {{Site: 2}}}
	byName := map[mesh.Host]*Member{}
	for i, from := range slices.Concat(roster...) {
		send := func(to mesh.Host, msg []byte) {
			msg = slices.Clone(msg)
			c.mail = append(c.mail, func() { c.do(byName[to], func() { _ = byName[to].Receive(c.now, from, msg) }) })
		}
		ask := func(to mesh.Site, q panel.Question) {
			q.Elastic = true
			c.mail = append(c.mail, func() {
				for _, a := range relays.Answer(to, q) {
					c.do(byName[from], func() { byName[from].Answered(c.now, a) })
				}
			})
		}
		life := uint64(i + 1)
		byName[from] = New(Config{MinSites: 1, Weight: 1, Config: commit.Config{Self: from, Hosts: roster, Incarnation: life, Generation: life,
			Send: send, Ask: ask, Cluster: relays, Process: uint32(life), Secret: committest.SecretOf(from, life)}}, c.now)
		c.hosts = append(c.hosts, byName[from])
	}
	c.run(time.Second)
	if slices.ContainsFunc(c.hosts, func(e *Member) bool { _, seated := e.View(); return !seated }) {
		tb.Fatal("the job was not founded")
	}
	return c
}

func (c *crowd) do(e *Member, work func()) {
	began := time.Now()
	work()
	if e == c.hosts[0] {
		c.spent += time.Since(began)
	}
}

func (c *crowd) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(clubTick) {
		mail := c.mail
		c.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, e := range c.hosts {
			if !c.now.Before(e.Deadline()) {
				c.do(e, func() { e.Tick(c.now) })
			}
		}
	}
}

// step returns how long it takes from the last vote until every host knows of the commit.
func (c *crowd) step() time.Duration {
	step := c.hosts[0].Next()
	for _, e := range c.hosts {
		c.do(e, func() { e.Open(c.now, step) })
	}
	c.run(5 * clubTick)
	for _, e := range c.hosts {
		c.do(e, func() { e.Vote(c.now, step, commit.Digest{}, commit.Labels{}) })
	}
	voted := c.now
	for c.now.Sub(voted) < time.Minute && slices.ContainsFunc(c.hosts, func(e *Member) bool { o, _ := e.Outcome(step); return !o.Committed }) {
		c.run(clubTick)
	}
	return c.now.Sub(voted)
}

func TestACrowdedSiteCommitsAsSoonAsASmallOne(t *testing.T) {
	small, crowded := newCrowd(t, 1), newCrowd(t, 100)
	for range 3 {
		if a, b := small.step(), crowded.step(); b > a+2*clubTick || b > time.Second { // a vote's way to the first host, and the outcome's back
			t.Errorf("it took %v, against %v", b, a)
		}
	}
}

func TestAFirstHostTalliesItsHostsWithoutWalkingThem(t *testing.T) {
	c := newCrowd(t, 100)
	first, ticks := c.hosts[0], 0
	for _, e := range c.hosts {
		e.Open(c.now, e.Next())
	}
	c.run(5 * clubTick)
	c.mail = nil
	for _, e := range c.hosts[1:100] {
		e.Vote(c.now, e.Next(), commit.Digest{1}, commit.Labels{})
	}
	for _, deliver := range slices.Clone(c.mail) {
		first.deadline = time.Time{}
		deliver()
		if !first.deadline.IsZero() {
			ticks++
		}
	}
	if sum := first.delegate.tally.Sum(0); ticks > 2 || sum.Digest != (commit.Digest{99}) {
		t.Errorf("99 votes took %d ticks, and add up to %v", ticks, sum.Digest)
	}
}

// BenchmarkFirstHost gives the share of a core that it takes at rest, and its time for each step.
func BenchmarkFirstHost(b *testing.B) {
	for _, hosts := range []int{64, 256, 1400} {
		b.Run(fmt.Sprint(hosts), func(b *testing.B) {
			c := newCrowd(b, hosts)
			var idle, busy time.Duration
			for b.Loop() {
				c.spent = 0
				c.run(time.Second)
				idle, c.spent = idle+c.spent, 0
				c.step()
				c.run(2 * clubTick)
				busy += c.spent
			}
			b.ReportMetric(100*idle.Seconds()/float64(b.N), "%core-idle")
			b.ReportMetric(1e3*busy.Seconds()/float64(b.N), "ms/step")
		})
	}
}
