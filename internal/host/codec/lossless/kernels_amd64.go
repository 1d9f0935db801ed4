//go:build !purego

package lossless

import "golang.org/x/sys/cpu"

// For each mask of eight bytes, closeUp is the shuffle that brings those marked to
// the front, and openOut the one that puts them back, with zeros between.
var closeUp, openOut = func() (closeUp, openOut [256][8]byte) {
	const zero = 0x80
	for mask := range 256 {
		marked := byte(0)
		for i := range byte(8) {
			openOut[mask][i] = zero
			if mask>>i&1 != 0 {
				closeUp[mask][marked], openOut[mask][i] = i, marked
				marked++
			}
		}
	}
	return closeUp, openOut
}()

// dealt is the shuffle that takes a group's bytes to their planes, and gathered the one that takes them back.
var dealt, gathered = func() (dealt, gathered [groupSize]byte) {
	for i := range byte(groupSize) {
		at := i%4*groupLen + i/4
		dealt[at], gathered[i] = i, at
	}
	return dealt, gathered
}()

func init() { useKernels(true) }

// useKernels chooses the fastest that the processor has, or those of AVX2 at most.
func useKernels(wide bool) {
	if cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT {
		split = func(to planes, src []byte) { splitAVX2(&to, src) }
		merge = func(dst []byte, from planes, next []byte) { mergeAVX2(dst, &from, next) }
		survey = surveyAVX2
		sift = func(codes []byte, p *plane, s sieve) int { return siftAVX2(s.firstRow(codes), p, &s, &closeUp) }
		unsift = func(p *plane, codes []byte, missed *plane, s sieve) int {
			return unsiftAVX2(p, s.firstRow(codes), missed, &s, &openOut)
		}
	}
	if wide && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 {
		split = func(to planes, src []byte) { splitAVX512(&to, src, &dealt) }
		merge = func(dst []byte, from planes, next []byte) { mergeAVX512(dst, &from, next, &gathered) }
		sift = func(codes []byte, p *plane, s sieve) int {
			var codeOf [256]uint8
			s.list(&codeOf)
			return siftAVX512(s.firstRow(codes), p, s.width, &codeOf)
		}
		unsift = func(p *plane, codes []byte, missed *plane, s sieve) int {
			return unsiftAVX512(p, s.firstRow(codes), missed, &s)
		}
	}
}

// firstRow tells a kernel where a sieve's codes are, and how far apart their rows.
func (s *sieve) firstRow(codes []byte) []byte { return codes[:len(codes)/s.width] }

//go:noescape
func surveyAVX2(c *census, p []byte, step int)

//go:noescape
func splitAVX2(to *planes, src []byte)

//go:noescape
func mergeAVX2(dst []byte, from *planes, next []byte)

//go:noescape
func splitAVX512(to *planes, src []byte, shuffle *[groupSize]byte)

//go:noescape
func mergeAVX512(dst []byte, from *planes, next []byte, shuffle *[groupSize]byte)

//go:noescape
func siftAVX2(row []byte, p *plane, s *sieve, shuffles *[256][8]byte) int

//go:noescape
func unsiftAVX2(p *plane, row []byte, missed *plane, s *sieve, shuffles *[256][8]byte) int

//go:noescape
func siftAVX512(row []byte, p *plane, width int, codeOf *[256]uint8) int

//go:noescape
func unsiftAVX512(p *plane, row []byte, missed *plane, s *sieve) int
