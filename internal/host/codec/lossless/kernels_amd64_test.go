//go:build !purego

package lossless

import "testing"

func TestNarrowKernelsMatchThemToo(t *testing.T) {
	useKernels(false)
	defer useKernels(true)
	TestKernelsMatchTheirPortableTwins(t)
	TestCodesAreTheSameEverywhere(t)
}
