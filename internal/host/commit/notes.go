package commit

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A delegate that finds a commit chosen tells nobody, not even its caller, until two voters have made a note of that, since one may deny it.
// They must be of its own site, or of sites that have accepted. A job on one site must go on by one relay's word, and so needs one.
// A delegate that hears of a commit need not wait: whoever found it has. So if most delegates restart, voters can still say whether anyone has been told.
// The survivors read those of every site but the ones that have sealed with nothing accepted. They seal the notes as they read them,
// since a delegate that has been replaced may yet wake.
// An abort needs no note: a step that has none is abandoned.
//
// Notes do not move with the panel. So a view that drops one carries the commits that were noted there (views.move).

// notes is one delegate's writing and reading of them, in one view.
type notes struct {
	ask    func(mesh.Site, panel.Question)
	ticket panel.Ticket
	view   uint64
	heard  map[panel.Voter]panel.Note // by lifeOf
	// restarted has the voters that a reading has asked, and whether another life has answered since. One that answered before may be an earlier one.
	restarted map[panel.Voter]bool

	count                 uint64 // that it last wrote
	write, spread, read   repeater
	writeSince, readSince time.Time
	overdue               []panel.Voter // those that a reading has long waited for
	incomplete            bool          // some voter can never say that it has none
}

// farRepeat is for questions to other sites' voters, and is over most round trips.
const farRepeat = IdleRepeat / 2

// repeater times a question that may be lost.
type repeater struct{ due time.Time }

func (r *repeater) isDue(now time.Time, interval time.Duration) bool {
	due := !now.Before(r.due)
	if due {
		r.due = now.Add(interval)
	}
	return due
}

// lifeOf leaves out the disk, which has no part in a note.
func lifeOf(v panel.Voter) panel.Voter {
	v.Copy = 0
	return v
}

func votersAt(sites mesh.SiteSet, panels ...panel.Panel) (voters []panel.Voter) {
	for _, p := range panels {
		for _, v := range p.Voters {
			if sites.Has(v.Site) && !slices.Contains(voters, lifeOf(v)) {
				voters = append(voters, lifeOf(v))
			}
		}
	}
	return voters
}

func (n *notes) send(voters []panel.Voter, note panel.Note) {
	var relays [mesh.MaxSites][]uint8
	for _, v := range voters {
		relays[v.Site] = append(relays[v.Site], v.Relay)
	}
	for site, ids := range relays {
		if ids != nil {
			n.ask(mesh.Site(site), panel.Question{Ticket: n.ticket, Relays: ids, Stamp: panel.Stamp{View: math.MaxUint64}, Uncounted: true, Note: note})
		}
	}
}

// answered takes in a relay's answer, and reports whether it was news.
func (n *notes) answered(a *panel.Answer) bool {
	if a.Run != n.ticket.Run || a.Number != n.view {
		return false
	}
	old, seen := n.heard[lifeOf(a.Voter)]
	news := !seen || (a.Note.View == n.view && !old.Sealed && (a.Note.Sealed || a.Note.Count > old.Count))
	if news {
		n.heard[lifeOf(a.Voter)] = a.Note
	}
	for asked, known := range n.restarted {
		if !known && asked.Address() == a.Voter.Address() && asked.Life != a.Voter.Life {
			n.restarted[asked], news = true, true
		}
	}
	return news
}

// has reports whether a voter's note is as high. A relay whose notebook is full keeps none, and no reader will count on it.
func (n *notes) has(v panel.Voter, count uint64) bool {
	note, seen := n.heard[v]
	return seen && (note.View == 0 || (note.View == n.view && note.Count >= count))
}

