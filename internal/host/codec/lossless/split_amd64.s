//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Transposes the 4x4 bytes in each half of a register.
DATA transpose<>+0(SB)/8, $0x0d0905010c080400
DATA transpose<>+8(SB)/8, $0x0f0b07030e0a0602
GLOBL transpose<>(SB), RODATA|NOPTR, $16

// Every kernel here takes a group at a time. R8 to R11 are the planes and AX the offset into them. SI is the words, and CX their length.
#define PLANES(p) \
	MOVQ (p), R8;    \
	MOVQ 24(p), R9;  \
	MOVQ 48(p), R10; \
	MOVQ 72(p), R11; \
	XORQ AX, AX

#define EACH_GROUP \
group:                         \
	SUBQ $const_groupSize, CX; \
	JLT  done

#define NEXT_GROUP \
	ADDQ $const_groupSize, SI; \
	ADDQ $const_groupLen, AX;  \
	JMP  group;                \
done:                          \
	VZEROUPPER

// Splitting is the first to touch a code, and merging a result. The processor's own prefetching stops at the end of each page.
#define FETCH_PLANES \
	PREFETCHT0 512(R8)(AX*1);  \
	PREFETCHT0 512(R9)(AX*1);  \
	PREFETCHT0 512(R10)(AX*1); \
	PREFETCHT0 512(R11)(AX*1)

// R12 and R13 are the code that comes next, and its length.
#define FETCH_WORDS \
	PREFETCHT0 4096(SI);              \
	PREFETCHT0 (4096+64)(SI);         \
	SUBQ       $const_groupSize, R13; \
	JLT        fetched;               \
	PREFETCHT0 (R12)(AX*4);           \
	PREFETCHT0 64(R12)(AX*4);         \
fetched:

// Rotates each half word of Y left. It uses Y4.
#define ROTATE(Y, left) \
	VPSRLW $(16-left), Y, Y4; \
	VPSLLW $left, Y, Y;       \
	VPOR   Y4, Y, Y

// Transposes the 4x4 words in each half of Y0 to Y3. It uses Y4 to Y7.
#define TRANSPOSE \
	VPUNPCKLDQ  Y1, Y0, Y4; \
	VPUNPCKHDQ  Y1, Y0, Y5; \
	VPUNPCKLDQ  Y3, Y2, Y6; \
	VPUNPCKHDQ  Y3, Y2, Y7; \
	VPUNPCKLQDQ Y6, Y4, Y0; \
	VPUNPCKHQDQ Y6, Y4, Y1; \
	VPUNPCKLQDQ Y7, Y5, Y2; \
	VPUNPCKHQDQ Y7, Y5, Y3

// The halves of a register hold words that are 16 apart, so that nothing need cross between them.
#define LOAD_WORDS(at, X, Y) \
	VMOVDQU     at(SI), X;             \
	VINSERTI128 $1, (at+64)(SI), Y, Y; \
	ROTATE(Y, 1);                      \
	VPSHUFB     Y8, Y, Y

#define STORE_WORDS(at, X, Y) \
	VPSHUFB      Y8, Y, Y;  \
	ROTATE(Y, 15);          \
	VMOVDQU      X, at(SI); \
	VEXTRACTI128 $1, Y, (at+64)(SI)

// func splitAVX2(to *planes, src []byte)
TEXT ·splitAVX2(SB), NOSPLIT, $0-32
	MOVQ           to+0(FP), BX
	MOVQ           src_base+8(FP), SI
	MOVQ           src_len+16(FP), CX
	VBROADCASTI128 transpose<>(SB), Y8
	PLANES(BX)
	EACH_GROUP
	FETCH_PLANES
	LOAD_WORDS(0, X0, Y0)
	LOAD_WORDS(16, X1, Y1)
	LOAD_WORDS(32, X2, Y2)
	LOAD_WORDS(48, X3, Y3)
	TRANSPOSE
	VMOVDQU        Y0, (R8)(AX*1)
	VMOVDQU        Y1, (R9)(AX*1)
	VMOVDQU        Y2, (R10)(AX*1)
	VMOVDQU        Y3, (R11)(AX*1)
	NEXT_GROUP
	RET

