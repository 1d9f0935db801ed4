package naming

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// world is a cluster's relays, and the hosts that ask them. Each tick, they answer what was asked in the last.
type world struct {
	*testing.T
	now     time.Time
	rand    *rand.Rand
	relays  [][]*testRelay
	loss    float64
	pending []func()
	hosts   []func()
}

type testRelay struct {
	*panel.Acceptor
	disk          *panel.Memory
	down, removed bool
	catchingUp    bool
	checks        map[panel.RunID]uint32 // as its desk would count them
}

const tick = 5 * time.Millisecond

func newWorld(t *testing.T, sites, relays int) *world {
	w := &world{T: t, now: time.Unix(1e9, 0), rand: rand.New(rand.NewPCG(1, 2)), relays: make([][]*testRelay, sites)}
	for site := range mesh.Site(sites) {
		for id := range relays {
			w.relays[site] = append(w.relays[site], new(testRelay))
			w.start(site, id, panel.Memory{})
		}
	}
	return w
}

func (w *world) start(site mesh.Site, id int, disk panel.Memory) {
	*w.relays[site][id] = testRelay{Acceptor: panel.NewAcceptor(site, uint8(id), &disk, w.rand), disk: &disk, checks: map[panel.RunID]uint32{}}
}

func (w *world) Hosts() []int             { return slices.Repeat([]int{2}, len(w.relays)) }
func (*world) Revisions() (_, _ uint32)   { return 0, 0 }
func (*world) RelaysRevision() uint32     { return 0 }
func (*world) RelaysOutdated() bool       { return false }
func (*world) RelaysUp(mesh.Site) []uint8 { return nil }
func (w *world) RelaysOf(site mesh.Site) (ids []uint8) {
	for id, r := range w.relays[site] {
		if !r.removed {
			ids = append(ids, uint8(id))
		}
	}
	return ids
}

func (w *world) config(self panel.Process, elastic bool, answered func(*panel.Answer)) Config {
	return Config{Self: self, Elastic: elastic, Asker: w.rand.Uint64(), Cluster: w, Ask: func(site mesh.Site, q panel.Question) {
		q.Elastic = elastic
		w.pending = append(w.pending, func() {
			for id, r := range w.relays[site] {
				if !r.down && q.IsFor(uint8(id)) && w.rand.Float64() >= w.loss {
					a := r.Answer(q)
					if q.Verb == panel.Check && !q.Uncounted {
						r.checks[q.Run]++
					}
					a.CatchingUp, a.Checks = r.catchingUp, r.checks[q.Run]
					answered(&a)
				}
			}
		})
	}}
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(tick) {
		due := slices.Concat(w.pending, w.hosts)
		w.pending = nil
		for _, do := range due {
			do()
		}
	}
}

// launch is the delegates that found one run.
type launch struct {
	elastic  bool
	draft    panel.View
	founders []*Founding
	words    []Word
	paused   mesh.SiteSet

	run   panel.RunID
	first panel.View
	done  mesh.SiteSet
}

func (w *world) launch(elastic bool, sites ...mesh.Site) *launch {
	l := &launch{elastic: elastic, words: make([]Word, len(sites))}
	for _, site := range sites {
		l.draft.Firsts = append(l.draft.Firsts, mesh.Host{Site: site})
		l.draft.Seats = append(l.draft.Seats, panel.Seat{Delegate: panel.Process{Host: mesh.Host{Site: site}, ID: w.rand.Uint32()}})
	}
	for i, site := range sites {
		cfg := w.config(l.draft.Seats[i].Delegate, elastic, func(a *panel.Answer) { l.founders[i].Answered(a) })
		f := NewFounding(cfg, l.draft.Firsts, func(h mesh.Host) bool { return slices.Contains(l.draft.Firsts, h) })
		l.founders = append(l.founders, f)
		w.hosts = append(w.hosts, func() {
			if (l.paused | l.done).Has(site) {
				return
			}
			run, first, done := f.Advance(w.now, l.draft, l.words)
			l.words[i] = f.Word()
			if done {
				l.run, l.first, l.done = run, first, l.done.With(site)
			}
		})
	}
	return l
}

func (w *world) begins(l *launch) *launch {
	w.Helper()
	for end := w.now.Add(20 * time.Second); l.done != l.draft.Sites(); w.run(tick) {
		if w.now.After(end) {
			w.Fatalf("the run has not begun: %+v", l.founders[0].Wait())
		}
	}
	return l
}

func (w *world) waits(l *launch, site mesh.Site, relays ...uint8) {
	w.Helper()
	w.run(time.Minute)
	wait := l.founders[0].Wait()
	atSite := slices.DeleteFunc(slices.Clone(wait.Relays), func(v panel.Voter) bool { return v.Site != site })
	if l.done != 0 || !wait.Exists() || wait.Site != site || !slices.Equal(idsOf(atSite), relays) {
		w.Fatalf("sites %v have begun, and the first waits for %+v", l.done.Sites(), wait)
	}
}

func idsOf(voters []panel.Voter) (ids []uint8) {
	for _, v := range voters {
		ids = append(ids, v.Relay)
	}
	return ids
}

// keep starts a keeper at each site of a run.
func (w *world) keep(l *launch) (keepers []*Keeper) {
	for i, seat := range l.first.Seats {
		k := NewKeeper(w.config(seat.Delegate, l.elastic, func(a *panel.Answer) { keepers[i].Answered(w.now, a) }))
		k.Keep(w.now, l.run, l.first)
		keepers, w.hosts = append(keepers, k), append(w.hosts, func() {
			if l.paused == 0 {
				k.Tick(w.now)
			}
		})
	}
	w.run(time.Second)
	return keepers
}

// sleeping returns a run whose processes have all been paused.
func (w *world) sleeping(elastic bool, sites ...mesh.Site) (*launch, []*Keeper) {
	l := w.begins(w.launch(elastic, sites...))
	keepers := w.keep(l)
	l.paused = l.done
	return l, keepers
}

// commits reports whether a step that opens now passes its check at every site.
func (w *world) commits(keepers ...*Keeper) bool {
	for _, k := range keepers {
		k.Open(w.now)
	}
	w.run(2 * tick)
	return !slices.ContainsFunc(keepers, func(k *Keeper) bool { return !k.Passed() })
}

// tell puts a question of a run's own to one relay.
func (w *world) tell(site mesh.Site, id int, l *launch, verb panel.Verb, q panel.Question) panel.Answer {
	q.Run, q.Verb, q.Elastic = l.run, verb, l.elastic
	return w.relays[site][id].Answer(q)
}

func (*world) PollGap(time.Time, mesh.Site) time.Duration { return 0 }
