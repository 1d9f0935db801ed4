//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Puts back in order what two rounds of packing have interleaved.
DATA unpack<>+0(SB)/8, $0x0000000400000000
DATA unpack<>+8(SB)/8, $0x0000000500000001
DATA unpack<>+16(SB)/8, $0x0000000600000002
DATA unpack<>+24(SB)/8, $0x0000000700000003
GLOBL unpack<>(SB), RODATA|NOPTR, $32

#define SPLAT(word, X, Y) \
	MOVL         $(word), AX; \
	VMOVD        AX, X;       \
	VPBROADCASTD X, Y

// Loads the block at (SI) into Y0 to Y3, and its largest magnitude into all of Y4.
// Y8 has all bits but the signs. It uses Y5.
#define LOAD_BLOCK \
	VMOVDQU    0(SI), Y0;      \
	VMOVDQU    32(SI), Y1;     \
	VMOVDQU    64(SI), Y2;     \
	VMOVDQU    96(SI), Y3;     \
	VPAND      Y8, Y0, Y4;     \
	VPAND      Y8, Y1, Y5;     \
	VPMAXUD    Y5, Y4, Y4;     \
	VPAND      Y8, Y2, Y5;     \
	VPMAXUD    Y5, Y4, Y4;     \
	VPAND      Y8, Y3, Y5;     \
	VPMAXUD    Y5, Y4, Y4;     \
	VPERM2I128 $1, Y4, Y4, Y5; \
	VPMAXUD    Y5, Y4, Y4;     \
	VPSHUFD    $0x4e, Y4, Y5;  \
	VPMAXUD    Y5, Y4, Y4;     \
	VPSHUFD    $0xb1, Y4, Y5;  \
	VPMAXUD    Y5, Y4, Y4

#define TO_STEPS(Y) \
	VDIVPS    Y4, Y, Y;  \
	VMAXPS    Y10, Y, Y; \
	VMINPS    Y11, Y, Y; \
	VMULPS    Y12, Y, Y; \
	VCVTPS2DQ Y, Y

// func encodeAVX2(code, blocks []byte, b Bits, steps float32)
TEXT ·encodeAVX2(SB), NOSPLIT, $0-60
	MOVQ         code_base+0(FP), DI
	MOVQ         blocks_base+24(FP), SI
	MOVQ         blocks_len+32(FP), CX
	MOVQ         b+48(FP), BX
	SPLAT(0x7fffffff, X8, Y8)
	SPLAT(1, X9, Y9)
	SPLAT(0xbf800000, X10, Y10)         // -1
	SPLAT(0x3f800000, X11, Y11)         // 1
	VBROADCASTSS steps+56(FP), Y12
	VMOVDQU      unpack<>(SB), Y13
	SPLAT(const_halfBias*0x01010101, X7, Y7)

block:
	LOAD_BLOCK
	VPSRLD    $const_scaleShift, Y4, Y4
	VPMAXUD   Y9, Y4, Y4
	VPEXTRW   $0, X4, (DI)
	VPSLLD    $const_scaleShift, Y4, Y4
	TO_STEPS(Y0)
	TO_STEPS(Y1)
	TO_STEPS(Y2)
	TO_STEPS(Y3)
	VPACKSSDW Y1, Y0, Y0
	VPACKSSDW Y3, Y2, Y2
	VPACKSSWB Y2, Y0, Y0
	VPERMD    Y0, Y13, Y0
	CMPQ      BX, $8
	JNE       halves
	VMOVDQU   Y0, const_scaleSize(DI)
	JMP       stored

halves:
	VPADDB       Y7, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPSLLW       $4, X1, X1
	VPOR         X1, X0, X0
	VMOVDQU      X0, const_scaleSize(DI)

stored:
	LEAQ const_scaleSize(DI)(BX*4), DI
	ADDQ $const_wideBlock, SI
	SUBQ $const_wideBlock, CX
	JNZ  block
	VZEROUPPER
	RET

