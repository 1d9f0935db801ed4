package lossless

import "math/bits"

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

// looksRandom is a quick way to pass over mantissas.
func looksRandom(p []byte) bool {
	var seen [4]uint64
	step := max(stride(len(p), glanceLen)-2, 1)
	for i := range min(glanceLen, len(p)) {
		b := p[i*step]
		seen[b/64] |= 1 << (b % 64)
	}
	distinct := 0
	for _, word := range seen {
		distinct += bits.OnesCount64(word)
	}
	return distinct >= glanceRandom
}

// tally is a symbol's count in a sample, above the symbol itself.
type tally uint32

func (t tally) count() int { return int(t >> 8) }

// rank returns the commonest symbols of every step'th byte, commonest first, and the sample's size.
func rank(room *[maxRanked + 1]tally, p []byte, step int) (ranked []tally, sampled int) {
	var counts [256]uint16
	var seen [256 + 1]byte
	distinct := 0
	for i := 0; i < len(p); i += step {
		b := p[i]
		seen[distinct] = b
		distinct += int(uint32(int32(counts[b])-1) >> 31) // 1 if it is new, without a branch to mispredict
		counts[b]++
		sampled++
	}
	n := 0
	for _, b := range seen[:distinct] {
		t, at := tally(counts[b])<<8|tally(b), n
		for ; at > 0 && room[at-1] < t; at-- {
			room[at] = room[at-1]
		}
		room[at] = t
		n = min(n+1, maxRanked)
	}
	return room[:n], sampled
}

// plan appends the sieves that would code a sample of p in the fewest bits, as many
// as there is room for. There are none if p is best stored.
func plan(sieves []sieve, p []byte) []sieve {
	if len(p) < groupLen || looksRandom(p) {
		return sieves
	}
	var room [maxRanked + 1]tally
	step := stride(len(p), sampleLen)
	ranked, sampled := rank(&room, p, step)
	widths := bestWidths(ranked, sampled, step)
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
