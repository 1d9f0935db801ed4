package elastic

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// club runs an elastic job's hosts with no data, and no delay but a tick. The simulator has the rest of the stack.
type club struct {
	t      *testing.T
	now    time.Time
	roster [][]mesh.Host
	hosts  map[mesh.Host]*Member
	cut    map[mesh.Host]bool
	drops  func(from, to mesh.Host) bool // if set, it is asked as a message is sent
	mail   []func()
	lives  uint64
	relays *committest.Relays
	tune   func(*Config) // if set, it changes each new host's
}

const clubTick = 10 * time.Millisecond

// newClub founds a job of sites with two hosts each.
func newClub(t *testing.T, sites mesh.Site) *club { return newTunedClub(t, sites, nil) }

func newTunedClub(t *testing.T, sites mesh.Site, tune func(*Config)) *club {
	c := &club{t: t, tune: tune, relays: committest.NewRelays(1), now: time.Unix(1e9, 0), hosts: map[mesh.Host]*Member{}, cut: map[mesh.Host]bool{}}
	for site := range sites {
		c.roster = append(c.roster, []mesh.Host{{Site: site}, {Site: site, ID: 1}})
	}
	for site := range sites {
		c.start(site)
	}
	c.run(time.Second)
	c.wantMembers(1<<sites - 1)
	return c
}

func (c *club) start(site mesh.Site) {
	for _, from := range c.roster[site] {
		c.lives++
		send := func(to mesh.Host, msg []byte) {
			if c.drops != nil && c.drops(from, to) {
				return
			}
			msg = slices.Clone(msg)
			c.mail = append(c.mail, func() {
				if !c.cut[from] && !c.cut[to] && c.hosts[to] != nil && c.hosts[to].Receive(c.now, from, msg) != nil {
					c.t.Fatalf("%v could not read a notice of %v", to, from)
				}
			})
		}
		ask := func(to mesh.Site, q panel.Question) {
			q.Elastic = true
			if !c.cut[from] {
				for _, a := range c.relays.Answer(to, q) {
					c.mail = append(c.mail, func() { c.hosts[from].Answered(c.now, a) })
				}
			}
		}
		cfg := Config{MinSites: 1, Weight: 1,
			Config: commit.Config{Self: from, Hosts: c.roster, Incarnation: c.lives, Generation: c.lives, Send: send, Ask: ask, Cluster: c.relays, Process: uint32(c.lives),
				Secret: committest.SecretOf(from, c.lives)}}
		if c.tune != nil {
			c.tune(&cfg)
		}
		c.hosts[from] = New(cfg, c.now)
	}
}

func (c *club) at(site mesh.Site, place int) *Member { return c.hosts[c.roster[site][place]] }

func (c *club) each(sites mesh.SiteSet, do func(*Member)) {
	for _, site := range sites.Sites() {
		do(c.at(site, 0))
		do(c.at(site, 1))
	}
}

func (c *club) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(clubTick) {
		mail := c.mail
		c.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		c.each(1<<len(c.roster)-1, func(e *Member) { e.Tick(c.now) })
	}
}

func (c *club) until(what string, done func() bool) {
	c.t.Helper()
	for end := c.now.Add(2 * keepTime); !done(); c.run(clubTick) {
		if c.now.After(end) {
			c.t.Fatalf("it never came about that %s", what)
		}
	}
}

// vote has some sites vote, and returns how many steps that commits.
func (c *club) vote(sites mesh.SiteSet) uint64 {
	before := c.at(0, 0).Commits()
	c.each(sites, func(e *Member) { e.Vote(c.now, e.Next(), commit.Digest{1, 2}, commit.Labels{}) })
	c.run(20 * clubTick)
	return c.at(0, 0).Commits() - before
}

func (c *club) wantMembers(want mesh.SiteSet) {
	c.t.Helper()
	if got := c.at(0, 0).record.sites(); got != want {
		c.t.Fatalf("the members are %v, not %v", got.Sites(), want.Sites())
	}
}

var pair, third = mesh.SetOf(0, 1), mesh.SetOf(2)

// returning has the third site restart, and hold a state that the others have since left two commits behind.
func returning(t *testing.T, prepare func(*club)) (c *club, state uint64) {
	c = newClub(t, 3)
	prepare(c)
	c.start(2)
	c.run(time.Second)
	c.wantMembers(pair)
	c.each(third, func(e *Member) { e.Learn(c.now, 0) })
	c.run(20 * clubTick)
	c.vote(pair)
	state, kept := c.at(2, 1).Kept()
	if !kept || c.vote(pair)+c.vote(pair) != 2 {
		t.Fatal("the members did not keep a state, and go on")
	}
	c.hold(state)
	c.each(third, func(e *Member) { e.Ready(c.now) })
	return c, state
}

func (c *club) hold(commits uint64) {
	c.each(third, func(e *Member) { e.Hold(c.now, commits) })
	c.run(20 * clubTick)
}

func TestMembersPauseForASiteThatCannotGainAndSeatItOnlyWhenLevel(t *testing.T) {
	c, state := returning(t, func(*club) {})
	for c.vote(pair) == 1 {
		state++
		c.hold(state)
		c.wantMembers(pair)
		if state > 100 {
			t.Fatal("the members never paused")
		}
	}
	for state < c.at(0, 0).Commits() {
		c.wantMembers(pair)
		state++
		c.hold(state)
	}
	c.wantMembers(pair | third)
	if c.vote(pair) != 0 || c.vote(third) != 1 {
		t.Error("the open step did not wait for the new member, and then commit")
	}
}

