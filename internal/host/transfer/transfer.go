// Package transfer fetches large, unchanging data from whichever peers have it: a committed
// result for a host that has restarted, or a training state for a site that is catching up, or an [Object]
// that one host sends to many.
//
// A host asks every peer to describe the blob, and settles on the digest that most give. It then
// asks those peers for pieces, each as fast as it sends them, and checks that the pieces add up to
// the digest (download.go). A peer checks each piece as it copies it, so it never sends bytes that
// have changed (upload.go). Neither end holds more than the other has really sent or asked for.
//
// An object's receivers are also each other's peers: they say which pieces they hold (object.go),
// and choose whom to ask for which (pick.go). Its bytes may be on a disk.
//
// It is a state machine, and not safe for concurrent use.
package transfer

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Store finds a blob that a peer asks for. It returns nil if this host lacks it, and then
// says whether it may yet come. The blob is only read until the call into the Service returns.
type Store func(asker mesh.Host, name Name) (blob *Blob, coming bool)

// Service is one endpoint's downloads and uploads.
type Service struct {
	// Offload does work, which reads or writes an object and may block, and then calls done as it would any method here.
	// It returns before that. Only objects need it.
	Offload func(work func(), done func(now time.Time))

	transport *transport.Transport
	store     Store
	downloads []*Download // in the order of need
	sources   []*source
	uploads   map[mesh.Host]map[uploadName]*upload
	objects   []*Object
	sweptAt   time.Time
}

// New returns a service, and makes it t's handler for transfers.
func New(t *transport.Transport, store Store) *Service {
	s := &Service{transport: t, store: store, uploads: map[mesh.Host]map[uploadName]*upload{}}
	t.Handle(transport.TypeTransfer, s)
	return s
}

// Deliver implements transport.Handler.
func (s *Service) Deliver(now time.Time, from mesh.Host, payload []byte, _ *wire.Frame) transport.Verdict {
	m, err := decode(payload)
	switch {
	case err != nil:
		return transport.Invalid
	case m.name.Kind == objectKind:
		return s.deliverToObject(now, from, m)
	case m.kind == kindAsk:
		return s.answer(now, from, m)
	}
	s.hear(now, from, m)
	return transport.Used
}

// PeerRestarted implements transport.Handler.
func (s *Service) PeerRestarted(now time.Time, h mesh.Host) {
	s.dropUploads(func(u *upload) bool { return u.To == h })
	for _, o := range s.objects {
		o.startAgain(now, h)
	}
}

// Forget ends all downloads and uploads of one job.
func (s *Service) Forget(job uint64) {
	s.dropUploads(func(u *upload) bool { return u.name.blob.Job == job })
	for _, d := range s.snapshot() {
		if d.name.Job == job {
			d.Cancel()
		}
	}
}

// Tick does all that is due.
func (s *Service) Tick(now time.Time) {
	if now.Sub(s.sweptAt) >= time.Second {
		s.sweptAt = now
		s.dropUploads(func(u *upload) bool { return u.news == nil && now.Sub(u.made) >= uploadLife })
	}
	for _, o := range s.objects {
		o.tell(now)
	}
	s.tickDownloads(now)
}

// prepare makes a message ready to send. Pieces take the planned paths, and the talk about them goes ahead.
func (s *Service) prepare(to mesh.Host, m message) transport.Message {
	out := transport.Message{To: to, Type: transport.TypeTransfer, Class: wire.Bulk, Mode: transport.Planned,
		Head: m.appendHead(nil), Body: m.body, Lasting: m.kind == kindAsk, Background: m.kind == kindPiece && m.manner&urgent == 0}
	switch {
	case m.kind != kindPiece && m.name.Kind == objectKind: // it must not wait behind pieces that go its way
		out.Class, out.Urgent = wire.Control, true
	case m.kind != kindPiece:
		out.Mode, out.Priority = transport.Direct, -1
	case m.manner&direct != 0:
		out.Mode, out.Everywhere, out.Urgent = transport.Direct, true, m.manner&last != 0
		if m.avoid != 0 {
			out.Mode, out.Avoid = transport.Planned, m.avoid
		}
	}
	return out
}
