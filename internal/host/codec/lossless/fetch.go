package lossless

import "github.com/braid-net/braid/internal/proto/memory"

// fetchSize bytes come from memory in about the time that a sieve or a plan takes.
const fetchSize = 2 << 10

// upcoming is memory that is soon to be written, and has probably left the caches. It is fetched piece by piece, between other work.
type upcoming []byte

func (u *upcoming) fetch() {
	n := min(len(*u), fetchSize)
	memory.Fetch((*u)[:n])
	*u = (*u)[n:]
}
