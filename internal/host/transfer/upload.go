package transfer

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// maxUploads may wait for one peer: 56 MB, a round trip of 400 ms at 1 Gbit/s. Further requests are refused for now.
	maxUploads = 1024
	// uploadLife frees what a peer that has died asked for. One that is only slow asks again.
	uploadLife = time.Minute
)

// upload is an answer, until it is acknowledged.
type upload struct {
	transport.Message
	service *Service
	name    uploadName
	made    time.Time
	buffer  *wire.Frame // a piece's
	news    *listener   // if it tells what this host holds
}

type uploadName struct {
	blob  Name
	kind  uint8
	piece int
}

// answer describes a blob, or sends some of its pieces.
func (s *Service) answer(now time.Time, to mesh.Host, ask message) transport.Verdict {
	blob, coming := s.store(to, ask.name)
	lack := message{kind: kindLack, name: ask.name}
	switch {
	case len(s.uploads[to]) >= maxUploads, blob == nil && coming:
		return transport.Refused
	case blob == nil:
		s.upload(now, to, lack, nil)
		return transport.Used
	case ask.count == 0:
		s.upload(now, to, message{kind: kindHave, name: ask.name, digest: blob.digest}, nil)
	}
	for i := ask.first; i < min(ask.first+ask.count, len(blob.pieces)); i++ {
		buffer := blob.read(i)
		if buffer == nil {
			s.upload(now, to, lack, nil)
			break
		}
		s.upload(now, to, message{kind: kindPiece, name: ask.name, manner: ask.manner, digest: blob.digest, first: i, offset: blob.pieces[i].Offset, body: buffer.B}, buffer)
	}
	return transport.Used
}

// upload sends an answer, and keeps the buffer that holds its body. It returns nil if the same is under way.
func (s *Service) upload(now time.Time, to mesh.Host, m message, buffer *wire.Frame) *upload {
	u := &upload{Message: s.prepare(to, m), service: s, name: uploadName{m.name, m.kind, m.first}, made: now, buffer: buffer}
	if s.uploads[to][u.name] != nil {
		u.buffer.Release() // the first is late because the way is crowded, and a second would make that worse
		return nil
	}
	if s.uploads[to] == nil {
		s.uploads[to] = map[uploadName]*upload{}
	}
	if o := s.Object(m.name.Job); o != nil && m.kind == kindPiece && m.name.Kind == objectKind && s.transport.Parties.Weighted(now, o.Party) {
		u.Party, u.Background = o.Party, false
	}
	u.Owner, s.uploads[to][u.name] = u, u
	s.transport.Send(now, &u.Message)
	return u
}

// Sending implements transport.Owner.
func (*upload) Sending(time.Time) {}

// Acked implements transport.Owner.
func (u *upload) Acked(time.Time) { u.drop() }

func (u *upload) drop() {
	u.service.transport.Cancel(&u.Message)
	delete(u.service.uploads[u.To], u.name)
	u.buffer.Release()
	if u.news != nil {
		u.news.unheard--
	}
}

func (s *Service) dropUploads(drop func(*upload) bool) {
	for _, uploads := range s.uploads {
		for _, u := range uploads {
			if drop(u) {
				u.drop()
			}
		}
	}
}
