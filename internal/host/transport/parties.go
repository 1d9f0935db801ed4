package transport

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Relays divide each lane among parties, by the badges on their chunks (relay/shares.go). A host only has to keep one
// party from using up another's credit. So each that is sending holds a class, with queues and credit of its own.

// useTime is about how long a party's rate is measured over.
const useTime = time.Second

// Parties is those of one host.
type Parties struct {
	rules   mesh.Rules
	known   map[mesh.Party]*party
	latest  *party
	holders [wire.Classes]holder
	ranks   []wire.Class // of the queues that have been used, ascending
	jobs    []wire.Class // those of them that are for collectives
	swept   time.Time
}

type party struct {
	name   mesh.Party
	badge  mesh.Badge
	used   time.Time
	sent   int     // bytes for other sites, since the last sweep
	lately float64 // and in about the useTime before it
}

// holder is the party that has a class, or last had it.
type holder struct {
	party  uint32
	chunks int // that are not done; the class is free if there are none
}

// SetRules takes the cluster file's. Weights hold from the next chunk that is sent.
func (ps *Parties) SetRules(rules mesh.Rules) {
	ps.rules = rules
	for name, p := range ps.known {
		p.badge = rules.Badge(name)
	}
}

func (ps *Parties) find(now time.Time, name mesh.Party) *party {
	if ps.latest == nil || ps.latest.name != name {
		ps.latest = ps.known[name]
	}
	if ps.latest == nil {
		ps.latest = &party{name: name, badge: ps.rules.Badge(name)}
		ps.known[name] = ps.latest
	}
	ps.latest.used = now
	return ps.latest
}

// Weighted reports whether a party has a share of its own.
func (ps *Parties) Weighted(now time.Time, name mesh.Party) bool {
	return ps.find(now, name).badge.Party != 0
}

// admit gives a chunk its class, until it is released.
func (ps *Parties) admit(now time.Time, m *Message) {
	ps.release(m)
	m.Class, m.admitted = ps.classOf(now, m), true
	ps.holders[m.Class].chunks++
}

func (ps *Parties) release(m *Message) {
	if m.admitted {
		m.admitted = false
		ps.holders[m.Class].chunks--
	}
}

// classOf returns a chunk's: that which its party holds, or else the first of its kind that is free, or else it shares one.
func (ps *Parties) classOf(now time.Time, m *Message) wire.Class {
	id, first := ps.find(now, m.Party).badge.Party, m.Class.Base()
	if first == wire.Bulk {
		if id == 0 || m.Background {
			return first
		}
		first += wire.ClassStride
	}
	chosen := wire.Control
	for class := first; class < wire.Classes; class += wire.ClassStride {
		h := &ps.holders[class]
		if h.party == id {
			chosen = class
			break
		}
		if chosen == wire.Control && h.chunks == 0 {
			chosen = class
		}
	}
	if chosen == wire.Control {
		return first + wire.ClassStride*wire.Class(id%uint32((wire.Classes-first+1)/wire.ClassStride))
	}
	ps.holders[chosen].party = id
	if i, used := slices.BinarySearch(ps.ranks, chosen); !used {
		ps.ranks = slices.Insert(ps.ranks, i, chosen)
		if chosen.Base() == wire.Collective {
			ps.jobs = append(ps.jobs, chosen)
		}
	}
	return chosen
}

// badgeOf returns that of a chunk as it is sent.
func (ps *Parties) badgeOf(now time.Time, m *Message, leavesSite bool) mesh.Badge {
	p := ps.find(now, m.Party)
	if leavesSite {
		p.sent += m.size
	}
	return p.badge
}

// sweep brings rates up to date, and forgets the parties that have long been silent.
func (ps *Parties) sweep(now time.Time) {
	if now.Sub(ps.swept) < useTime/10 {
		return
	}
	kept := math.Exp(-now.Sub(ps.swept).Seconds() / useTime.Seconds())
	ps.swept, ps.latest = now, nil
	for name, p := range ps.known {
		p.lately, p.sent = p.lately*kept+float64(p.sent), 0
		if now.Sub(p.used) > 3*useTime {
			delete(ps.known, name)
		}
	}
}

// AddUses tells operators what each party is sending, unless there is nothing to share: no rule, and one run at most.
func (ps *Parties) AddUses(w *mesh.Work, table mesh.Table) {
	if len(ps.rules) == 0 && !table.SeveralRuns() {
		return
	}
	var uses []mesh.PartyUse
	for name, p := range ps.known {
		if p.badge.Party == 0 {
			name = mesh.Party{}
		}
		if p.lately > 0 {
			uses = append(uses, mesh.PartyUse{Party: name, Weight: p.badge.Weight, Rate: p.lately / useTime.Seconds()})
		}
	}
	slices.SortFunc(uses, func(a, b mesh.PartyUse) int { return a.Party.Compare(b.Party) })
	for _, u := range uses {
		w.AddUse(u)
	}
}

// Share returns what this host has for a job of the links to some sites, as its relays last said. It is 1 unless other parties are using them.
func (t *Transport) Share(job mesh.Party, sites []mesh.Site) float64 {
	ps := &t.Parties
	p := ps.known[job]
	if p == nil {
		return 1
	}
	i := slices.IndexFunc(ps.jobs, func(class wire.Class) bool { return ps.holders[class].party == p.badge.Party })
	if i < 0 {
		return 1
	}
	return t.Access.Share(sites, ps.jobs[i])
}