// Its last notice still asks for the seat. One member alone would give it and take it away without end.
func TestASeatThatIsKnownToHaveEndedIsNotGivenAgain(t *testing.T) {
	c, state := returning(t, func(*club) {})
	c.each(third, func(e *Member) { e.Hold(c.now, state+2) })
	for c.at(0, 0).delegate.applicants().level == nil {
		c.run(clubTick)
	}
	c.cut[c.roster[2][0]] = true
	for !c.at(0, 0).record.sites().Has(2) || !c.at(1, 0).record.sites().Has(2) {
		c.run(clubTick)
	}
	changes := c.at(0, 0).Changes()
	for site := range mesh.Site(2) { // its endpoint has restarted, and has no such job
		e := c.at(site, 0)
		question := notice{address{kind: commit.KindNotice, incarnation: 1, asks: true, token: e.post.token()}, news{}}
		_ = e.Receive(c.now, c.roster[2][0], Disown(question.encode()))
	}
	c.run(time.Second)
	c.wantMembers(pair)
	if got := c.at(0, 0).Changes() - changes; got != 1 {
		t.Errorf("the members have changed %d times", got)
	}
}

func TestADeadlineEndsAPauseWithACommit(t *testing.T) {
	c, _ := returning(t, func(*club) {})
	for c.vote(pair) == 1 {
	}
	e := c.at(1, 1)
	step := e.Next()
	e.Expire(c.now, step)
	c.run(20 * clubTick)
	if o, _ := e.Outcome(step); !o.Committed {
		t.Errorf("the step ended as %+v", o)
	}
}

func TestAReplayedStepCountsAtAllOfASitesHostsOrNone(t *testing.T) {
	for name, allHold := range map[string]bool{"one gives up instead": false, "one gives up just after": true} {
		t.Run(name, func(t *testing.T) {
			c, state := returning(t, func(*club) {})
			quitter, laggard := c.at(2, 0), c.at(2, 1)
			laggard.Hold(c.now, state+1)
			c.run(5 * clubTick)
			c.cut[c.roster[2][1]] = true
			if allHold {
				state++
				quitter.Hold(c.now, state)
			}
			if held, _ := quitter.Held(); held != state {
				t.Errorf("the first host holds %d commits, not %d", held, state)
			}
			quitter.Resign(c.now)
			c.run(5 * clubTick)
			clear(c.cut)
			c.run(time.Second)
			if held, _ := laggard.Held(); held != state || laggard.Exclusions() != 1 {
				t.Errorf("the other holds %d commits, not %d, and was excluded %d times", held, state, laggard.Exclusions())
			}
		})
	}
}

func TestAnElasticJobsCountersCrossTheirLimits(t *testing.T) {
	for _, limit := range committest.Limits {
		n := limit - 2
		c, state := returning(t, func(c *club) {
			c.mail = nil
			c.each(pair|third, func(e *Member) {
				e.record.round, e.record.view, e.record.steps = n, n, commit.Ledger{Next: n, Commits: n, Since: n}
				e.post.sequence = n
			})
		})
		c.hold(state + 1)
		c.hold(state + 2)
		c.wantMembers(pair | third)
		if c.vote(pair|third) != 1 || c.at(2, 1).Commits() != limit+2 {
			t.Errorf("across %d, the job came to %d commits", limit, c.at(2, 1).Commits())
		}
	}
}

// Two sites are cut off while the rest finish. The first of them then hears only the second, which has learnt of the end.
func TestTheEndOfAJobIsPassedOnWithItsLastRecord(t *testing.T) {
	c, rest := newClub(t, 5), mesh.SetOf(2, 3, 4)
	cut := func(sites mesh.SiteSet) {
		clear(c.cut)
		c.each(sites, func(e *Member) { c.cut[e.cfg.Self] = true })
	}
	cut(pair)
	c.each(rest, func(e *Member) { e.Open(c.now, e.Next()) })
	c.run(5 * time.Second)
	c.each(rest, func(e *Member) { e.Abort(c.now, e.Next(), commit.Fault{Site: 2, Cause: commit.Ended, Detail: ""}) })
	c.run(time.Second)
	c.each(rest, func(e *Member) { e.Leave(c.now) })
	c.run(time.Second)
	for _, away := range []mesh.SiteSet{mesh.SetOf(0), rest} {
		cut(away)
		c.cut[c.roster[0][1]] = true // it would ask for the record, and pass that on
		c.run(time.Second)
	}
	if err := c.at(0, 0).Err(); !errors.Is(err, commit.ErrEnded) {
		t.Errorf("it was told: %v", err)
	}
}

// Each change would begin the open step's sum again.
func TestSitesThatFallSilentTogetherLeaveInOneChange(t *testing.T) {
	c := newClub(t, 7)
	changes := c.at(0, 0).Changes()
	c.each(mesh.Below(7), func(e *Member) { e.Open(c.now, e.Next()) })
	for _, site := range []mesh.Site{2, 4, 6} {
		c.run(250 * time.Millisecond)
		c.each(mesh.SetOf(site), func(e *Member) { c.cut[e.cfg.Self] = true })
	}
	c.run(DefaultPatience + 200*time.Millisecond)
	c.wantMembers(mesh.SetOf(0, 1, 3, 5))
	if got := c.at(0, 0).Changes() - changes; got != 1 {
		t.Errorf("the members have changed %d times", got)
	}
}
