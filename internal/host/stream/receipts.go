package stream

import (
	"maps"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Acknowledgements are sent once, and a writer whose reader ends takes what was not acknowledged for lost. So the stop or
// reset that ends a stream's reading is also a receipt for its bytes, and an endpoint that closes stays until that has arrived.

// unlistedTime is well over what a live host takes to find a relay that has restarted.
const unlistedTime = 15 * time.Second

// receipts counts those that one far process has yet to acknowledge.
type receipts struct {
	open   receiptCount // its writer may hold the stream still, and has a call left that could fail
	closed receiptCount // its writer has closed the stream, and all of that is here

	unlisted time.Time // since when Untold has seen its site's relays go without it
}

// receiptCount is the transport.Owner of those that it counts.
type receiptCount int

func (c *receiptCount) Sending(time.Time) {}
func (c *receiptCount) Acked(time.Time)   { *c-- }

// endReading sends a stop or a reset.
func (s *Stream) endReading(now time.Time, kind byte, number uint64) {
	message := s.control(now, kind, number)
	if s.in.next == 0 {
		return
	}
	r := s.mux.receipts[s.peer]
	if r == nil {
		r = new(receipts)
		s.mux.receipts[s.peer] = r
	}
	count := &r.open
	if s.farClosedAt > 0 && s.in.complete() {
		count = &r.closed
	}
	*count++
	message.Owner = count
}

// forgetReceipts drops those that have arrived, or have nobody left to arrive at.
func (m *Mux) forgetReceipts(now time.Time) {
	maps.DeleteFunc(m.receipts, func(h mesh.Host, r *receipts) bool {
		return (r.open == 0 && r.closed == 0) || m.leftCluster(h) || m.transport.Ended(now, h)
	})
}

// Untold returns the hosts, in no order, that may not know which of their bytes have arrived, and are worth waiting for.
// One that has closed its stream is, until it has been silent for patience, or its relays have long been heard to lack it: they may have missed its end.
// Any other is while it is heard, so that an outage does not hold up an endpoint which only has streams open. It must be called often.
func (m *Mux) Untold(now time.Time, patience time.Duration) (hosts []mesh.Host) {
	m.forgetReceipts(now)
	for h, r := range m.receipts {
		if !m.transport.Unlisted(now, h) {
			r.unlisted = time.Time{}
		} else if r.unlisted.IsZero() {
			r.unlisted = now
		}
		missed := !r.unlisted.IsZero() && now.Sub(r.unlisted) >= unlistedTime
		if silent := now.Sub(m.transport.Heard(h)); silent < patience && ((r.closed > 0 && !missed) || silent < silenceTime) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}
