//go:build !purego

#include "textflag.h"

// A check is the first to read an input. The processor's own prefetching stops at the end of each page.
#define AHEAD 3072

// Adds a register of floats to their sums, and their absolute values to their magnitudes.
#define ADD_LANES(at, sums, magnitudes, spare, noSign) \
	VCVTPS2PD at(SI), spare;        \
	VADDPD    spare, sums, sums;    \
	VANDPD    noSign, spare, spare; \
	VADDPD    spare, magnitudes, magnitudes

// func addLanesAVX2(l *laneSums, f32 []byte)
TEXT ·addLanesAVX2(SB), NOSPLIT, $0-32
	MOVQ     l+0(FP), DI
	MOVQ     f32_base+8(FP), SI
	MOVQ     f32_len+16(FP), CX
	VPCMPEQB Y9, Y9, Y9
	VPSRLQ   $1, Y9, Y9         // all but the sign
	VMOVUPD  0(DI), Y0
	VMOVUPD  32(DI), Y1
	VMOVUPD  64(DI), Y2
	VMOVUPD  96(DI), Y3
	VMOVUPD  128(DI), Y4
	VMOVUPD  160(DI), Y5
	VMOVUPD  192(DI), Y6
	VMOVUPD  224(DI), Y7

next:
	PREFETCHT0 AHEAD(SI)
	ADD_LANES(0, Y0, Y4, Y8, Y9)
	ADD_LANES(16, Y1, Y5, Y8, Y9)
	ADD_LANES(32, Y2, Y6, Y8, Y9)
	ADD_LANES(48, Y3, Y7, Y8, Y9)
	ADDQ    $64, SI
	SUBQ    $64, CX
	JNZ     next
	VMOVUPD Y0, 0(DI)
	VMOVUPD Y1, 32(DI)
	VMOVUPD Y2, 64(DI)
	VMOVUPD Y3, 96(DI)
	VMOVUPD Y4, 128(DI)
	VMOVUPD Y5, 160(DI)
	VMOVUPD Y6, 192(DI)
	VMOVUPD Y7, 224(DI)
	VZEROUPPER
	RET

// func addLanesAVX512(l *laneSums, f32 []byte)
TEXT ·addLanesAVX512(SB), NOSPLIT, $0-32
	MOVQ       l+0(FP), DI
	MOVQ       f32_base+8(FP), SI
	MOVQ       f32_len+16(FP), CX
	VPTERNLOGD $0xff, Z9, Z9, Z9
	VPSRLQ     $1, Z9, Z9
	VMOVUPD    0(DI), Z0
	VMOVUPD    64(DI), Z1
	VMOVUPD    128(DI), Z2
	VMOVUPD    192(DI), Z3

next:
	PREFETCHT0 AHEAD(SI)
	ADD_LANES(0, Z0, Z2, Z8, Z9)
	ADD_LANES(32, Z1, Z3, Z8, Z9)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JNZ        next
	VMOVUPD    Z0, 0(DI)
	VMOVUPD    Z1, 64(DI)
	VMOVUPD    Z2, 128(DI)
	VMOVUPD    Z3, 192(DI)
	VZEROUPPER
	RET

// func widenBF16AVX2(f32, src []byte)
TEXT ·widenBF16AVX2(SB), NOSPLIT, $0-48
	MOVQ f32_base+0(FP), DI
	MOVQ src_base+24(FP), SI
	XORQ AX, AX

next:
	VPMOVZXWD (SI)(AX*1), Y0
	VPSLLD    $16, Y0, Y0
	VMOVDQU   Y0, (DI)(AX*2)
	ADDQ      $16, AX
	CMPQ      AX, src_len+32(FP)
	JB        next
	VZEROUPPER
	RET

// func widenF16AVX2(f32, src []byte)
TEXT ·widenF16AVX2(SB), NOSPLIT, $0-48
	MOVQ f32_base+0(FP), DI
	MOVQ src_base+24(FP), SI
	XORQ AX, AX

next:
	VCVTPH2PS (SI)(AX*1), Y0
	VMOVDQU   Y0, (DI)(AX*2)
	ADDQ      $16, AX
	CMPQ      AX, src_len+32(FP)
	JB        next
	VZEROUPPER
	RET

// func narrowBF16AVX2(dst, f32 []byte)
TEXT ·narrowBF16AVX2(SB), NOSPLIT, $0-48
	MOVQ     dst_base+0(FP), DI
	MOVQ     f32_base+24(FP), SI
	XORQ     AX, AX
	VPCMPEQB Y2, Y2, Y2
	VPSRLD   $17, Y2, Y2         // 0x7fff

next:
	VMOVDQU      (SI)(AX*2), Y0
	VPSLLD       $15, Y0, Y1
	VPSRLD       $31, Y1, Y1       // the last bit that stays, which breaks a tie
	VPADDD       Y2, Y0, Y0
	VPADDD       Y1, Y0, Y0
	VPSRLD       $16, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VMOVDQU      X0, (DI)(AX*1)
	ADDQ         $16, AX
	CMPQ         AX, dst_len+8(FP)
	JB           next
	VZEROUPPER
	RET

