package wire

import "github.com/braid-net/braid/internal/proto/mesh"

// Inquiry is a host's question to every relay of a site, and each one's answer: see package notebook.
type Inquiry struct {
	Job           uint64
	Asker, Number uint64 // the answer repeats them
	Notes         []Note `most:"128"` // to be kept; in an answer, those that are kept under the same keys

	// Only in an answer.
	Relay uint8
	Life  uint64 // changes whenever the relay forgets its notes; never zero
	// Without has the sites that the relay has heard from in this life, and that had no seat in the job when it last did.
	Without mesh.SiteSet
}

// Note is what a relay keeps for a job under one key. One of round zero only asks what that is.
type Note struct {
	Key, Round uint64
	Sites      mesh.SiteSet // that it is about
	Host       uint16       // a mark's host, and
	Process    uint32       // its process, as in mesh.Ended
	Over       bool         // that has given up its seat
	Meek       bool         // it is never to displace another process's that is not over

	Founding uint64 // in which the process has had a seat; zero if it has had none
	Panel    string `wire:"exact"` // a sole member's, as the bytes of a mesh.HostSet
	Progress uint64 // how far its job had come: a fixed one's commits, or an elastic one's round
}

// Valid implements Limited. It leaves room for later rounds.
func (n Note) Valid() bool { return n.Round < 1<<63 && n.Host < mesh.MaxHosts }

// Frame encodes the inquiry.
func (q Inquiry) Frame(h Header) *Frame {
	h.Kind = KindInquiry
	return With(h, appendSealed(nil, Newest, q))
}

// Reply encodes the inquiry as the answer to the one that has arrived in f.
func (q Inquiry) Reply(f *Frame) *Frame {
	return q.Frame(Header{Flags: Turn(uint8(f.Turn())), Dest: f.Source().ID, Route: f.wayBack()})
}

// DecodeInquiry decodes a question or an answer.
func DecodeInquiry(body []byte) (Inquiry, error) {
	r := NewReader(body)
	q, _ := readSealed[Inquiry](&r)
	return q, r.Err()
}
