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

func init() { useKernels(true) }

// useKernels chooses the fastest that the processor has, or those of AVX2 at most.
func useKernels(wide bool) {
	if cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT {
		split = func(planes *[4]plane, at int, src []byte) { splitAVX2(&planes[0][at], src) }
		merge = func(dst []byte, planes *[4]plane, at int) { mergeAVX2(dst, &planes[0][at]) }
		sift = func(codes []byte, p *plane, s sieve) int { return siftAVX2(codes, p, &s, &closeUp) }
		unsift = func(p *plane, codes []byte, missed *plane, s sieve) int {
			return unsiftAVX2(p, codes, missed, &s, &openOut)
		}
	}
	if wide && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 {
		sift = func(codes []byte, p *plane, s sieve) int {
			var codeOf [256]uint8
			s.list(&codeOf)
			return siftAVX512(codes, p, s.width, &codeOf)
		}
		unsift = func(p *plane, codes []byte, missed *plane, s sieve) int { return unsiftAVX512(p, codes, missed, &s) }
	}
}

//go:noescape
func splitAVX2(planes *byte, src []byte)

//go:noescape
func mergeAVX2(dst []byte, planes *byte)

//go:noescape
func siftAVX2(codes []byte, p *plane, s *sieve, shuffles *[256][8]byte) int

//go:noescape
func unsiftAVX2(p *plane, codes []byte, missed *plane, s *sieve, shuffles *[256][8]byte) int

//go:noescape
func siftAVX512(codes []byte, p *plane, width int, codeOf *[256]uint8) int

//go:noescape
func unsiftAVX512(p *plane, codes []byte, missed *plane, s *sieve) int
