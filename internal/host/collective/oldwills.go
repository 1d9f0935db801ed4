package collective

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Rows show only the latest wills. A host whose step stays open asks one relay after another for the older ones that may be its own.

// archiveEvery is how often: about as often as rows show the next few.
const archiveEvery = 2 * time.Second

// archiveSearch is how far a job has got with that.
type archiveSearch struct {
	step uint64 // one more than the one that was open when it last looked
	due  time.Time
	turn int
}

func (j *Job) searchArchives(now time.Time) {
	s, t := &j.archives, j.engine.transport
	if now.Before(s.due) {
		return
	}
	site, was := t.Self().Site, s.step
	s.step, s.due = 0, now.Add(archiveEvery)
	if j.step != nil {
		s.step = j.step.number + 1
	}
	if s.step == 0 || s.step != was || len(t.Access.Table[site].Wills) == 0 {
		return
	}
	s.turn++
	turn := s.turn / 2
	if sites := len(t.Hosts()); s.turn%2 == 0 { // its own relays may have been cut off until rows no longer had it
		site, turn = mesh.Site(turn%sites), turn/sites
	}
	if up := t.RelaysUp(site); len(up) > 0 {
		j.askForWills(panel.Address{Site: site, Relay: up[turn%len(up)]}, mesh.Will{Commits: j.ledger.Commits()})
	}
}

func (j *Job) askForWills(of panel.Address, after mesh.Will) {
	wanted := panel.WillRange{Commits: after.Commits, Seal: after.Seal, MostCommits: j.ledger.Commits() + 1}
	j.ask(of.Site, panel.Question{Ticket: panel.Ticket{Verb: panel.Read, Asker: uint64(j.engine.transport.Process())}, Relays: []uint8{of.Relay}, Wills: wanted})
}

// inheritFrom takes the wills in a relay's answer, and asks for any more.
func (j *Job) inheritFrom(now time.Time, a *panel.Answer) {
	for _, will := range a.Wills {
		j.ledger.Inherit(now, will)
	}
	if len(a.Wills) == panel.MostWills && j.step != nil {
		j.askForWills(a.Voter.Address(), a.Wills[len(a.Wills)-1])
		j.archives.due = now.Add(archiveEvery)
	}
}
