package questions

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
func (a *Asker) SetRelaysOfSites(relays [][]uint8) {
	a.relaysOfSites, a.relaysHash = relays, panel.EditionOf(0, relays).Relays
}

// RelaysOf returns a site's. The caller must not modify the list.
func (a *Asker) RelaysOf(site mesh.Site) []uint8 {
	if int(site) >= len(a.relaysOfSites) {
		return nil
	}
	return a.relaysOfSites[site]
}

// RelaysUp returns those of a site's that its row has as alive; none if that is stale. The caller must not modify the list.
func (a *Asker) RelaysUp(site mesh.Site) []uint8 {
	if table := a.access.Table; int(site) < len(table) && table[site].Age < mesh.RowLife {
		return table[site].Relays
	}
	return nil
}

// Revisions returns that of this host's cluster file, and the newest that any site reports.
func (a *Asker) Revisions() (own, newest uint32) {
	return a.access.Revision, max(a.access.Table.Revision(), a.newestAnswered())
}

func (a *Asker) newestAnswered() (revision uint32) {
	for _, file := range a.newerFiles {
		revision = max(revision, file.Revision)
	}
	return revision
}

// RelaysOutdated reports whether a relay has answered with a newer cluster file than this host's, which lists other relays.
func (a *Asker) RelaysOutdated() bool {
	for _, file := range a.newerFiles {
		if file.Revision > a.access.Revision && file.Relays != a.relaysHash {
			return true
		}
	}
	return false
}

// RelaysRevision returns the newest revision of the cluster file that is known to list the same relays as this host's.
func (a *Asker) RelaysRevision() uint32 {
	if a.RelaysOutdated() {
		return a.access.Revision
	}
	return max(a.access.Revision, a.newestAnswered())
}

// Ask sends a question to any site's relays, once, and with no promise. Its way there is drawn anew each time,
// but a routine check of another site keeps to the trunk while all of that site's live relays answer: an idle lane's health is unknown.
func (a *Asker) Ask(now time.Time, to mesh.Site, q panel.Question) {
	if a.peers.Replaced() || int(to) >= len(a.carrier.Hosts()) || len(a.RelaysOf(to)) == 0 {
		return
	}
	if to != a.self.Site {
		a.refer(now, to, q)
	}
	route := a.access.PathTo(to)
	if route == nil {
		return
	}
	firsts := a.access.Firsts(route)
	if len(route) > 1 {
		firsts = access.Fittest(firsts, func(r *access.Relay) bool { return r.Shunned(route[1]) })
	} else if q.Verb == panel.Check { // any other may be for a sick relay, which its siblings cannot reach
		firsts = access.Fittest(firsts, (*access.Relay).Sick)
	}
	if len(firsts) == 0 {
		return
	}
	way := a.rand.IntN(len(firsts) * wire.Turns)
	first, turn := firsts[way/wire.Turns], uint8(way%wire.Turns)
	if len(route) > 1 && q.Verb == panel.Check && a.unanswered[to] <= 0 {
		usual, _ := a.access.First(route, wire.Control, nil)
		first, turn = cmp.Or(usual, first), 0
	}
	a.unanswered[to] = cmp.Or(len(q.Relays), len(a.access.Table[to].Relays))
	a.client.Expect(to, a.RelaysUp(to)...)
	if f := a.client.Frame(q, wire.Header{Flags: wire.Turn(turn), Source: a.self.ID, Route: route}); f != nil {
		if len(route) == 1 && q.Note.Count > 0 && len(firsts) > 1 { // a commit waits for it, so no one relay's pause may
			firsts[(way/wire.Turns+1)%len(firsts)].Send(now, f.Clone())
		}
		first.Send(now, f)
	}
}

// TakeAnswer borrows a frame from a relay.
func (a *Asker) TakeAnswer(now time.Time, f *wire.Frame) (valid bool) {
	answer, err := a.client.Open(f)
	switch {
	case errors.Is(err, panel.ErrUnwarranted):
		a.access.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.Unwarranted, Subject: mesh.RelaySubject(answer.Voter.Site, answer.Voter.Relay),
			Detail: "says of a run what no host has signed, so those answers are dropped"})
		return true
	case errors.Is(err, keyring.ErrForged): // so is a late one, from before its relay or this host restarted
		return true
	case err != nil:
		return false
	}
	a.unanswered[answer.Voter.Site]--
	delete(a.referrals.awaited, answer.Voter.Address())
	if !a.passBack(now, answer) {
		a.useAnswer(now, answer)
	}
	return true
}

func (a *Asker) useAnswer(now time.Time, answer panel.Answer) {
	if by := answer.Voter.Address(); answer.Edition.Revision > max(a.access.Revision, a.newerFiles[by].Revision) {
		a.newerFiles[by] = answer.Edition
	}
	if a.OnAnswer != nil {
		a.OnAnswer(now, answer)
	}
}
