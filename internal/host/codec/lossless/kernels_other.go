//go:build !amd64 || purego

package lossless

func split(planes *[4]plane, at int, src []byte) { splitPortable(planes, at, src) }

func merge(dst []byte, planes *[4]plane, at int) { mergePortable(dst, planes, at) }

func sift(codes []byte, p *plane, s *sieve) int { return siftPortable(codes, p, s) }

func unsift(p *plane, codes []byte, missed *plane, s *sieve) int {
	return unsiftPortable(p, codes, missed, s)
}