// NoteCommit reports whether this delegate may act on the commit that makes so many, given the sites that have accepted.
// A reader may know of only one of the two panels of a move.
func (v *Views) NoteCommit(now time.Time, commits uint64, accepted mesh.SiteSet) bool {
	n, own := &v.notes, mesh.SetOf(v.site)
	needed := min(len(v.Present.Seats), 2)
	lacking, few := false, false
	for _, p := range v.Present.Panels {
		noted := slices.DeleteFunc(votersAt(own|accepted, p), func(voter panel.Voter) bool { return !n.has(voter, commits) })
		lacking, few = lacking || len(noted) < needed, few || len(votersAt(own, p)) < needed
	}
	if n.count != commits || !lacking {
		n.count, n.write, n.spread, n.writeSince = commits, repeater{}, repeater{}, now
	}
	if lacking && n.write.isDue(now, WideRepeat) {
		n.send(votersAt(own, v.Present.Panels...), v.signedNote(n.count))
	}
	if lacking && (few || now.Sub(n.writeSince) >= WideRepeat) && n.spread.isDue(now, farRepeat) {
		n.send(votersAt(accepted&^own, v.Present.Panels...), v.signedNote(n.count))
	}
	return !lacking
}

// signedNote returns one that no relay could make up.
func (v *Views) signedNote(count uint64) panel.Note {
	signature := v.Secret.sign(forNote, wire.AppendU64s(slices.Clone(v.Run[:]), v.notes.view, count))
	return panel.Note{View: v.notes.view, Count: count, Signature: [signatureSize]byte(signature)}
}

// NoteStalled reports whether a commit has long waited for its note. If the panel cannot move, only the next view can then hold it.
func (v *Views) NoteStalled(now time.Time, commits uint64) bool {
	return v.notes.count > commits && now.Sub(v.notes.writeSince) >= IdleRepeat
}

// NoteRefused reports whether a reader has sealed a voter against this delegate's commit. That too can only go into the next view.
func (v *Views) NoteRefused(commits uint64) bool {
	n := &v.notes
	return n.count > commits && slices.ContainsFunc(votersAt(v.Present.Sites(), v.Present.Panels...), func(voter panel.Voter) bool {
		return n.heard[voter].Sealed && n.heard[voter].View == n.view
	})
}

// Testimony is what notes say of a view's commits, beyond those that are known.
type Testimony uint8

const (
	Unreadable Testimony = iota // a voter has restarted or has left the cluster, or some node keeps none
	Unread                      // as yet
	NoneNoted
	oneNoted
)

// ReadNotes seals those of some sites, on its own panels and any others, and returns what they say to a host that knows of so many commits.
func (v *Views) ReadNotes(now time.Time, sites mesh.SiteSet, commits uint64, others ...panel.Panel) Testimony {
	n := &v.notes
	voters := votersAt(sites, slices.Concat(v.Present.Panels, others)...)
	var awaited []panel.Voter
	said := NoneNoted
	for _, voter := range voters {
		switch note, seen := n.heard[voter]; {
		case note.View == n.view && note.Count > commits:
			if note.Signature == v.signedNote(note.Count).Signature {
				return oneNoted
			}
			said = Unreadable
		case note.View == n.view && note.Sealed:
		case (seen && note.View != n.view) || n.restarted[voter] || naming.RelayRemoved(v.cluster, v.Present, voter):
			said = Unreadable
		default:
			awaited, n.restarted[voter] = append(awaited, voter), false
		}
	}
	if now.Sub(n.read.due) >= AwayTime || !v.cluster.Attached() { // it has not been asking
		n.readSince = now
	}
	if len(awaited) > 0 && n.read.isDue(now, farRepeat) {
		n.send(awaited, panel.Note{View: n.view, Sealed: true})
	}
	if now.Sub(n.readSince) >= QuietAfter {
		n.overdue = awaited
	}
	n.incomplete = said == Unreadable || len(voters) == 0
	switch {
	case len(awaited) > 0:
		return Unread
	case n.incomplete:
		return Unreadable
	}
	return NoneNoted
}

// NotesIncomplete reports whether the last reading met a voter that can never say that it has none.
func (v *Views) NotesIncomplete() bool { return v.notes.incomplete }
