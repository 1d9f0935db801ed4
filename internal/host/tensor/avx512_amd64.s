//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define V8 Z8
#define V9 Z9
#define V10 Z10
#define V11 Z11
#define V12 Z12
#define V13 Z13
#define V14 Z14
#define V15 Z15
#define H0 Y0
#define H2 Y2
#define H3 Y3

#define WIDTH 16
#define UPPER(v, h) VEXTRACTF32X8 $1, v, h
#define LOAD_BF16(from, v, h) VMOVDQU from, h; VPERMW.Z v, Z16, K2, v
#define HALF_BF16(from) EIGHT_BF16(from, Y0)
#define PACK_BF16(to) VPERMT2W Z3, Z17, Z2; VMOVDQU64 Z2, to
#define NO_SIGNS(v) VPMOVD2M v, K1; KORTESTW K1, K1
#define EACH(DO, X) DO(X, 0, V5, V9); DO(X, 1, V6, V10)
#define LOST2 V5
#define LOST3 V6

// Z16 takes each half word to twice its place, and the next, which K2 marks. Z17 takes every odd one.
#define PREPARE_BF16 \
	VPMOVZXBW counting<>(SB), Z17; \
	VPSRLW    $1, Z17, Z16;        \
	VPADDW    Z17, Z17, Z17;       \
	SPLAT(0x00010001, Z3);         \
	VPADDW    Z3, Z17, Z17;        \
	MOVL      $0xaaaaaaaa, DX;     \
	KMOVD     DX, K2

DATA counting<>+0(SB)/8, $0x0706050403020100
DATA counting<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA counting<>+16(SB)/8, $0x1716151413121110
DATA counting<>+24(SB)/8, $0x1f1e1d1c1b1a1918
GLOBL counting<>(SB), RODATA|NOPTR, $32

#include "kernels_amd64.h"

// func addLanesAVX512(l *laneSums, data []byte, t DType)
TEXT ·addLanesAVX512(SB), NOSPLIT, $0-33
	MOVQ l+0(FP), DI
	MOVQ data_base+8(FP), SI
	MOVQ data_len+16(FP), CX
	MOVB t+32(FP), AX
	ADD_LANES
	RET

// func sumAVX512(a *adder, out []byte, at int) (inRange bool)
TEXT ·sumAVX512(SB), NOSPLIT, $0-41
	MOVQ  a+0(FP), R10
	MOVQ  out_base+8(FP), DI
	MOVQ  out_len+16(FP), CX
	MOVQ  at+32(FP), AX
	SUM
	SETEQ inRange+40(FP)
	RET