// func mergeAVX2(dst []byte, from *planes, next []byte)
TEXT ·mergeAVX2(SB), NOSPLIT, $0-56
	MOVQ           dst_base+0(FP), SI
	MOVQ           dst_len+8(FP), CX
	MOVQ           from+24(FP), BX
	MOVQ           next_base+32(FP), R12
	MOVQ           next_len+40(FP), R13
	VBROADCASTI128 transpose<>(SB), Y8
	PLANES(BX)
	EACH_GROUP
	FETCH_WORDS
	VMOVDQU        (R8)(AX*1), Y0
	VMOVDQU        (R9)(AX*1), Y1
	VMOVDQU        (R10)(AX*1), Y2
	VMOVDQU        (R11)(AX*1), Y3
	TRANSPOSE
	STORE_WORDS(0, X0, Y0)
	STORE_WORDS(16, X1, Y1)
	STORE_WORDS(32, X2, Y2)
	STORE_WORDS(48, X3, Y3)
	NEXT_GROUP
	RET

// Shuffles the 128 bytes of Z0 and Z1, by the table in Z8 and Z9, into Z0 and Z2.
#define SHUFFLE_GROUP \
	VMOVDQA64 Z0, Z2;     \
	VPERMT2B  Z1, Z8, Z0; \
	VPERMT2B  Z1, Z9, Z2

// func splitAVX512(to *planes, src []byte, shuffle *[groupSize]byte)
TEXT ·splitAVX512(SB), NOSPLIT, $0-40
	MOVQ          to+0(FP), BX
	MOVQ          src_base+8(FP), SI
	MOVQ          src_len+16(FP), CX
	MOVQ          shuffle+32(FP), DX
	VMOVDQU64     (DX), Z8
	VMOVDQU64     64(DX), Z9
	PLANES(BX)
	EACH_GROUP
	FETCH_PLANES
	VMOVDQU64     (SI), Z0
	VMOVDQU64     64(SI), Z1
	VPSHLDW       $1, Z0, Z0, Z0
	VPSHLDW       $1, Z1, Z1, Z1
	SHUFFLE_GROUP
	VMOVDQU       Y0, (R8)(AX*1)
	VEXTRACTI64X4 $1, Z0, (R9)(AX*1)
	VMOVDQU       Y2, (R10)(AX*1)
	VEXTRACTI64X4 $1, Z2, (R11)(AX*1)
	NEXT_GROUP
	RET

// func mergeAVX512(dst []byte, from *planes, next []byte, shuffle *[groupSize]byte)
TEXT ·mergeAVX512(SB), NOSPLIT, $0-64
	MOVQ         dst_base+0(FP), SI
	MOVQ         dst_len+8(FP), CX
	MOVQ         from+24(FP), BX
	MOVQ         next_base+32(FP), R12
	MOVQ         next_len+40(FP), R13
	MOVQ         shuffle+56(FP), DX
	VMOVDQU64    (DX), Z8
	VMOVDQU64    64(DX), Z9
	PLANES(BX)
	EACH_GROUP
	FETCH_WORDS
	VMOVDQU      (R8)(AX*1), Y0
	VINSERTI64X4 $1, (R9)(AX*1), Z0, Z0
	VMOVDQU      (R10)(AX*1), Y1
	VINSERTI64X4 $1, (R11)(AX*1), Z1, Z1
	SHUFFLE_GROUP
	VPSHRDW      $1, Z0, Z0, Z0
	VPSHRDW      $1, Z2, Z2, Z2
	VMOVDQU64    Z0, (SI)
	VMOVDQU64    Z2, 64(SI)
	NEXT_GROUP
	RET
