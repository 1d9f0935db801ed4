//go:build !purego

#include "textflag.h"

// func Fetch(b []byte)
TEXT ·Fetch(SB), NOSPLIT, $0-24
	MOVQ b_base+0(FP), SI
	MOVQ b_len+8(FP), CX
	ADDQ SI, CX
	JMP  test

next:
	PREFETCHT0 (SI)
	ADDQ       $64, SI

test:
	CMPQ SI, CX
	JB   next
	RET
