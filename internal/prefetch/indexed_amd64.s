#include "textflag.h"

// func loadIndexed(start unsafe.Pointer, elementBytes uintptr, indexes *uint32, count int)
TEXT ·loadIndexed(SB), NOSPLIT, $0-32
	MOVQ start+0(FP), AX
	MOVQ elementBytes+8(FP), BX
	MOVQ indexes+16(FP), SI
	MOVQ count+24(FP), CX

loop:
	MOVL       (SI), DX
	IMULQ      BX, DX
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $4, SI
	DECQ       CX
	JNZ        loop
	RET
