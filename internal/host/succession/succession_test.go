package succession

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Each word is a site, and each letter a voter: as listed, restarted, empty or silent.
func TestWhatMakesAQuorum(t *testing.T) {
	for text, want := range map[string]bool{
		"l": true, "r": true, "e": false,
		"l -": false, "l e": true, "r e": true, "r r": true, "e e": false,
		"l l -": true, "l r -": false, "l e -": false, "r r r": true, "l e e": false,
		"ll l-": true, "l- l-": false, "ll e-": true, "lr r-": true, "lr e-": false,
		"l l----": true, "- lllll": false, "r llll-": false, "ll l- --": false,
	} {
		var p panel.Panel
		var as answers
		var site mesh.Site
		for i, letter := range text {
			if letter == ' ' {
				site++
				continue
			}
			v := panel.Voter{Site: site, Relay: uint8(i), Copy: 1, Life: 1}
			p.Voters = append(p.Voters, v)
			if letter == 'e' {
				v.Copy++
			}
			if letter != 'l' {
				v.Life++
			}
			if letter != '-' {
				as = append(as, v)
			}
		}
		if as.quorumOf(p) != want {
			t.Errorf("%q: want %v", text, want)
		}
	}
}

// court is relays with real acceptors, one to a site, and the mail to and from them.
type court struct {
	rand   *rand.Rand
	now    time.Time
	disks  []*panel.Memory
	relays []*panel.Acceptor
	silent mesh.SiteSet
	mail   []func()
	view   panel.View
}

var run = panel.RunID{1}

func newCourt(seed uint64, relays int) *court {
	c := &court{rand: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), disks: make([]*panel.Memory, relays), relays: make([]*panel.Acceptor, relays)}
	for site := range relays {
		c.restart(site, panel.Memory{})
	}
	c.view = panel.View{Number: 1, Panels: []panel.Panel{{Voters: c.voters()}}}
	for site := range mesh.Site(relays) {
		c.view.Seats = append(c.view.Seats, panel.Seat{Delegate: panel.Process{Host: mesh.Host{Site: site}}})
	}
	return c
}

func (c *court) restart(site int, disk panel.Memory) {
	c.disks[site], c.relays[site] = &disk, panel.NewAcceptor(mesh.Site(site), 0, &disk, c.rand)
}

func (c *court) voters() (all []panel.Voter) {
	for _, r := range c.relays {
		all = append(all, r.Answer(panel.Question{Ticket: panel.Ticket{Run: run, Verb: panel.Claim}}).Voter)
	}
	return all
}

func (c *court) config(answered func(*panel.Answer)) Config {
	return Config{Run: run, Asker: c.rand.Uint64(), Removed: func(panel.Voter) bool { return false }, Ask: func(site mesh.Site, q panel.Question) {
		c.mail = append(c.mail, func() {
			if !c.silent.Has(site) {
				a := c.relays[site].Answer(q)
				c.mail = append(c.mail, func() { answered(&a) })
			}
		})
	}}
}

func (c *court) proposer() (p *Proposer) {
	p = NewProposer(c.config(func(a *panel.Answer) { p.Answered(c.now, a) }))
	return p
}

// propose has a proposer work towards a successor with one byte of state.
func (c *court) propose(p *Proposer, state byte) {
	p.Pursue(c.now, c.view, 0)
	p.Propose(c.now, func() (panel.View, bool) { return panel.View{Number: 2, State: []byte{state}}, true })
}

// pass delivers all mail in order, while some time goes by.
func (c *court) pass(d time.Duration, work func()) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(10 * time.Millisecond) {
		work()
		mail := c.mail
		c.mail = nil
		for _, deliver := range mail {
			deliver()
		}
	}
}

func TestRivalsChooseOneSuccessorWithOneOldDiskOrManyEmptyOnes(t *testing.T) {
	for seed := range uint64(3000) {
		c := newCourt(seed, 2+int(seed%3))
		rivals := []*Proposer{c.proposer(), c.proposer(), c.proposer()}
		var first []byte
		work := func() {
			for i, p := range rivals {
				c.propose(p, byte(i))
				if v, ok := p.Chosen(); ok && first == nil {
					first = v.State
				} else if ok && !bytes.Equal(first, v.State) {
					t.Fatalf("seed %d: both %v and %v were chosen", seed, first, v.State)
				}
			}
		}
		backup, wipes := *c.disks[0], seed%2 == 0
		for range 300 {
			work()
			switch site, draw := c.rand.IntN(len(c.relays)), c.rand.IntN(40); {
			case draw == 0 && wipes:
				c.restart(site, panel.Memory{})
			case draw == 0:
				c.restart(0, backup)
			case draw == 1:
				c.restart(site, *c.disks[site])
			case draw == 2:
				c.silent = mesh.SetOf(mesh.Site(site))
			case draw == 3 || len(c.mail) == 0:
				c.now = c.now.Add(firstRepeat)
			default:
				i := c.rand.IntN(len(c.mail))
				deliver := c.mail[i]
				if draw > 6 { // otherwise it is repeated
					c.mail = slices.Delete(c.mail, i, i+1)
				}
				deliver()
			}
		}
		c.silent = 0
		done := func(p *Proposer) bool { _, ok := p.Chosen(); return ok || p.Wiped() }
		for began := c.now; len(rivals) > 0; rivals = slices.DeleteFunc(rivals, done) {
			c.pass(time.Second, work)
			work()
			if c.now.Sub(began) > time.Minute {
				t.Fatalf("seed %d: some proposer neither chose nor gave up", seed)
			}
		}
	}
}

