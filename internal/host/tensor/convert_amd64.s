//go:build !purego

#include "textflag.h"

// func widenBF16AVX2(f32, src []byte)
TEXT ·widenBF16AVX2(SB), NOSPLIT, $0-48
	MOVQ f32_base+0(FP), DI
	MOVQ src_base+24(FP), SI
	XORQ AX, AX

next:
	VPMOVZXWD (SI)(AX*1), Y0
	VPSLLD    $16, Y0, Y0
	VMOVDQU   Y0, (DI)(AX*2)
	ADDQ      $16, AX
	CMPQ      AX, src_len+32(FP)
	JB        next
	VZEROUPPER
	RET

// func widenF16AVX2(f32, src []byte)
TEXT ·widenF16AVX2(SB), NOSPLIT, $0-48
	MOVQ f32_base+0(FP), DI
	MOVQ src_base+24(FP), SI
	XORQ AX, AX

next:
	VCVTPH2PS (SI)(AX*1), Y0
	VMOVDQU   Y0, (DI)(AX*2)
	ADDQ      $16, AX
	CMPQ      AX, src_len+32(FP)
	JB        next
	VZEROUPPER
	RET

// func narrowBF16AVX2(dst, f32 []byte)
TEXT ·narrowBF16AVX2(SB), NOSPLIT, $0-48
	MOVQ     dst_base+0(FP), DI
	MOVQ     f32_base+24(FP), SI
	XORQ     AX, AX
	VPCMPEQB Y2, Y2, Y2
	VPSRLD   $17, Y2, Y2         // 0x7fff

next:
	VMOVDQU      (SI)(AX*2), Y0
	VPSLLD       $15, Y0, Y1
	VPSRLD       $31, Y1, Y1       // the last bit that stays, which breaks a tie
	VPADDD       Y2, Y0, Y0
	VPADDD       Y1, Y0, Y0
	VPSRLD       $16, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VMOVDQU      X0, (DI)(AX*1)
	ADDQ         $16, AX
	CMPQ         AX, dst_len+8(FP)
	JB           next
	VZEROUPPER
	RET

// func narrowF16AVX2(dst, f32 []byte)
TEXT ·narrowF16AVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ f32_base+24(FP), SI
	XORQ AX, AX

next:
	VMOVDQU   (SI)(AX*2), Y0
	VCVTPS2PH $0, Y0, (DI)(AX*1)
	ADDQ      $16, AX
	CMPQ      AX, dst_len+8(FP)
	JB        next
	VZEROUPPER
	RET
