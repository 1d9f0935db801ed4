//go:build !purego

#include "textflag.h"

// A shuffle that reverses a block's bytes.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// What is added to the four counters of a register: at first, and then at each turn.
DATA counts<>+0(SB)/4, $0
DATA counts<>+16(SB)/4, $1
DATA counts<>+32(SB)/4, $2
DATA counts<>+48(SB)/4, $3
DATA counts<>+64(SB)/4, $4
GLOBL counts<>(SB), RODATA|NOPTR, $80

// K1 selects the first CX bytes of a register, or all 64. It spoils R8 and R9.
#define MASK \
	MOVL    $64, R8;    \
	CMPQ    CX, R8;     \
	CMOVQLT CX, R8;     \
	MOVQ    $-1, R9;    \
	BZHIQ   R8, R9, R9; \
	KMOVQ   R9, K1

// X0 becomes the next round key (FIPS 197, section 5.2).
#define NEXT_KEY(constant, at) \
	VAESKEYGENASSIST $constant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;     \
	VPSLLDQ          $4, X0, X2;        \
	VPXOR            X2, X0, X0;        \
	VPSLLDQ          $8, X0, X2;        \
	VPXOR            X2, X0, X0;        \
	VPXOR            X1, X0, X0;        \
	VMOVDQU          X0, at(DI)

// func expandKey(roundKeys *[11]block, key *[16]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    roundKeys+0(FP), DI
	MOVQ    key+8(FP), SI
	VMOVDQU (SI), X0
	VMOVDQU X0, (DI)
	NEXT_KEY(0x01, 16)
	NEXT_KEY(0x02, 32)
	NEXT_KEY(0x04, 48)
	NEXT_KEY(0x08, 64)
	NEXT_KEY(0x10, 80)
	NEXT_KEY(0x20, 96)
	NEXT_KEY(0x40, 112)
	NEXT_KEY(0x80, 128)
	NEXT_KEY(0x1b, 144)
	NEXT_KEY(0x36, 160)
	RET

// Z3 becomes the next 64 bytes of the key stream. Z1 has the counters, reversed so that they can be added to.
#define KEY_STREAM \
	VPSHUFB     Z0, Z1, Z3;  \
	VPADDD      Z2, Z1, Z1;  \
	VPXORQ      Z4, Z3, Z3;  \
	VAESENC     Z5, Z3, Z3;  \
	VAESENC     Z6, Z3, Z3;  \
	VAESENC     Z7, Z3, Z3;  \
	VAESENC     Z8, Z3, Z3;  \
	VAESENC     Z9, Z3, Z3;  \
	VAESENC     Z10, Z3, Z3; \
	VAESENC     Z11, Z3, Z3; \
	VAESENC     Z12, Z3, Z3; \
	VAESENC     Z13, Z3, Z3; \
	VAESENCLAST Z14, Z3, Z3

// func xorKeyStream(dst, src []byte, roundKeys *[11]block, first *block)
TEXT ·xorKeyStream(SB), NOSPLIT, $0-64
	MOVQ            dst_base+0(FP), DI
	MOVQ            src_base+24(FP), SI
	MOVQ            src_len+32(FP), CX
	MOVQ            roundKeys+48(FP), AX
	MOVQ            first+56(FP), BX
	VBROADCASTI32X4 reverse<>(SB), Z0
	VBROADCASTI32X4 (BX), Z1
	VPSHUFB         Z0, Z1, Z1
	VPADDD          counts<>(SB), Z1, Z1
	VBROADCASTI32X4 counts<>+64(SB), Z2
	VBROADCASTI32X4 0(AX), Z4
	VBROADCASTI32X4 16(AX), Z5
	VBROADCASTI32X4 32(AX), Z6
	VBROADCASTI32X4 48(AX), Z7
	VBROADCASTI32X4 64(AX), Z8
	VBROADCASTI32X4 80(AX), Z9
	VBROADCASTI32X4 96(AX), Z10
	VBROADCASTI32X4 112(AX), Z11
	VBROADCASTI32X4 128(AX), Z12
	VBROADCASTI32X4 144(AX), Z13
	VBROADCASTI32X4 160(AX), Z14

whole:
	CMPQ      CX, $64
	JLT       rest
	KEY_STREAM
	VPXORQ    (SI), Z3, Z3
	VMOVDQU64 Z3, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $64, CX
	JMP       whole

rest:
	TESTQ      CX, CX
	JZ         done
	MASK
	KEY_STREAM
	VMOVDQU8.Z (SI), K1, Z1
	VPXORQ     Z1, Z3, Z3
	VMOVDQU8   Z3, K1, (DI)

done:
	VZEROUPPER
	RET

// Multiplies the four blocks in Z6 by the powers at BX, and adds the products' low, middle
// and high parts to Z3, Z4 and Z5. The sum so far, in X2, joins the first block and is then zero.
#define MULTIPLY \
	VPSHUFB    Z0, Z6, Z6;         \
	VPXORQ     Z2, Z6, Z6;         \
	VPXOR      X2, X2, X2;         \
	VMOVDQU64  (BX), Z7;           \
	VPCLMULQDQ $0x00, Z7, Z6, Z8;  \
	VPCLMULQDQ $0x01, Z7, Z6, Z9;  \
	VPCLMULQDQ $0x10, Z7, Z6, Z10; \
	VPCLMULQDQ $0x11, Z7, Z6, Z11; \
	VPXORQ     Z8, Z3, Z3;         \
	VPTERNLOGQ $0x96, Z9, Z10, Z4; \
	VPXORQ     Z11, Z5, Z5

// One step of Montgomery's reduction, by the polynomial in Z1: it folds 64 bits of from into to.
#define FOLD(from, to) \
	VPCLMULQDQ $0x00, Z1, from, Z8; \
	VPSHUFD    $0x4e, from, from;   \
	VPTERNLOGQ $0x96, Z8, from, to

// func absorb(sum *block, powers *[67]block, data []byte)
TEXT ·absorb(SB), NOSPLIT, $0-40
	MOVQ            sum+0(FP), DI
	MOVQ            powers+8(FP), AX
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), DX
	TESTQ           DX, DX
	JZ              done
	VBROADCASTI32X4 reverse<>(SB), Z0
	MOVQ            $0xc200000000000000, R8
	VPBROADCASTQ    R8, Z1
	VMOVDQU         (DI), X2

stride:
	// CX is this stride's bytes. Its last block must meet the first power.
	MOVL    $1024, CX
	CMPQ    DX, CX
	CMOVQLT DX, CX
	SUBQ    CX, DX
	LEAQ    15(CX), R8
	ANDQ    $-16, R8
	LEAQ    1024(AX), BX
	SUBQ    R8, BX
	VPXOR   X3, X3, X3
	VPXOR   X4, X4, X4
	VPXOR   X5, X5, X5

whole:
	CMPQ      CX, $64
	JLT       rest
	VMOVDQU64 (SI), Z6
	MULTIPLY
	ADDQ      $64, SI
	ADDQ      $64, BX
	SUBQ      $64, CX
	JMP       whole

rest:
	TESTQ      CX, CX
	JZ         reduce
	MASK
	VMOVDQU8.Z (SI), K1, Z6
	MULTIPLY

reduce:
	FOLD(Z3, Z4)
	FOLD(Z4, Z5)
	VEXTRACTI64X4 $1, Z5, Y6
	VPXOR         Y6, Y5, Y5
	VEXTRACTI128  $1, Y5, X6
	VPXOR         X6, X5, X2
	TESTQ         DX, DX
	JNZ           stride
	VMOVDQU       X2, (DI)
	VZEROUPPER

done:
	RET
