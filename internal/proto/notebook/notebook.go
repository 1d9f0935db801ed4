// Package notebook is the little that a relay remembers for jobs, so that hosts which cannot
// hear each other do not both go on. Under each key it keeps the first note of the highest round.
// It is only in memory, and every answer names its life, so a host can tell when it has forgotten.
package notebook

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// maxNotes is a few megabytes: thousands of jobs. A book that is full begins a new life.
const maxNotes = 1 << 16

type key struct{ job, key uint64 }

// Book is one relay's notes. The zero value is empty. It is not safe for concurrent use.
type Book struct {
	life  uint64
	notes map[key]wire.Note
}

// Answer takes in a question's notes, and returns the relay's answer.
func (b *Book) Answer(now time.Time, relay uint8, q wire.Inquiry) wire.Inquiry {
	if b.life == 0 || len(b.notes) >= maxNotes {
		// Askers are drawn at random. The clock is there because one question may come twice.
		b.life, b.notes = max(q.Asker+q.Number+uint64(now.UnixNano()), 1), map[key]wire.Note{}
	}
	answer := wire.Inquiry{Job: q.Job, Asker: q.Asker, Number: q.Number, Relay: relay, Life: b.life}
	for _, n := range q.Notes {
		k := key{q.Job, n.Key}
		kept := b.notes[k]
		if displaces(n, kept) {
			n.Meek = false
			kept, b.notes[k] = n, n
		}
		kept.Key = n.Key
		answer.Notes = append(answer.Notes, kept)
	}
	return answer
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
