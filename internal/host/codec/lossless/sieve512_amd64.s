//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These take two groups at a time. R8 has the first's codes, and R12 the second's. K1 marks the bytes that there are.
// A last group that has no second is given 16 bytes of the stack for those codes.
#define NEXT_PAIR \
	CMPQ  R8, R9;          \
	JAE   done;            \
	LEAQ  (R8)(CX*4), R12; \
	CMPQ  R12, R9;         \
	JB    whole;           \
	LEAQ  spare-16(SP), R12; \
	KSHIFTRQ $32, K1, K1

// func siftAVX512(codes []byte, p *plane, width int, codeOf *[256]uint8) int
TEXT ·siftAVX512(SB), NOSPLIT, $16-56
	MOVQ      codes_base+0(FP), R8
	MOVQ      codes_len+8(FP), R9
	ADDQ      R8, R9
	MOVQ      p+24(FP), SI
	MOVQ      SI, DI
	MOVQ      width+32(FP), CX
	MOVQ      codeOf+40(FP), AX
	VMOVDQU64 (AX), Z10
	VMOVDQU64 64(AX), Z11
	VMOVDQU64 128(AX), Z12
	VMOVDQU64 192(AX), Z13
	MOVQ      $8, AX
	SUBQ      CX, AX
	VMOVQ     AX, X9          // the shift that takes a code's top bit to a byte's
	KXNORQ    K1, K1, K1

pair:
	NEXT_PAIR

whole:
	VMOVDQU64   (SI), Z0
	VMOVDQA64   Z0, Z1
	VMOVDQA64   Z0, Z2
	VPERMI2B    Z11, Z10, Z1
	VPERMI2B    Z13, Z12, Z2
	VPMOVB2M    Z0, K2
	VMOVDQU8    Z2, K2, Z1
	VPTESTNMB   Z1, Z1, K1, K3
	VPCOMPRESSB Z0, K3, Z0
	VMOVDQU64   Z0, (DI)
	KMOVQ       K3, AX
	POPCNTQ     AX, AX
	ADDQ        AX, DI
	VPSLLW      X9, Z1, Z1
	MOVQ        CX, BX

bit:
	VPMOVB2M Z1, K2
	KMOVQ    K2, AX
	MOVL     AX, -4(R8)(BX*4)
	SHRQ     $32, AX
	MOVL     AX, -4(R12)(BX*4)
	VPADDB   Z1, Z1, Z1
	DECQ     BX
	JNZ      bit
	LEAQ     (R8)(CX*8), R8
	ADDQ     $(2*const_groupLen), SI
	JMP      pair

done:
	SUBQ p+24(FP), DI
	MOVQ DI, ret+48(FP)
	VZEROUPPER
	RET

// func unsiftAVX512(p *plane, codes []byte, missed *plane, s *sieve) int
TEXT ·unsiftAVX512(SB), NOSPLIT, $16-56
	MOVQ            p+0(FP), DI
	MOVQ            codes_base+8(FP), R8
	MOVQ            codes_len+16(FP), R9
	ADDQ            R8, R9
	MOVQ            missed+32(FP), SI
	MOVQ            s+40(FP), R10
	MOVQ            sieve_width(R10), CX
	VBROADCASTI32X4 sieve_symbols(R10), Z10
	VPTERNLOGD      $0xff, Z9, Z9, Z9       // minus one in each byte
	KXNORQ          K1, K1, K1

pair:
	NEXT_PAIR

whole:
	VPXORQ Z1, Z1, Z1
	MOVQ   CX, BX

bit:
	MOVL      -4(R12)(BX*4), DX
	MOVL      -4(R8)(BX*4), AX
	SHLQ      $32, DX
	ORQ       DX, AX
	KMOVQ     AX, K2
	VPADDB    Z1, Z1, Z1
	VPSUBB    Z9, Z1, K2, Z1
	DECQ      BX
	JNZ       bit
	VPTESTNMB Z1, Z1, K1, K3
	VPSHUFB   Z1, Z10, Z0
	VMOVDQU64 (SI), Z2
	VPEXPANDB Z2, K3, Z0
	VMOVDQU8  Z0, K1, (DI)
	KMOVQ     K3, AX
	POPCNTQ   AX, AX
	ADDQ      AX, SI
	LEAQ      (R8)(CX*8), R8
	ADDQ      $(2*const_groupLen), DI
	JMP       pair

done:
	SUBQ missed+32(FP), SI
	MOVQ SI, ret+48(FP)
	VZEROUPPER
	RET
