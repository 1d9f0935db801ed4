package stream

import (
	"maps"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Acknowledgements are sent once, and a writer whose reader ends takes what was not acknowledged for lost. So the stop or
// reset that ends a stream's reading is also a receipt for its bytes, and an endpoint that closes stays until that has arrived.

// receipts counts those that one far process has yet to acknowledge.
type receipts struct {
	open   receiptCount // its writer may hold the stream still, and has a call left that could fail
	closed receiptCount // its writer has closed the stream, and all of that is here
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
		return *r == receipts{} || m.leftCluster(h) || m.transport.Ended(now, h)
	})
}

// Untold returns the hosts, in no order, that may not know which of their bytes have arrived, and are worth waiting for.
// One that has closed its stream is, until it has been silent for patience. Any other is while it is heard,
// so that an outage does not hold up an endpoint which only has streams open.
func (m *Mux) Untold(now time.Time, patience time.Duration) (hosts []mesh.Host) {
	m.forgetReceipts(now)
	for h, r := range m.receipts {
		if silent := now.Sub(m.transport.Heard(h)); silent < patience && (r.closed > 0 || silent < silenceTime) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}
