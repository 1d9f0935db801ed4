package lossless

import (
	"bytes"
	"math/bits"
)

const (
	// sampleLen bytes of a plane rank its symbols almost as well as all of them.
	sampleLen = 512
	// A glance at glanceLen random bytes finds 30 values, and at a gradient's exponents about 9.
	glanceLen, glanceRandom = 32, 25
	// maxRanked symbols are considered. Any more are too rare to be worth a sieve.
	maxRanked = 48
)

// stride returns a step that takes about so many samples of n. It is odd, so as not
// to keep to one column of a matrix.
func stride(n, samples int) int { return n/samples | 1 }

func glanceStep(n int) int { return max(stride(n, glanceLen)-2, 1) }

// looksRandom is a quick way to pass over mantissas. It takes at least glanceLen bytes.
func looksRandom(p []byte) bool {
	var seen [256]byte
	step := glanceStep(len(p))
	for i := range glanceLen {
		seen[p[i*step]] = 1
	}
	return bytes.Count(seen[:], []byte{1}) >= glanceRandom
}

// tally is a symbol's count in a sample, above the symbol itself.
type tally uint32

func (t tally) count() int { return int(t >> 8) }

// census is how often each symbol is in a sample.
type census struct {
	counts [256]uint16
	seen   [256 / 64]uint64 // a bit for each count that is not zero
}

// rank returns the commonest symbols of a sample, commonest first.
func (c *census) rank(room *[maxRanked + 1]tally) []tally {
	n := 0
	for word := len(c.seen) - 1; word >= 0; word-- { // downward, exponents come nearly in order
		for left := c.seen[word]; left != 0; {
			bit := bits.Len64(left) - 1
			left ^= 1 << bit
			b := byte(64*word + bit)
			t, at := tally(c.counts[b])<<8|tally(b), n
			for ; at > 0 && room[at-1] < t; at-- {
				room[at] = room[at-1]
			}
			room[at] = t
			n = min(n+1, maxRanked)
		}
	}
	return room[:n]
}

// plan appends the sieves that would code a sample of p in the fewest bits, as many
// as there is room for. There are none if p is best stored.
func (c *census) plan(sieves []sieve, p []byte) []sieve {
	if len(p) < groupLen || looksRandom(p) {
		return sieves
	}
	var room [maxRanked + 1]tally
	step := stride(len(p), sampleLen)
	survey(c, p, step)
	ranked := c.rank(&room)
	widths := bestWidths(ranked, (len(p)+step-1)/step, step)
	for i := 0; i < len(ranked) && widths[i] != stored && len(sieves) < cap(sieves); {
		s := sieve{width: int(widths[i])}
		for code := 1; code < 1<<s.width; code++ {
			s.symbols[code] = byte(ranked[min(i, len(ranked)-1)])
			i++
		}
		sieves = append(sieves, s)
	}
	return sieves
}

// bestWidths returns, for each rank, the width of the best sieve for the symbols from that rank on.
func bestWidths(ranked []tally, sampled, step int) (widths [maxRanked]uint8) {
	var cost [maxRanked + 1<<maxWidth]int // in bits, of all from each rank on
	left := sampled
	for _, t := range ranked {
		left -= t.count()
	}
	for i := len(ranked); i < len(ranked)+1<<maxWidth; i++ {
		cost[i] = 8 * left * step
	}
	for i := len(ranked) - 1; i >= 0; i-- {
		left += ranked[i].count()
		cost[i] = 8 * left * step
		if left == ranked[i].count() && left > sampled/16 && i > 0 {
			cost[i] = 0 // one common symbol is left, so what falls through is likely to be constant
			continue
		}
		for width := 1; width <= maxWidth; width++ {
			symbols := 1<<width - 1
			framing := 8*(3+symbols) + width*groupLen/2
			if c := framing + width*left*step + cost[i+symbols]; c < cost[i] {
				cost[i], widths[i] = c, uint8(width)
			}
		}
	}
	return widths
}