func TestAProposerNamesTheVotersThatItWaitsFor(t *testing.T) {
	c := newCourt(1, 4)
	p := c.proposer()
	c.silent = mesh.SetOf(1, 3)
	c.pass(time.Minute, func() { c.propose(p, 0) })
	voters := c.view.Panels[0].Voters
	if want := []panel.Voter{voters[1], voters[3]}; p.Promised() || p.Wiped() || !slices.Equal(p.Stalled(), want) {
		t.Fatalf("in phase %d it waits for %v", p.phase, p.Stalled())
	}
	c.silent = mesh.SetOf(1)
	c.pass(2*lastRepeat, func() { c.propose(p, 0) })
	if _, ok := p.Chosen(); !ok {
		t.Error("three of four did not choose")
	}
}

func TestADecreeSyncsTwiceAtEachVoter(t *testing.T) {
	c := newCourt(1, 1)
	p, before := c.proposer(), c.disks[0].Syncs
	c.pass(time.Second, func() { c.propose(p, 0) })
	if _, ok := p.Chosen(); !ok || c.disks[0].Syncs != before+2 {
		t.Errorf("chosen: %v, after %d syncs", ok, c.disks[0].Syncs-before)
	}
}

func (c *court) mover() (m *Mover) {
	m = NewMover(c.config(func(a *panel.Answer) { m.Answered(a) }))
	return m
}

// move lets a mover work for a while, and returns the numbers of the panels that are then required.
func (c *court) move(m *Mover, required, vouched bool) string {
	wanted := c.voters()
	c.pass(2*lastRepeat, func() {
		c.view = m.Advance(c.now, c.view, wanted, required, func([]panel.Voter) bool { return vouched })
	})
	return fmt.Sprint(c.view.Stamp().Oldest, c.view.Stamp().Newest)
}

func TestAMoveIsStoredEverywhereThenRequiredByAllThenFinished(t *testing.T) {
	c := newCourt(1, 3)
	m := c.mover()
	c.restart(0, panel.Memory{})
	c.restart(1, panel.Memory{})
	c.silent = mesh.SetOf(2)
	if got := c.move(m, true, false); got != "0 0" || len(m.Awaited()) != 1 {
		t.Fatalf("with a new voter silent, the panels are %s, and it waits for %v", got, m.Awaited())
	}
	c.silent = 0
	c.restart(2, *c.disks[2])
	if got := c.move(m, false, false); got != "0 2" {
		t.Fatalf("until every host requires the new panel, they are %s", got)
	}
	if got := c.move(m, true, false); got != "2 2" {
		t.Fatalf("in the end the panels are %s", got)
	}
}

func TestNoMoveEscapesAFence(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := newCourt(1, 1)
		m := c.mover()
		c.relays[0].Answer(panel.Question{Ticket: panel.Ticket{Run: run, Verb: panel.Fence}})
		c.restart(0, *c.disks[0])
		if wiped {
			c.restart(0, panel.Memory{})
		}
		if got := c.move(m, true, false); got != "0 0" || !m.Unvouched() {
			t.Errorf("wiped %v: the panels are %s", wiped, got)
		}
	}
}

// The first proposer is paused with one acceptance on its way. That voter's disk is put back, the second chooses, and the other voter is removed.
func TestAVoterThatIsRemovedAmidABallotDoesNotCompleteIt(t *testing.T) {
	c := newCourt(1, 2)
	first, second, backup := c.proposer(), c.proposer(), *c.disks[1]
	c.pass(time.Second, func() { first.Pursue(c.now, c.view, 0) })
	c.silent = mesh.SetOf(0)
	c.pass(10*time.Millisecond, func() { c.propose(first, 1) })
	late := c.mail
	c.mail, c.silent = nil, 0
	c.restart(1, backup)
	c.pass(5*time.Second, func() { c.propose(second, 2) })
	first.Removed = func(v panel.Voter) bool { return v.Site == 0 }
	c.mail, c.silent = late, mesh.SetOf(0)
	c.pass(time.Second, func() {})
	_, once := second.Chosen()
	if _, twice := first.Chosen(); twice || !once {
		t.Errorf("the first has a successor: %v; the second: %v", twice, once)
	}
}