// func narrowF16AVX2(dst, f32 []byte)
TEXT ·narrowF16AVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ f32_base+24(FP), SI
	XORQ AX, AX

next:
	VMOVDQU   (SI)(AX*2), Y0
	VCVTPS2PH $0, Y0, (DI)(AX*1)
	ADDQ      $16, AX
	CMPQ      AX, dst_len+8(FP)
	JB        next
	VZEROUPPER
	RET

// The kernels of a block take eight of its floats at a time. DI is the block, and AX counts its bytes.
#define NEXT_OF_BLOCK \
	ADDQ $32, AX;   \
	CMPQ AX, $2048; \
	JB   next;      \
	VZEROUPPER

// Adds to the block at DI, times Y0, what LOAD takes from SI into Y1. AX counts half of the block's bytes, so that it can index any type.
#define ADD_TO_BLOCK(LOAD) \
	XORQ    AX, AX;                \
next:                              \
	LOAD;                          \
	VMULPS  Y1, Y0, Y1;            \
	VADDPS  (DI)(AX*2), Y1, Y1;    \
	VMOVUPS Y1, (DI)(AX*2);        \
	ADDQ    $16, AX;               \
	CMPQ    AX, $1024;             \
	JB      next;                  \
	VZEROUPPER

#define LOAD_F32 VMOVUPS (SI)(AX*2), Y1
#define LOAD_F16 VCVTPH2PS (SI)(AX*1), Y1
#define LOAD_BF16 VPMOVZXWD (SI)(AX*1), Y1; VPSLLD $16, Y1, Y1

// func addF32AVX2(b *block, src *byte, scale float32)
TEXT ·addF32AVX2(SB), NOSPLIT, $0-20
	MOVQ         b+0(FP), DI
	MOVQ         src+8(FP), SI
	VBROADCASTSS scale+16(FP), Y0
	ADD_TO_BLOCK(LOAD_F32)
	RET

// func addF16AVX2(b *block, src *byte, scale float32)
TEXT ·addF16AVX2(SB), NOSPLIT, $0-20
	MOVQ         b+0(FP), DI
	MOVQ         src+8(FP), SI
	VBROADCASTSS scale+16(FP), Y0
	ADD_TO_BLOCK(LOAD_F16)
	RET

// func addBF16AVX2(b *block, src *byte, scale float32)
TEXT ·addBF16AVX2(SB), NOSPLIT, $0-20
	MOVQ         b+0(FP), DI
	MOVQ         src+8(FP), SI
	VBROADCASTSS scale+16(FP), Y0
	ADD_TO_BLOCK(LOAD_BF16)
	RET

// func divideAVX2(b *block, by float32)
TEXT ·divideAVX2(SB), NOSPLIT, $0-12
	MOVQ         b+0(FP), DI
	VBROADCASTSS by+8(FP), Y0
	XORQ         AX, AX

next:
	VMOVUPS (DI)(AX*1), Y1
	VDIVPS  Y0, Y1, Y1
	VMOVUPS Y1, (DI)(AX*1)
	NEXT_OF_BLOCK
	RET

// func carriesAVX2(p []byte, mask, ones, signs uint64) bool
TEXT ·carriesAVX2(SB), NOSPLIT, $0-49
	MOVQ         p_base+0(FP), SI
	VPBROADCASTQ mask+24(FP), Y0
	VPBROADCASTQ ones+32(FP), Y1
	VPBROADCASTQ signs+40(FP), Y2
	VPXOR        Y3, Y3, Y3
	XORQ         AX, AX

next:
	VPAND  (SI)(AX*1), Y0, Y4
	VPADDQ Y1, Y4, Y4
	VPOR   Y4, Y3, Y3
	ADDQ   $32, AX
	CMPQ   AX, p_len+8(FP)
	JB     next
	VPTEST Y2, Y3
	SETNE  ret+48(FP)
	VZEROUPPER
	RET

// Rounds the floats at an offset into the low halves of out: up from a half, and then back to even if it was a tie.
#define ROUND_BF16(at, out) \
	VPADDD   at(DI)(AX*2), Y0, out; \
	VPSLLD   $16, out, Y2;          \
	VPCMPEQD Y1, Y2, Y2;            \
	VPSRLD   $31, Y2, Y2;           \
	VPSRLD   $16, out, out;         \
	VPANDN   out, Y2, out

// func storeBF16AVX2(b *block, dst *[1024]byte)
TEXT ·storeBF16AVX2(SB), NOSPLIT, $0-16
	MOVQ     b+0(FP), DI
	MOVQ     dst+8(FP), SI
	VPCMPEQB Y0, Y0, Y0
	VPSLLD   $31, Y0, Y0
	VPSRLD   $16, Y0, Y0    // 0x8000
	VPXOR    Y1, Y1, Y1
	XORQ     AX, AX

next:
	ROUND_BF16(0, Y3)
	ROUND_BF16(32, Y4)
	VPACKUSDW Y4, Y3, Y3
	VPERMQ    $0xd8, Y3, Y3
	VMOVDQU   Y3, (SI)(AX*1)
	ADDQ      $32, AX
	CMPQ      AX, $1024
	JB        next
	VZEROUPPER
	RET
