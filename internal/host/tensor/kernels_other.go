//go:build !amd64 || purego

package tensor

// The tag purego leaves out all assembly, here and in the codecs. It gains no speed, and is off because a root then adds and compresses
// 0.35 GB/s and not 2.8 (journal/smaller.md). Turn it on to test the portable code, or to rule out the kernels when a sum is in doubt.

func (l *laneSums) add(f32 []byte) { l.addPortable(f32) }

func widenFast(_, _ []byte, _ DType) (done int) { return 0 }

func narrowFast(_, _ []byte, _ DType) (done int) { return 0 }

func (b *block) add(src []byte, t DType, scale float32) { b.addPortable(src, t, scale) }

func (b *block) divide(by float32) { b.dividePortable(by) }

func (b *block) storeFast([]byte, DType) bool { return false }

func carriesFast(_ []byte, _, _, _ uint64) (found bool, done int) { return false, 0 }
