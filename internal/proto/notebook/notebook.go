// Package notebook is the little that a relay remembers for jobs, so that hosts which cannot
// hear each other do not both go on. Under each key it keeps the first note of the highest round.
// It is only in memory, and every answer names its life, so a host can tell when it has forgotten.
package notebook

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// maxNotes is a few megabytes: thousands of jobs. A book that is full begins a new life.
const maxNotes = 1 << 16

type key struct{ job, key uint64 }

// Book is one relay's notes. The zero value is empty. It is not safe for concurrent use.
type Book struct {
	life  uint64
	notes map[key]wire.Note
	seats map[uint64]int // by job: how many of its notes are marks of a seat
	own   mesh.JobSet    // those jobs

	heard mesh.SiteSet
	far   [mesh.MaxSites]mesh.JobSet
}

// Seats returns the elastic jobs in which a host of this site has taken a seat, and not given it up.
func (b *Book) Seats() mesh.JobSet { return b.own }

// Heard takes in the Seats of another site's relays, as they have been since this one started.
func (b *Book) Heard(site mesh.Site, seats mesh.JobSet) {
	b.heard, b.far[site] = b.heard.With(site), seats
}

// Answer takes in a question's notes, and returns the relay's answer.
func (b *Book) Answer(now time.Time, relay uint8, q wire.Inquiry) wire.Inquiry {
	if len(b.notes) >= maxNotes {
		*b = Book{}
	}
	if b.life == 0 {
		// Askers are drawn at random. The clock is there because one question may come twice.
		b.life, b.notes, b.seats = max(q.Asker+q.Number+uint64(now.UnixNano()), 1), map[key]wire.Note{}, map[uint64]int{}
	}
	answer := wire.Inquiry{Job: q.Job, Asker: q.Asker, Number: q.Number, Relay: relay, Life: b.life}
	for _, n := range q.Notes {
		k := key{q.Job, n.Key}
		kept := b.notes[k]
		if displaces(n, kept) {
			n.Meek = false
			if n.Founding == 0 { // a founder must reach all of the panel, and so must the next if it gives up
				n.Panel = kept.Panel
			}
			b.countSeats(q.Job, seatsIn(n)-seatsIn(kept))
			kept, b.notes[k] = n, n
		}
		kept.Key = n.Key
		answer.Notes = append(answer.Notes, kept)
	}
	for _, site := range b.heard.Sites() {
		if !b.far[site].MayHave(q.Job) {
			answer.Without = answer.Without.With(site)
		}
	}
	return answer
}

func seatsIn(n wire.Note) int {
	if n.Process == 0 || n.Founding == 0 || n.Over {
		return 0
	}
	return 1
}

func (b *Book) countSeats(job uint64, more int) {
	if more == 0 {
		return
	}
	b.seats[job] += more
	if b.seats[job] > 0 {
		b.own |= mesh.SetOfJob(job)
		return
	}
	delete(b.seats, job)
	b.own = 0
	for job := range b.seats {
		b.own |= mesh.SetOfJob(job)
	}
}

func displaces(n, kept wire.Note) bool {
	switch {
	case n.Over: // it only ends its own
		return kept.Round != 0 && n.Process == kept.Process && n.Round >= kept.Round
	case n.Meek && kept.Round != 0 && !kept.Over && n.Process != kept.Process:
		return false
	}
	revises := n.Process != 0 && n.Process == kept.Process && n.Round == kept.Round && !kept.Over
	return n.Round > kept.Round || revises
}
