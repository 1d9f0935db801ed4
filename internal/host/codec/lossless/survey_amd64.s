//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Adds up the four tables' counts of 16 symbols, from AX+at on, into Y and the census.
#define TOTAL(at, Y) \
	VPMOVZXBW at(BX)(AX*1), Y;        \
	VPMOVZXBW (256+at)(BX)(AX*1), Y2; \
	VPMOVZXBW (512+at)(BX)(AX*1), Y3; \
	VPMOVZXBW (768+at)(BX)(AX*1), Y4; \
	VPADDW    Y2, Y, Y;               \
	VPADDW    Y3, Y4, Y4;             \
	VPADDW    Y4, Y, Y;               \
	VMOVDQU   Y, (census_counts+2*at)(DI)(AX*2)

// Four tables of bytes take turns, so that a count seldom waits for the last. Whole turns cannot overflow them.
//
// func surveyAVX2(c *census, p []byte, step int)
TEXT ·surveyAVX2(SB), 0, $1024-40
	MOVQ  c+0(FP), DI
	MOVQ  p_base+8(FP), SI
	MOVQ  p_len+16(FP), R8
	ADDQ  SI, R8               // the end
	MOVQ  step+32(FP), CX
	LEAQ  (CX)(CX*2), R9
	MOVQ  R8, R10
	SUBQ  R9, R10              // where a whole turn no longer fits
	LEAQ  tables-1024(SP), BX
	VPXOR Y9, Y9, Y9
	MOVQ  $(256-32), AX

clear:
	VMOVDQU Y9, (BX)(AX*1)
	VMOVDQU Y9, 256(BX)(AX*1)
	VMOVDQU Y9, 512(BX)(AX*1)
	VMOVDQU Y9, 768(BX)(AX*1)
	SUBQ    $32, AX
	JGE     clear
	JMP     moreTurns

turn:
	MOVBLZX (SI), AX
	MOVBLZX (SI)(CX*1), DX
	MOVBLZX (SI)(CX*2), R11
	MOVBLZX (SI)(R9*1), R12
	INCB    (BX)(AX*1)
	INCB    256(BX)(DX*1)
	INCB    512(BX)(R11*1)
	INCB    768(BX)(R12*1)
	LEAQ    (SI)(CX*4), SI

moreTurns:
	CMPQ SI, R10
	JLT  turn
	XORQ AX, AX
	LEAQ census_seen(DI), R11

total:
	TOTAL(0, Y0)
	TOTAL(16, Y1)
	VPACKSSWB Y1, Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VPCMPGTB  Y9, Y0, Y0
	VPMOVMSKB Y0, DX
	MOVL      DX, (R11)
	ADDQ      $4, R11
	ADDQ      $32, AX
	CMPQ      AX, $256
	JB        total
	JMP       moreBytes

byte:
	MOVBLZX (SI), AX
	INCW    census_counts(DI)(AX*2)
	BTSL    AX, census_seen(DI)
	ADDQ    CX, SI

moreBytes:
	CMPQ SI, R8
	JLT  byte
	VZEROUPPER
	RET
