//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Transposes the 4x4 bytes in each half of a register.
DATA transpose<>+0(SB)/8, $0x0d0905010c080400
DATA transpose<>+8(SB)/8, $0x0f0b07030e0a0602
GLOBL transpose<>(SB), RODATA|NOPTR, $16

// Copies each byte of a word to eight places.
DATA fanOut<>+0(SB)/8, $0x0000000000000000
DATA fanOut<>+8(SB)/8, $0x0101010101010101
DATA fanOut<>+16(SB)/8, $0x0202020202020202
DATA fanOut<>+24(SB)/8, $0x0303030303030303
GLOBL fanOut<>(SB), RODATA|NOPTR, $32

DATA eachBit<>+0(SB)/8, $0x8040201008040201
GLOBL eachBit<>(SB), RODATA|NOPTR, $8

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
	VMOVDQU      X, at(DI); \
	VEXTRACTI128 $1, Y, (at+64)(DI)

// func splitAVX2(planes *byte, src []byte)
TEXT ·splitAVX2(SB), NOSPLIT, $0-32
	MOVQ           planes+0(FP), DI
	MOVQ           src_base+8(FP), SI
	MOVQ           src_len+16(FP), CX
	VBROADCASTI128 transpose<>(SB), Y8

group:
	SUBQ    $const_groupSize, CX
	JLT     done
	LOAD_WORDS(0, X0, Y0)
	LOAD_WORDS(16, X1, Y1)
	LOAD_WORDS(32, X2, Y2)
	LOAD_WORDS(48, X3, Y3)
	TRANSPOSE
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, const_planeRoom(DI)
	VMOVDQU Y2, (2*const_planeRoom)(DI)
	VMOVDQU Y3, (3*const_planeRoom)(DI)
	ADDQ    $const_groupSize, SI
	ADDQ    $const_groupLen, DI
	JMP     group

done:
	VZEROUPPER
	RET

// Merging is the first to touch a result. The processor's own prefetching stops at the end of each page.
#define AHEAD 4096

// func mergeAVX2(dst []byte, planes *byte)
TEXT ·mergeAVX2(SB), NOSPLIT, $0-32
	MOVQ           dst_base+0(FP), DI
	MOVQ           dst_len+8(FP), CX
	MOVQ           planes+24(FP), SI
	VBROADCASTI128 transpose<>(SB), Y8

group:
	SUBQ    $const_groupSize, CX
	JLT     done
	PREFETCHT0 AHEAD(DI)
	PREFETCHT0 (AHEAD+64)(DI)
	VMOVDQU (SI), Y0
	VMOVDQU const_planeRoom(SI), Y1
	VMOVDQU (2*const_planeRoom)(SI), Y2
	VMOVDQU (3*const_planeRoom)(SI), Y3
	TRANSPOSE
	STORE_WORDS(0, X0, Y0)
	STORE_WORDS(16, X1, Y1)
	STORE_WORDS(32, X2, Y2)
	STORE_WORDS(48, X3, Y3)
	ADDQ    $const_groupLen, SI
	ADDQ    $const_groupSize, DI
	JMP     group

done:
	VZEROUPPER
	RET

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

// func siftAVX2(codes []byte, p *plane, s *sieve, shuffles *[256][8]byte) int
TEXT ·siftAVX2(SB), NOSPLIT, $0-56
	MOVQ         codes_base+0(FP), R8
	MOVQ         codes_len+8(FP), R9
	ADDQ         R8, R9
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

group:
	CMPQ    R8, R9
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
	MOVQ      CX, BX

bit:
	VPMOVMSKB Y1, DX
	MOVL      DX, -4(R8)(BX*4)
	VPADDB    Y1, Y1, Y1
	DECQ      BX
	JNZ       bit
	LEAQ      (R8)(CX*4), R8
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

// func unsiftAVX2(p *plane, codes []byte, missed *plane, s *sieve, shuffles *[256][8]byte) int
TEXT ·unsiftAVX2(SB), NOSPLIT, $0-64
	MOVQ           p+0(FP), DI
	MOVQ           codes_base+8(FP), R8
	MOVQ           codes_len+16(FP), R9
	ADDQ           R8, R9
	MOVQ           missed+32(FP), SI
	MOVQ           s+40(FP), R10
	MOVQ           shuffles+48(FP), R11
	MOVQ           sieve_width(R10), CX
	VBROADCASTI128 sieve_symbols(R10), Y10
	VMOVDQU        fanOut<>(SB), Y11
	VPBROADCASTQ   eachBit<>(SB), Y12
	VPXOR          Y9, Y9, Y9

group:
	CMPQ  R8, R9
	JAE   done
	VPXOR Y1, Y1, Y1
	MOVQ  CX, BX

bit:
	VPBROADCASTD -4(R8)(BX*4), Y2
	VPSHUFB      Y11, Y2, Y2
	VPAND        Y12, Y2, Y2
	VPCMPEQB     Y12, Y2, Y2
	VPADDB       Y1, Y1, Y1
	VPSUBB       Y2, Y1, Y1
	DECQ         BX
	JNZ          bit
	LEAQ         (R8)(CX*4), R8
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
