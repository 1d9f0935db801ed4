package wire

import "github.com/braid-net/braid/internal/proto/mesh"

// Echo is an operator's ping. The route's last site answers it, along the same sites.
type Echo struct {
	Answer bool
	Number uint64
}

// Frame encodes the echo.
func (e Echo) Frame(route []mesh.Site) *Frame {
	return With(Header{Kind: KindEcho, Route: route}, Append(nil, e))
}

// Answered returns the answer to the echo that has arrived in f.
func (e Echo) Answered(f *Frame) *Frame { return Echo{true, e.Number}.Frame(f.wayBack()) }
