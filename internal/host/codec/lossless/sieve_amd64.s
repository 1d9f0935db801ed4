//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Copies each byte of a word to eight places.
DATA fanOut<>+0(SB)/8, $0x0000000000000000
DATA fanOut<>+8(SB)/8, $0x0101010101010101
DATA fanOut<>+16(SB)/8, $0x0202020202020202
DATA fanOut<>+24(SB)/8, $0x0303030303030303
GLOBL fanOut<>(SB), RODATA|NOPTR, $32

DATA eachBit<>+0(SB)/8, $0x8040201008040201
GLOBL eachBit<>(SB), RODATA|NOPTR, $8

// R8 is a group's word in the first row of codes, and R9 a row's length. The width in CX becomes the last row's offset.
#define LAST_ROW DECQ CX; IMULQ R9, CX

// Takes BX up through the rows, and then R8 on to the next group.
#define NEXT_ROW \
	SUBQ R9, BX; \
	CMPQ BX, R8; \
	JAE  bit;    \
	ADDQ $4, R8

// Moves to (DI) those of eight bytes that the low byte of AX marks, and shifts that out.
#define CLOSE_UP(at) \
	MOVBLZX AX, DX;          \
	VMOVQ   at(SI), X2;      \
	VMOVQ   (R11)(DX*8), X3; \
	VPSHUFB X3, X2, X2;      \
	VMOVQ   X2, (DI);        \
	POPCNTL DX, DX;          \
	ADDQ    DX, DI;          \
	SHRL    $8, AX

// Raises the codes in Y1 to the one in Y4 where Y0 holds a symbol, and counts Y4 up.
#define MATCH(symbol) \
	VPCMPEQB symbol, Y0, Y2; \
	VPAND    Y4, Y2, Y2;     \
	VPMAXUB  Y2, Y1, Y1;     \
	VPADDB   Y8, Y4, Y4

// func siftAVX2(row []byte, p *plane, s *sieve, shuffles *[256][8]byte) int
TEXT ·siftAVX2(SB), NOSPLIT, $0-56
	MOVQ         row_base+0(FP), R8
	MOVQ         row_len+8(FP), R9
	LEAQ         (R8)(R9*1), R13
	MOVQ         p+24(FP), SI
	MOVQ         SI, DI
	MOVQ         s+32(FP), R10
	MOVQ         shuffles+40(FP), R11
	MOVQ         sieve_width(R10), CX
	MOVQ         $1, R12
	SHLQ         CX, R12                      // one more than the last code
	MOVQ         $8, AX
	SUBQ         CX, AX
	VMOVQ        AX, X10                      // the shift that takes a code's top bit to a byte's
	VPXOR        Y9, Y9, Y9
	VPCMPEQB     Y8, Y8, Y8
	VPABSB       Y8, Y8                       // ones
	VPBROADCASTB (sieve_symbols+1)(R10), Y11
	LAST_ROW

group:
	CMPQ    R8, R13
	JAE     done
	VMOVDQU (SI), Y0
	VPXOR   Y1, Y1, Y1
	VMOVDQU Y8, Y4
	MATCH(Y11)
	MOVQ    $2, BX
	JMP     more

pair:
	VPBROADCASTB sieve_symbols(R10)(BX*1), Y3
	MATCH(Y3)
	VPBROADCASTB (sieve_symbols+1)(R10)(BX*1), Y3
	MATCH(Y3)
	ADDQ         $2, BX

more:
	CMPQ      BX, R12
	JB        pair
	VPCMPEQB  Y9, Y1, Y2
	VPMOVMSKB Y2, AX
	VPSLLW    X10, Y1, Y1
	LEAQ      (R8)(CX*1), BX

bit:
	VPMOVMSKB Y1, DX
	MOVL      DX, (BX)
	VPADDB    Y1, Y1, Y1
	NEXT_ROW
	CLOSE_UP(0)
	CLOSE_UP(8)
	CLOSE_UP(16)
	CLOSE_UP(24)
	ADDQ      $const_groupLen, SI
	JMP       group

done:
	SUBQ p+24(FP), DI
	MOVQ DI, ret+48(FP)
	VZEROUPPER
	RET

// Spreads bytes from (SI) over the places of X that the low byte of AX marks, and shifts that out.
#define OPEN_OUT(X) \
	MOVBLZX AX, DX;          \
	VMOVQ   (SI), X;         \
	VMOVQ   (R11)(DX*8), X6; \
	VPSHUFB X6, X, X;        \
	POPCNTL DX, DX;          \
	ADDQ    DX, SI;          \
	SHRL    $8, AX

// func unsiftAVX2(p *plane, row []byte, missed *plane, s *sieve, shuffles *[256][8]byte) int
TEXT ·unsiftAVX2(SB), NOSPLIT, $0-64
	MOVQ           p+0(FP), DI
	MOVQ           row_base+8(FP), R8
	MOVQ           row_len+16(FP), R9
	LEAQ           (R8)(R9*1), R13
	MOVQ           missed+32(FP), SI
	MOVQ           s+40(FP), R10
	MOVQ           shuffles+48(FP), R11
	MOVQ           sieve_width(R10), CX
	VBROADCASTI128 sieve_symbols(R10), Y10
	VMOVDQU        fanOut<>(SB), Y11
	VPBROADCASTQ   eachBit<>(SB), Y12
	VPXOR          Y9, Y9, Y9
	LAST_ROW

group:
	CMPQ  R8, R13
	JAE   done
	VPXOR Y1, Y1, Y1
	LEAQ  (R8)(CX*1), BX

bit:
	VPBROADCASTD (BX), Y2
	VPSHUFB      Y11, Y2, Y2
	VPAND        Y12, Y2, Y2
	VPCMPEQB     Y12, Y2, Y2
	VPADDB       Y1, Y1, Y1
	VPSUBB       Y2, Y1, Y1
	NEXT_ROW
	VPCMPEQB     Y9, Y1, Y2
	VPMOVMSKB    Y2, AX
	VPSHUFB      Y1, Y10, Y0
	OPEN_OUT(X2)
	OPEN_OUT(X3)
	OPEN_OUT(X4)
	OPEN_OUT(X5)
	VPUNPCKLQDQ  X3, X2, X2
	VPUNPCKLQDQ  X5, X4, X4
	VINSERTI128  $1, X4, Y2, Y2
	VPOR         Y2, Y0, Y0
	VMOVDQU      Y0, (DI)
	ADDQ         $const_groupLen, DI
	JMP          group

done:
	SUBQ missed+32(FP), SI
	MOVQ SI, ret+56(FP)
	VZEROUPPER
	RET
