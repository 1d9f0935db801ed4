package elastic

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

var heirRaces = flag.Uint64("races", 12, "how many races of heirs to draw")

// race has three sites try to revive one job, while questions to relays are lost or held up, and hosts are cut off.
type race struct {
	*club
	random *rand.Rand
	stormy bool
	links  uint32         // between sites' hosts, that may work in the storm
	odds   int            // of each mishap, as one in so many
	fates  map[[3]int]int // by the asker's site, the relays' and the verb
	held   []func()

	steps   map[uint64]panel.RunID // the run in which each has ended
	commits map[uint64]uint64      // the step of each
}

func newRace(t *testing.T, seed uint64) *race {
	r := &race{random: rand.New(rand.NewPCG(seed, 1)), fates: map[[3]int]int{}, steps: map[uint64]panel.RunID{}, commits: map[uint64]uint64{}}
	r.club = newTunedClub(t, 4, func(cfg *Config) {
		ask, self := cfg.Ask, cfg.Self
		cfg.Ask = func(to mesh.Site, q panel.Question) {
			way := [3]int{int(self.Site), int(to), int(q.Verb)}
			if r.odds%2 == 0 && to != self.Site { // the whole way fails
				way[2] = 0
			}
			if _, drawn := r.fates[way]; r.stormy && !drawn {
				r.fates[way] = r.random.IntN(r.odds)
			}
			switch r.fates[way] {
			case 1:
			case 2:
				r.held = append(r.held, func() { ask(to, q) })
			default:
				ask(to, q)
			}
		}
	})
	r.relays.HostCounts = []int{2, 2, 2, 2}
	r.each(mesh.SetOf(1, 2, 3), func(e *Member) { e.Resign(r.now) })
	r.run(time.Second)
	r.start(0)
	r.run(time.Second)
	r.drops = func(from, to mesh.Host) bool { return from.Site != to.Site }
	r.run(2 * time.Second)
	return r
}

// turn draws new weather.
func (r *race) turn() {
	clear(r.fates)
	clear(r.cut)
	for _, ask := range r.held {
		ask()
	}
	r.held, r.drops = nil, nil
	if r.stormy {
		links := r.links & r.random.Uint32()
		r.drops = func(from, to mesh.Host) bool { return from.Site != to.Site && links>>(4*from.Site+to.Site)&1 == 0 }
		r.cut[r.roster[r.random.IntN(4)][0]] = r.random.IntN(3) == 0
	}
}

// work has each site with a seat take a step, and judges those that commit.
func (r *race) work(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		var before [4]struct {
			seated        bool
			step, commits uint64
			run           panel.RunID
		}
		for site := range mesh.Site(4) {
			e, b := r.at(site, 0), &before[site]
			b.seated, b.step, b.commits, b.run = r.seated(site), e.Next(), e.Commits(), e.views.Run
			r.each(mesh.SetOf(site), func(e *Member) {
				if _, seated := e.View(); seated && !e.own.Voted && r.now.UnixMilli()%500 == 0 {
					e.Vote(r.now, e.Next(), commit.Digest{1, 2}, commit.Labels{})
				}
			})
		}
		r.run(clubTick)
		for site, b := range before {
			e := r.at(mesh.Site(site), 0)
			if !b.seated || e.Next() == b.step || e.views.Run != b.run {
				continue
			}
			if run, used := r.steps[b.step]; used && run != b.run {
				r.t.Fatalf("step %d has ended in two runs", b.step)
			}
			r.steps[b.step] = b.run
			if e.Commits() == b.commits {
				continue
			}
			if step, made := r.commits[b.commits]; made && step != b.step {
				r.t.Fatalf("there are two histories: commit %d is of steps %d and %d", b.commits, step, b.step)
			}
			r.commits[b.commits] = b.step
		}
	}
}

// No host dies, so the job must go on.
func TestDrawnRacesOfHeirsHaveOneWinner(t *testing.T) {
	t.Parallel()
	for seed := range *heirRaces {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRace(t, seed)
			r.stormy, r.odds = true, 3+r.random.IntN(6)
			r.links = uint32(seed%2) * r.random.Uint32()
			r.drawLevel(mesh.SetOf(1, 2, 3))
			r.work(steadyTime + 10*clubTick)
			for range 4 + r.random.IntN(8) {
				longest := []int{10, 100, 300, 2000}[r.random.IntN(4)] // the last outlasts a wait for a rival
				r.work(time.Duration(1+r.random.IntN(longest)) * clubTick)
				r.turn()
			}
			r.stormy = false
			r.turn()
			if seed%2 == 0 { // a loser that heard the winner would only follow it
				r.drops = func(from, to mesh.Host) bool { return from.Site != to.Site }
				r.work(keepTime + askTime)
				r.drops = nil
			}
			r.work(askTime)
			made := len(r.commits)
			for end := r.now.Add(2 * keepTime); len(r.commits) == made && r.now.Before(end); {
				r.work(time.Second)
			}
			if len(r.commits) == made {
				t.Fatalf("the job does not go on after %d commits: the heirs are told %v, %v and %v", made, r.at(1, 0).Err(), r.at(2, 0).Err(), r.at(3, 0).Err())
			}
		})
	}
}
