package keyring

import (
	"errors"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A signed packet is a clear one, whose payload is
//
//	{share (32) | certificate} | what the packet says | signature (64)
//
// The label keeps its signature from passing for one in a TLS handshake, which the same key makes.
const (
	signatureLabel = "braid hello\x00"
	signatureSize  = 64
)

// ErrForged is returned for a packet that its source has not signed, or that gives a known process another share.
var ErrForged = errors.New("packet is not signed by its source")

type introduction struct {
	Share       [shareSize]byte
	Certificate []byte `most:"32768"`
}

// Card is the share of a process, as its host's key has vouched for it.
type Card struct {
	party
	signer Signer
}

func signedText(from, to mesh.Host, p wire.Packet, payload []byte) []byte {
	text := appendHost(appendHost([]byte(signatureLabel), from), to)
	return append(append(wire.AppendU64s(text, p.From, p.To, p.Number), p.Type), payload...)
}

// Sign returns p for wire.Clear, with this process's share, its certificate and a signature around the payload.
func (r *Ring) Sign(to mesh.Host, p wire.Packet) wire.Packet {
	certificate, sign := r.credentials.Certificate()
	payload := slices.Concat(wire.Append(nil, introduction{r.self.share, certificate}), p.Payload)
	p.Payload = append(payload, sign(signedText(r.self.host, to, p, payload))...)
	return p
}

// Verify undoes a peer's Sign. The packet may be a replay, so its card is not taken until Trust.
func (r *Ring) Verify(from mesh.Host, p wire.Packet) (payload []byte, c Card, err error) {
	end := max(len(p.Payload)-signatureSize, 0)
	reader := wire.NewReader(p.Payload[:end])
	intro := wire.Read[introduction](&reader)
	if err := reader.Err(); err != nil {
		return nil, Card{}, err
	}
	c.party = party{from, p.From, intro.Share}
	text, signature := signedText(from, r.self.host, p, p.Payload[:end]), p.Payload[end:]
	s := r.sessions[from]
	known := s != nil && s.peer.incarnation == p.From
	if known && s.peer != c.party {
		return nil, Card{}, ErrForged
	}
	if known && !s.signer.Revoked() && s.signer.Signed(text, signature) { // like a connection, a session outlives its certificate's dates
		return reader.Rest(), Card{s.peer, s.signer}, nil
	}
	c.signer, err = r.credentials.Check(from, intro.Certificate)
	if err != nil {
		return nil, Card{}, err
	}
	if !c.signer.Signed(text, signature) {
		return nil, Card{}, ErrForged
	}
	if known {
		s.signer = c.signer // it has been given a new key
	}
	return reader.Rest(), c, nil
}

// Trust agrees keys with a card's process, in place of any with another of its host's. It fails for a share that gives no secret.
func (r *Ring) Trust(c Card) error {
	secret, err := r.private.agree(c.share)
	if err != nil {
		return err
	}
	s := &session{peer: c.party, signer: c.signer, secret: secret}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sessions[c.host] = s
	return nil
}
