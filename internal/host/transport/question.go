package transport

import (
	"cmp"
	"errors"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// SetRelaysOfSites takes every site's relays from the cluster file, and keeps the lists. Jobs need them.
func (t *Transport) SetRelaysOfSites(relays [][]uint8) {
	t.relaysOfSites, t.relaysHash = relays, panel.EditionOf(0, relays).Relays
}

// RelaysOf returns a site's. The caller must not modify the list.
func (t *Transport) RelaysOf(site mesh.Site) []uint8 {
	if int(site) >= len(t.relaysOfSites) {
		return nil
	}
	return t.relaysOfSites[site]
}

// RelaysUp returns those of a site's that its row has as alive; none if that is stale. The caller must not modify the list.
func (t *Transport) RelaysUp(site mesh.Site) []uint8 {
	if table := t.Access.Table; int(site) < len(table) && table[site].Age < mesh.RowLife {
		return table[site].Relays
	}
	return nil
}

// Revisions returns that of this host's cluster file, and the newest that any site reports.
func (t *Transport) Revisions() (own, newest uint32) {
	return t.Access.Revision, max(t.Access.Table.Revision(), t.newestAnswered())
}

func (t *Transport) newestAnswered() (revision uint32) {
	for _, file := range t.newerFiles {
		revision = max(revision, file.Revision)
	}
	return revision
}

// RelaysOutdated reports whether a relay has answered with a newer cluster file than this host's, which lists other relays.
func (t *Transport) RelaysOutdated() bool {
	for _, file := range t.newerFiles {
		if file.Revision > t.Access.Revision && file.Relays != t.relaysHash {
			return true
		}
	}
	return false
}

// RelaysRevision returns the newest revision of the cluster file that is known to list the same relays as this host's.
func (t *Transport) RelaysRevision() uint32 {
	if t.RelaysOutdated() {
		return t.Access.Revision
	}
	return max(t.Access.Revision, t.newestAnswered())
}

// Ask sends a question to any site's relays, once, and with no promise. Its way there is drawn anew each time,
// but a routine check of another site keeps to the trunk while all of that site's live relays answer: an idle lane's health is unknown.
func (t *Transport) Ask(now time.Time, to mesh.Site, q panel.Question) {
	if t.replaced || int(to) >= len(t.cfg.Hosts) || len(t.RelaysOf(to)) == 0 {
		return
	}
	if to != t.cfg.Self.Site {
		t.refer(now, to, q)
	}
	route := t.Access.PathTo(to)
	if route == nil {
		return
	}
	firsts := t.Access.Firsts(route)
	if len(route) > 1 {
		firsts = access.Fittest(firsts, func(r *access.Relay) bool { return r.Shunned(route[1]) })
	} else if q.Verb == panel.Check { // any other may be for a sick relay, which its siblings cannot reach
		firsts = access.Fittest(firsts, (*access.Relay).Sick)
	}
	if len(firsts) == 0 {
		return
	}
	way := t.cfg.Rand.IntN(len(firsts) * wire.Turns)
	first, turn := firsts[way/wire.Turns], uint8(way%wire.Turns)
	if len(route) > 1 && q.Verb == panel.Check && t.unanswered[to] <= 0 {
		usual, _ := t.Access.First(route, wire.Control, nil)
		first, turn = cmp.Or(usual, first), 0
	}
	t.unanswered[to] = cmp.Or(len(q.Relays), len(t.Access.Table[to].Relays))
	t.client.Expect(to, t.RelaysUp(to)...)
	if f := t.client.Frame(q, wire.Header{Flags: wire.Turn(turn), Source: t.cfg.Self.ID, Route: route}); f != nil {
		first.Send(now, f)
	}
}

func (t *Transport) takeAnswer(now time.Time, f *wire.Frame) Verdict {
	answer, err := t.client.Open(f)
	switch {
	case errors.Is(err, panel.ErrUnsigned):
		t.Access.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.Unsigned, Subject: mesh.RelaySubject(answer.Voter.Site, answer.Voter.Relay),
			Detail: "signs nothing, so newer hosts' jobs take it for silent"})
		return Used
	case errors.Is(err, panel.ErrUnwarranted):
		t.Access.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.Unwarranted, Subject: mesh.RelaySubject(answer.Voter.Site, answer.Voter.Relay),
			Detail: "says of a run what no host has signed, so those answers are dropped"})
		return Used
	case errors.Is(err, keyring.ErrForged): // so is a late one, from before its relay or this host restarted
		return Used
	case err != nil:
		return Invalid
	}
	t.unanswered[answer.Voter.Site]--
	delete(t.referrals.awaited, answer.Voter.Address())
	if !t.passBack(now, answer) {
		t.useAnswer(now, answer)
	}
	return Used
}

func (t *Transport) useAnswer(now time.Time, answer panel.Answer) {
	if by := answer.Voter.Address(); answer.Edition.Revision > max(t.Access.Revision, t.newerFiles[by].Revision) {
		t.newerFiles[by] = answer.Edition
	}
	if t.OnAnswer != nil {
		t.OnAnswer(now, answer)
	}
}
