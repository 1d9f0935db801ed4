//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define V0 Y0
#define V1 Y1
#define V2 Y2
#define V3 Y3
#define V4 Y4
#define V5 Y5
#define V6 Y6
#define V7 Y7
#define V8 Y8
#define V9 Y9
#define V10 Y10
#define V11 Y11
#define V12 Y12
#define V13 Y13
#define V14 Y14
#define V15 Y15
#define H0 X0
#define H2 X2
#define H3 X3

#define WIDTH 8
#define UPPER(v, h) VEXTRACTF128 $1, v, h
#define LOAD_BF16(from, v, h) EIGHT_BF16(from, v)
#define HALF_BF16(from) VMOVQ from, X0; VPSHUFB widen<>(SB), X0, X0
#define PACK_BF16(to) VPSRLD $16, Y2, Y2; VPSRLD $16, Y3, Y3; VPACKUSDW Y3, Y2, Y2; VPERMQ $0xd8, Y2, Y2; VMOVDQU Y2, to
#define PREPARE_BF16
#define NO_SIGNS(v) VTESTPS v, v
#define EACH(DO, X) DO(X, 0, V5, V9); DO(X, 1, V6, V10); DO(X, 2, V7, V11); DO(X, 3, V8, V12)
#define LOST2 V7
#define LOST3 V8

#include "kernels_amd64.h"

// func addLanesAVX2(l *laneSums, data []byte, t DType)
TEXT ·addLanesAVX2(SB), NOSPLIT, $0-33
	MOVQ l+0(FP), DI
	MOVQ data_base+8(FP), SI
	MOVQ data_len+16(FP), CX
	MOVB t+32(FP), AX
	ADD_LANES
	RET

// func sumAVX2(a *adder, out []byte, at int) (inRange bool)
TEXT ·sumAVX2(SB), NOSPLIT, $0-41
	MOVQ  a+0(FP), R10
	MOVQ  out_base+8(FP), DI
	MOVQ  out_len+16(FP), CX
	MOVQ  at+32(FP), AX
	SUM
	SETEQ inRange+40(FP)
	RET
