//go:build !amd64 || purego

package tensor

// The tag purego leaves out all assembly, here and in the codecs. It gains no speed, and is off because a root then adds and compresses
// 0.35 GB/s and not 2.8 (journal/smaller.md). Turn it on to test the portable code, or to rule out the kernels when a sum is in doubt.

func (*laneSums) addFast([]byte, DType) (done int) { return 0 }

func (*adder) addFast([]byte, int) (done int, inRange bool) { return 0, true }

func widenFast(_, _ []byte, _ DType) (done int) { return 0 }

func narrowFast(_, _ []byte, _ DType) (done int) { return 0 }
