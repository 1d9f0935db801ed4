//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These take two groups at a time, and then a last one that has no second. R8 is their place in the first
// row of codes, R9 a row's length, and CX the width. Z4 to Z7 have one bit of a code in every byte.
#define BIT(value, Z) MOVL $value, AX; VPBROADCASTB AX, Z

#define BEGIN \
	LEAQ (R9)(R9*2), R12;   \
	LEAQ -4(R8)(R9*1), R13; \
	BIT(1, Z4);             \
	BIT(2, Z5);             \
	BIT(4, Z6);             \
	BIT(8, Z7)

// KMOV is KMOVQ for two groups, and KMOVD for one.
#define EACH_ROW(DO, KMOV, end) \
	DO(KMOV, (R8), Z4);        \
	CMPQ CX, $2;               \
	JB   end;                  \
	DO(KMOV, (R8)(R9*1), Z5);  \
	CMPQ CX, $3;               \
	JB   end;                  \
	DO(KMOV, (R8)(R9*2), Z6);  \
	CMPQ CX, $4;               \
	JB   end;                  \
	DO(KMOV, (R8)(R12*1), Z7); \
end:

#define EACH_PAIR(STEP) \
	JMP  more;             \
pair:                      \
	STEP(KMOVQ, pairRows); \
	ADDQ $8, R8;           \
more:                      \
	CMPQ R8, R13;          \
	JLT  pair;             \
	JNE  done;             \
	STEP(KMOVD, lastRows); \
done:                      \
	VZEROUPPER

// Marks in K3 the bytes whose code in Z1 is zero, and counts them in AX.
#define MISSED(KMOV) \
	VPTESTNMB Z1, Z1, K3; \
	KMOV      K3, AX;     \
	POPCNTQ   AX, AX

#define WRITE_ROW(KMOV, row, bit) VPTESTMB bit, Z1, K2; KMOV K2, row

#define SIFT(KMOV, rows) \
	VMOVDQU64   (SI), Z0;                \
	VMOVDQA64   Z0, Z1;                  \
	VMOVDQA64   Z0, Z2;                  \
	VPERMI2B    Z11, Z10, Z1;            \
	VPERMI2B    Z13, Z12, Z2;            \
	VPMOVB2M    Z0, K2;                  \
	VMOVDQU8    Z2, K2, Z1;              \
	MISSED(KMOV);                        \
	VPCOMPRESSB Z0, K3, Z0;              \
	VMOVDQU64   Z0, (DI);                \
	ADDQ        AX, DI;                  \
	ADDQ        $(2*const_groupLen), SI; \
	EACH_ROW(WRITE_ROW, KMOV, rows)

// func siftAVX512(row []byte, p *plane, width int, codeOf *[256]uint8) int
TEXT ·siftAVX512(SB), NOSPLIT, $0-56
	MOVQ      row_base+0(FP), R8
	MOVQ      row_len+8(FP), R9
	MOVQ      p+24(FP), SI
	MOVQ      SI, DI
	MOVQ      width+32(FP), CX
	MOVQ      codeOf+40(FP), AX
	VMOVDQU64 (AX), Z10
	VMOVDQU64 64(AX), Z11
	VMOVDQU64 128(AX), Z12
	VMOVDQU64 192(AX), Z13
	BEGIN
	EACH_PAIR(SIFT)
	SUBQ      p+24(FP), DI
	MOVQ      DI, ret+48(FP)
	RET

#define READ_ROW(KMOV, row, bit) KMOV row, K2; VPADDB bit, Z1, K2, Z1

#define UNSIFT(KMOV, rows) \
	VPXOR     X1, X1, X1;           \
	EACH_ROW(READ_ROW, KMOV, rows); \
	MISSED(KMOV);                   \
	VPSHUFB   Z1, Z10, Z0;          \
	VMOVDQU64 (SI), Z2;             \
	VPEXPANDB Z2, K3, Z0;           \
	VMOVDQU64 Z0, (DI);             \
	ADDQ      AX, SI;               \
	ADDQ      $(2*const_groupLen), DI

// func unsiftAVX512(p *plane, row []byte, missed *plane, s *sieve) int
TEXT ·unsiftAVX512(SB), NOSPLIT, $0-56
	MOVQ            p+0(FP), DI
	MOVQ            row_base+8(FP), R8
	MOVQ            row_len+16(FP), R9
	MOVQ            missed+32(FP), SI
	MOVQ            s+40(FP), R10
	MOVQ            sieve_width(R10), CX
	VBROADCASTI32X4 sieve_symbols(R10), Z10
	BEGIN
	EACH_PAIR(UNSIFT)
	SUBQ            missed+32(FP), SI
	MOVQ            SI, ret+48(FP)
	RET
