package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// answerInquiry takes a host's question, and gives each sibling a copy unless it came from one.
// It returns false for an answer, which is for a host, and then only borrows f.
func (r *Relay) answerInquiry(now time.Time, f *wire.Frame) bool {
	q, err := wire.DecodeInquiry(f.Body())
	if err == nil && q.Life != 0 {
		return false
	}
	if err == nil {
		for _, sibling := range r.siblings.Relays() {
			if sibling.Alive() && !f.Has(wire.Passed) {
				r.pass(now, sibling, f.Clone())
			}
		}
		r.forward(now, r.notes.Answer(now, r.cfg.ID, q).Reply(f))
	}
	r.absorbed(now, f, err)
	return true
}

// isQuestion keeps a host from answering in a relay's name.
func isQuestion(f *wire.Frame) bool {
	q, _ := wire.DecodeInquiry(f.Body()) // one that is damaged is counted where it arrives
	return q.Life == 0
}