#define FROM_STEPS(X, at) \
	VPMOVSXBD X, Y2;       \
	VCVTDQ2PS Y2, Y2;      \
	VMULPS    Y12, Y2, Y2; \
	VMULPS    Y4, Y2, Y2;  \
	VMOVUPS   Y2, at(DI)

// func decodeAVX2(blocks, code []byte, b Bits, step float32)
TEXT ·decodeAVX2(SB), NOSPLIT, $0-60
	MOVQ         blocks_base+0(FP), DI
	MOVQ         code_base+24(FP), SI
	MOVQ         code_len+32(FP), CX
	ADDQ         SI, CX
	MOVQ         b+48(FP), BX
	VBROADCASTSS step+56(FP), Y12
	SPLAT(const_halfBias*0x01010101, X7, Y7)
	SPLAT(0x0f0f0f0f, X8, Y8)

block:
	VPBROADCASTW (SI), Y4
	VPSRLD       $16, Y4, Y4
	VPSLLD       $const_scaleShift, Y4, Y4
	VMOVDQU      const_scaleSize(SI), X0
	CMPQ         BX, $8
	JNE          halves
	VMOVDQU      (const_scaleSize+16)(SI), X1
	JMP          loaded

halves:
	VPSRLW $4, X0, X1
	VPAND  X8, X0, X0
	VPAND  X8, X1, X1
	VPSUBB X7, X0, X0
	VPSUBB X7, X1, X1

loaded:
	FROM_STEPS(X0, 0)
	VPSRLDQ $8, X0, X0
	FROM_STEPS(X0, 32)
	FROM_STEPS(X1, 64)
	VPSRLDQ $8, X1, X1
	FROM_STEPS(X1, 96)
	ADDQ    $const_wideBlock, DI
	LEAQ    const_scaleSize(SI)(BX*4), SI
	CMPQ    SI, CX
	JB      block
	VZEROUPPER
	RET

// Marks in Y7 the elements of Y that are not within Y4 of those at (DI).
#define COMPARE(Y, at) \
	VSUBPS at(DI), Y, Y;    \
	VANDPS Y8, Y, Y;        \
	VCMPPS $0x16, Y4, Y, Y; \
	VORPS  Y, Y7, Y7

// func withinAVX2(got, want []byte, relative, absolute float32) bool
TEXT ·withinAVX2(SB), NOSPLIT, $0-57
	MOVQ         got_base+0(FP), DI
	MOVQ         want_base+24(FP), SI
	MOVQ         want_len+32(FP), CX
	SPLAT(0x7fffffff, X8, Y8)
	VBROADCASTSS relative+48(FP), Y9
	VBROADCASTSS absolute+52(FP), Y10
	VPXOR        Y7, Y7, Y7

block:
	LOAD_BLOCK
	VMULPS Y9, Y4, Y4
	VADDPS Y10, Y4, Y4
	COMPARE(Y0, 0)
	COMPARE(Y1, 32)
	COMPARE(Y2, 64)
	COMPARE(Y3, 96)
	ADDQ   $const_wideBlock, DI
	ADDQ   $const_wideBlock, SI
	SUBQ   $const_wideBlock, CX
	JNZ    block
	VPTEST Y7, Y7
	SETEQ  ret+56(FP)
	VZEROUPPER
	RET

// func subtractAVX2(dst, a, b []byte, scale, limit float32)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-80
	MOVQ         dst_base+0(FP), DI
	MOVQ         a_base+24(FP), SI
	MOVQ         b_base+48(FP), DX
	VBROADCASTSS scale+72(FP), Y1
	VBROADCASTSS limit+76(FP), Y2
	VPXOR        Y3, Y3, Y3
	VSUBPS       Y2, Y3, Y3
	XORQ         AX, AX

next:
	VMOVUPS (SI)(AX*1), Y0
	VSUBPS  (DX)(AX*1), Y0, Y0
	VMULPS  Y1, Y0, Y0
	VMAXPS  Y3, Y0, Y0
	VMINPS  Y2, Y0, Y0
	VMOVUPS Y0, (DI)(AX*1)
	ADDQ    $32, AX
	CMPQ    AX, dst_len+8(FP)
	JB      next
	VZEROUPPER
	RET
